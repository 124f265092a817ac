# `changes` ranked keys below one that it had missed

**How it showed.** A key that changed a little at every node, and was among the 100 busiest at none, was missing from a complete list that showed lesser keys.

**Cause.** Only the first place was held against what unreported keys could add up to.

**Fix.** The list ends where a key whose sum is not known could come next. So it is always the true top of the fleet's ranking.

**Test.** `no_key_is_ranked_while_a_busier_one_is_missing`.

**Cost.** Where nodes have over 100 changed keys, `tuples` can be shorter than 100. To go further down would take every node's whole count.
