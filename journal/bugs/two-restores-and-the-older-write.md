# After two restores, an older write won

**Found by** an independent test of the operator's tools.

**How it showed.** A fleet was restored from an older backup, confirmed a put and a drop, and was then restored from a newer one. A witness kept those writes, yet a complete `get` had the newer backup's values. 0.4.0 does the same.

**Cause.** Every record after the fork counted as later than the abandoned branch. That guards against clocks that are behind after a restore, but here the log's own branch was the earlier one.

**Fix.** Times decide for the records before a stop, if the log ran on through the fork, and the abandoned branch began with a start and ran wholly within that stop. To go by times alone would let slow clocks bring back an overwritten value.

**A wrong step, and what stays.** The first fix did not ask that the log ran on through the fork. An independent test of it then lost a write after one restore from a cold backup, with slow clocks and a restart. That leaves the same blocks as two restores whose older backup was cold, so there the log's own branch still wins: `known_issue_writes_between_two_restores_win_if_the_older_backup_was_cold`.

**Tests.** `writes_between_two_restores_win_over_those_of_the_newer_backup`, which failed before, and `a_drop_under_slow_clocks_wins_over_a_branch_that_began_with_a_start`.
