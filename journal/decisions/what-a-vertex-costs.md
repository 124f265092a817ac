# What a vertex costs under load

## Problem

On idle nodes `wide` moved 5 MB and `deep` took 0.9 s. On a fleet at the full rate they moved 37 MB and 254 MB, and `deep`
took 9.5 s. We blamed the chunks: each cause was in its own 4.4 KB of 512 records, decoded whole at both ends.

## Method

16 nodes ran the standard load for 75 s, asked for 20,000 events a second each and recording 11,000 to 17,000 on a shared
machine. We kept their records and the benchmarks' questions. A throwaway harness packed those records again with each
build, and ran `serve` and the walk on one thread, with no network and nothing cached at either end. Every build gave the
same digests. Bytes are exact. CPU is thread time, the least of six runs on a Xeon with a load of 50 to 100, so
differences under 20% mean nothing.

| questions | vertices | what |
|---|---|---|
| small | 19 | The mean of 92 from `everyday --small` |
| everyday | 74 | The mean of 99 from `everyday` |
| wide | 2,554 | A shuffle with as many vertices a node as the real one |
| dense chain | 9,990 | `deep --hops 400`, which comes back to each node every second or two |
| sparse chain | 2,521 | 100 slow hops, so that each node has 7, as on 300 nodes |

## Where the bytes were

| KB at the start | run leaves and their branches | chunks and theirs | headers and forks |
|---|---|---|---|
| small | 195 | 100 | 17 |
| wide | 719 | 525 | 43 |
| sparse chain | 5,378 | 2,612 | 143 |

So the guess was wrong: the index took more than the records. Keys were sorted by table, a task touches ten tables, and a
lookup walks back through about eight runs.

## What we did

| KB sent by nodes | commit | small | everyday | wide | dense chain | sparse chain |
|---|---|---|---|---|---|---|
| at the start | `e1f8369` | 322 | 526 | 1,317 | 15,889 | 8,254 |
| file the table behind the first column | `5c31e22` | 229 | 434 | 815 | 9,921 | 3,782 |
| pages of 64 entries, stored in bundles | `2811bbc` | 158 | 345 | 766 | 5,544 | 2,339 |
| read unchanged keys at the next snapshot | `d8a1e97` | 155 | 330 | 719 | 5,282 | 1,719 |
| compress a reply's pages together | `b3e11f4` | 126 | 268 | 545 | 3,514 | 1,291 |
| **ms at the asker**, before and after | | 7.4, 3.5 | 15, 9.9 | 73, 41 | 650, 237 | 252, 67 |
| **ms at the nodes**, before and after | | 15, 16 | 29, 30 | 69, 51 | 677, 376 | 318, 134 |

The builds also differ by what landed in between, including cheaper absences and changes to the walk.

The aim was five times less of both. Only the sparse chain's bytes got there. The logs went from 13.26 to 13.07 bytes an
event. Packing and auditing did not change by more than the noise, which was 540 to 720 ns an event for packing.

**Filing.** The log knows no column types, so it takes a key's second byte as a length. That is exact for text, and
for a prefix it puts the table last, which groups as well. A scan of one table would now cross the whole run, so each
branch says which tables are under each child. Scanning a table that is spread among the others, such as `route(_)`,
still passes their entries too.

**Hindsight.** A key that has not changed between a step and a later snapshot can be read there, in one run that all of
the node's steps share. On a liar's log that may differ from the step's own runs. But a liar that would falsify the
snapshot can as well keep the change out of every run, and a witness proves either. Only the quick look uses it, so what
convicts is still the one canonical lookup.

## Small pages without a larger log

| bytes an event for records | each alone | 1,024 records compressed together | 2,048 |
|---|---|---|---|
| chunks of 512 | 7.88 | 7.47 | 7.16 |
| 128 | 10.61 | 8.38 | 7.84 |
| 64 | 12.75 | 8.76 | 8.17 |
| 32 | 15.44 | 9.20 | 8.60 |

Alone, each would also need 48 bytes in a branch. A bundle stores no hashes, and computes them when it is unpacked.

| records in a chunk, chunks in a bundle, children | whole log, bytes an event | sparse chain, KB |
|---|---|---|
| 32, 32, 4 | 14.68 | 2,019 |
| 32, 64, 4 | 14.04 | 2,006 |
| 64, 32, 4 | 13.45 | 2,304 |
| **64, 36, 6** | 13.07 | 2,339 |

The first three had 16 run leaves in a bundle. Chunks of 32 save a seventh of the bytes for a byte an event, and the disk
already misses its target.

| weighed, not built | why not |
|---|---|
| A Merkle tree over each chunk's rows, and partial pages | No more disk, but the owner and three witnesses would encode and hash every record a second time. Partial pages would also reach into the checker, its caches and its evidence, where bundles do not. |
| A zstd dictionary | It would have to be trained on one program, and be part of the format. |
| A Bloom filter for each run | Filing saves the same lookups, and those that find something too. |

## What is left

- A node with a cold cache decompresses and hashes a whole bundle, about 40 KB, to serve one piece. So its CPU for a small
  answer did not fall. Half of it goes on its word about messages that were not causes.
- Branches are a third to a half of the bytes before compression, and are mostly hashes. Leaving out those of pages in the
  same reply would save an estimated 15%.
- The checks themselves take about 15 µs a vertex at each end, and no function has more than 6% of that.
- A request does not name the pages in the asker's cache that this question has not read yet, so they are sent again.
