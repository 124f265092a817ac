# Overlapping restarts reset a link (open)

**How it showed.** An independent tester of the core stopped two neighbours with SIGTERM, and started one after 1 s and the other after 8 s. The first reset their link, and lost its routes for 4 s.
No data was lost and the answers were true, but no route should change if each node is back within 12 s.

**Cause.** A stopping node signs renewals ahead. They live only in its peer's memory, and do not reach a peer that is down. A restarted node asks for them again, and waits half a hold time.

**What was tried,** on three nodes in memory, with the third sending all along. The ranges are the seconds for which the neighbour, and then the node, are away.

| a restarted node waits | 0–8, 0–1 | 0–8, 2–3 | 5–12, 0–7 | 5–16, 0–7 | beside a neighbour that stays away |
|---|---|---|---|---|---|
| 3 s, as today | reset | reset | reset | reset | Only that link resets. |
| until 11 s after its own stop | kept | kept | reset | reset | The same, but by the code the node logs nothing from the expiry at 6 s until then. |
| 12 s | kept | kept | kept | reset | The link from the healthy third node resets too. |

A node that waits can log no message, and its other peers give up a session after two hold times without an acknowledgement. So no wait covers all cases. The second was not kept: a node cannot tell a neighbour's
planned stop from a crash, so after any common crash it would hold up writes, and keep a dead node's routes, for up to 5 s more.

**Not tried.** Saving the renewals at a planned stop. That costs no wait, but helps only where the neighbour stopped first.

**Tests.** `known_issue_neighbours_that_restart_at_overlapping_times_keep_their_link` in `proto/src/recorder/tests/absences.rs`. The test before it holds what a fix must not break.
