# `incident` on real machines

Each row is one run, on AMD EPYC virtual machines that differ in speed by up to a factor of 2. The least round trip was 2 ms.
The gateway and the client had 8 cores each, on machines of their own. 5% of the nodes lied, and the load was the standard
one at 20,000 events a node a second. Builds were release builds without link-time optimisation. Waits include the client's
check. "Verified", "lead" and "neither" are shares of the questions, in percent. No run broke any of the four zero counts.

## 300 nodes on 30 machines of 6 cores, `e0f049b`

Windows were 20 s long, not 60. The first run of each seed began as soon as its last window was sealed.

| seed | variant | a second | questions | p50, ms | p99, ms | verified | lead | neither | wrong | median vertices, logs, trips | recorded |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 811 | gateway | 50 | 1,000 | 160 | 1,276 | 94.2 | 5.3 | 0.5 | 2 | 28, 104, 5 | 19,155 |
| 922 | gateway | 50 | 1,000 | 67 | 316 | 77.3 | 22.7 | 0 | 0 | 27, 92, 3 | 19,309 |
| 1033 | gateway | 50 | 1,000 | 69 | 443 | 71.7 | 28.2 | 0.1 | 1 | 20, 99, 3 | 18,977 |
| 811 | the same gateway again | 10 | 100 | 96 | 765 | 95.0 | 5.0 | 0 | 0 | 24, 82, 4 | 19,324 |
| 922 | the same gateway again | 50 | 500 | 69 | 301 | 75.6 | 24.4 | 0 | 0 | 24, 95, 3 | 19,034 |
| 1033 | cold command | 5 | 50 | 151 | 720 | 78.0 | 22.0 | 0 | 0 | 19, 79, 7 | 20,818 |
| 1033 | a machine dies | 50 | 500 | 65 | 474 | 73.8 | 25.0 | 1.2 | 2 | 20, 91, 3 | 21,439 |
| 1033 | a quarter is silent | 50 | 500 | 204 | 3,075 | 42.8 | 30.2 | 27.0 | 0 | 14, 50, 3 | 35,780 |

The three wrong answers of the first runs each lacked a lead that was owed. Two were a `why` by address, which explained a
later flap of a liar's /6 over that address. One was a `why-not` at a liar. The two in the run with a dead machine were not read.

Earlier builds, on other seeds:

| commit | seed | a second | p50, ms | p99, ms | verified, lead | recorded | |
|---|---|---|---|---|---|---|---|
| before `4a6704b` | 501 | 30 | 170, 170 | 1,374, 1,246 | 95.7, 2.3; 96.3, 2.9 | not noted | Before prefetching and hints. |
| `7137b17` | 602 | 50 | 94, 79, 80 | 875, 472, 560 | 98.6, 1.4; 98.6, 1.4; 93.2, 6.8 | 27,100 to 29,000 | Guesses multiplied. |
| before `c7aeb7c` | 703 | 50 | 423 | 8,270 | 70.6, 29.4 | 0, by mistake | The gateway shared the client's machine. Why-nots of up to 5,348 vertices covered the fleet. |

## 2,400 nodes on 250 machines of 6 cores, `e0f049b`, seed 90417

120 liars, windows of 60 s, and 17,700 to 21,700 events a node a second. In the first run a node took 25% of a core, and the
horizon's p99 was 4.6 s. The gateway could not hold 50 questions a second, so most variants ran at 10.

| variant | a second | questions | p50, ms | p99, ms | verified | lead | neither | median vertices, logs, trips | target p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| gateway | 50 | 1,000 | 2,692 | 42,933 | 96.7 | 3.2 | 0.1 | 43, 194, 6 | 250 |
| gateway, later, with new caches | 50 | 500 | 1,370 | 21,192 | 93.2 | 6.8 | 0 | 42, 202, 6 | 250 |
| gateway | 25 | 250 | 358 | 2,599 | 94.8 | 5.2 | 0 | 43, 204, 6 | |
| gateway | 10 | 150 | 210 | 1,090 | 95.3 | 4.7 | 0 | 33, 144, 5 | |
| gateway, 20 ms from the nodes | 10 | 150 | 423 | 2,231 | 96.0 | 4.0 | 0 | 37, 167, 5 | |
| no gateway, warm | 20 | 200 | 186 | 1,430 | 93.0 | 7.0 | 0 | 32, 192, 5 | |
| cold command | 4 | 48 | 1,043 | 9,360 | 89.6 | 10.4 | 0 | 38, 185, 8 | 500 |
| a machine dies | 10 | 150 | 243 | 2,348 | 96.0 | 4.0 | 0 | 43, 196, 6 | 500 |
| a quarter is silent | 10 | 150 | 501 | 8,156 | 30.7 | 42.7 | 26.7 | 23, 119, 6 | 2,000 |
| beside 4 `wide`, which took 14.5 s | 10 | 150 | 572 | 12,260 | 93.3 | 6.7 | 0 | 32, 163, 6 | 500 beside 50 |
| `everyday`, gateway | 50 | 500 | 3,346 | 27,646 | 96.2 | 0 | 3.8 | 42, 177, 6 | 250 |

