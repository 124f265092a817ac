# `audit` was clean over the time that a rollback lost

**How it showed.** An independent tester of [that fix](only-the-node-admitted-a-rollback.md) found that every question had the gap while the node was down, but for `audit`.

**Cause.** `audit` looks for losses only if it knows of one, and that test left out lost seals.

**Fix and test.** It counts them. `a_node_that_is_down_when_a_rollback_is_proven_has_a_gap` now audits too.

**Cost.** After a restore, `audit` asks one more question.
