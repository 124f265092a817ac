# A withdrawal after a reset counted as a second loss

**Found by** the judge of random rules.

**How it showed.** A reset took a received message, and its withdrawal then came on the new session. `history` listed two losses, `changes` counted both, and `why-late` explained the withdrawal in place of the reset.

**Cause.** A node logs every receive, also one that removes nothing. Only the drop of an input was checked for that.

**Fix.** Such a receive is in no list of changes, and a node does not count it. A node of 0.4.0 still does, so the asker corrects a count that is too high by at most one for each loss, and does not call it exaggerated.

**Test.** The examples `a_withdrawal_after_a_reset_is_no_change` and `why_late_explains_the_reset_and_not_a_later_withdrawal`, which were known issues.

**Cost.** `changes` looks up one more version for each message whose first record in the window is a withdrawal. Past the listed changes, `change_count` still counts records.
