# Where a large answer's time goes

## Problem

At 2,400 nodes `wide` took 3.3 s and `deep` 7.1 s, against 0.5 s and 1 s. We blamed the 44,000 separate replays, and meant to
replace them with one replay for each node and job.

## Method

A throwaway harness opened the logs of a stopped cluster, and ran the walk and `serve` in rounds on 5 cores, with no network. It
timed each round at both ends. The cluster had 80 nodes and 4 liars, and was idle or asked for 3,000 events a node a second.
Each figure is one run. Every change kept each answer's digest and statuses. Fixes to the rule landed meanwhile, and added work.

Then 330 nodes with 16 liars ran on three machines of 8 cores, with the asker on a fourth, and we traced single questions. That
is 110 nodes to a machine, so serving is much shorter of cores than in a real fleet.

## The account

`wide` on loaded logs, 48,000 vertices, at the start: 2.3 s of CPU at the asker, and 2.1 s at the nodes.

| part | share |
|---|---|
| Replays | 37% of the offline check's CPU, and no function in them over 5% |
| The verdict, built three times | 29% of the asker's CPU, but 45% of its wait |
| Page faults | 8% |
| The longest request of each round, nearly all at the coordinator | 300 ms, on one core |

So the guess was wrong. Replays run on all cores, and without any the wait would have been a quarter shorter. The wait is in what
runs on one core: the verdict, and the coordinator's serving. We did not build the single replay. It would run on one core too,
and a doubt in it would have to be given back to the right step.

## What we changed

| what | why | result |
|---|---|---|
| A pattern is one short string | Each was a vector on the heap | Offline check: 10 to 15% less CPU |
| Replays of one block share what they read of the index | Each read the same keys again | About 10% less CPU at the nodes. It was not timed apart at the asker. |
| Each record is checked on a blank graph, on all cores, before the graph is built | Disputes rebuilt the graph three or four times | Asker's wait for `wide`: 960 to 610 ms |
| Checks that lacked a finding are retried alone | A storm's graph was built nine times, for 6 of its 11 s | On 80 nodes, four builds became two |
| A signed batch is read once | Each late receive read all of its batch, which is quadratic | 8% of `wide` |
| Known lies are fetched before a large verdict | An answer with a known liar in it was built and rendered twice | 100 ms |
| A node serves 1,024 tasks or more from a sample | A quarter of them read nearly every page | The coordinator's round: 86 to 47 ms, and often one more small round |
| A job's sends are prefetched with its receives, but not the table by which the walk came in | The sends took two more rounds, and 3,000 `stored` messages were never needed | `deep`: 18 to 16 round trips, 37 to 31 MB |
| A request has no more facts than a reply | 100,000 were worked out, and 30,000 signed | With sampling, half the nodes' CPU for a shuffle of 300 by 300 |
| A family counts as work, for hedging | Every worker seemed late, so its witnesses were asked too | Not timed apart |

The check on a blank graph is the same code as the check in turn. It counts only if it passes and leaves no trace. It replaced a
separate quick comparison, which every fix to the rule had to keep in step. A third of the simulator's questions take this
path, and are compared with an offline check that does not.

## The chase

Three earlier designs guessed which *message* came next, or fetched from every node. But the trail passes the same nodes again and
again, and the path in each message names them. So once a walk meets a path of 12 hops, each node on any path is asked once for
its messages under that prefix in 11 s. It replays only 48 of its sends to find the pages.

| 100 idle nodes, four questions | round trips | MB | nodes' CPU, ms |
|---|---|---|---|
| Eight hops of each path | 51, 55, 47, 41 | 3.0 to 3.4 | 300 to 350 |
| Each node's whole part | 15, 15, 17, 17 | 4.0 to 4.7 | 560 to 590 |

On the 330 nodes the target of 30 is still missed. Chases of 3,941 and 11,922 vertices took 31 to 41 and 51 to 54 round trips with
the load off, and 56 and 95 with it on, at 15 and 33 MB. We did not put those two questions to the old build. A part that comes late is
dropped and not asked for again, which probably explains the difference. Five times as many replays in a part gave 62 to 92, but on
nodes that had just restarted.

## On real machines

330 nodes with 16 liars, asked for 500 events a node a second. The chain was planted before the load began. Each cell is the median
and the worst of three, from one fresh cluster with the same seed. Every answer passed the benchmark's judge.

| | `efa4dd6` | `1a8720b` | `83ab871` |
|---|---|---|---|
| `wide`, s | 1.69, 1.87 | 0.83, 1.48 | 1.06, 1.22 |
| its offline check, ms | 878 | 373 | 330 |
| its most MB and round trips | 25, 31 | 17, 27 | 15, 13 |
| `deep` at 20 ms, s | 1.48, 1.58 | 1.32, 1.45 | 1.10, 1.25 |
| its most MB and round trips | 12, 21 | 10, 23 | 10, 23 |
| `absent`, 5,900 vertices, ms | 94, 131 | 174, 186 | 133, 144 |
| storm: vertices | 215,000 | 109,000 | 177,000 |
| its wait, s | 21.6, 27.2 | 8.8, 9.0 | 10.5, 10.7 |
| its offline check, s | 11.4 | 6.9 | 7.3 |
| its most MB and round trips | 84, 125 | 47, 71 | 74, 116 |

Each storm is another one, and each ended at a liar. A chain that was planted *under* a load of 1,000, so that it ran for four minutes,
took 7.6 and 8.3 s and 56 MB at about `56be066`. With the load off, that question took 1.3 s at the natural round trip.

## What did not pay

| option | result |
|---|---|
| Remember what the rules gave on the same rows (`c92865e`) | A tenth of a storm's CPU and nothing for a job, for 120 trusted lines. Comparing the rows costs nearly as much as running the rules. |
| Huge pages at the asker | 17% less CPU for a repeated offline check, but 15% more for one walk, which is what a command does. |

## What is left

- **Bytes in `deep`.** Before compression, a chain of 2,000 on loaded logs took 22 MB of records, 13 MB of index leaves, 9 MB of
  branches and 3 MB of attestations. Three quarters of the leaves have no key of the job: they show that it is absent from a run, or
  hold link records. Each record comes with 63 others. Only smaller pages or partial ones would reach 25 MB at the full rate.
- **The coordinator confirms 14,000 windows on one core.** A worker rereads its `assign` at each later step, and each such second is
  another window. That took 350 ms on a quiet machine and 2.8 s on a full one. Four fifths of it is reading cold pages.
- **A storm costs each vertex the degree of its node.** Each send replays the selection among all offers, at each step since its last send.
- **The workers' other peers** must each say that they sent nothing. That is the rule, so a job on 300 of 2,400 nodes still reads most logs.
- `absent` is not bound by its verdict, which was 9% of the CPU. The rest is spent on each log: pages, lookups and a signature.
- The replay of `done` for 30,000 tasks takes 2.6 s on one core, at each end.