One answer was wrong, in the first row: its reply was cut short, probably by the gateway's 10 s limit on a client that does not read.

| workload | round trip | p50, worst of 3 | logs | moved | trips | offline check | release 1, worst |
|---|---|---|---|---|---|---|---|
| `wide`, 47,717 vertices | natural | 2.8, 3.3 s | 1,934 | 24 MB | 12 | 1.4 s | 0.71 s |
| `deep`, 49,975 vertices | 20 ms | 7.0, 7.1 s | 1,945 | 78 MB | 26 | 3.2 s | 3.2 s |
| `absent`, 43,065 vertices | natural | 1.9, 1.9 s | 2,400 | 48 MB | 8 | 0.8 s | 1.5 s |
| | 20 ms | 1.6, 1.8 s | 2,400 | 60 MB | 7 | 0.7 s | 0.89 s |

`wide` and `deep` verified their causes, and now have liars among their workers. Each `absent` ended at the four dead nodes.
`deep` and `everyday` were being planted from the same machine while `wide` and `absent` ran, and `deep` and `everyday` were
asked close together.

## Bottlenecks

- **Every target for the wait is missed at 2,400 nodes, and at 50 a second the gateway is slower than release 1's,** whose
  `everyday` had a p99 of 3.4 s. A question cost the gateway about 160 to 240 ms of CPU, where release 1's `everyday` cost
  68 to 83, and the client 110 to 150 ms. At 50 a second that is more than the gateway's 8 cores, and most of the client's.
- A question of 40 vertices reads 200 logs and moves 0.9 MB. Every step at a hub is replayed against all its peers, and with
  2,400 places to ask from, questions share little. The profile of the asker is flat: replays 14%, unpacking pages 16%, system
  calls 11%, signatures 6%, verdicts 6%.
- `wide` and `deep` read over 1,900 logs for a job on 300 workers. I think that these are the workers' other peers, each of
  which must say that it sent nothing. I did not confirm it.
- The tail at a low rate was not traced at this size. The worst questions took 21 to 58 round trips.
- While the windows are young, the shared seal is replaced after 5, 10 and 20 s, and each time the findings are lost. I did
  not measure what that costs.

## Side by side on one machine

The tag `incident-baseline` (`2dffb57`) is this benchmark on release 1's checker and node. It took turns with `462e673` on an
otherwise idle machine of 32 cores: `lab bench incident --nodes 64 --rate 20000 --window-s 10 --seconds 10`. Each run had a
seed of its own.

| | release 1 | `462e673` |
|---|---|---|
| p99, ms | infinite in all three | 198, 205, 158 |
| p99 of any answer, right or wrong, ms | 27,851, 14,942, 12,721 | 198, 205, 158 |
| p50, ms | 7,471, 4,444, 3,085 | 58, 48, 42 |
| wrong, of 500 | 34, 39, 59 | 0, 0, 0 |
| verified, % | 82.2, 85.6, 83.2 | 99.2, 100, 100 |
| the gateway's CPU for a question, ms | 217, 150, 183 | 32, 30, 26 |
| recorded | 19,552, 18,502, 19,185 | 20,166, 17,104, 18,118 |

Release 1's waits are probably mostly queueing. It has nine fewer kinds of liar, and shows no leads.

## Real topologies, on 5 shared cores

Geant2012 (40 nodes, 2 liars, 500 events a second) with the airrflow workflow, at `c7aeb7c`: all 200 questions verified their
cause, with a p50 of 16 ms and a p99 of 94 ms at 20 a second. TataNld with 17 copies of montage overloaded those cores. No job
ended, and the run failed on an unconfirmed write.

