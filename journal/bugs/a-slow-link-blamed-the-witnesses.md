# An owner on a slow link blamed its witnesses

**Found by** an independent test of quorums: `quorum_slow_link_copies_to_everyone`. A node with 4 Mbit/s wrote 11 MB, which needs 68 s for three copies.
After 100 s nothing was confirmed, and eight nodes had a part of the log.

**Cause.** All witnesses lagged while the fleet was on time, so the owner tried spares. Its question whether a witness is there also waited behind the kernel's buffers for over 1.2 s,
so they seemed silent too. Each spare started from nothing, on the same link.

**Fix.** An owner with a backlog [probes its link](../../crates/proto/src/copies/replicator/uplink.rs) before it makes a new copy.

| tried or weighed | result |
|---|---|
| Probe only before a trial | Seven copies. We had not seen that the witnesses also seem silent. |
| A probe with its own reply | A spare on 0.6.0 would never pass. Ballast that every release drops, followed by a challenge, works with all. |
| No trial while the backlog shrinks | Not built. Liars can let it shrink slowly, and it grows on a link that is just too slow. |
| No probe for a witness that is silent for 8 s, or after two minutes | At 80 kB/s, all eight other nodes got a copy. Now those take 64 KiB, and the two minutes count only if another witness keeps up. |
| A first probe of 256 KiB | Failed probes took half of such a link. |

**Tests.** `proto/tests/copies/uplink.rs`. A burst of 3 MB takes 137, 52 and 21 s on links that need 109, 43 and 17 s, and makes no spare. The case confirms after 91 s, with four copies.

**Cost.** An owner that writes over 9 kB/s replaces a witness one to three round trips later. A witness that really dies on a clogged link is replaced after about 15 s.
Its spare asks again for replies that are still on their way, so it takes about twice the link's time, and a second spare may be tried.
