# A renewal that only mended a false rule

**Found by** a sweep of fresh simulator seeds (9630000764, `--lie random`). A clean `why` gave a change of rules as the cause of a send that no lawful run has.

**Cause.** The liar had logged a route under a rule that does not give it. The next change of rules logged it again under the right one. The replay compared
each standing record's tuple and support with the rules, but not its rule, so the state before that step passed.

**Fix.** Where the rule differs too, the replay tries `DoesNotFollow` on the record. Only that evidence accuses, so a correct node that keeps one of two equal derivations is safe.

**Test.** `a_renewal_that_only_mends_a_false_rule_is_not_verified`.

**Cost.** None for a correct log.
