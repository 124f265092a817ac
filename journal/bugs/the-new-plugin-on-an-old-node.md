# The Dask plugin had no lease on a node of 0.4.0

**Found by** an independent test of the fixes to the feeds.

**How it showed.** Under the old rules every answer was partial. Under the new ones, `awaits` stood still and was vouched for.

**Cause.** The plugin learned from the node's list of tables whether the rules have `awaits`, and 0.4.0 gives no list.

**Fix.** The feed asks for that table itself, and leaves its batches out while the rules lack it.

**Test.** `test_an_optional_table_that_the_rules_lack_costs_no_gap`.
