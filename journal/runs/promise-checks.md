# Checks of the promises

Every run between releases 0.2.0 and 0.3.0, in order, on one machine with each node its own process and 5% liars. The runs had five cores,
which were often saturated. A run is *starved* where `status` alone took seconds. The commit is that of the binary,
a debug build unless marked "rel".

## An independent check

It was written from the promises and the manual, and shares no code with `tools/history`. It has 20 nodes, or 40 for crashes. Its writes include those on the nodes'
sockets. After run 1 the load was lowered to fit the cores.

| run | commit | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|---|
| 1 | 041fc4d | 910001 | 3 crashes, 4 partitions | 87,616 | 4,350 | Starved, and stopped before its end. The horizon was up to 39 s behind, 371 writes were not confirmed, and 50 commands took over 120 s. No lost write or wrong answer. |
| 2 | 96f9f97 | 910002 | All notaries restored; twice a node and two witnesses | 12,448 | 653 | Held. |
| 3 | 5d017ca rel | 910003 | 4 partitions, roster changes, five notaries and an overdue node retired | 25,821 | 2,683 | **Broken:** 9 writes were dated 5 to 6 s early after a restart. One write beside a partition was not sealed in 10 s, while the run was starved and half of the nodes were overdue. |
| 4 | 392aa90 rel | 910004 | 12 crashes, disk faults and lost quorums | 74,298 | 1,401 | Starved. **Broken:** the horizon was up to 57 s behind, 66 writes were not confirmed, a node took over 45 s to return, 13 questions took over 120 s, and 3 last answers had a gap. No lost write or wrong answer. |
| 5 | 5456572 rel | 910005 | The fault that ended run 4, a twin, an overdue node retired | 18,081 | 307 | Held, with the cores to itself. The horizon was at most 4.2 s behind in the crashes, and the dates were true. |
| 6 | e0f3f30 rel | 910006 | 2 partitions, roster changes, five notaries retired, twice a node and two witnesses restored | 14,758 | 818 | Held. |

Run 4 also reported nine answers with no gap at a paused node. That check was wrong: it counts the pause from the fault's start, but a kill that comes first took over a minute, and
the node still ran. Pausing before the kill makes it right and as strict. That change was not run, since the kill was quick in run 5.

## tools/history

"CI" is the command in `.ci/run`: seed 1, 8 nodes, 50 s. Faults are counted as recorded, so one of several steps counts more than once. Writes are `put` and `drop` alone.

| commit | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|
| 00e9538 | CI | 9 | 124 | 481 | Held. |
| 00e9538 | 4101 | 29: restored witnesses and quorum, lying witnesses, one-way cut, move, access | 190 | 1,031 | Failed on 10 gaps and a reset. The new checks were wrong, and it holds under the corrected ones. |
| 96f9f97 | CI | 13 | 140 | 757 | Held. |
| 5d017ca rel | 4103 | 48, of most kinds, on 12 nodes | 268 | 1,971 | Failed on 8 writes and 6 gaps. The same. |
| e71ca41 | CI, 2 cores | 9 | 119 | 523 | Held. |
| e71ca41 rel | 4104 | 26: an upgrade from 0.2.0, then an accepted loss, clocks, a retirement | 243 | 1,186 | **Broken:** sealing stopped for over a minute in the mixed fleet, so writes and questions failed and links were reset. Fixed in aee2a10. No write was lost. |
| 392aa90 rel | 4104 | 24: the same upgrade, then new keys, rules and settings | 127 | 457 | Held. |
| 2fa3fae rel | 4105 | 36: restored notaries, twins, clocks, flipped bits, with false sends | 238 | 1,116 | Failed on 6 gaps. The check was wrong, and it holds under the corrected one. |
| 5d017ca rel | 4102 | 47, after expiry: retirements, restored witnesses and quorum | 1,588 | 4,418 | **Broken:** gaps in expired blocks, and a few at healthy nodes that were sealed a second or two late. Two checks were wrong. See below. |
| 2627808 rel | 4106 | 2: a boot with clocks a minute ahead | 87 | 337 | **Broken:** writes and the horizon were a minute ahead, and 36 questions about the leap were refused. |
| 2627808 | CI | 8 | 118 | 502 | Held. |
| 5456572 | CI | 8 | 118 | 574 | Held. |
| 4f82169 | CI, 2 cores, no partitions | 13 | 163 | 841 | **Broken:** seven copies of a log. |
| 4a06ffc | CI, 2 cores | 9 | 130 | 503 | Held. |
| 4a06ffc | CI, 2 cores, no partitions | 13 | 175 | 791 | Held. |
| f243ef9 | CI, three times | 12 in the first | 128 in the first | 581 in the first | Held. |
| 0e0bca1 | 4102 | 88, on 8 nodes with `--short-retention 30`: restarts, then kills and empty disks after expiry | 1,054 | 2,669 | **Broken:** one question had a gap under an expired record; see below. Starved for a minute before any fault, when the horizon was up to 21 s behind and six checks failed. Restarts and padding, outside the checker's own steps, hastened expiry. |

[The checker's own entry](../history-checker-excuses.md) has its wrong checks. Two more showed in the run with expiry. It gave logs 21 minutes to expire, and two nodes took
about 10 s more, which the manual allows. It also wanted exit 6 within 10 s of the retention's end, though a gateway's seal may be 60 s old.

## What is still broken

The first and the last are in `EXPECTED_TO_FAIL` in `tools/history/judge.py`. The second fails a run that meets it.

| what | shown by |
|---|---|
| After a boot with clocks ahead, events and the horizon bear that time. Questions about the time that was leapt over are refused, though it is before the horizon. | `--fault reboot-ahead` |
| `why` about a route whose record has expired, and which came through a named liar, had a gap that says `retry` at a correct node. It was not traced. The gaps from checking ten minutes back, fixed in 4d5246e, did not return. | `--short-retention 30`, in one question among 137 answers of `why` after expiry |
| A node that was quarantined just after other outages had its log on seven disks, for over 30 s. | The CI command without `nft` on the path, in one run of two |

No run is of a commit after f243ef9. On saturated cores, `effects` and `why` can take over 120 s. That was seen only in the starved runs, and was not traced.
