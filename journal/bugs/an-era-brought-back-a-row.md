# Keepers missed a row that an era brought back

**Found by** the test of sequences (seed 700033). A retired node's log was lost in every copy. One era had no row for it, and the next had. `status` listed it under `COPIES` for good,
and `accept-loss` could not end that, since no keeper had searched for the log.

**Cause.** A keeper reviewed its duties when the roster changed, by the seal that it had then. Once it lacked nothing, it did not look again.

**Fix.** It also reviews them at the first seal of each era.

**Test.** `keepers_look_for_a_log_whose_row_an_era_brings_back`, which failed before. **Cost.** None.
