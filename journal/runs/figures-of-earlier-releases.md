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

## 0.6.0 beside 0.5.0

The builds took turns on one machine of 32 cores, with `inquest lab bench incident --nodes 300 --rate 100 --window-s 20 --qps 6 --seconds 30 --seed 560110`.
Testing each cause costs no more than the runs vary, except for a `why-not` about a hung task.

| figure | 0.5.0 | `d1bd0dc7` |
|---|---|---|
| p50, ms | 116, 98, 83 | 115, 112, 102 |
| p99, ms | 2,125, 1,509, 1,833 | 1,249, 1,079, infinite |
| CPU of gateway and client for a question, ms | 378, 301, 297 | 294, 297, 281 |
| p50 of a `why-not` about a hung task, ms | 75, 29, 49 | 400, 1,309, 1,055 |
| verified the cause, % | 96.7, 93.3, 87.8 | 93.9, 85.0, 86.7 |
| showed it as a lead, % | 3.3, 6.7, 12.2 | 6.1, 15.0, 11.7 |
| wrong, of 180 | 0, 0, 0 | 0, 0, 2 ([a missing lead](../../docs/known-issues.md#answers)) |
| partial, % | 51, 36, 36 | 32, 43, 39 |
| `LIMIT`, % | 1.1, 0.6, 0.6 | 0, 1.1, 1.1 |
| with an untested cause, % | | 3.9, 4.4, 2.8 |

## The cost of the fixes in 0.5.0

The builds took turns on one machine of 32 cores ([method, and earlier runs](costs-of-0.5.0.md)). The figures below are of earlier builds.
In `incident` on 300 nodes at 20 questions a second, the median answer takes about twice as long, and the slowest take five times as long or more. Those are why-nots.

| figure | 0.4.0 | `a59c6cc9` |
|---|---|---|
| p50, ms | 69, 84, 63 | 323, 139, 142 |
| p99, ms | 466, 302, 279 | 4,518, 1,473, 1,678 |
| CPU of the whole run, s | 1,121, 1,162, 1,154 | 1,310, 1,268, 1,305 |
| partial, % | 39.5, 32, 45 | 45, 39.5, 38.5 |
| `LIMIT`, % | 0, 0, 0 | 3, 0, 0.5 |
| wrong or unanswered | none | none |

On 64 nodes a question takes half as much CPU again. `wide` and `record` show no cost beyond their noise.

| figure | 0.4.0 | `d22b1fee` |
|---|---|---|
| `incident` on 64 nodes: p50, ms | 28, 28, 26 | 35, 35, 38 |
| Its p99, ms | 189, 140, 145 | 172, 185, 199 |
| Its CPU for a question, in all, ms | 67, 66, 67 | 100, 100, 107 |
| `wide` on 64 nodes: p50, ms | 1,200, 960, 796 | 924, 1,079, 922 |
| `record` on 8 nodes: CPU, µs an event | 9.3, 9.4, 8.7 | 8.9, 9.1, 9.0 |

## Small questions

`lab bench incident` asks about withdrawals, cut links, dead nodes and stuck jobs, through a gateway. Its client keeps the seal and the fleet's notes between questions.
On one machine of 32 cores, the builds took turns, with windows of 20 s ([report](costs-of-0.4.0.md)). At 1 a second a run has 20 questions, and the p99 is the worst.

| fleet | asked | build | p50, ms | p99, ms |
|---|---|---|---|---|
| 200 nodes, 100 events a second | 1 a second | 0.3.0 | 1,285, 782, 1,205 | 2,246, 9,705, 4,752 |
| | 1 a second | `473c1e88` | 44, 65, 65 | 118, 570, 134 |
| | 50 a second | `473c1e88` | 33, 37, 31 | 199, 423, 169 |
| | Cold commands, no gateway | `473c1e88` | 107, 112, 93 | 250, 291, 184 |
| | 50 a second, `--overlaps` | `ec5d89d7` | 74 | 454 |
| | 50 a second, beside 50 large ones | `ec5d89d7` | 10,985 | 47% refused |
| 64 nodes, 20,000 events a second | 50 a second | `ec5d89d7` | 32 | 203 |

No answer was wrong. In 0.4.0, small questions beside large ones wait longer in place of being refused. That was not timed.
Hot prefixes, a dying machine and a silent quarter have [figures only for an older build](harder-incidents.md). Hot prefixes at the full rate took 21 s there.

On 2,400 nodes at the full rate, the fleet had 140 virtual machines of 8 cores, and the gateway and its client one each. The cold commands ran on 200.
Each row is one run ([report](../decisions/relaying-notes.md)).

| asked | build | questions | p50, s | p99, s | gateway CPU, ms | client CPU, ms | verified, lead, % | partial, `LIMIT`, % |
|---|---|---|---|---|---|---|---|---|
| 5 a second | `f768b4b3` | 120 | 0.42 | 2.1 | 301 | 137 | 96.7, 3.3 | 14, 0 |
| 13 a second | `f768b4b3` | 260 | 0.54 | 3.8 | 240 | 137 | 98.1, 1.5 | 22, 0.4 |
| Cold commands at four clients | `bf384f1a` | 40 | 0.29 to 1.1 | 1.1 to 1.6 | | 694 to 1,232 | 97.5, 2.5 | 23, 0 |

None of those was wrong either. The client receives about 6 MB a question.

## Against the first working version

The builds took turns on 64 nodes at 2,000 events a second. The second and third runs had a busy host.

| | `b263dfe` | `3e3348cc` | target at 2,400 nodes |
|---|---|---|---|
| `everyday`, 10 a second: p50, ms | 195, 568, 174 | 34, 37, 65 | 25 |
| Its p99, ms | 336, 3,198, 796 | 147, 197, 312 | 250 |
| Vertices in its median answer | 1,110, 1,136, 1,139 | 68, 85, 60 | |
| `wide`, the slower of two, s | 4.0, 3.7, 5.0 | 0.76, 0.93, 0.91 | 0.5 |
| `absent`, the slower of two, s | | 0.05, 0.15, 0.13 | 1 |

## Incidents on 2,400 nodes at `39abf891`

That build did not check the trails to leads.

| questions a second | 10 | 20 | 50 | 10, while a machine dies | 2, each a new command with no gateway | goal |
|---|---|---|---|---|---|---|
| questions | 300 | 300 | 400 | 200 | 30 | |
| p50, ms | 171 | 194 | 2,277 | 164 | 521 | 50 |
| p99, ms | 1,244 | 1,602 | 4,312 | 974 | 1,350 | 250; 500 for the last two |
| CPU of the client, ms | 163 | 155 | 154 | 186 | 758 | 60 with the gateway |
| CPU of the gateway, ms | 28 | 23 | 16 | 29 | | |
| CPU of all nodes, ms | 313 | 287 | 199 | 321 | 1,067 | 20 |
| round trips: median, most | 5, 19 | 5, 27 | 5, 17 | 5, 22 | 9, 20 | 12 at the median |
| cause verified; a lead; neither, % | 99.7; 0.3; 0 | 99.0; 0.7; 0.3 | 97.0; 3.0; 0 | 99.5; 0.5; 0 | 96.7; 3.3; 0 | at most 2 neither |
| partial; partial and not about a death, % | 13; 1.3 | 13; 1.3 | 18; 6.5 | 18; 5.5 | 10; 3.3 | 5 for the second |
| with a `LIMIT` line; wrong | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 1%; 0 |

The run at 50 a second lasted only 8 s, and the client did not keep up. At 35 a second, the p50 was 342 ms and the p99 3.0 s.
Of 30 saved answers, the median had 3.6 MB and the largest 21 MB, where the goals are 1.5 and 10.

## Incidents on 2,400 nodes at `e1c72171`

`e1c72171`, `inquest lab bench incident`, with 20,000 events a node a second and four dead nodes. The fleet had 220 virtual machines of 8 cores, and the gateway and its client one each.
Each column is one run on the same fleet and incidents, with new questions. Their traffic went through tunnels, and their speed varies between runs. [The report](where-the-time-goes.md) shows where the time goes.

| questions a second | 10 | 20 | 35 | 50, for 8 s | 50, for 20 s | 10, while a machine dies | 2, each a new command with no gateway | goal |
|---|---|---|---|---|---|---|---|---|
| questions | 300 | 300 | 350 | 400 | 1,000 | 200 | 30 | |
| p50, ms | 202 | 162 | 155 | 2,504 | 12,679 | 194 | 471 | 50 |
| p99, ms | 1,239 | 770 | 970 | 8,179 | 18,971 | 1,603 | 1,162 | 250; 500 for the last two |
| CPU of the client, ms | 176 | 131 | 122 | 183 | 171 | 211 | 625 | 60 with the gateway |
| CPU of the gateway, ms | 23 | 15 | 10 | 12 | 11 | 19 | | |
| CPU of all nodes, ms | 297 | 210 | 158 | 233 | 116 | 257 | 957 | 20 |
| round trips: median, most | 4, 88 | 4, 22 | 4, 26 | 4, 65 | 4, 59 | 5, 24 | 7, 15 | 12 at the median |
| cause verified; a lead, % | 98.3; 1.7 | 98; 2 | 98.6; 1.4 | 97.5; 2.5 | 97.5; 2.4 | 96; 4 | 100; 0 | 98 together |
| partial; partial and not about a death, % | 10; 0.7 | 10; 0.3 | 10; 0.3 | 10; 0.3 | 11; 0.8 | 11; 0.5 | 17; 0 | 5 for the second |
| with a `LIMIT` line, % | 0 | 0.3 | 0.3 | 0 | 0.5 | 0.5 | 0 | 1 |
| judged wrong | 0 | 0 | 0 | 0 | 1 | 0 | 0 | 0 |

The wrong answer was a `why-not` that was partial for no good reason. At 50 a second the wait grows for as long as the questions keep coming.

With a quarter of the machines silent, 75 questions had a p50 of 0.6 s and a p99 of 5.2 s, where the goal is 2 s. All but one were partial, 31% showed neither cause nor lead, and none was wrong. The horizon fell 24 s behind.

The fleet needs CPU to spare. On 160 machines, where some nodes were starved, an earlier build had a p99 of 3.0 s at 10 a second. Most of those answers listed a running node as cut off, which the benchmark counts as wrong.

## Release 0.6.0 against 0.5.0

`lab bench incident --nodes 300 --rate 100 --window-s 20 --qps 10 --seconds 20 --seed 5804401`, three times for each build in turn, on an idle machine of 32 cores. Each build ran its own judge, and no answer was wrong.

| | 0.5.0 | `e1c72171` |
|---|---|---|
| p50, ms | 84, 63, 89 | 40, 44, 43 |
| p99, ms | 752, 448, 489 | 268, 365, 199 |
| CPU of the gateway and the client, ms | 290, 213, 300 | 83, 89, 70 |
| partial, % | 37, 43, 36 | 17, 13, 14 |
