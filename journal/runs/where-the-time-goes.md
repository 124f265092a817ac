# Where the time goes on 2,400 nodes

## The question

Where does the wait of an `incident` question go at the full size, and how far is it from what the hardware allows?
One machine holds 1,000 nodes at a low rate, or 100 at a high one, and has no network. The last run at the full size was 20 times slower than either, and did not show why.
The smallest cluster that carries the full rate has about 160 machines of 8 cores.

## How it is measured

`lab up --nodes 2400 --rate 20000 --liars 5`, and `lab bench incident` through a gateway, with four nodes dead. The gateway and the client have a machine each.
All machines are virtual, with 8 cores. Their traffic goes through tunnels that use those cores, and processors differ by up to a factor of two between machines and runs.

- A [stopwatch](../../crates/query/src/stopwatch.rs) gives each moment of a question to one phase. Computing comes before waiting, so the phases add up to the wait.
- A typical question is the mean of the middle fifth by wait. "90%" is the mean of those from 85 to 95%, and "slowest" of the last 1%.
- Machines are sampled from `/proc` every 4 s, and profiled with `perf`.

**The limit** is a sum of three parts. The counts of trips, bytes and CPU are estimates for one check, from the records that it must read in real answers of this fleet.

| | a changed route | a withdrawal |
|---|---|---|
| Round trips that must follow each other, at 5 ms through the gateway (the fastest 1% of replies) | 4: 20 ms | 5: 25 ms |
| Bytes, at the 300 MB/s that one core's tunnel carries (from 0.36 cores at 105 MB/s) | 2 MB: 7 ms | 3.7 MB: 12 ms |
| CPU to hash, decode and replay those, on 8 cores | 30 ms: 4 ms | 90 ms: 11 ms |
| limit | **31 ms** | **48 ms** |

## Before: `6918a969`, 160 machines

Seed 5803201, 50 questions at 2 a second. It took 255 core-hours.

| ms | typical | 90% | slowest 1% |
|---|---|---|---|
| **wait** | **4,488** | **40,334** | **111,933** |
| limit | 31 | 48 | 48 |
| computing: the verdict | 1,096 | 16,683 | 65,625 |
| computing: checking pages | 456 | 1,962 | 2,563 |
| waiting for one of the asker's threads | 293 | 748 | 501 |
| waiting for the first nine tenths of a wave's logs | 1,998 | 7,777 | 9,177 |
| waiting for its last tenth | 577 | 1,402 | 552 |
| waiting for the seal, notes and evidence | 59 | 302 | 239 |
| other, such as waiting for memory | 5 | 11,458 | 33,271 |
| logs, MB, round trips | 335, 8.4, 16 | 558, 42, 176 | 471, 81, 512 |

Two more questions were refused for want of memory. With an idle asker, half of the replies came within 25 ms, 90% within 76 and 99% within 218.

| % of the cores, in the first 30 s | product and tunnel | kernel | waiting for a disk | taken by the host | idle | sent, MB/s |
|---|---|---|---|---|---|---|
| client | 39 | 18 | 0 | 15 | 28 | 1 (44 received) |
| gateway | 5 | 13 | 0 | 13 | 69 | 45 (61 received) |
| median machine of the fleet | 52 | 17 | 1 | 8 | 15 | 25 |

A tenth of the fleet's machines were under 3% idle. On the median one, replays took 2.6 cores, recording 1.3, the network thread 0.5 and serving questions 0.02. Its disk was 26% busy.

**Why the last were last.**

- **More work.** Those that were kept are `why`s whose window held a long hunt or many link resets. Each new page began the verdict again, hundreds of times, and each verdict ran its trials over the whole fleet. Trials were 46% of the client's samples.
- **Slow machines made that work.** Hubs on saturated machines fell seconds behind and reset their links, so a hunt lasted 70 s. The benchmark judged 46 of 50 answers wrong: 33 listed such a hub as cut off, 10 showed a route that its resets had changed, and 3 were refused or ran out of time.
- **Waiting for others.** A wave waits for its slowest log, about 100 ms. The nodes' serving and network threads waited longer for a core than they ran.
- **New memory.** The first touch of a page costs 9 to 16 µs on these machines, and the client grew to 7.5 GB. Zeroing was 18% of its samples.

So the asker had too much to do in the tail, and in the middle it mostly waited for too many waves.

## After the first changes: `3ad67b1d`, 160 machines

The same seed and size, on other machines. It took 233 core-hours. At 2 a second, the typical question took 374 ms and the slowest 1,962. The table is for 250 questions at 10 a second.

