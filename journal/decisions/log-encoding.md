# How records become bytes

The target is 8 bytes an event for everything, 0.3 µs an event to pack, and chunks of about 2 KB so that proofs stay
small. We reached 13.6 bytes, 0.6 µs and 4.2 KB. This entry says where the rest is.

All figures come from `examples/pack` in `crates/log`: 3.9 million events of a node with 8 peers, from 24 real engines
under the standard churn and jobs. Sizes are exact. The machine had a load of 30 to 180 on 32 cores, and one build
measured from 534 to 1,131 ns an event, so no choice below rests on a difference in time.

## Rows or columns

| chunk, under zstd level 1 | records | snapshot copies | all | proof of one record |
|---|---|---|---|---|
| rows of varints (a2da585) | 16.16 | 1.94 | 22.00 | 8.3 KB |
| columns, predicted from earlier records (43004ec) | 8.71 | 0.85 | 13.43 | 6.1 KB |

In the second, each record names an earlier one with the same key columns, and one byte says which fields follow from
it. The codec knows nothing of routing.

Before there was an engine to measure, we estimated 4.3 bytes a record. We had assumed short paths, and that a send
would find its route in the same chunk. In fact path hunting gives paths of 5 to 13 hops, and a tick is about two
chunks, so the route is often in the chunk before. On a shorter run, each column compressed alone took:

| values | stems | commitments | pointers | lengths | new shapes | shapes | models |
|---|---|---|---|---|---|---|---|
| 2.00 | 1.13 | 1.13 | 1.02 | 0.86 | 0.77 | 0.72 | 0.55 |

That is 8.18 bytes, against 8.76 for the columns compressed together. No column dominates, and signatures do not
compress at all. We kept one frame a chunk. A frame with a block for each column needs no change of format.

## Sizes of pages

| records in a chunk | all, bytes an event | chunk | proof of one record |
|---|---|---|---|
| 256 | 15.04 | 2.5 KB | 4.4 KB |
| **512** | 13.43 | 4.4 KB | 6.1 KB |
| 1,024 | 12.35 | 7.7 KB | 9.4 KB |
| 4,096 | 11.05 | 23 KB | 25 KB |

Even chunks of 23 KB miss 8 bytes. The wait for an answer matters most, so we kept
512, until [bundles](what-a-vertex-costs.md) let pages be small and compress together.

| entries in a run leaf, children in a branch | all | proof for a busy key | for a quiet key |
|---|---|---|---|
| 512, 16 | 13.43 | 5.4 KB | 18.3 KB |
| 256, 16 | 13.97 | 4.7 KB | 15.2 KB |
| 128, 16 | 14.89 | 4.7 KB | 15.2 KB |
| **256, 8** | 14.00 | 4.1 KB | 13.4 KB |

Leaves of 128 save nothing, because the branches above them grow. zstd level 3 saved 0.41 bytes over level 1, and we
took it. Readers accept pages larger than we write, so these can change without a new format.

Not tried: a zstd dictionary trained on the standard program. It would suit small pages, but would tie the format to
one program.
