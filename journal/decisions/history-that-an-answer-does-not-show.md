# What old history costs each verb

**Problem.** `effects` of a standing input ran out of time after 50 minutes, and no other verb had been timed on old logs.

All figures are single runs on 8 nodes, without LTO, on three shared cores at a load average of over 100. Trust the bytes and the CPU more than the waits.
The nodes' CPU includes their load, about 0.3 s a second. The 29 days are thinned: 60 s a day at 100 events a second.

## By verb

| question, over the whole log | 5 minutes | 30 minutes | 29 days |
|---|---|---|---|
| `find` | 177 KB | 186 KB | 166 KB |
| `why-late` | 370 KB | 807 KB | 147 KB |
| `history` of a standing input | 7 KB | 8 KB | 14 KB |
| `history` of a key that never was | 43 KB | 141 KB | 403 KB |
| `changes` of all inputs, the nodes' CPU | 0.6 s | 3.8 s | 0.6 s |

The first two columns are from before this work, and the last from after it.

## What each change gained

| change | before | after |
|---|---|---|
| `changes` skips blocks by their directories, and leaves by their tables. The nodes' CPU over 30 minutes: resets; one route; links | 1.8; 2.5; 2.0 s | 0.04; 1.4; 1.4 s |
| The same for all inputs, which change in every block | 3.8 s | 4.6 s: no gain |
| `audit` is split at snapshots. The wait for 30 minutes, on three cores | 9.8 s | 6.5 s |
| The citers of a pattern are read once, and not once for each cause | not measured alone | |

With those, `effects` of the input after 50 minutes is complete: 9,104 vertices, 66 to 70 MB, and 17 to 20 s of the asker's CPU. The answer itself grows by 180 vertices a minute.

## Long chains, and fewer lookups

| part | result |
|---|---|
| A receive is sought by blocks, a repeat only after a reset, and a passing value by a trial of its own slice | The 50 minutes take 46 MB and 13 s, together with other work on senders. `slow_effects_outgrow_their_time` held. The limit of 8 moments is gone. |
| A wide pattern is replayed key by key, through an index of the table that joins it; a link's beliefs are checked together | A chain of 8,000 messages is complete, with linear work. That of 50,000 ends after 44 s, and its first gap is permanent. Before, it ran out of time, and said `retry`. |
| The trials are kept between tries at the verdict | Left out in review, and never measured. A hit skipped the findings that the trial reads, so a proof could have lacked their pages. |

`effects r-0 'start(r-1)'` on that chain is still quadratic: 749 vertices took 22 s of CPU. Each hop is a run of its own, and reads the 25,000 possible citers again.
Keeping them between runs would leave their pages out of the findings that questions share.

## Benchmarks, before this work

| | 0.3.0 | 0.4.0 |
|---|---|---|
| `everyday`, 16 nodes, 15 a second: the gateway's CPU for one | 65 ms | 47 ms |
| `old`, 12 nodes: the median wait, old over recent | 1.5 | 2.6 |
| Its round trips, recent and old | 5 and 6 | 6 and 11 |

Neither gave a wrong answer, and neither meets its target. The extra trips are probably notaries that were asked in turn for notes that none had. They are now asked together, which was not timed.

## Left

- A quiet key in a busy table costs one directory for each snapshot. At the full rate that would be about 100 MB a log for 29 days, by extrapolation. It takes a coarser directory.
- `effects` of a link that came up had 90,470 vertices on 8 nodes, and ran out of time: 220 round trips, and 10 to 12 tries at the verdict.
- Half of a node's work for the 50 minutes is fetching and unpacking pages. It probably passes over the same blocks once for each level of tasks.
- `changes` does not use the notes. They lack the inputs of jobs, so its default would still ask every node.
- 5,000 fresh `effects` questions had five finds. Seed 3892203909 is fixed. Seed 3892203801 was the judge's, whose second run now skips a choice that is no longer allowed; it was not run again.
  In seeds 3892203870 and 3892205071 the judge seems to be wrong, since it knows only settled states. Seed 72000331 is a true bystander.
