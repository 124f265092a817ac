# The simulator's judge did not read snapshots

**Found by** the test of seed 7037339134, after other changes had moved its timing. It reported a verified vertex, `r-5@140`, that "is not in the sealed log".

**Cause.** The judge was wrong. A restore had cost that log its first blocks, and the judge read only the records of whole blocks. A later sealed snapshot has a copy of each record that stands, and the answer had read that.

**Fix.** Beyond a hole, the judge also reads the snapshots. It holds the vertex to the copy's time and tuple, as it does to any record's. One that is in neither still breaks the promise.

**Test.** `blocks_that_no_disk_has_after_a_restore_are_a_permanent_gap_once_that_is_accepted`.
