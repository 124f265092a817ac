# Damaged parity was never made again

**Found by** an independent reading of the fixes for lost data.

**Cause.** Parity was made only if its file did not exist, and read only when a block needed it.

**Fix.** The scrubber checks it once in each pass. If it is damaged, the next review of compaction makes it again.

**Tests.** `damaged_parity_is_made_again`. Without the wait for that, the same damage costs the block's span and no more: `the_accepted_loss_of_a_cold_block_costs_only_its_span`, which also settles the lead on `accept-loss` over compacted spans.

**Cost.** A pass reads about a fortieth more.
