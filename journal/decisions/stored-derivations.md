# Storing derivations, or replaying inputs

The engine is deterministic, so a log could hold only what opens a step (inputs, choices, receives and link records) and
replay the rest from a snapshot. We built both on the same 3.9 million events. The second is in 354d163
(`crates/log/examples/pack/alternatives.rs`, run with `ALTERNATIVES=1`). It checks that replay gives the logged events.

| | derivations stored | inputs only |
|---|---|---|
| records and index, bytes an event | 11.99 | 4.08, with no index |
| snapshots | 1.44 | 1.44 |
| **all** | **13.43** | **5.52** |
| packing, CPU an event | 537 ns | 189 ns, without snapshots |
| reading one record | 5 µs | about 1 s: a restore, and 526,000 records replayed on average |
| proof of one record | 6 KB | estimated at 4 MB: the snapshot, and the inputs since |

Storing inputs is the only design that we measured which meets 8 bytes an event. It also misses the p99 of 250 ms at the
first node of an answer, and the asker would have to repeat each replay to check it. Snapshots often enough to replay in
20 ms would cost an estimated 70 bytes an event.

Witnesses could keep inputs only while the owner keeps everything: 13.4 + 3 × 5.5 = 30 bytes for all four copies, which
is within the target of 32, against 54. But a witness is asked exactly when the owner is down or stonewalls. It would
have to replay and repack an epoch, over a second, before it could serve a page. It also could not reproduce a liar's
pages from the liar's inputs, and those pages are the evidence.

So every copy stores derivations, and we miss the disk target.

## Leaving out what a block's own records give

A copy could drop its index and rebuild it on demand. We sized this with `examples/pack`, and did not build it.

| a copy keeps | bytes an event | with the owner's full copy | a witness rebuilds, for one lookup |
|---|---|---|---|
| everything | 13.58 | 54 | nothing |
| no own runs | 10.73 | 46 | up to 8 blocks, at an estimated 10 ms each |
| no own or merged runs | 10.26 | 44 | up to 4,096 blocks |
| records alone | 8.40 | 39 | the whole log, since a snapshot rests on the one before |

No row meets either target. The second saves 16% of all disk, and would add tens of milliseconds at each node just when
its owner is down or slow, which is where the p99 of a question is made.
