# Figures of the earlier releases

As the manual gave them for 0.1.0 to 0.3.0.

## What 0.3.0 costs

Release builds of `efa4dd6` (0.2.0) and `08ff9f0` took turns on one machine of 32 cores (AMD EPYC), with 64 nodes on a RAM disk, three runs each.

| what | method | 0.2.0 | 0.3.0 |
|---|---|---|---|
| A confirmed write, p50 | `lab bench record --seconds 5`, at 5,000 events a second, 5% liars | 10, 8, 8 ms | 529, 514, 493 ms |
| Its p99 | the same | 24, 55, 48 ms | 930, 914, 894 ms |
| CPU for each event | the same | 14, 19, 17 µs | 16, 21, 22 µs |
| A restart until recording, worst, with all witnesses up | `lab bench recover --repeats 2`, at 200 events a second, no liars | 1.18, 1.18, 1.11 s | 0.22, 0.22, 1.63 s |
| One answer of 49,717 vertices, p50 | `lab bench wide --repeats 2`, the same load | 0.90, 0.80, 0.93 s | 3.7, 4.1, 3.9 s |
| Its bytes | the same | 5.4, 5.3, 5.4 MB | 8.8, 9.0, 8.9 MB |
| `incident` at 50 questions a second, p50 of the wait for any answer | `lab bench incident --window-s 10 --seconds 10`, at 5,000 events a second, 5% liars | 44, 39, 38 ms | overloaded |
| Its p99 | the same | 0.16, 0.11, 0.10 s | overloaded |

All three `incident` runs of 0.3.0 were stopped at 90 s, set-up included, and gave no figures. `e0c776d` ran it to the end once, beside other work on a like machine:
500 answers, none wrong, with a p50 of 7.5 s and a p99 of 28 s.
On 140 nodes at 1,000 events a second, the earlier `0e0bca1` answered 4 questions a second with a p50 of 0.51 s and a p99 of 5.1 s, in one run of 200.

A restart while a witness is down waits until that witness is started or retired.

## Method for the earlier releases

