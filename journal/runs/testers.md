# Independent testers

Each had the code, the manual, the brief and the lists of promises and known bugs, and no journal. They used release builds, with each node its own process, on five or six
cores of a machine that other work kept at a load of 60 to 160. A find had to repeat, and to pass with its trigger left out. Each has its own entry.

| tester | commit | finds | what held |
|---|---|---|---|
| The core | 9059d75 | 11 | No confirmed write with a sound copy was lost, and no correct node was called a liar. |
| Clients and connectors | 9059d75 | 9 | In nine runs with faults, no complete answer lacked a confirmed write. Direct questions, `--gateway` and the API agreed. |
| The operator's tools | 9059d75 | 5 | 21 random runs with about 60,000 confirmed writes, with upgrades, torn backups and roster changes. Three more broke in the harness. |
| The first fixes | 5730e33 | 5 | 3,400 questions by address and at a window's ends, against its own oracles. |
| The second fixes | f2614d1 | 6 | A rolling upgrade from 0.2.0. 84 past answers stayed the same through later changes of rules and roster. |
| The third fixes | 4e29e4e | 5 | Refills under random wipes and roster changes. Sealing after a restore, with notaries paused in turn. |
| The fourth fixes, and every promise | 12b522c | 4 | 96 of the written cases. Four could not be set up, and those of crashes were not run. |

Three finds were made twice.

## The record of the core, at 9059d75

