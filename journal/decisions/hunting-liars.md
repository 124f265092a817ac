# What the liars got away with

## Problem

The simulator passed its first seeds, but no liar falsified its signed word, `--lie random` had not been swept,
and the benchmarks excused a wrong answer if it named any liar at all.

## Messages "in flight"

With liars that fit their word to their story, 7 of 300 runs of `stale-belief` and `hide-better` broke a promise,
and 10 of 3,000 mixed runs did. Nearly all had one cause: a sender cannot know whether its latest messages have
arrived, so the quick confrontation accepted either state.

| option | commit | result |
|---|---|---|
| Prove from the receiver's index all that changed in the last 500 ms | `80ac811` | Fixed 5 of the 10. It missed messages that were dropped from a logged batch, or kept out of the index. A 200-hop chain went from 174 to 195 KB. |
| Ask for the receiver's cursor, only where a message in flight matters | `0751e6d` | Fixed all 10, with the two small repairs below. |

The second was kept. Its cost in time was not measured, because the machine ran at a load of 100 to 250.

## The rest

| seeds | what was wrong | fix |
|---|---|---|
| 14 | A send within 100 ms of a selection was not held against offers that came in between. | The rules run again, and peers that spoke since are asked. |
| 101577 | A batch with no receives counted as still being logged. | It does only if a receive follows. |
| 102744 | `kept-after-reset` was claimed within a step, where it cannot hold. | It is claimed at the step's end. |
| 5406, 5419, 110718 | A withdrawal from before the lookback left a dispute unsettled. | The search goes back to the signed belief. |
| 500582 | A false green: the sender lost a withdrawal with its disk, and only its log was asked. | A cited belief must stand in the node's own index too. A chain and a shuffle moved the same bytes, within 2%. |
| 601796 | A liar said that a withdrawal had arrived early, to hide the message before it. | At the end of a window the word is compared with the index. Within a step it is not, for speed, and trust.md says so. |
| 1002566 | A prefetch met a liar that the offline check never reached, so the saved answer failed. | An answer names only liars whose logs it read. |
| 500157 | No lie at all. A node restored from a backup went on after 3 s in a blackout, and lost confirmed writes. | The 3 s count only while the fleet seals. |

## Where the simulator was wrong

- It dated a step by its last record. A liar that misdated the next record made a true one look expired (5257, 5368).
- It held a standing leaf to a rule and pointers that the leaf does not show (5208, 5228). Such a leaf now passes only
  if a correct node would hold the same tuple, and its support stood.
- It kept beliefs past a reset if the liar had not retracted them, and so faulted a true route (1007584).
- It could end a run soon after a witness came back, and blame it for a limit of 10 s (3058). The first
  guess was that the witness had replayed from too late a snapshot. A replay of earlier blocks was built, made no
  difference, and was dropped. That gap is real all the same, and evidence.md states it.

## What a strict judge found

- A fault was marked "in the background" when its first proof was, although the trail ended at the same liar. That made 29 of 200
  answers wrong at the hubs.
- With 17% liars, 20 of 150 answers said that a route had not disappeared. They were true: a `withhold-acks` liar keeps a
  withdrawn route for 18 s, and the benchmark asked after 8. It now waits, and the same seed has no wrong answer.

## Size

Evidence of `inconsistent` at a hub with 600 peers took 1,342 KB, a page for each offer. A correct record is the best of any
set of candidates that includes it, so one better candidate is proof enough: 11 KB (`75131b1`).

Fuzzing found nothing. The unbounded costs were found by reading: a block of tiny compressible pages was unpacked whole at a
witness, and three bytes of a message could decode to 48. A limit in proportion to the bytes sent was rejected, because a liar can
pad. The limits are flat, and a block over 1 GiB in memory goes unreplayed.