The targets are for 2,400 nodes that each record 20,000 events per second, with 5% liars. Unless a row says otherwise, runs are
release builds under that [standard load](../../docs/lab.md#inputs), with syncs, TLS and every check on. Figures separated by commas are separate runs,
and none is left out. A wait runs from when the question was due until the asker has checked the answer.

The figures come from several commits, and each row or table names its own. Those marked **0.1.0** were measured for that release and not since.
[journal/runs](.) has the full reports.

| fleet | hardware, all AMD EPYC virtual machines |
|---|---|
| 64 nodes | One otherwise idle machine of 32 cores, shared by the nodes, the gateway and the client. |
| 300 nodes | 30 machines of 6 cores, with round trips of 2 ms or more. The gateway and the client had 8 cores each. |
| 2,400 nodes | The same, with 250 machines. For 0.1.0, 240 machines of 5 to 8 cores. |

## Small questions

`lab bench incident` asks about withdrawals, cut links, dead nodes and stuck jobs, through a gateway. "Found" is the share of answers that
verified the planted cause, plus the share that showed it as a lead; the rest did neither. The targets are p50 50 ms, p99 250 ms and 98% found.

| fleet | commit | per second | p50 | p99 | found, % | wrong |
|---|---|---|---|---|---|---|
| 2,400 nodes | `e0f049b` | 50 | 2.7, 1.4 s | **43, 21 s** | 96.7 + 3.2, 93.2 + 6.8 | 1 of 1,500 |
| | | 25 | 358 ms | 2.6 s | 94.8 + 5.2 | 0 |
| | | 10 | 210 ms | 1.1 s | 95.3 + 4.7 | 0 |
| 300 nodes, 20 s windows | `e0f049b` | 50 | 160, 67, 69 ms | 1,276, 316, 443 ms | 94.2 + 5.3, 77.3 + 22.7, 71.7 + 28.2 | 3 of 3,000 |
| 64 nodes, 10 s windows | `462e673` | 50 | 58, 48, 42 ms | 198, 205, 158 ms | 99.2 + 0.8, 100, 100 | 0 |
| The same on 0.1.0's code | `2dffb57` | 50 | 7.5, 4.4, 3.1 s | infinite | 82.2, 85.6, 83.2 | 132 of 1,500 |

A wrong answer counts as an infinite wait. The three at 300 nodes lacked a lead, and the one at 2,400 was cut short. Some of 0.1.0's may be the
fault of an earlier version of the benchmark. The share found meets its target, and so do the round trips: a median of 2 to 6, against 12.

| variant, at `e0f049b` | p99 at 300 nodes | p99 at 2,400 nodes | target | verdict |
|---|---|---|---|---|
| A fresh command for each question, no gateway, 4 or 5 per second | 720 ms | 9.4 s | 500 ms | missed |
| While a machine dies | 474 ms; 2 wrong of 500 | 2.3 s | 500 ms | missed |
| While a quarter of the machines are silent; 73% found | 3.1 s | 8.2 s | 2 s | missed |
| Beside four large questions; 50 were not tried | | 12.3 s | 500 ms | missed |

The last three ran at 50 questions per second on 300 nodes, and at 10 on 2,400.

`lab bench everyday` asks questions of up to 500 vertices, at 50 per second. The targets are p50 25 ms and p99 250 ms.

| fleet | commit | p50 | p99 | verified, % | 0.1.0's p99 |
|---|---|---|---|---|---|
| 2,400 nodes, through a gateway | `e0f049b` | 3.3 s | **27.6 s** | 96.2 | 3.4 s |
| 64 nodes, no gateway | `3138b7d` | 32, 34, 29 ms | 91, 114, 96 ms | 100, 95.8, 100 | 162, 119, 124 ms |

**The bottleneck is the asker's CPU.** Trails run through hubs, and each step at a hub is checked against all its peers. At 2,400 nodes an
answer of 40 vertices reads 200 logs and moves 0.9 MB. That costs the gateway 160 to 240 ms of CPU, and its client 110 to 150 ms. On 64
nodes the gateway spends 26 to 32 ms. So the targets of 5 ms per question, and 1,000 questions per second on 8 cores, are missed: at 2,400 nodes,
8 cores are full below 50 per second. The slow tail at low rates has not been traced; those questions took 21 to 58 round trips.

## Large questions

`lab bench wide`, `deep` and `absent` on 2,400 nodes at `e0f049b`, with nothing cached. Waits are the worst of three. Other benchmarks
were being set up from the same machine meanwhile. Every row misses its target.

| question | wait | moved | round trips | target | 0.1.0's wait |
|---|---|---|---|---|---|
| `wide`: a job on 300 workers, 48,000 vertices | 3.3 s | 24 MB | 12 | 0.5 s, 25 MB | 0.71 s |
| Its offline check | 1.4 s | | | 0.25 s | 0.27 to 0.48 s |
| `deep`: a job 2,000 hops deep, at 20 ms per round trip | 7.1 s | 78 MB | 26 | 1 s, 25 MB, 25 trips | 3.2 s |
| `absent`: a `why-not` that covers the fleet, 43,000 vertices | 1.9 s | 48 to 60 MB | 8 | 1 s | 1.5 s |
| `why --last` after a withdrawal, on 100 idle nodes at `462e673` | | 6 MB | 44 to 46 | 30 trips | |
| 50 `wide` at once | not run | | | 10 s | 88 s |
| The effects of a withdrawal, 40,000 vertices | not run | | | 0.5 s, 25 MB | 2.4 s and 27.5 MB, on 110 nodes |

**Bottlenecks.** The asker runs the rules again for every step: 44,000 times for `wide`. `wide` and `deep` also read over 1,900 logs, probably
because each of the workers' other peers must confirm that it sent nothing. `absent` reads every log, and builds its verdict on one thread.
`why --last` follows routers through one dead path after another, and cannot guess the next.

## Other questions

| what | method | commit | result | target | verdict |
|---|---|---|---|---|---|
| Day 29 against the last minute | `lab bench old`, 6 nodes, no liars, 40 days with a few seconds of traffic each, cold caches | 0.1.0 `ddad6d9` | p99 ratio 0.93, 0.95, 0.92, as history grows 100-fold | 1.5 | met |
| `changes`, ten minutes of one node (10.6 million events) | debug build, 3 shared cores | `bf08718` | 0.52 s, 0.53 s | | |
| `changes route`; `changes` | 300 nodes, three of them dead, before the count was made faster | `5640f58` | 3.0 to 3.3 s; 6.7 to 8.2 s | | |
| `why` about a job of 30,000 tasks, 330,000 vertices | shared cores | `462e673` | 18 to 31 s, 2 GB | | |
| `why NODE 'route(_)'`, a wildcard over 1,000 prefixes | 40 nodes at 1,000 events a second, debug build, shared cores, two questions | 0.2.0 | 0.74 s, 0.34 s | | |
| `effects` of a liar, 105,000 vertices | 24 nodes, debug build, 4 shared cores | `92a2132` | 13.7 s | | |
| `why-not` about a stuck chain of 2,000 tasks; a shuffle of 1,900 by 100 | 40 nodes and a cold command on 3 cores | `0551e60` | 1.1 s; 0.8 s. Over the job's whole run, 3.0 s; 4.5 to 5.8 s of CPU | | |

## Recording

`lab bench record`. CPU is the whole process, with its work as a witness and a notary.

| | 64 nodes, one machine, 0.1.0 `d90015e` | 2,400 nodes, tenth minute, 0.1.0 `8f81339` | target | verdict |
|---|---|---|---|---|
| Events a second | 19,700 to 20,000 a node | 47.2 million | 48 million | |
| CPU, µs an event | 10.1, 9.7, 9.1 | 10.6 | 2.5; 4 at 2,400 | missed |
| Disk, bytes an event, one copy | 15.1, 15.4, 15.1 | 17.9 | 8 | missed |
| Disk, bytes an event, all copies | 61, 62, 60 | 72 | 32 | missed |
| Sent by an average node, MB/s | 1.21, 1.24, 1.22 | 1.8 | 1 | missed |
| Memory of an average node, MB | 135, 134, 129 | 287 | 150 | missed at 2,400 |
| Memory of the largest node, MB | 240, 222, 233 | 669 | | |
| Delay of a message, p99 ms | 65, 53, 56 | 88 | 60 | missed |
| Confirmed write, p99 ms | 245, 185, 63 | 115; 206 in the first minute | 150 | missed in some runs |
| Horizon behind now, p99 s | 2.3, 2.1, 2.1 | 3.7; 5.0 at worst | 5; 10 | met |

At 2,400 nodes, while answering questions, a node took 25% of a core, and the horizon's
p99 was 4.6 s (`e0f049b`).

One node with 16 peers recorded 1.13 million events a second, which meets the target of 1 million. A hub with 600 peers reached 477,000
(`tools/shapes.py`, 0.1.0 `20f7f88`).

| miss | bottleneck |
|---|---|
| CPU | No single part. A node's own log takes 45%, replays 32% and the network 18%. With no replay at all, an event would still cost about 6.8 µs. |
| Disk | Every copy stores derivations and an index, in pages small enough to serve as proofs. [Inputs alone](../decisions/stored-derivations.md) would take 5.5 bytes, but a second to read a record. |
| Network | The copies of the log are over three quarters of what a node sends. |
| Memory | Of 287 MB, its own state is 15, replays 68 and the page cache 25. The rest is not accounted for. |
| Message delay, confirmed write | Not traced. A message waits for a tick of up to 50 ms. The median write takes 20 ms. |

## Recovery

| what | method | commit | result | target | verdict |
|---|---|---|---|---|---|
| Restart until recording, worst | `lab bench recover`, 12 nodes, no liars, shared machine | 0.1.0 `ddad6d9` | 1.39, 0.98, 1.98 s | 3 s and a seal | met |
| The same with a million prefixes | one run | 0.1.0 | 10.4 s | 20 s | met |
| Horizon on disks held to 20 operations a second | 12 machines, debug build | `d291968` | 6.5 s, 8.1 s at worst; all nodes overdue | 10 s | met |

The next table is from one run of `b07eef3`, with 260 nodes on 20 four-core machines at 81 to 88% CPU. The target is that nobody is
overdue after 60 s, with at most 6 copies of a log.

| after | until no correct node was overdue | most copies | verdict |
|---|---|---|---|
| All nodes paused for 10 s | 4 s | 4 | met |
| Three times the load asked for 60 s; less was recorded | 4 s at first; some were overdue again until 15 s | 5 | met |
| A tenth of the machines cut off for 60 s | 28 s; up to three nodes came and went for another minute | 7, of one log | missed |
| Every disk full for 60 s | 58 s at first; some were overdue again until 68 s | 6 | missed |

**Bottleneck.** Links that were reset send their whole tables again, on a CPU that is already full.

## Lies and promises

| what | method | commit | result | target | verdict |
|---|---|---|---|---|---|
| A lie until `status` lists it, with a correct witness | 40 nodes, ten kinds of lie, busy machine | 0.1.0 | 1.2 to 2.5 s | 10 s | met |
| The same when the first two witnesses lie too | 40 nodes, 12 neighbouring liars | `42f4d04` | Of the nine whose witnesses all lied, six in 130 to 234 s | 10 s | missed: it waits for a drawn node |
| One piece of evidence | as in the first row | 0.1.0 | 6 to 28 KB, checked in under 4 ms | 1 MB, 20 ms | met |
| Fabricated causes verified; correct nodes called liars; contradictions unnamed; confirmed writes lost | 2,400 nodes, through a power cut and a partition | 0.1.0 `8f81339` | None in 14,989 answers and 4,348 writes | 0 | met |
| The same four counts | every `incident` run above on 300 and 2,400 nodes; it does not test for lost writes | `e0f049b` | None | 0 | met |
| The same, under each of six placements of liars | `lab bench lies`, 100 nodes, 30 kinds of lie, debug build | about `11068c1` | None in 1,200 answers | 0 | met |
| Clients' records judged against each promise | `tools/history`, 80 nodes on 16 machines, 3 minutes of faults, debug build | `23beb73` | None of 3,073 writes was lost, and no correct node was accused in 5,230 answers. 41 of 42 checks passed: three gaps lacked their `lost_data` fault. | 0 | **missed** |
| Simulated runs that break a promise | `lab simulate`, 20,009 new seeds, 1.4 million answers | `23beb73` | [22 runs](../decisions/lawful-run.md#the-second-sweep). In 12, something false was shown unmarked. None accused a correct node, lost a write or changed a digest. | 0 | **missed** |
| The same for single lies | `lab simulate --edits 1` | `10ccdfc` | None of 971 cases | 0 | met |
| The same for pairs of lies | `lab simulate --edits 2 --reach 6` | about `11068c1` | 48 of 10,233 cases | 0 | **missed** |

## What limits the size

The largest real run is 2,400 nodes. Sealing alone was simulated up to 4,800 (0.1.0), where the leader used 58% of a core. By
extrapolation it needs a whole core near 8,000 nodes. Thirty days at the full rate have not been run, since one copy of a log would be over 700 GB.
