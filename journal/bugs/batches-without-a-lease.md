# Batches without a lease were logged twice

**Found by** an independent test of the fixes to the feeds.

**How it showed.** After one refused row and a kill of the node, `history` had 20 changes that never happened.

**Cause.** The sequence number travels in the lease, and a feed that has lost a batch may not vouch.

**Options.** A lease of no length makes each batch a run of its own. That passes the checker's 16 runs, and hides the feed from `FEEDS` and its alert.
So a lease without `since` now moves only the sequence, and the node keeps the last times.

**The same mistake elsewhere.** A refusal stops only its own run. In a backlog, the next run's first batch overwrote the sign of it, so the loss went unreported. A new run now waits until the last is logged.

**Tests.** `test_a_feed_that_has_lost_a_batch_still_gives_each_later_one_once`, `test_a_refusal_is_not_hidden_by_a_new_run_behind_it_in_the_backlog`.
