# Only the node itself admits what a rollback lost

**How it showed.** An independent tester of restores confirmed a write, and restored the node, its witnesses and the notaries from an earlier backup.
Another node kept its disk and proved the rollback. `get` at the time of the write was complete and empty in these cases, with no liar:

- The node was down, quarantined or retired when the proof came (4 runs of 4).
- It came back late, and its start was sealed before it admitted the loss. That lasted 0.1 to 1.6 s (3 of 3), or for as long as it was down if it crashed just then (4 of 4).

**Cause.** `missing` in `crates/proto/src/node/rollbacks.rs` finds the lost span, and only the owner runs it. The node's row is past the lost seal, so
there is no gap for unsealed time. Its witnesses were restored too, so they have no other branch to publish.

**Fix.** The asker gets the proofs of rollbacks with each list of liars. For each node that an answer rests on, the verdict looks in the sealed log for a jump
from before the lost horizon to a start after the lost seal, unless the node has admitted that span. The node uses the same code. A saved answer carries the times
of the lost seals, which can only add gaps.

**Still open.** If the clocks were behind, the log has other blocks with the lost times, and shows no jump. That has [its own entry](clocks-behind-hid-a-rollback.md). `status` lists only admitted losses.

**Test.** `a_node_that_is_down_when_a_rollback_is_proven_has_a_gap` in `crates/inquest/tests/deploy/replaced.rs`.

**Cost.** One more request beside each request for a list. For the retention period after a rollback, one more lookup in each log that an answer rests on. Neither was measured.
