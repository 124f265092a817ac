# After two restores, an older write won

**Found by** an independent test of the operator's tools.

**How it showed.** A fleet was restored from an older backup, confirmed a put and a drop, and was then restored from a newer one. A witness kept those writes, yet a complete `get` had the newer backup's values. 0.4.0 does the same.

**Cause.** Every record after the fork counted as later than the abandoned branch. That guards against clocks that are behind after a restore, but here the log's own branch was the earlier one.

**Fix.** Times decide for the records before a stop, if the abandoned branch began with a start and ran wholly within that stop. To go by times alone would let slow clocks bring back an overwritten value.

**What cannot be told.** Slow clocks leave the same blocks if the backup was of a stopped node, and the restored node ran for less time than that stop had taken, and was then restarted with a right clock.

**Tests.** `writes_between_two_restores_win_over_those_of_the_newer_backup`, which failed before, and `a_drop_under_slow_clocks_wins_over_a_branch_that_began_with_a_start`.
