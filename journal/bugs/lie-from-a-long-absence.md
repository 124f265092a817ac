# A lie from a long absence of the witness

**How it showed.** If the only correct witness came back over 128 blocks after a lie, it never proved it.

**Cause.** A witness did not know how far it had replayed.

**Fix.** It saves that for each log, and replays what its live replay has passed over when it has nothing else to do. Starting the live replay further back would have kept new lies waiting.

**Test.** `a_witness_that_was_long_away_proves_a_lie_from_hundreds_of_blocks_back`.

**Cost.** A returning witness replays its whole absence, at the lowest priority. One small file is synced each minute.
