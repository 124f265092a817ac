# A neighbour was excluded during a planned stop

**How it showed.** An independent tester of the fixes stopped a node for 11 s, and quarantined its neighbour after 7 s. The node's log lost the neighbour's route after 5 s, before the command.
`why` said only that the node had not been running.

**Cause.** A node that was away keeps a link only by renewals that the peer signs over the gap. An excluded peer signs none, so the link expires one hold time after its last commitment.

**Fix.** A stopping node [saves renewals](overlapping-restarts.md) that its peers sign ahead. If it is back within 18 s, it logs the exclusion at its return. The tester's case passes on real processes.

**After a pause, a crash or a longer stop.** The note on such a reset says that the roster had excluded the peer when the node was back. Notes are outside the digest. The date is still early.

**Tests.** `and_names_an_exclusion_that_it_came_back_to` in `crates/check/tests/lies/waits.rs`, and
`a_stopped_node_keeps_a_neighbours_routes_until_that_is_excluded` and `known_issue_so_does_a_paused_node` in `crates/proto/src/recorder/tests/absences.rs`.

**Cost.** One more query of the node's log for such a reset, and only if a roster version excludes the peer.

**Other ways to a right date.** Neither was built.

| way | obstacle |
|---|---|
| Keep the beliefs until the exclusion, with no renewal. | Beliefs that outlast the hold time are proof of a lie, in every release. |
| Take renewals from the excluded peer. | It may be gone, and its key may be a thief's. |

**Why a pause has no fix in these formats.** The first way was staged in `a_belief_that_is_kept_past_the_hold_time_until_an_exclusion_proves_a_lie` (`crates/check/tests/lies/departures.rs`), and the node is named for `overheld`.
So a later date needs the peer's signature for the time in between. A paused node has asked for none, and once it wakes the peer may be gone. It then cannot tell a peer that ran until the command from one that died as the pause began,
for which the early date is the right one. Excusing a late date by a later exclusion would let a liar keep a dead neighbour's routes until that is retired, and 0.1.0 and 0.2.0 would still call the correct node a liar.
