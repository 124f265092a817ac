# Question figures

How long a checked answer takes on one machine. [Scale](release-1-scale.md) has the figures on many, and
[benchmarks](../../docs/lab.md#benchmarks) defines each workload.

Commit `779115e` and tag `baseline` took turns on a 32-vCPU AMD EPYC virtual machine that ran nothing else, as release
builds with 5% liars and every check on. The nodes and the asker share the cores. Cells list the runs in order, on cluster
seeds 701, 702 and 703, which were not used in tuning. The current build has **two runs**: time ran out before its third
asked anything. None of its answers was wrong. Those that did not verify the cause ended at a liar or an outage, or were
diverted by a liar.

## Small questions at the full rate

`lab up --nodes 64 --rate 20000 --liars 5 --machines 16`, then `lab bench everyday --seconds 10`: 500 questions at 50 a
second. The median answer has about 50 vertices, and the largest 452.

| variant | target, ms | p50, ms | p99, ms | verified, % | median KB | median round trips | recorded a node a second | verdict |
|---|---|---|---|---|---|---|---|---|
| warm | p50 25, p99 250 | 32, 25 | 102, 114 | 98.8, 100 | 158, 157 | 6, 4 | 18,252, 19,620 | p99 met; p50 **missed** once |
| `--gateway` | the same | 69, 49 | 424, 187 | 98.4, 100 | 154, 161 | 6, 5 | 19,934, 20,112 | p99 **missed** once; p50 **missed** |
| `--cold` | p99 500 | 90, 84 | 264, 233 | 99, 100 | 326, 367 | 8, 5 | 19,797, 20,138 | met |
| `--kill-machine` | p99 1,000 | 49, 24 | 2,989, 99 | 99, 100 | 225, 189 | 6, 5 | 34,825, 15,456 | **missed** once |
| `absent --repeats 3`, 1,112 vertices | 2,000 at 2,400 nodes | 58, 53 | 71, 80 | 100, 100 | 1,186, 1,329 | 4, 5 | 16,883, 20,752 | not judged at 64 nodes |

The target is for questions through a gateway, so the second row is the one to hold against it.

## Large questions

`lab up --nodes 300 --liars 5`, with data in memory, at 300 events a node a second (214 to 423 recorded). That load takes
about half of the cores. `deep` was planted before it began, and `wide` under it. Waits are the slowest of three questions.
At the full rate a job's records are spread over more pages, and answers are larger.

| | target | now | `baseline` | verdict |
|---|---|---|---|---|
| `wide`, 49,000 vertices, ms | 1,000 | 753, 771 | unfinished in 140 s, 4,351, 5,000 | met |
| its MB | 25 | 8.7, 7.2 | none, 7.3, 11.7 | met |
| its round trips, median | | 9, 9 | none, 5, 7 | |
| its offline check, ms | 250 | 391, 319 | none, 2,313, 3,021 | **missed** |
| `deep`, 50,000 vertices, 20 ms round trips, ms | 2,000 | 984, 1,061 | 7,707 (one question) | met |
| its round trips, and MB | 50 | 17, 18; 3.6, 3.6 | 259; 3.2 | met |
| `wide --at-once 50`, s | 10 | 21.1, 18.0 | | **missed** |
| `everyday` meanwhile, p50 and p99, s | p99 0.25 | 1.2, 1.9; 13.6, 11.1 | | **missed** |
| horizon meanwhile, worst, s | 5 | 4.6, 4.5 | | met |
| message delay in its first 9 s, p50 and p99, ms | p99 60 | 22, 20; 82, 159 | | **missed** |
| `wide --shape storm` on 110 nodes, one question, ms | 1,000 | 136, 2,370 | | **missed** |
| its vertices, MB and round trips | 25 MB | 1,682, 40,263; 1.7, 27.5; 16, 116 | | **missed** |

Every `wide` shuffle and `deep` answer verified its cause, as did 99% and 100% of the `everyday` ones beside them. Neither
storm did: a liar stopped or diverted both, and the first is too small to count. The second took 2.1 s to check offline. A storm
grows faster than the fleet, so 110 nodes are enough for 40,000 vertices. On 200 nodes of the overloaded Xeon below, a
benchmark that asks three times had not ended after 95 s.

## Throughput, and unbounded chases

`lab up --nodes 64 --rate 5000 --liars 5`, which recorded 3,100 to 5,700. The gateway ran under `taskset -c 0-7`, for 5 s
at each rate. The nodes and the benchmark, which checks each answer again, were not kept off those cores.

| `everyday` | p50, ms | p99, ms | verified, % | median MB |
|---|---|---|---|---|
| `--gateway URL --qps 100` (a) | 227, 143 | 1,177, 626 | 98.6, 100 | 0.12, 0.13 |
| 200 | 560, 180 | 1,575, 865 | 99, 99 | 0.11, 0.11 |
| 300 | 2,088, 930 | 4,401, 3,096 | 98.9, 99 | 0.11, 0.10 |
| 400 | 4,948, 2,365 | 7,628, 4,598 | 99, 99 | 0.11, 0.09 |
| `--unbounded --seconds 4`, up to 2,500 vertices (a) | 175, 197 | 1,256, 1,479 | 100, 100 | 0.17, 0.20 |
| `baseline`, whose only `everyday` is unbounded | 2,681, 3,150, 1,790 | 7,877, 8,650, infinite (49 wrong) | 94.5, 100, 72.5 | 8.6, 8.0, 1.1 |

(a) These two ran at the same time by mistake, so both are overstated. `baseline` ran alone.

The target of 1,000 a second within a p99 of 250 ms is **missed**: no rate from 100 up held it. The gateway spent 31 and
25 ms of CPU a question, so 8 cores would be full at an estimated 260 to 320 a second.

## Changes

`inquest changes TUPLE --node r-0 --from T --to T` over ten minutes, on `lab up --nodes 4 --rate 20000`. That is about 10.6 million
events in the node's log. Commit `bf08718`, as a test build on three shared cores, one run each.

| tuple | changes counted | wait |
|---|---|---|
| `route` | 2,357,766 | 0.52 s |
| `_` | 661,003 | 0.53 s |

Nodes count at the same time, so a fleet's answer waits for its busiest machine. [The journal](../decisions/changes.md) has a run on 300 nodes.

## Awkward shapes

Commit `68a9b84` on a shared 32-core Xeon at a load average of 40 to 75, with data in memory. Every answer verified its cause.

| question | cluster | wait | round trips | MB | verdict |
|---|---|---|---|---|---|
| A flip at a hub with 600 peers, from a gateway's JSON API; six questions | An idle star, no liars | 51 to 98 ms | 3 | 0.27 to 0.32 | p99 met |
| The same from a cold command line | | 175 to 419 ms | 3 | 0.37 to 0.43 | met |
| `deep --shape braided --hops 1400`, slowest of three | 300 idle nodes | 1.2 s | 20 | 5.6 | met |
| `deep --shape ping-pong`, slowest of three | 64 nodes at 2,000 | 1.9 s | 15 | 2.1 | met |
| `deep`, slowest in each of three runs | 300 idle nodes | 4.1, 1.2, 1.2 s | 19 to 20 | 5.6 to 8.4 | **missed** once; the cause is unknown |

The hub was asked about a sealed instant. Asked about now, it took 1.8 to 2.3 s, since a question first waits for the seal.

The published approach (`deep --published`: one vertex at a time, each checked by replay from a snapshot) took 611 ms a
vertex over 30 vertices. That is an **estimated** 30,500 s for the whole chain.

## Bottlenecks

| miss | bottleneck |
|---|---|
| Gateway p50 and throughput | A question reads about 50 logs, with a signature to check for each, and its [profile is flat](../decisions/everyday-tail.md). The client then repeats the walk on the proof. |
| 50 `wide` at once | CPU. Every check runs at the node and again at the asker, and here both share one machine with the load. Giving small questions priority did not hold their p99. |
| Storm | The walk follows the chase for over 100 round trips, and a vertex costs four times the bytes of one in a shuffle. |
| Offline check | [Reading the file and growing the graph](../decisions/offline-check.md) run on one thread. |
| A machine that dies | Not diagnosed. In the slow run the fleet also recorded 74% more than was asked. |
