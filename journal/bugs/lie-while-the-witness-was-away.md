# A lie that was told while the witness was away

**How it showed.** Simulator seeds 62005045 and 62010013: the only correct witness was down during a lie, or restarted just after it, and never proved it.

**Cause.** A new replay began at the snapshot that the owner named as its base, and that was later than the lie.

**Fix.** It begins 128 blocks back, or as far towards that as the copy allows, and goes back again when an older part of the copy arrives. For older
blocks see [the next bug](lie-from-a-long-absence.md).

**Test.** `a_witness_that_was_away_proves_a_lie_from_before_the_last_snapshot` in `proto/tests/copies/draws.rs`.

**Cost.** After a restart a witness replays up to two more minutes of each log.
