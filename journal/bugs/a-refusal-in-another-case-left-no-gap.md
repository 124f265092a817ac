# A refused batch left no gap if its table was written in another case

**Found by** an independent test of the clients.

**How it showed.** After the node refused a batch of `Stored(…)`, `get` of `stored` was complete and stale.

**Cause.** The node takes a table's name in any case. `Feed` compared it exactly, and so ended the lease of no table.

**Fix.** `Feed` matches the names of a lost batch as the node does.

**Test.** `test_a_refused_change_is_a_gap_in_whatever_case_its_table_is_written`, which failed before.
