# The cost of a lookup

## Problem

On 2,400 nodes at the full rate, the nodes spent 2 to 4 s of CPU on a question, against a goal of 20 ms. A reply took 9, 25, 76 and 218 ms (p10, p50, p90, p99), against a round trip of 2.

## Where it goes

**Pages.** Twelve answers of [that fleet](../runs/where-the-time-goes.md), none a withdrawal's `why`, read 281,000 pages in 2,034 logs. [The patch](the-cost-of-a-lookup.patch) attributes each page to the call that first needed it.

| by kind | pages | bytes | by task | pages |
|---|---|---|---|---|
| Branches | 43% | 36% | A sender's account | 47% |
| Forks and roots | 25% | 8% | A lagging node's notes, from its records | 18% |
| Filed leaves | 12% | 26% | What the keys of a trial held | 10% |
| Headers | 7% | 10% | Replays | 10% |
| Other leaves | 13% | 21% | All others | 15% |

One account takes about 35 pages and opens four bundles: two directories, a snapshot's run and its copies. That grows with the logarithm of the blocks, and not with the events in the window.
A sender gave 77 pages, because most were asked about two or three instants.

**A reply's time** hardly depended on its size up to 30 KB. It depended on how many requests the asker sent in the same 30 ms.

| requests beside it | p10, p50, p90, p99 in ms |
|---|---|
| 3 to 40 | 6, 10, 30 to 39, 100 |
| over 120 | 15, 32, 92, 213 |

So two thirds of the median were the asker and the relay. At the node a request wakes three threads in turn. On a busy core each can wait for the next timer tick, which is 4 ms.

**A node's CPU** for a request with nothing cached is about 60% opening bundles, which is zstd and SHA-256 at their own speeds. Every leaf of a bundle is hashed, since a proof needs the hashes of its siblings.
With the bundles cached, the profile is flat: the checks take about half, and packing the reply a fifth.

## The floor

Those twelve answers opened 2,500 bundles each, or about 38 MB. At 1.2 GB/s to decompress and 1.5 GB/s to hash, that is **about 55 ms on all nodes, by estimate**, unless the bundles are cached.
So 20 ms needs fewer lookups, or lookups that questions share. Faster code cannot give it. The asker's floor is about 1 µs a page to hash and decode, or 23 ms. With its checks it takes about 5.

## Changes

The machine was busy, so times are rough. Counts are exact.

| change | its own gain |
|---|---|
| Notes from records: only the last commitment of each link is read in a block, and the batch that reopens a link is found by bisection | On 100 nodes, 5,005 pages a question became 4,800. On 2,400, that scan was 12% of the twelve answers and 28% of a withdrawal's; it was not measured there again. |
| A call wakes the oldest free thread. They took turns before, so three calls in five could go to a thread with cold memory and a lowered priority. The second thread now stays. | See below |
| A request cuts pieces out of bundles itself, and the node caches only bundles | The cache's share of a node's CPU fell from 12% to 5%. Where questions repeat, decoding again takes that back. Memory of `lab bench cost`: 550 to 370 MB. |
| The asker frees the decoded pages of any finished job that has up to 4,096 | 370 to 350 MB there. Its CPU was 1 to 10% higher in two runs with no cache, and 1 to 3% lower in three with one. |
| The linked form looks for hashes only where a branch or a fork has them | From 3 to 6% of a node's CPU to under 1%. `examples/pack` shows no gain beyond its noise. |

The second and third were measured together, on 10 running nodes at the full rate on three cores, twice each in turn. The older binary was built with less inlining, which flatters the change.

| | before | after |
|---|---|---|
| Reply in ms: p50, p90, p99 | 7.7, 35, 132; 8.0, 44, 137 | 5.1, 21, 62; 5.4, 27, 60 |
| Wait for a core, for each wake-up | 4.1; 4.5 ms | 1.9; 2.2 ms |
| Page faults of the serving threads | 47,000; 48,000 | 24,000; 31,000 |

None of these changes what a node records, or how.

After this and the other changes of that day, the nodes of the same fleet spent 450 ms on a question, with 207 logs in a typical one. In 138 samples of their serving threads, the checks and their reads took 44%,
of which the store took 25 points. Packing the reply took 9%, waking the network thread 8%, and decoding the request 5%. No function took over 5% by itself.

## The size of bundles

`examples/pack`, one node at the full rate, with nothing cached. One run of each, side by side.

| leaves in a bundle | disk, bytes an event | ns an event to pack, to audit | µs to read: a quiet sender, a prefix that flapped |
|---|---|---|---|
| 6 | 15.7 | 1,190, 760 | 300, 1,360 |
| 12 | 14.2 | 1,150, 790 | 350, 1,590 |
| 18 | 13.4 | 1,120, 710 | 380, 1,610 |
| **36** | 12.5 | 900 to 1,190, 640 to 700 | 370 to 520, 1,960 to 2,260 |
| 108 | 11.5 | 950, 650 | 780, 3,720 |

**They stay at 36.** Three times as large saves 8% of a whole copy and no CPU that we could measure, and makes reads 75% dearer. Half as large saves a fifth of a read. It costs 7% of a whole copy, and the disk's target has no such room.

## Tried, and not taken

| option | result |
|---|---|
| **A short scheduler slice** for the network and serving threads, at the same weight, so that a wake-up preempts at once | On nine busy nodes, replies went from 5.4, 19, 48 and 4.0, 14, 25 ms to 2.8, 8.8, 18 and 2.5, 8.3, 18. **On 2,400 nodes it gave nothing:** 19, 45, 124 ms without it and 29, 72, 116 with it, in one run of each with other questions. It needs Linux 6.12 and `sched_setattr`. We found no crate with a safe call for that, and the workspace forbids unsafe code. The patch has the script that set it. |
| `SCHED_IDLE` for the auditor | 4.8, 12, 24 and 3.5, 9.6, 27 ms in the same runs. It [kept a killed node alive](../bugs/killed-node-lingered.md) before. |
| Replies at level -29 of zstd, which hardly compresses | Packing takes half the time, and a reply has 21 to 38% more bytes. That is about 17 ns for each byte saved, which we guess is near what a byte costs through TLS and a relay. |
| One zstd frame for all columns of a bundle | 4% more disk, for 10 to 20% of a read at most |
| Branches of 12 children | 8 to 14% fewer pages, and 12 to 19% more bytes |

Not built:

- **The hashes of a bundle's middle branches, stored with it.** That is 3% more disk for a tenth of a request, by estimate.
- **Directories that keep the prefixes of one address together.** An address takes 33 lookups at each peer: 30% of all pages on 24 nodes, but 1% on 2,400.
- **Links from a header to earlier ones,** in place of forks. Two ways to one header would be a new way to lie.

## Wrong guesses

- That a busy log is dear because its window has many blocks. It is asked many times.
- That larger bundles would win back what filing costs in CPU.
- That forks matter. They are a quarter of the pages, but 7% of the bytes, and open no bundle.