| ms | typical | 90% | slowest 1% |
|---|---|---|---|
| **wait** | **465** | **1,295** | **3,122** |
| limit | 31 | 48 | 48 |
| computing: the verdict | 63 | 233 | 893 |
| computing: checking pages | 74 | 218 | 505 |
| waiting for one of the asker's threads | 20 | 70 | 219 |
| waiting for the first nine tenths of a wave's logs | 233 | 541 | 1,056 |
| waiting for its last tenth | 70 | 229 | 406 |
| waiting for the seal, notes and evidence | 4 | 2 | 40 |
| logs, MB, round trips | 207, 2.2, 10 | 399, 6.9, 23 | 620, 12.8, 45 |

Half of the replies came within 19 ms, 90% within 45 and 99% within 124. A question cost the client 306 ms of CPU, the gateway 41 and the nodes 452.

| % of the cores | product and tunnel | kernel | waiting for a disk | taken by the host | idle | sent, MB/s |
|---|---|---|---|---|---|---|
| client | 34 | 8 | 0 | 1 | 57 | 4 (32 received) |
| gateway | 5 | 13 | 0 | 3 | 79 | 35 (44 received) |
| median machine of the fleet | 45 | 17 | 1 | 8 | 26 | 24 |

- **The last were withdrawals, cut links and deaths,** with more logs and more round trips. Their waits are now spread over all phases.
- **At 50 a second it collapsed:** p50 28 s, p99 44 s. The client was 38% idle, and questions waited for logs and evidence. The host took a quarter of the gateway's machine, which received 71 MB/s.
- **One machine lost over half of its time to the host,** and two of its nodes were cut off. Routes converged all the same. The benchmark judged 47 of 50, 189 of 250 and 308 of 400 answers wrong.
  Of the 328 that it kept, 325 list one of those two as cut off, and 3 have a gap there. That reason came first and could hide others, so the judge now gives it last.
- **A short scheduler slice** for the serving and network threads gained nothing here: replies took 29, 72 and 116 ms.

## At the end: `39abf891`, 220 machines

**The question:** what is the wait when no machine is starved, and what rate holds? Twice, 160 machines left some nodes without the CPU to be sealed. So this run has 220, and a new seed.

