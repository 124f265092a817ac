# What 32 cores wait for in a large answer

## Problem

On 300 nodes and 32 free cores, `wide` took 1.5 s and `deep` 2.9 s, against 0.5 s and 1 s. Asker and nodes use 4 to 8 s of CPU on either, so the floor for that work is about 0.2 s,
and 0.5 s more for the 25 round trips of `deep`. No function has over 4% of the CPU. So the wait is in what runs on one core, and in what the cores queue for.

## Method

A throwaway harness asked stopped clusters in one process, and gave each round's longest task by its thread's CPU time. One had 64 nodes. The other had 300 with 15 liars, and was starved while its jobs ran.
The machine had a load of 200 to 700, so those times differ by a fifth from run to run. No digest or status changed. Waits come from `lab bench` on an idle machine, with `INQUEST_LOG=debug`.

## Each change's own gain

| cause | change | before | after |
|---|---|---|---|
| While notes were lacking, each of a try's blank graphs walked all nodes' chains again, and asked for each under one lock. | The graphs of a try share that. A wide `why` fetches its notes beside its trail. | 35,000 to 127,000 lacks in the first try, of 280 to 515 ms | 70 to 150 ms, with the next two |
| The first try ran cells itself, until its allowance was spent. | It leaves them to the jobs. | 210 and 251 ms of CPU | 90 and 71 |
| The graph grows on one core, with about eight cache misses a vertex. | Plain edges are looked up on all cores, into one table. | first try: 96 and 122 ms on one core; last: 198 and 183 | 44 and 57; 164 and 151 |
| A coordinator's tasks each lacked one more page, and so ran three times. | A large reply makes the blocks whole of which a quarter is read. | 18,641 and 17,540 tasks in its last request | 6,680 and 1,120, for 0.2 MB. With a job of 35 s: 17,185 to 15,171, for 0.7 MB. |
| The plan of the notes was worked out for each message from anyone. | It is not needed there. | 3% of all CPU | none |
| A node served on one core. | A large request gets up to half of the machine's. A large question also comes back to the source that last won. | `wide` 1,637, 1,469, 1,484 ms | 1,431, 1,413, 1,627: **no gain alone** |
| Every core read the question's meter for each page, and changed it every 256 units. | Pieces grow with a log's work. A screening counts once. | that function took twice as long on 32 threads | not timed alone |

## Waits

Two builds took three turns each on 300 nodes with 15 liars, at 100 events a node a second. Each figure is the median of three questions. **The targets for waits are still missed.**

| | `1f7079b7`, which serves on several cores | with all changes | target |
|---|---|---|---|
| `wide`, ms | 1,888, 1,801, 1,588 | 1,062, 1,268, 1,370 | 500 |
| its offline check, ms, one each | 629, 528, 472 | 366, 443, **836** | 250 |
| `deep`, ms | 3,601, 3,605, 3,485 | 2,124, 2,098, 3,205 | 1,000 |
| its round trips | 29, 34, 31 | 26, 25, 26 | 25 |

`deep` moved 24 to 27 MB. In an earlier run, the same `1f7079b7` took 1.4 to 1.6 s for `wide`, with 9 to 10 MB, and 2.5 to 3.0 s for `deep`. So compare only within a run.

| ms, now | reading the steps | first try | cells and confirmations | short tries | last try |
|---|---|---|---|---|---|
| `wide` | 300 to 365 | 70 to 150 | 190 to 420 | 120 to 190 | 140 to 225 |
| `deep` | 710 to 790 | 70 to 105 | 350 to 430 | about 460 | 190 to 220 |

`deep` needs about 50 s to run its job first, which is why a limit of 35 s gave no figures. A job that "lost a task" on starved nodes had a link reset after 6 s of silence.
It went on to finish, but the benchmark had given up at once. It now waits.

| `why` of `done`, one run each | vertices | asker's CPU, s | of that on one core, in tries | memory, MB |
|---|---|---|---|---|
| 2,000 tasks | 22,002 | 2.4 | 0.7 | 272 |
| 20,000 | 220,002 | 20.4 | 2.6 | 1,458 |
| 50,000 | 550,002 | 52.0 | 6.8 | 3,321 |

## What failed

- **The harness had its notes at hand, and few of its threads ran at once.** It so missed the largest cause, and predicted 0.7 s.
- **Nodes that leave out the replays of single steps in a large question** ([serving-without-replays.patch](serving-without-replays.patch)). The asker never runs those. But they had
  fetched most pages of the cells, so the nodes saved only 0 to 26%, no byte was saved, and it took up to two more round trips.

## What is left

- **Large questions share pages, and no findings.** A step's and a cell's findings depend on the start of the lookback, and a state's on the end of the window. Only confirmations, about a fifth of the CPU,
  hold for any window, and those of one such job fill the cache. So it was not built. Fifty different windows on jobs of 50,000 tasks would take over 2,000 s of CPU.
- **`done` covers at most 131,000 tasks.** The limit on a record's causes decides what the rules give. To raise it for logs that exist would make their correct owners liars, so it needs a roster format of its own.
- A large graph is still built twice, with two to four short tries between.
- On 2,400 busy nodes `wide` moved 67 MB. A guess: under the standard load most nodes have sent `assign` to some worker, so notes do not spare their logs.
