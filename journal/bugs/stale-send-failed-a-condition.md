# A send that failed its condition had no further cause

**How it showed.** The author of [the earlier fix](send-that-was-due-to-go.md) had left it open. A node logs a dearer link, so that its route now leads through the peer that it offers it to, and stops before the end of that tick.
The peer resets the link. `why-not` about the offer named only the reset, in a complete answer.

**Cause.** For a send that stands without a derivation, the search followed missing and blocking tuples, and no condition. Rules without a loop were not affected in the case tried, since trials found the change.

**Fix.** It also looks for one change that would let the condition pass, as it does for a send that has gone (`Ways::behind_condition`).
The first attempt found none: the rules call a tuple owed only if it is not held, and this send is. So it asks whether they would derive it.

**Test.** `a_send_that_is_due_to_go_does_not_hide_what_fails_its_condition` in `crates/check/tests/lies/reasons/outages.rs`.

**Cost.** One search of the sender's history, for such a send only. Of several changes that would each do, it follows the first.
