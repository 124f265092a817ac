# Overlapping restarts reset a link

**How it showed.** An independent tester of the core stopped two neighbours with SIGTERM, and started one after 1 s and the other after 8 s. The first reset their link, and lost its routes for 4 s.
No data was lost and the answers were true, but no route should change if each node is back within 12 s.

**Cause.** A stopping node signs renewals ahead. They lived only in its peer's memory, and did not reach a peer that is down. A restarted node asks for them again, and waits half a hold time.

**What failed.** Waiting longer, on three nodes in memory, with the third sending all along. The ranges are the seconds for which the neighbour, and then the node, are away.

| a restarted node waits | 0–8, 0–1 | 0–8, 2–3 | 5–12, 0–7 | 5–16, 0–7 | beside a neighbour that stays away |
|---|---|---|---|---|---|
| 3 s, as it does | reset | reset | reset | reset | Only that link resets. |
| until 11 s after its own stop | kept | kept | reset | reset | The same, but by the code the node logs nothing from the expiry at 6 s until then. |
| 12 s | kept | kept | kept | reset | The link from the healthy third node resets too. |

A node that waits can log no message, and its other peers give up a session after two hold times without an acknowledgement. So no wait covers all cases. The second was not kept: a node cannot tell a neighbour's
planned stop from a crash, so after any common crash it would hold up writes, and keep a dead node's routes, for up to 5 s more.

**Fix.** A stopping node makes its log durable, logs nothing more, and asks each peer for renewals ahead at the cursor that it holds (`RenewAhead`). It answers the same request while it waits, and saves what it has in `renewals`.
The next start checks their signatures and takes them before it closes a block. A peer signs no more than it does for itself before a stop, so the checker is unchanged. Earlier releases drop the request.
A restarted sender also reads back two hold times of its sends, and not one. With one, the ranges 0–11 and 10–11 still got a new session.

**Cost.** A stop takes a journal sync, a small file, and up to 0.5 s if a peer does not answer. The routes of a neighbour that dies during the stop last until 18 s after it, and not 6 s. A start reads up to twice as many recent records, under the same limit.

**What stays.** Renewals reach 18 s past the first stop, and the second node cannot give more to one that is down: `known_issue_overlapping_restarts_of_over_three_hold_times_keep_their_link`. A crash saves none. Saved renewals also [kept a withdrawn route](renewals-kept-a-withdrawn-route.md).

**Tests.** `neighbours_that_restart_at_overlapping_times_keep_their_link` in `proto/src/recorder/tests/absences.rs`, and the four after it. The tester's case passes on real processes.
