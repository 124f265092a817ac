# `changes` missed the busiest prefix

A prefix that changed most in the fleet was outside the top 100 of half of the nodes. Its sum was short, and it was not shown.

**Cause.** Sums took in only the nodes that listed a key.

**Fix.** A node's smallest listed count bounds what it left out. Keys that are shown, or could lead, are counted again by name, 100 in a
round and for up to eight rounds. If the leader is still in doubt, there is a gap.

**Test.** `the_busiest_key_is_found_though_half_the_nodes_have_busier_ones`, `a_busiest_key_that_no_node_lists_leaves_a_gap`.

**Cost.** Up to eight more counts at nodes with over 100 changed keys. Even churn over many keys can now be partial. Not measured at full rate.
