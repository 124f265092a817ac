# Any roster change stopped a node

**Found by** an independent test of the operator's tools, on 0.6.0.

**How it showed.** A rule compared 60,000 prefixes with 20,000 ranges, which had come in small batches. After `roster allow`, the node logged nothing for a minute, lost its routes, and then waited for an operator for good.

**Cause.** Every roster version evaluated every key again in one step, at the node and at its witnesses. Admission bounds each batch, and not their sum.

**Fix.** A version with the same rules evaluates nothing, unless it [readmits that node](a-rebuilt-node-was-called-a-liar.md). The node logs a `Flush` right after the `Upgrade`. A replay that does evaluate
every key would otherwise name the upgrade as the trigger of the sends of that tick. With the flush, both give the same log, so no format changes, and 0.6.0 replays it. A witness skips the work when it sees that pair without effects.

**Tests.** `a_roster_version_with_the_same_rules_evaluates_nothing` and `evaluating_every_key_at_each_roster_version_gives_the_same_log`.

**Cost.** At most one record for each version. **Still open:** a version that changes any rule, or readmits the node, evaluates every key in one step. So does the trial before a block is compacted, within its budget.
