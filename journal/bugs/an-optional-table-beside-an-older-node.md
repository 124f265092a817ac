# An optional table was vouched for as empty

**Found by** reading, and shown beside a node of 0.4.0.

**How it showed.** New rules brought a table that a `Feed` had as `optional`. A complete `get` had it empty, also after `replace`.

**Cause.** The feed learned of new tables from the node's list of feeds, which 0.4.0 does not give. So it went on leaving the table's batches out.

**Fix.** Beside such a node, the feed asks about each optional table.

**Test.** `test_an_optional_table_in_new_rules_is_a_gap_beside_an_older_node_too` in `clients/python/tests/test_feed.py`, also run against 0.4.0 itself.

**Cost.** While such a node lacks the table, three short connections each time that the feed catches up.
