# A node was ready while it confirmed nothing

**Found by** the simulator's sequences of steps: `229 damage:3 compact:3`.

**How it showed.** A recent block was damaged in every copy, so no witness could take the log. The node confirmed no write, and `/ready` gave 200.

**Cause.** Readiness asked only whether the node records and has fetched all that is to be had. Both were true.

**Fix.** `/ready` gives 503, with the reason, while a damaged or oversize block keeps witnesses from taking the node's log.

**Test.** The readiness test in `crates/node/src/board.rs`.

**Cost.** A rolling restart stops at such a node.

**Still open.** After a restart, accepting this loss makes all earlier time a gap, although the inputs of the other blocks are kept.
`known_issue_damage_to_the_last_sealed_block_costs_only_that_block` shows it.
