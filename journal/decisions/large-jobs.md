# Large jobs: what was done twice

## Problem

`why` of a finished job of 20,000 tasks took 23 s of the asker's CPU and 6.5 s of its coordinator's. At 50,000 tasks the answer had a permanent gap. A shuffle of 50,000
vertices ran 260,000 tasks in 9 tries, and its hints for the client (9 MB) outweighed its proof (5.7 MB). [cells.md](cells.md) puts the floor at about 1 s of CPU for that shuffle.

## Method

A throwaway harness asked stopped clusters in one process: 64 nodes without liars for jobs, and 300 with 15 liars for a withdrawal. The machine had a load of 100 to 280 on 32 cores, so one binary's CPU
time differs by a third from run to run. **No wait was measured on free cores.** Counts are exact. No digest of a job's answer changed, but for the one that lost its gap, which was not compared.

## Each change's own gain

| cause | change | before | after |
|---|---|---|---|
| An idle link's next session begins with a reset, and its sender still holds an old acknowledgement. Either put a whole cell in doubt. | **[Taken back](#what-failed).** A cell of over nine steps passed over a reset before an account's first record, and tested the two claims about the acknowledgement. | 8,336 steps of the shuffle were replayed singly | such steps are replayed singly again |
| Hints named every task. | A large proof names what the tries asked for, and the client follows those. Saved answers get them too. | 9.0 MB | 0.5 to 0.8 MB |
| The coordinator ran the whole check, to pick 0.8 MB of pages. | It stops at a tuple that rests on 1,024 others. The asker's tasks then wait for whole blocks. | 6.5 s of its CPU, live, for 20,000 tasks | 0.5 s |
| The few long tasks over that tuple ran in turn. | Each gets a core. | 4.3 s of waiting | 2.9 s |
| Each round of a dispute built the graph again, and a try waited only if the last had lacked little. | Cells, their doubted steps and spans are settled on a blank graph. Every large try of 20 ms may wait. | 12 builds and 14.8 s on one core, for a withdrawal of 120,000 vertices; 4 builds for the shuffle | 5 and 7.7 s; 2 |
| Each task was kept in two maps, and cloned for each lead. | One indexed map. | | not above the noise |
| The search for causes stopped at 300,000 values, and a job takes nine for each task. | 1.2 million. | a gap at 50,000 tasks | complete |

The harness did not wait at all in the runs before, and the product did at times, so the row about builds flatters. Waiting also sends its requests one by one. At 0.5 ms each, the shuffle
took 12 to 31 round trips, and the withdrawal 550. It stops after half a try, so a slow network sees few.

Together with the other changes of that day, in three alternating runs. **These and the later figures include the change that was taken back**, so jobs now cost more:

| 50,000 vertices | tasks | asker's CPU, s | of that in tries, on one core | client's CPU, s |
|---|---|---|---|---|
| shuffle, before | 260,000 | 5.1, 5.4, 4.5 | 1.0, 1.1, 0.9 | 3.4, 3.9, 2.8 |
| after | 168,000 | 2.7, 2.9, 2.7 | 0.28, 0.27, 0.30 | 2.0, 2.2, 1.9 |
| chain of 2,000 hops, before | 200,000 | 3.5, 4.4, 3.2 | 0.9, 1.1, 0.8 | 2.2, 3.3, 1.8 |
| after | 134,000 | 2.2, 2.4, 2.8 | 0.29, 0.32, 0.45 | 1.9, 2.0, 1.6 |

`lab bench deep --nodes 64 --rate 0`, with three liars, took 20 and 21 round trips and 4.2 MB.

Cost is in step with the answer, by one run each. Memory includes the nodes' caches.

| question | vertices | asker's CPU, s | memory, MB |
|---|---|---|---|
| `done`, 2,000 tasks | 22,002 | 2.4 | 279 |
| 20,000 | 220,002 | 22.7 | 1,497 |
| 50,000 | 550,002 | 52.8 | 3,359 |
| a shuffle | 496,325 | 31.0 | 2,772 |

The asker's own CPU for `done` did not fall: live, at 20,000 tasks, it was 23 s before and 30 s after, while the wait went from 30 s to 16 s.

## Small questions

On `lab bench cost` with 300 nodes, the gateway's excess over its client was mostly trials that ran again in each try. Without trials it took 37 ms, of which the page cache had 9%, assembling the
proof 8%, all tries 8% and lists of pages for shared findings 6%. Page faults were 8%. Rendering and digests did not show. Nearly all of that is one cache miss or copy for each page, so it falls
only with the pages that are read. It was left as it is.

## What failed

- **Choosing dense logs by the meter.** A node was to stop once its work passed two units for each byte. But a unit is about 15 ns in a lookup and ten times that or more in the rules. The coordinator
  ran for 3 s all the same, and workers fetched dozens of blocks in turn.
- **Passing over every claim that does not hold, in every cell.** The search over single edits then found 5 cases, and 3 with only the two claims, in which the answer depends on which steps share a cell.
  In those that I read, a liar leaves a record out of a directory. A single step's lookup meets the false entry and names the liar. The cell looks up other entries, and verifies what did happen.
  Those cells had been in doubt only by chance. **The difference remains possible in any cell that passes.**
- **The same, only in cells of over nine steps** ([relaxed-large-cells.patch](relaxed-large-cells.patch)). The search has few such cells, so the threshold only hid the weaker check from it.
  Without the patch, a new session in a cell has its steps replayed singly, as 8,336 of the shuffle's were. Jobs were not measured again.
  Incident questions were, [together with another change](one-question-for-each-account.md#taken-back-only-the-signatures-that-decide-something). The gain can return once a cell looks up all that its steps would.
- **A copy of the graph after each stage**, to resume from. By the profile it would save a third of the tries' time. Not built.

## What is left

- The targets for waits are not shown: 0.5 s for `wide`, 1 s for `deep`, and fifty at once.
- Large questions share pages and no findings. Fifty about jobs of 50,000 tasks would take over 2,000 s of CPU, unless they are identical.
  Fifty different questions at once about three jobs of 2,000 tasks gave 31 complete answers and 19 refusals in 60 s, from a gateway that got about two cores. It used 125 s of CPU and 2.1 GB.
- `done` covers at most 131,000 tasks, by the limit on one record's causes. Over 50,000 were not run.
- At the coordinator, `WhatIf::that_matter` evaluates the rule up to 256 times, on one core. That is the longest task.
- The withdrawal past liars still takes 29 s of CPU, and has a proof of 52 MB.
- `Graph` is split into files, and is still one type.
