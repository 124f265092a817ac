# Pages at rest, and what a page costs

## Problem

On 2,400 nodes at the full rate a question fetched 14 MB, and a gateway's caches gained nothing. Its 1 GiB held pages decoded, at seven to eight times their bytes: the pages of about ten questions.
A finding is of no use once one of its pages is gone. On 1,000 nodes, looking up and inserting single pages was 15 to 18% of a gateway's CPU, nearly all of it misses of the processor's cache.

## Method

A throwaway program asked the questions of `lab bench cost`, with link-time optimisation, on one thread, and with the nodes' replies recorded beforehand. The cluster was 1,000 stopped nodes at 20 events a second.
Builds ran side by side, three or four times each, at a load of 200 to 600 on 32 cores. One build's time varied by a fifth, so trust only the larger ratios. All builds gave the same digests.

## Roofline

A mean question reads 111 logs: 9,300 pages, 2.5 MB and 296 signatures. Hashing that takes 2.3 ms, and the signatures at least 3.

| pages | count | KB | µs to decode each |
|---|---|---|---|
| forks | 3,156 | 263 | 0.14 |
| branches | 2,461 | 472 | 0.3 |
| chunks | 1,289 | 1,055 | 3.1 |
| headers | 1,037 | 298 | with the hash |
| leaves of runs | 809 | 229 | 1.7 |
| leaves of directories | 449 | 100 | 0.7 |

Senders' sides of 222 accounts are 70% of the pages. Half of those accounts are about an instant, and take 3.8 KB. Those over 0.1 to 1.5 s, which are mostly hunts, take 10 KB and are half of the bytes.
We read the traces of 65 accounts, and found no page that a check could do without. So what is left is the cost of a page, and that is spread thin.

## Each change's own gain

| a gateway, over 300 questions | median, ms | mean, with trials |
|---|---|---|
| Before: decoded pages, one entry each | 21.5, 20.6, 20.6 | 53, 51, 51 |
| Lost: packed pages in two generations, with a table for each log ([patch](pages-in-generations.patch)) | 24.0, 25.6, 25.2 | 44, 47, 45 |
| **Packed pages in lists.** A finding points at the list that its run read, so taking it over touches no page. | 15.3, 15.7, 15.5 | 40, 44, 43 |

The last two rows include the changes below. The first is flattered, since these questions nearly fit its cache. A cached page now takes about 460 bytes for each list that has it, where it took 2,000.

| change | gain |
|---|---|
| One batch for the commitments of all replays in a run, and not one for each replay | A fifth of the client's time for signatures, or 3% of its total |
| A `Page` is a third of its size; forks are never kept decoded; small pages share buffers; chunks are decoded in reused memory | About 5% of a gateway without caches. Within the noise at the client. |
| A log that only confirms frees its decoded pages at once, and listing pages needs no second map | With the first row, 73 to 66 ms for a gateway without caches |
| A job reads the clock at every 16th page, not at each | Not measured: only a live asker does it |

All together, a question without caches went from 73 to 63 ms at the gateway, and from 52 to 48 at the client. **That is still 0.3 ms and 23 KB a log, against a target of 80 µs and 2 KB.**
Nothing here was measured on a large fleet at the full rate.

## Wrong guesses

- **That packed pages would win by themselves.** Each hit is decoded again, and taking over a finding looked up every page of it. That was a quarter of the gateway's time.
- **That allocation was a cost apart.** The allocator is 7 to 12% of a profile, but as the first to touch cold memory. With fewer allocations the misses moved to the next reader.
- **That AVX-512 would halve the signatures.** It took 12% off them, since two fifths is unpacking points. That is under 2% of a client, for a compiler flag that every build would need. Not set.
- **That findings were poorly shared.** Of 67,600 accounts in 300 questions, 31,300 were distinct, and the gateway ran each once.

## What is left

- The format stays. A hunt's account reads a chunk for each send and two for each acknowledgement. [Records filed by key](directories.md#records-filed-by-key-measured-not-built) would make that about two in all.
- Forks and headers are 45% of the pages, because an account visits three to five blocks.
- A gateway checks each peer's log only to learn that no dispute needs fetching. One that passed such pages on unread would save over half of its time, but a liar could then force a second round.
