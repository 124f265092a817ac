# Fast clocks dated the era

**Found by** reading an earlier fix (`tracing-the-last-seeds.md`).

**How it showed.** If most nodes started with fast clocks, `recover` moved the cluster's time ahead, although other nodes were recording with the right time.

**Cause.** The era took the median clock, and a starting node has only its wall clock.

**Fix.** Once more nodes record than may lie, the era is at most 3.5 s later than a correct one's clock. If too few record, fast clocks look like a longer outage, as at any cold start.

**Test.** `restored_nodes_with_fast_clocks_do_not_date_the_era_while_others_record`.

**Cost.** None.
