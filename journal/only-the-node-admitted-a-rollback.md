# Only the node itself admits what a rollback lost

**How it showed.** An independent tester of restores confirmed a write, and restored the node, its witnesses and the notaries from an earlier backup.
Another node kept its disk and proved the rollback. `get` at the time of the write was complete and empty in these cases, with no liar:

- The node was down, quarantined or retired when the proof came (4 runs of 4).
- It came back late, and its start was sealed before it admitted the loss. That lasted 0.1 to 1.6 s (3 of 3), or for as long as it was down if it crashed just then (4 of 4).

**Cause.** `missing` in `crates/proto/src/node/rollbacks.rs` finds the lost span, and only the owner runs it. The node's row is past the lost seal, so
there is no gap for unsealed time. Its witnesses were restored too, so they have no other branch to publish.

**State.** Open. `missing` needs little more than the proof of the rollback and the sealed log, so an asker could run it.

**Test.** `known_issue_a_node_that_is_down_when_a_rollback_is_proven_has_a_gap` in `crates/inquest/tests/deploy/replaced.rs`.
