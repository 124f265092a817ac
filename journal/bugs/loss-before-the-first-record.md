# A loss before a log's first record left no gap

**How it showed.** The developer of [another fix](rotation-during-an-upgrade.md) reran its case on six processes. The lost write was the node's first. After `accept-loss`, `status` listed the node under `LOST`, but `get`, `why-not` and `history` about the lost time were complete.

**Cause.** A block names the position at which the state last started empty, and readers take 0 for the log's start. The record of this loss was at position 0.

**Fix.** In that case the node also signs the lost span, as it does where its log cannot admit a loss. Formats and readers stay as they are.

**Test.** `a_loss_before_the_first_record_is_admitted_outside_the_log`, and the same run on six processes.

**What is left.** This gap depends on the lists of admitted losses, like every such span. A loss at position 0 that an earlier release logged still leaves none.
