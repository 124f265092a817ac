# A paused node that kept a better offer from arriving

**How it showed.** A prefix was originated while the node on the cheap path took nothing. `why` explained the dear route, and never named that node.

**Cause.** The node logged nothing, so no record leads to it.

**Fix.** A rerun notes each message that a sender's rules give and its receiver had not taken. It is run again with that receiver up to date. If the value then differs, the send becomes a vertex,
with a note that names the receiver. It is no root cause, since it changed nothing.

**What failed.** At first, every send that the receiver had not taken got the note, also those that make no difference. Now each sender is left out in turn.

**Tests.** `a_better_offer_that_never_came_is_shown`, which was expected to fail before, and `of_two_offers_that_were_not_taken_only_the_one_that_matters_is_shown`, in `crates/check/tests/lies/causes.rs`.

**Cost.** One more run for each node that was behind, and one for each of its senders if it mattered.

**Limit.** A node whose links had been reset before the burst's quiet time began is simply absent, like a dead one. `why-not` about the better value names that reset.