| run | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|
| [The independent check](promise-checks.md#an-independent-check), all acts, on 20 nodes | 88120533 | 23 | 52,851 | 7,774 | Held. 67 calls were skipped under load. |
| Its restores and retirement, with liars as witnesses | 88120621 | 4 | 17,481 | 2,155 | Held. |
| `tools/history`, 12 nodes, all kinds | 7710531 | 70 | 971 | 4,242 | (a), (b), (c), (d) |
| 8 nodes, 60 s of retention | 7710548 | 44 | 3,436 | 9,661 | (a) |
| 10 nodes, an upgrade from 0.2.0, floods | 7710611 | 29 | 701 | 2,559 | (a) |
| 12 nodes, a liar that floods | 7710612 | 38 | 544 | 2,214 | (a), (c) |

- (a) `verified_is_connected` failed. [The check was wrong](history-checker-excuses.md#causes-that-only-a-rerun-finds). Of 248 such filters, 243 changed the route by the tester's own shortest paths; five were not explained.
- (b) One log had eight copies for minutes, after a twin with paused witnesses, a cold start and a partition. That run was not traced. In memory, three stalled witnesses, a cold start and a partition give eight, and four
  65 s later: `known_issue_a_partition_soon_after_such_a_stall_leaves_at_most_six_copies`. A write needs three witnesses in reach, so the only other choice is to confirm none.
- (c) Healthy nodes were not sealed 17 to 19 s into a damaged backlog. The cores were saturated. Not traced.
- (d) One answer had a gap with `retry` at a node 2 s after its restart. Not traced.

Its own checkers follow. "Answers" overlaps faults, and holds every kind of question against the writes, the watchers and one another. "Restores" restores and wipes many nodes at once;
no write that it lost had a sound copy, and each one sampled was a gap.

| run | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|
| answers, 8 nodes: proc, hurt, jobs | 9102 | 15 | 147 | 1725 | held (two checks were too strict, and were corrected) |
| answers, 5 nodes: proc, net | 9101 | 13 | 151 | 1453 | held (two checks were too strict, and were corrected) |
| answers, 5 nodes: proc, member | 9104 | 14 | 155 | 1848 | (f) |
| answers, 5 nodes: proc, roster | 9103 | 13 | 124 | 1647 | held (two checks were too strict, and were corrected) |
| answers, 6 nodes: proc, look, bulk, jobs | 9105 | 19 | 170 | 1778 | why-not past an absent node (and a misuse of --lookback) |
| answers, 5 nodes: proc, net, liar, r-2 withhold-acks | 9107 | 14 | 192 | 1933 | held |
| answers, 6 nodes: proc, hurt, roster, look | 9109 | 10 | 158 | 1880 | why-not past an absent node |
| answers, 9 nodes: proc, liar, jobs, r-8 false-send | 9111 | 12 | 155 | 1816 | held |
| answers, 5 nodes: proc, grow, roster | 9121 | 16 | 161 | 2057 | (g) |
| answers, 8 nodes: proc, net | 9120 | 15 | 192 | 2154 | (h) |
| answers, 5 nodes: proc, liar, hurt, r-1 hide-withdrawal | 9123 | 10 | 99 | 1482 | (h) |
| answers, 5 nodes: proc, retire, jobs | 9122 | 17 | 143 | 1784 | (h); too few nodes to retire |
| answers, 9 nodes: proc, full | 9130 | 12 | 159 | 1939 | held |
| answers, 5 nodes: proc, allhold, net | 9124 | 19 | 189 | 2122 | held |
| answers, 6 nodes: proc, load | 9125 | 12 | 147 | 1918 | held |
| answers, 5 nodes: proc, damage | 9131 | 17 | 140 | 1979 | held |
| answers, 5 nodes: proc, member, hurt | 9126 | 14 | 152 | 1821 | (f), (g) |
| answers, 8 nodes: proc, liar, roster, r-6 false-obstacle | 9127 | 14 | 154 | 2051 | (e) |
| answers, 5 nodes: proc, clock, net | 9132 | 19 | 170 | 2238 | held |
| answers, 8 nodes: full, roster, jobs | 9133 | 12 | 203 | 1828 | (g) |
| answers, 9 nodes: damage, bulk | 9134 | 23 | 218 | 2378 | held |
| answers, 8 nodes: proc, total | 9141 | 16 | 133 | 1826 | a gap that never fills, why-not past an absent node; other gaps are the accepted loss |
| answers, 8 nodes: proc, retire, jobs | 9140 | 13 | 109 | 1743 | why-not past an absent node |
| answers, 8 nodes: total, net, look | 9143 | 18 | 183 | 2252 | a gap that never fills, a cause dropped beside a lost log; other gaps are the accepted loss |
| answers, 9 nodes: net, retire, hurt | 9142 | 14 | 183 | 2252 | held |
| answers, 9 nodes: net, member, jobs | 9144 | 17 | 195 | 2250 | (f) |
| restores, 10 nodes | 501 | 10 | 440 | 328 | held; 4 lost |
| restores, 5 nodes | 503 | 8 | 116 | 242 | held; 0 lost |
| restores, 9 nodes | 502 | 17 | 972 | 346 | held; 14 lost |
| restores, 7 nodes | 504 | 4 | 231 | 314 | held; 0 lost |
| restores, 5 nodes | 505 | 8 | 277 | 310 | held; 0 lost |
| restores, 7 nodes | 506 | 10 | 161 | 314 | held; 0 lost |
| restores, 7 nodes | 507 | 17 | 658 | 360 | held; 23 lost |
| restores, 9 nodes | 508 | 21 | 614 | 396 | held; 39 lost |
| restores, 10 nodes | 509 | 17 | 427 | 332 | held; 6 lost |
| restores, 2 nodes | 520 | 4 | 81 | 166 | held; 0 lost |
| restores, 2 nodes | 521 | 5 | 50 | 104 | held; 0 lost |
| restores, 2 nodes | 522 | 6 | 160 | 304 | held; 0 lost |

- (e) One answer exits 3, not 4: a `false-obstacle` liar is unverified ("had acknowledged more than its log shows") and not named, after its key was rotated. One attempt did not repeat it. [A later one did](../bugs/made-up-receives-named-nobody.md), in memory.
- (f) A quarantined node's gap says `retry: false`, and fills after `readmit`. `history` of it then lists changes during the quarantine that a complete `changes` leaves out.
- (g) A `why-not` for one next hop names a nearer obstacle, and not the missing origin as well. Not judged.
- (h) `effects` shows a send as `in_flight` after the same message came again in a later send.

## The record at 12b522c

The load was 25 to 330. P31, P36 and P37 were not checked.

| run | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|
| The independent check, all acts, on 20 nodes | 94407211 | 23 | 58,430 | 7,716 | **Broken:** 11 late horizons and 20 checks of writes, in two clusters at once, while the tester ran more than its cores carry. 700 calls were skipped. |
| Its crashes and partitions again, one at a time | 94407211 | 17 | 31,587 | 4,935 | Held. 84 calls were skipped, and 10 questions not asked again. |
| Its restores, roster changes and retirement | 94407322 | 6 | 23,441 | 2,974 | Held. |
| The same | 94407433 | 6 | 24,505 | 3,070 | **Broken:** one answer of 1,239 ran out of time after healing, at a load near 300. |
| `tools/history`, 10 nodes | 9440751 | 22 | 326 | 1,824 | **Broken:** [a true step was faulty](../bugs/true-step-of-a-liar-was-faulty.md). One `why` that ran as the fleet was killed had a false permanent gap, which did not repeat. |

Leads that it had no time for: three notaries that have not heard of a loss, and answer first; losses that are offered to a peer before the roster version that it needs; and `rotate` while a node is down, then a restore and `retire`.

## Testers of d385626 and of the fixes after it

The load was 50 to 130. A regression is a bug that a fix made, and that no release had.

| tester | commit | finds | what held |
|---|---|---|---|
| The core, and every promise | d385626 | 4 | Eight runs with 179 faults, 2,669 confirmed writes and 12,026 answers. No write with a sound copy was lost, no correct node was called a liar, and no digest changed. |
| Clients and connectors | d385626 | 4 | 60,000 confirmed writes under faults. The README's commands and the incident guide gave their exit codes, but for the examples with jobs, which were skipped. |
| The operator's tools | d385626 | 5 | Four random runs of restores, upgrades and roster changes on 12 and 39 nodes, with about 45,000 confirmed writes. |
| The last fixes before it | d385626 | 4, one a regression | `/ready` and `COPIES` raised no false alarm. |
| Hold times, the socket and default windows | 184807c | 5, three regressions | 608 questions after random changes of the hold time, kills and pauses. |
| Verdicts beside liars | 184807c | 4, three regressions | No correct node was accused. One fix was undone. |
| Copies and restores | 184807c | 4, three regressions | A rolling upgrade, and eight replaced disks. |
| Renewals over a stop | e0c776d | 2, both regressions | Five random runs, also beside 0.2.0. |
| New keys and restores | e0c776d | 2, one a regression | New keys and empty disks for all 12 nodes under load. |

Seen once in the core's run with seed 9101, and not traced: seven copies of a log for over 70 s after three old disks and a pause, and a healthy node whose row stood still for 5 s.
`tc netem` was not available, so no link was slow or lossy.
