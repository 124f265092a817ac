# A feed that outlives a restore

**Found by** an independent test of the clients.

**How it showed.** After a restore and `recover`, complete answers about now had rows that the source had dropped, for good.

**Cause.** `Feed` never compared the node's sequence with what had been confirmed, and went on with its lease.

**Fix.** If the node is behind that, the run ends, and every table that the feed has given must be replaced. The tap already ends a run that lacks a part.

**Test.** `test_a_feed_does_not_vouch_for_a_node_that_was_restored_behind_it`.
