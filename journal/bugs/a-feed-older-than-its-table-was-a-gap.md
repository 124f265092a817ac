# A feed that was older than its table never vouched for it

**Found by** an independent test of the feeds' fixes. 0.6.0 did not have it.

**How it showed.** A `Feed` connected, the rules got a table, and its first call replaced that. Every answer about it was partial (`feed_made_before_its_table_is_a_gap_for_good`).

**Cause.** The node took the rules at the greeting for those of a connection's first run, whenever that began.

**Fix.** That holds only for a run that began before the greeting. A later one goes by the rules at its first line, as any further run does.

**Test.** `test_a_feed_that_is_older_than_a_table_may_begin_with_it`.
