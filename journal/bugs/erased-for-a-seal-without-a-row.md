# A log erased for a seal without its row

**How it showed.** A node whose first blocks had expired was shown a seal that had no row for it. It started an empty log over its own.

**Cause.** A log extended such a seal only if it could be read back to block 0. The empty log always did, and needed no witness.

**Fix.** Any log that can be rebuilt from a snapshot extends a seal without a row. A node gives up no block for a seal that is older
than its own last one, and reports no loss on such a seal. It cuts only what it has set aside, unless the seal rules that log out.
An emptied node starts no new log while a witness shows an old one. The first fix kept the log but could not get it sealed,
because its proof started from block 0. Only a real node showed that, since the copying tests have no notary.

**Tests.** `a_log_whose_first_blocks_have_expired_outlasts_a_seal_without_its_row`, `a_wiped_node_starts_no_new_log_while_a_witness_shows_an_old_one`.
