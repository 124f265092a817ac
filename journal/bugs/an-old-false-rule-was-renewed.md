# A false rule from before the lookback was renewed

**Found by** the simulator: seed 9410000122 with `--lie random`.

**How it showed.** `why` verified a liar's send, and gave a change of rules as its cause. That change did nothing to it.

**Cause.** The send that it replaced named a false rule, so the liar's engine renewed it at the next change of rules. A replay tests a record that names another rule than gives it, but skipped one from before the lookback.

**Fix.** It tests those too. In the first block under new rules a correct node's record can differ so, and what it cites may have expired, so an old one is not read there.

**Test.** `a_renewal_that_mends_a_false_rule_from_before_the_lookback_is_not_verified`, whose seed failed before. **Cost.** None at a correct node.
