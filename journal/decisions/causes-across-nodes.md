# Causes that only show across nodes

**How it showed.** Under custom rules, with 2 to 5 changes in a burst, 13 of 372 `why` answers named a change that does not bear on the value, 9 lacked
one that it needs, and 3 of 154 `effects` lacked a key. In the election, a dropped voter was named although it lowers both counts. Under routing,
3 of 1,100 stories named a change that only echoed back through a neighbour. All of these answers were complete and verified.

**Cause.** The search weighs one key at a time. It cannot see that a change cancels out further up, or that two changes which each end one rule of a head are both
needed. `effects` follows citations, and a negation cites nothing.

**Fix.** `verdict/differences/rerun.rs` works out a key from the inputs of the nodes upstream, with any set of a period's changes undone. It is used only if it
gives the real value before and after. `trial.rs` then makes a root cause of each change without which the old value would stand, shows each that the new
value needs, and drops each that makes no difference in any subset. `dependents.rs` runs the same forwards for `effects`. A loop would take in the whole fleet. So there
only messages that really changed are rerun, only if several causes compete, and only to drop bystanders and to add changes that really moved the value.

**Test.** `crates/check/tests/lies/causes.rs` plays stories under a pipeline, counts, two loops and a new random program for each seed. Without a loop, its judge
holds every needed change to the rule, not only the decisive ones. `INQUEST_STORIES=1000..5000` plays other seeds.

**Cost.** Without a loop, `why` and `effects` read the inputs of every node upstream of the key, and need those logs sealed up to 5 s after the change, or to the end of the window.
An upstream node that has died but whose link has not reset makes a gap. Under a loop, a `why` with competing causes reads up to 48 more logs.

**Wrong guesses.** Leaving out changes that came after the key's last one named causes that had been undone since. Leaving out peers with no session missed those
that had never had anything to send.

**Still open.** Nothing: see `causes-under-a-loop.md`, `changes-that-cancel-beside-a-choice.md`, `reruns-past-a-liar.md` and `an-offer-that-never-came.md`.