## 300 and 2,400 nodes at `ac2c041`

Both fleets ran `lab up --rate 20000 --liars 5` on machines of 8 cores: 21 of them with seed 27010534, and 140 with seed 27010533. The
larger was at 53% CPU, and 69% at most. The gateway and the client had a machine each. Runs a, b and c followed one another, each with
a fresh gateway and 1,000 questions in 20 s, about one set of incidents. Every run is listed.

| nodes | run | p50, ms | p99, ms | p99 of any answer | verified + lead, % | wrong | median logs, KB, trips |
|---|---|---|---|---|---|---|---|
| 2,400 | a | 140 | 3,524 | 2,809 | 90.4 + 8.0 | 3 | 231, 650, 5 |
| | b | 284 | 6,197 | 4,991 | 86.4 + 12.5 | 4 | 235, 721, 6 |
| | c | 176 | 1,539 | 1,539 | 91.6 + 7.4 | 0 | 241, 718, 6 |
| | cold, 50 questions | 246 | 1,057 | 1,057 | 92.0 + 8.0 | 0 | 211, 1,266, 7 |
| | 150 at 10 a second | 101 | 1,181 | 1,181 | 93.3 + 6.7 | 0 | 171, 959, 5 |
| 300 | a | 55 | 821 | 558 | 91.8 + 7.6 | 6 | 93, 78, 2 |
| | b | 59 | 638 | 614 | 96.5 + 3.4 | 1 | 99, 179, 3 |
| | c | 46 | 517 | 480 | 84.3 + 15.4 | 3 | 95, 43, 2 |
| | cold, 50 questions | 130 | infinite | 478 | 84.0 + 4.0 | 6 | 94, 859, 7 |
| | a machine dies, 600 | 65 | infinite | 636 | 97.2 + 1.7 | 7 | 101, 237, 3 |
| | a quarter silent, 500 | 229 | 2,638 | 2,638 | 59.0 + 27.6 | 0 | 83, 335, 4 |

At `e0f049b`, on other machines and seeds, 2,400 nodes gave a p99 of 43 and 21 s. That is not a side-by-side comparison. The 300 nodes' p99 is
worse than two of that commit's three runs (1,276, 316 and 443 ms), which had 20 s windows in place of 60 s. Slow questions were mostly about withdrawals and added filters.

The gateway's CPU is its process time, less that of an idle gateway on the same fleet. At 2,400 nodes an idle one used 15 s in three minutes,
and one that answered reached 2.3 to 4.6 GB.

Of the seven wrong answers at 2,400 nodes, none was traced. One verified the drop of another link than the planted one, three did not
verify a raised cost at r-268, and three lacked a lead. In the first, the benchmark may have planted two causes on one path.

The same 2,400 nodes then ran the other workloads, one at a time. No answer was wrong.

| workload | result |
|---|---|
| `everyday`, 500 questions through a gateway | p50 300 ms, p99 11.6 s. `why-not` had a median of 2.2 s. The largest answer moved 26 MB. 93.4% verified, and 6.4% ended at a liar or an outage. |
| `wide`, 3 questions | Median 624 ms, worst 731 ms. 47,862 vertices, 1,844 logs, 21 MB, 10 round trips, 397 ms offline. |
| `absent`, 3 questions | Median 692 ms, worst 832 ms. 43,092 vertices, 61 MB. Each ended at a liar or an outage; four nodes were dead. |
| `deep` | No figure. Its job had not finished after the 100 s that we allowed. |

### A lead lost in a tie

All 23 wrong answers at 300 nodes asked about one prefix. Its withdrawal passed through r-73, which backdates. Each answer named r-73, and had no lead.

Behind a false step we followed the first and the last send that reached the liar. Here the withdrawal reached r-73, and two of its peers
passed r-73's reaction back to it, all in one millisecond. The "first" send was one of those echoes, and so was the last. Both trails led back to the liar.

Now up to eight sends that tie for first are followed. Ten of the answers had a saved proof. From each, the new checker reaches the planted
withdrawal, with the same digest. It does not list it as a lead there, probably because the old proofs lack the pages that check those steps.
The benchmark has not been run again on a large fleet.
