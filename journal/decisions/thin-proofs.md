# Thinner proofs at the full rate

## Problem

On 2,400 nodes at the full rate, proofs [filled a client's link](relaying-notes.md) at 13 questions a second. [Earlier work](packed-pages.md) had only counted pages on slow nodes.

## Method

We kept 22 replies of a gateway on that fleet, and checked them with a throwaway patch that printed each page with the calls that first needed it.
To compare layouts, another program packed the logs of a stopped cluster again, and repeated the recorded lookups of 40 questions on them. *Busy* is 3 logs of 24 nodes at the full rate, and *slow* is a twelfth of 1,000 nodes at 20 events a second.
Bytes and pages are exact. The machine had a load of 100 to 250, so times that differ by under a fifth mean nothing.

A mean real reply had 193 logs, 20,900 pages and 7.2 MB. Its 423 accounts took 10 KB each at their senders.

| by page | share | by call | share |
|---|---|---|---|
| chunks | 39% | A sender's index, and the way to its blocks | 23% |
| branches | 32% | Whether a sender had reached the position that it signed | 15% |
| leaves of runs | 11% | The notes of a few liars, from their records | 12% |
| headers | 6% | Sends | 10% |
| forks and roots | 6% | Acknowledgements | 9% |
| leaves of directories | 5% | The commitments that receivers held | 7% |

## Roofline

One record of a full block takes at least ten hashes and a small leaf, or 0.6 KB, and the way to a recent block 0.5 KB. A peer's log is read at a dozen places in seven blocks.
So no layout by position brings it under about 8 KB. **The target of 2 KB is out of reach for these checks.**

## Each change's own gain

Each row includes those above it. Figures are for one log of one question.

| change | busy: KB sent | pages | disk, bytes an event | slow: KB sent | disk |
|---|---|---|---|---|---|
| Before | 44.3 | 121 | 13.05 | 23.2 | 45.4 |
| Linked parcels, always compressed | 29.6 | 121 | 13.05 | 14.9 | 45.4 |
| No search for a commitment's date | 24.9 | 107 | 13.05 | | |
| Four children in a branch, and 64 buckets in a leaf | 21.7 | 133 | 12.79 | | |
| A chunk for each commitment | 19.2 | 142 | 13.08 | | |
| The ticks that replace that search | **19.6** | 142 | 13.08 | **11.1** | 50.5 |

Packing and auditing take the same time as before. So does checking a log, which has more branches and smaller leaves. **Slow nodes pay 11% more disk**, since most of their records are commitments.

Whole questions on 24 nodes gain less, since more of their bytes are searches for an address, of which the table has only a fifth. These are means of 72 questions of `lab bench cost --cold`, one run each,
without link-time optimisation. The last row is another recording of the same seed. It had longer hunts, so `why` after a withdrawal is left out of all three; with it, they are 851, 559 and 547 KB.

| | KB of proof | CPU, ms: gateway | client | nodes |
|---|---|---|---|---|
| Before | 638 | 34 | 18 | 17 |
| Linked parcels, with the same digests | 418 | 41 | 19 | 19 |
| And the new layout | 352 | 39 | 17 | 21 |

**So this trades CPU for bytes.** Writing a parcel costs 5 ns for each byte of its pages, which a gateway used to pay only from 8 MiB on, and a node from 32 KiB.

**Notes from records** listed every batch of a minute, to find the first after each reset. They now skip to the resets. On the real replies that took off 0.66 MB and 2,300 pages,
with the same digests. That listing had been a third of a client's time on logs in five of them.

**Why a tick is as good as the search.** The search read one chunk and believed the separators of the others, so a liar could always pass it by misdating that chunk. A tick is one more such promise,
and every chunk that anybody reads is held to it. If an answer reads no chunk that belies a false tick, it is the answer to a log whose records have the tick's date. That log passed the search too.
A witness reads every chunk, and its probe of one leaf is the evidence. In the real replies, 95% of commitments named the end of a flush. The others are still searched for.

## Tried and dropped

| design | why not |
|---|---|
| Chunks of 32 records | 5% fewer bytes for 7% more disk. |
| Leaves of 32 entries in runs | 0.3% fewer bytes for 5% more disk. Compression takes most of what a smaller leaf would. |
| Three or two children in a branch | 4 to 8% fewer bytes for 17 to 60% more pages. |
| Bundles of 16 leaves | A node serves in a third less time, for 15% more disk. |
| The other hashes of branches kept out of the compressor ([patch](loose-hashes.patch)) | 3.5% fewer bytes, for a parcel that must know each kind of page. |
| zstd level -1 | 6% more bytes, and little time saved. |
| A tiny chunk at the end of each tick, with no new structure | Not built. It keeps the branches above that chunk, and the node still unpacks its bundle. |
| A sender signs its side of the account when asked | Not built. A liar could then excuse its accomplice afterwards, and answers would depend on who served them. |

**Wrong guess.** That forks and branches are mostly hashes that a reader computes. Each page has one parent, so those are 32 bytes a page, or 9%. Compression is the larger part of a linked parcel's gain.

**A bug that review found.** A block takes its format when it closes. So a busy node's first block under roster format 3 had bundles of both heights, and was malformed. The simulator's upgrades
have blocks of under one bundle, and passed. A tree now keeps the shape of its first leaf.

## What is left

- A gateway unpacks each node's parcel, and writes one with the same pages for its client. To pass it on would save up to a sixth of its time.
- A question about an address looks for up to 33 prefixes at each peer. That is a quarter of the bytes on 24 nodes, and 1.5% on 2,400.
- [Records filed by key](directories.md#records-filed-by-key-measured-not-built) would join a hunt's sends, and a peer's acknowledgements, in one leaf each.
