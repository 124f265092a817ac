# Fewer lookups, or cheaper ones

**Problem.** One client of 8 cores collapses at 50 questions a second, so its CPU has to halve. [The last attempt](the-askers-cpu.md) concluded that only fewer or shared
lookups can do that, and named one replay of a hub's hunt for all questions as the largest item. **Neither holds.** Lookups are a third of the client on 2,400 nodes, and few can be shared.
Cheaper pages gained 4%.

## How it was measured

[The tool](asking-process.patch), with [these additions](fewer-lookups.patch), serves a stopped fleet to a real gateway and client, one question at a time. It also serves recorded requests again, from cold stores.
The fleets have 5% liars: 1,000 nodes at 30 events a second (seed 7741207, `--window-s 20`), and 300 at 1,500 (seed 7502002). There was no link-time optimization.

The host had a load of 100 to 1,100, and two copies of one build differed by up to 5% side by side. So each gain is from `perf`, against the samples in code that did not change:
the verdict, SHA-256, zstd and signatures. Page faults and system calls are left out. Each figure is from one run.

## Where it goes

| % of the client | 1,000 nodes | 300 nodes | 2,400 real nodes, at `89d485e1` |
|---|---|---|---|
| The verdict | 22 | 23 | 54 |
| All tasks | 38 | 47 | 22 |
| Of those, senders' accounts | 12 | 11 | 8 |
| Of those, replays of a hunt's senders | 7, and 17 in another run | 12 | 2 |
| Runs on cached pages before a request, with their tasks | 15 | 13 | 9 |
| The allocator and `memmove`, across all of those | 12 | 12 | 14 |

So the earlier shares are about right for a stopped fleet, and not for the real one. A question allocates 53 MB, and no place over 2.6 of them. The hot instructions are mostly first touches of a page or a table.

On 1,000 nodes, a mean question has 139 logs and 390 accounts, of which it runs about 235. It is sent 3,500 pages. The verdict uses 98% of the accounts, so guesses are not the cost.

| a node's requests, on 300 nodes | number | % of the nodes' CPU | ms: p50, p90 |
|---|---|---|---|
| With a hunt's replay | 313 | 36 | 6 to 7, 15 to 20 |
| Only guesses along a path, of which a sixth find nothing | 2,026 | 16 | 0.3, 1.0 |
| Only accounts | 4,633 | 14 | 0.15, 0.4 |
| A `why`'s first, at the asked node | 104 | 10 | 3 to 7, 12 to 24 |

Across those, opening bundles takes 19%, decoding pages 10% and packing the reply 11%. The table has 200 questions, each of which cost the nodes about 30 ms, and 48 on 1,000 nodes.
Without hunts and guesses that would be about half, which is the goal of 20 ms. On the real fleet it was 667 ms, with no profile of the nodes.

## Each change's own gain

| change, in order | % of the client: 1,000 nodes; 300 nodes |
|---|---|
| A decoded page lies in its log's own index, which takes no lock to find. Before, one table had them all. An eviction no longer has a log's ids sorted anew. | Lending a page fell by a fifth, which is 2.2; 2.1. The whole: -1; 2.7 |
| A reader keeps its blocks and leaves in sorted lists, and finds a record's leaf without its block | 3.6; 1.0, and 1% of a node |
| A finding's places are one list, and a new page is listed once for the cache | 1.5; 0.9 |
| **All three** | **4.0; 4.5** |

The first figure of the first row had a slower merge of ids, which was replaced afterwards and not measured by itself. With an eighth of the caches, so that they evict, the first change gained nothing beyond the noise.

No page that a task reads has changed, and the nodes send the same. Whole answers were compared on both fleets, and on 500 nodes with seed 7502004: 150 questions each, two at a time.
Two of the 450 cited another proof against the same liar. Asked one at a time they were the same, so that probably depends on which lies an asker has learned by then.

## Not built, or not kept

| option | why not |
|---|---|
| **One replay of a hub's hunt for all its peers and questions** | Of 300 questions on 1,000 nodes, 77 had 664 such replays, at 468 pairs of a node and a prefix. By pages, 36% repeated an earlier pair, whatever their spans. Each peer's sends still need their own replay. So it saves under 6% there, and under 1% on the real fleet. A shared span also looks keys up at other positions, and so may miss a false index. |
| **No account that lies inside another** | A hop has one account for its route's instant, and one for its send's span. So 131 of 381 lie inside another of the same link. But only the inner one checks the commitment that was held at that instant. They share their pages, so it is about 6% by estimate. |
| To stop a job at the first page that it lacks | The pages that such a run borrows are needed anyway. It saves under 2% by estimate, and the nodes would run 5% more accounts. |
| No cache of decoded pages | 2% more CPU, and 190 MB less memory |
| jemalloc, with huge pages | 4 and 2% less CPU in two runs, and 12% less memory. The nodes would change too, and were not measured. |
| mimalloc 2 | 3 and 2% less |
| tcmalloc | 1 and 8% more |

## Memory

First touches of memory were 7.9% of the real client. Reading the fleet's notes had 7.0 of those, and all jobs 0.5.

On 1,000 nodes a question leaves 4.7 MB behind until the caches are full: about 1.7 of packed pages, 1.6 of decoded ones, 0.9 of findings and 0.5 of notes and models.
**Smaller bounds are no faster.** With an eighth of each cache of pages and findings, the kernel's time fell from 16 to 8 ms a question, and the rest rose from 82 to 92. The nodes got 15% more requests.
Those two runs were not side by side. The bounds stay.

## Wrong guesses

- That hubs, which are many nodes' peers, make hunts repeat. The cost is spread over hundreds of nodes, and the largest pair had 4% of it.
- That 24 questions at once would queue for locks. On four cores they cost the same each as two at once, within the noise.
- That an allocator which hands out the last freed block first would spare most misses of the processor's cache.
- That the serving threads lose time in page faults. On 12 running nodes they had 12 for each request, and replies took 3.8 ms at the median.

## What stands in the way

An account takes the client about 50 µs, and a question has hundreds since each hop is held against all its peers, at three times. That is the check itself, and [its pages are at the format's floor](one-question-for-each-account.md#the-floor).
The rest of the halving has to come from the verdict and from the build.
