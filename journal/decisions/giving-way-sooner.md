# What a small question shares with fifty large ones

## Problem

`incident --beside-wide 50` had [a median of 11 s](../runs/costs-of-0.4.0.md), against a p99 of 500 ms. One wide question costs gateway, client and nodes about 8 s of CPU together.
Fifty are 12 s of 32 cores, so at most a twenty-fifth of each may run at the priority of small ones.

Ten wide questions on 64 nodes and five cores showed two spells. Small questions took 2 to 4.5 s in the first 3 s, and 1.4 to 2.5 s once the first wide proof had reached the client. In between they took about 50 ms.

## Causes

| what was shared | change |
|---|---|
| A shuffle counted as large only after its first wide wave, which reads a third of its steps. That wave ran on the prompt threads at both ends, was late, and so was sent to all witnesses too. | A question is large once one log leads back to 128 sends. Of 180 incident questions on 200 to 1,000 nodes, the most was 4. |
| A thread that waited inside one question's parallel loop took up the pool's whole queue on the same stack. That probably explains one reply that waited for 1.5 s. | Half of a pool's threads take from its queue, and the others only help with loops. |
| The client checked every proof in one pool. | With several questions, it checks large proofs at a lower priority. |
| An ordinary `why-not` can have a wave of over 600 tasks: 3 of those 180 had as many. Past 32 MiB it then queued for a slot behind all large ones. | It does so only past 10,000 checks. |

**None of these was timed alone.** The machine had a load of 130 to 290, at which a run with the second and third was slower than one with neither.

## Fewer at once

With all four, on 200 nodes and 32 quiet cores, every small question was answered, with a median of 2.8 s and a p99 of 7.5 s. **But 28 wide ones got no answer, and 8 had gaps at correct nodes.**
All fifty sent their first wave, and sixteen then ran at a low priority until their time was up. That used to be hidden, since half of the small questions were refused.

So a question now counts the sends that it is about to follow as memory, and waits for its slot before that wave. There is a slot for every eight cores, and not for every two, and the wait may last 75 s.
A slot from 128 sends on was tried first. It would have let only four questions about jobs of 200 tasks run at once.

These runs had 64 nodes on five shared cores, and 120 small questions at 8 a second. The later build has other gains too.

| build | wide | the machine's load | small: p50, p99 ms | refused | last wide answer, s |
|---|---|---|---|---|---|
| `de7ebfcc` | 0 | 90 | 82, 1,645 | 0 | |
| | 10 | 126 | 94, over 3,500 | 3 | 40 |
| `2a7a4865` | 0 | 100 | 115, 646 | 0 | |
| | 10 | 100 | 134, 1,191 | 0 | **55** |
| | 6 | 60 | 85, 598 | 0 | 28 |

Both spells are gone. The wide answers come later on a busy machine, since more of their work now gives way. In the last run the gateway's async threads ran for 2.5 s, and were preempted for 4.9 s.
A thread of low priority was preempted for up to 0.3 s, and may hold the page cache's index of a log meanwhile. That was not traced.

## CPU of one wide answer

Stopped clusters were asked in one process. Cells take 33% of the CPU of all three parties, steps 14%, confirmations 7% and the allocator 11%. No other function has over 3%.
Two kinds of work were done twice. No digest changed.

| cause | change | tries | asker's CPU, s | client's |
|---|---|---|---|---|
| | none; three shuffles on 64 nodes | 8, 5, 5 | 6.2, 4.9, 5.8 | 5.0, 4.1, 4.2 |
| The first graph took a backdated receive to be true. Once it was proven false, each log lost a few steps, so every cell ran again, at the client too. | A receive that is dated before its send is not followed until its batch has been read. | 7, 4, 4 | 5.6, 4.3, 5.2 | 4.1, 3.4, 3.9 |
| Every cell was screened only to find that strangers had yet to confirm, with up to 149,000 lacks, and was then screened again. | They are asked with the other confirmations. | 7, 4, 4 | 4.7, 4.0, 4.0 | the same |

Runs of one build differ by a fifth. Two pairs that took turns gave 13 and 16% less at the asker, and 7 and 23% at the client.

## What was not built

- **To skip the asker's first run of a cell.** It seemed wasted, since nine cells in ten then lack a page. But those probably fail early: the time is about that of the cells that pass.
- **To acquit a session that begins inside a cell.** It costs a first job 30,000 more tasks, but [was taken back](large-jobs.md#what-failed) as a weaker check.
- **A `done` of 200,000 tasks.** Such a job runs, and only `done` never appears: it would cite two records for each task, and `MAX_SUPPORT` allows 262,144.
  That limit is part of what the rules give, so it can only change with the roster, as a change of rules. The answer would also pass the limits of 300,000 states upstream and probably of
  2 million tasks on one log, and take about 13 GB and 200 s of CPU. Ten times the tasks take [8.5 times the CPU](large-answers-on-many-cores.md).

Fifty wide answers in 10 s would need under half of today's CPU. A cell runs three times: at the node to pick its pages, at the gateway, and at the client.