Seed 5803501. It took 309 core-hours. Both the build and the machines differ from the run before, so their gains cannot be told apart. [Every rate](figures-of-earlier-releases.md#incidents-on-2400-nodes-at-39abf891) is listed.
No answer of 1,700 was judged wrong. The table is for 300 questions at 10 a second, asked as soon as their windows were sealed.

| ms | typical | 90% | slowest 1% |
|---|---|---|---|
| **wait** | **173** | **582** | **1,406** |
| limit | 31 | 48 | 48 |
| times the limit | 5.6 | 12 | 29 |
| computing: the verdict | 26 | 78 | 161 |
| computing: checking pages | 50 | 126 | 257 |
| waiting for one of the asker's threads | 3 | 14 | 43 |
| waiting for the first nine tenths of a wave's logs | 72 | 169 | 222 |
| waiting for its last tenth | 20 | 190 | 677 |
| waiting for the seal, notes and evidence | 0 | 2 | 41 |
| logs, MB, round trips | 184, 1.1, 6 | 246, 2.8, 8 | 177, 7.4, 12 |

Half of the replies came within 23 ms, 90% within 57 and 99% within 167. That is from a later run with debug logs, which slow the asker.

| % of the cores | product and tunnel | kernel | waiting for a disk | taken by the host | idle | sent, MB/s |
|---|---|---|---|---|---|---|
| client | 16 | 7 | 0 | 0 | 76 | 1 (16 received) |
| gateway | 3 | 7 | 0 | 0 | 90 | 14 (17 received) |
| median machine of the fleet | 39 | 15 | 1 | 1 | 43 | 18 |

**Why the last were last: probably one log that had far more to send.** Half of their wait is for the last tenth of a wave. In the run with debug logs, the eight slowest replies were all from the log of one liar, which tells random lies.
Each had 1.0 to 1.7 MB and took 350 to 460 ms, from the liar or from a correct witness. It was [the search for an acknowledgement](../decisions/an-acknowledgement-that-never-came.md). Round trips no longer set the tail.

## What stood in the way at `39abf891`

| of | what | the measurement |
|---|---|---|
| The tail | Single replies of over a megabyte, which one node computes and one thread checks | 677 of 1,406 ms are the last tenth of a wave, and 257 are checking. |
| The median | A question reads about 180 logs, since it asks every peer of each node on the trail. Few of those lookups repeat between questions, because they carry each trail's own times. | 72 ms of waiting and 50 of checking, against a goal of 50 in all. On 1,000 nodes, 3% of the tasks repeated. |
| 50 a second | The client's CPU. At 154 ms a question, that rate needs 7.7 of its 8 cores before the tunnel's share. | The typical question waited 563 ms for a thread, and 1,447 for logs, which includes its turn to ask. It no longer collapses: the p99 fell from 44 s to 4.3. |
| The nodes' 20 ms | The same number of lookups, each of which opens whole bundles | 199 to 321 ms a question |

Not run at this size: `--hot`, `--silence-quarter`, `--beside-wide`, `wide`, `deep` and questions about day 29.

## On one machine

`lab bench incident` on 1,000 nodes at 30 events a second and 3 questions a second, seed 5803101, had a p50 of 118 ms and a p99 of 505 ms at `fa323597`, with none of 60 wrong.
So one machine hid the tail that 2,400 busy nodes showed with nearly the same build. Writing 2,400 nodes under the virtual clock was given up after 22 minutes and 55 GB.

## The last build: `e1c72171`, 220 machines

**The question:** the search for a stuck link's acknowledgement now bisects, and the trails to leads are checked again. What is the wait at the full size with both? Neither the large replies nor the long trails show on one machine.

Seed 5804501. It took 395 core-hours. The seed and the machines differ from the run before, so the two compare only roughly. [Every rate](figures-of-earlier-releases.md#incidents-on-2400-nodes-at-e1c72171) is listed.
The table is for the first 300 questions, at 10 a second.

| ms | typical | 90% | slowest 1% |
|---|---|---|---|
| **wait** | **198** | **567** | **1,731** |
| limit | 31 | 48 | 48 |
| times the limit | 6.4 | 12 | 36 |
| computing: the verdict | 25 | 64 | 325 |
| computing: checking pages | 41 | 212 | 289 |
| waiting for one of the asker's threads | 4 | 13 | 42 |
| waiting for the first nine tenths of a wave's logs | 104 | 159 | 887 |
| waiting for its last tenth | 22 | 114 | 187 |
| waiting for the seal, notes and evidence | 0 | 4 | 0 |
| logs, MB, round trips | 94, 0.8, 5 | 246, 4.6, 7 | 238, 8.2, 49 |

| % of the cores | product and tunnel | kernel | waiting for a disk | taken by the host | idle | sent, MB/s |
|---|---|---|---|---|---|---|
| client | 17 | 8 | 0 | 1 | 75 | 1 |
| client, at 50 a second for 20 s | 37 | 8 | 0 | 26 | 29 | 3 |
| median machine of the fleet | 35 | 12 | 2 | 3 | 49 | 12 |

The gateway's samples were not fetched.

**The p99 at 10 a second has not moved, but its cause has.** The last tenth of a wave fell from 677 ms to 187, as the [bisection](../decisions/an-acknowledgement-that-never-came.md) predicts.
Round trips rose from 12 to 49, and the slowest was a withdrawal's `why`, as the [trails to leads](../decisions/leads-from-the-notes.md) predict. Neither was switched off here, so that is inferred.

| what stands in the way of | what | the measurement |
|---|---|---|
| The tail | The search for leads goes hop by hop behind a liar. In later runs, with few trips, the verdict took most of the slowest waits. That was not profiled. | 887 of 1,731 ms are waves; 1,442 of 1,946 are the verdict while a machine dies |
| The median | Five waves of about 25 ms each, and a [flat profile](../decisions/the-askers-cpu.md) in the asker | 126 ms of waiting and 66 of computing, against a goal of 50 in all |
| 50 a second | The client's CPU: 122 to 183 ms a question is 6 to 9 of its 8 cores. In the longer run the host also took a quarter of them, and 29% were idle, which is not explained. | 35 a second holds with a p99 of 970 ms. At 50 the backlog grows without end. |

Not run at this size: `--hot`, `--beside-wide`, `deep`, the sizes of saved `incident` answers, and questions about day 29.

## 0.7.0, 220 machines

**The question:** what are the wait and the rate that holds at the full size and rate, with fewer waves and trials that go on from earlier work? The quarter rate has shorter hunts and smaller pages, and one machine has neither a network nor 2,400 logs.

`19fd22f9` with frame pointers, seed 7502131. It took 295 core-hours. The seed and the machines differ from the run before. [Figures](../../docs/figures.md#incidents-on-2400-nodes) has every rate.
No answer of 2,010 was judged wrong. The table is for the first 250 questions, at 10 a second.

| ms | typical | 90% | slowest 1% |
|---|---|---|---|
| **wait** | **178** | **485** | **1,482** |
| limit | 31 | 48 | 48 |
| times the limit | 5.7 | 10 | 31 |
| computing: the verdict | 33 | 58 | 544 |
| computing: checking pages | 51 | 184 | 363 |
| waiting for one of the asker's threads | 5 | 16 | 42 |
| waiting for the first nine tenths of a wave's logs | 67 | 149 | 355 |
| waiting for its last tenth | 17 | 74 | 175 |
| waiting for the seal, notes and evidence | 2 | 1 | 0 |
| logs, MB, round trips | 177, 1.2, 5 | 308, 5.2, 7 | 514, 9.4, 24 |

| % of the cores | product and tunnel | kernel | waiting for a disk | taken by the host | idle | sent, MB/s |
|---|---|---|---|---|---|---|
| client | 18 | 7 | 0 | 0 | 75 | 2 |
| client, in the first 12 s at 50 a second | 71 | 13 | 0 | 1 | 15 | 7 |
| gateway, then | 5 | 18 | 0 | 8 | 68 | 76 |
| gateway, in the next minute | 2 | 11 | 0 | 39 | 48 | 26 |
| median machine of the fleet | 32 | 13 | 1 | 3 | 49 | 17 |

**The waits at 10 and 35 a second have not moved, within what seeds and machines differ by.** The p99 while a machine dies fell from 1.6 to 0.9 s. The slowest questions take half the round trips, but read twice the logs.
They were `why`s of a node's death, of cost rises and of withdrawals. So the last were last for more work.

Release 0.7.0 also checks more than 0.6.0, and [that costs requests](../decisions/large-why-nots.md). More answers were partial apart from deaths, 1 to 8% against under 1%. That is untraced.

| what stands in the way of | what | the measurement |
|---|---|---|
| The median | A question reads about 180 logs in five waves, and [each lookup serves a check](../decisions/fewer-lookups.md). | 84 ms of waiting and 84 of computing, where either alone is over the goal of 50 |
| The tail | The asker computes for most of it, and a verdict runs on one core. | 907 of 1,482 ms |
| 50 a second | The client's CPU: 135 ms a question is 6.8 of 8 cores, so any delay leaves a backlog. Its profile is flat: tasks 36%, the verdict 18%, first touches of memory 9%. | Its cores were 80 to 93% busy. The waits of over 20 s came when the gateway's machine lost 43% to its host, and sent under half as much. |
| | [Compiler settings](../decisions/compiler-settings.md) | They gain a tenth at most. |

Halving the CPU or the waves now takes a log format in which a node's step proves what its peers had sent, so that a trail reads its own nodes and not all their peers. That was not designed.

Not run at this size: `--hot`, `--beside-wide`, `--silence-quarter`, a cold command, `wide`, `deep`, and questions about day 29.

### 1,000 nodes on one machine

`lab bench incident --nodes 1000 --rate 30 --window-s 20 --qps 3 --seconds 30`, on 32 cores. The bound, a p99 of 600 ms on five new seeds, is **missed on both that gave figures.** With 90 questions, the p99 is the slowest one.

| build, seed | p50, p99 in ms | |
|---|---|---|
| `19fd22f9`, 7502501 | 70; 2,411 | One `why-not` of a cut link spent 2.3 s in its verdict. The next slowest kind had 645 ms. A small fleet ran beside it for a part of the time. |
| `19fd22f9`, 7502602 | 273; 7,218 | The slowest waited for logs, and another took 93 round trips. A fleet of 12 nodes was written and asked beside it, so the machine may have been full. |
| `2d818d05`, 7503101, 7503202, 7503303, 7503404 | None | On another machine, a planted write was not sealed within 10 s. |
| 0.6.0 and `05e188a7` in turn, 7611101, 7611202, 7611303 | None | On such a machine, all six were stopped after 205 s. Both builds filled the cores, and their horizons fell 17 to 43 s behind. So the row above is probably overload. |

No answer was wrong.

### Day 29

`lab bench old --qps 10 --seconds 10` at `19fd22f9`, one run each on a shared machine. The history is thinned, and written under the virtual clock.

| p50, p99 in ms | day 29 | with a hub down | the last minute's p50 | goal |
|---|---|---|---|---|
| `--nodes 12 --daily-s 5`, seed 7502311 | 45; 282 | 43; 266 | 42 | 1.5 times the last minute |
| `--nodes 5 --rate 500 --archive file://…`, with 30 ms added, seed 7502312 | 184; 717 | 189; 873 | 59 | p99 2 s |

No answer about day 29 was wrong. **Both runs exited 1,** since a third of the answers about the last minute had a gap over the fleet's downtime: the written folders passed for [a copied fleet](../bugs/a-copied-fleet-passed-for-a-power-cut.md).
The benchmark no longer hands over their times of birth, and has not been run since. An earlier run, at `daa4e96b`, had twice the wait because [its window ended in a crash](../bugs/old-window-ended-in-a-crash.md).
