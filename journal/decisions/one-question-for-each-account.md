# What a peer's log costs

## Problem

An answer holds each hop against all its peers, so most of the logs that it reads only confirm. A prototype did that in 80 µs and 2 KB a log. We took over a millisecond at the client, and 30 KB.

## Method

`lab bench cost` on stopped clusters, 20 questions, one thread, no link-time optimisation. [page-counters.patch](page-counters.patch) counts a client's tasks, and gives each page to the task that first
reads it. Counts are exact. The machine had a load of 100 to 250 on 32 cores, so one build's CPU time varied by a third.

| a mean question, before | 300 nodes, 100 events a second | 64 nodes, 2,000 | 10 nodes, 20,000 |
|---|---|---|---|
| logs, accounts | 143, 560 | 36, 139 | 10, 73 |
| tasks for those accounts | 2,575 | 587 | 314 |
| signatures, each checked alone | 783 | 193 | 101 |
| forks, headers | 5,126, 1,824 | 1,062, 400 | 446, 211 |
| branches, directory leaves, run leaves | 4,360, 1,172, 1,310 | 1,498, 410, 302 | 1,568, 393, 239 |
| chunks | 2,498 | 487 | 337 |
| proof, KB | 4,231 | 1,385 | 1,289 |

On 300 nodes the client spent 22% on signatures, 17% on decoding pages, 13% on copying and hashing them, and 6% on freeing. Page faults were 15%, across all of those.
A node spent 45% on reading and unpacking pages.

## The floor

A sender must show that one key had no later send, and what its last send was. That is a root, a directory, one run and one chunk, under three headers: about 26 pages and 4.3 KB.
Fifteen of the pages are forks. A message in the span adds its own chunk, and two or three for the acknowledgement. A peer is asked about two or three distant times, so its floor is 8 to 12 KB.

## Design

An account brings its sessions with it, and its sender gets one question. If the sender's log bears the session out, the two lists of messages are compared directly. Anything else is settled as before,
and the sender serves the pages for that in the same reply.

The commitments at both ends are checked, in one batch for each replay. Each date is held against the sender's records. While a send is on its way, so are the receiver's acknowledgements against its cursor.

## Taken back: only the signatures that decide something

Where the lists agree, a signature adds only that the link was up. So [deciding-signatures.patch](deciding-signatures.patch) checks one, at the account's end, and only if a belief changed, is cited, is asked about or is read by a negation or a count, or if a send is still on its way.
It lost because it is a weaker check. Answers stayed true, but stopped naming four kinds of lie. Each now has a test in `lies/accounts.rs`.

| not named with the patch | why the answer is still true | who proves it |
|---|---|---|
| A forged commitment at the start of a span | Those inside a span were never read. The sender's log and the last signature give the same beliefs. | Witnesses |
| A forged heartbeat behind an offer that lost | The result is the same without the offer. | Witnesses, or a question that rests on it |
| A commitment that is dated too early within its block, but after the sends that are read | It covers the same messages. | A question about a send that it misdates |
| An acknowledgement of more than the cursor, but of no send that is read | The same. | A question about a send that it covers |

Taking it out costs this much, for a mean question of 30 on 300 nodes. Runs alternated, at a load of about 150. The second column also lacks the [relaxed large cells](large-jobs.md#what-failed).

| | with the patch | without |
|---|---|---|
| proof, KB | 1,774 | 2,031 |
| the same, with another seed | 1,614 | 1,867 |
| client's CPU, ms | 78, 88, 81 | 91, 89, 90 |
| gateway's | 111, 125, 104 | 115, 115, 119 |
| nodes' | 57, 60, 54 | 59, 62, 62 |

**All figures below were taken with the weaker check**, so they overstate the gains that remain.

## Each change's own gain

| change, in order | 300 nodes | 64 nodes | 10 nodes |
|---|---|---|---|
| Before: pages, KB | 16,433, 4,231 | 4,195, 1,385 | 3,203, 1,289 |
| One task for a quiet account, and blocks by time without their headers | 13,952, 4,042 | 3,596, 1,106 | 3,000, 1,156 |
| The same for an account with messages | 12,921, 3,933 | 3,416, 1,026 | 2,878, 1,086 |
| Tasks for accounts, after both | 2,575 to about 590 | | |

| change | gain |
|---|---|
| Signatures in one batch for each replay, and (taken back) none for empty accounts or at a span's start | From 38 ms of the client to 25, on 300 nodes |
| None for offers that lost (taken back) | From 25 ms to 5, but other work had halved the accounts by then |
| A client frees each log's pages once its tasks are done | Page faults fell from 15% of the client to under 4% |
| A send's `replaces` stands for a search of the index | About 12 pages where it applies, by the traces. Not measured alone. |
| A dispute prefetches no trail behind the send that it finds | 130 to 310 accounts in two answers with a liar, on 1,000 nodes |
| A long lookback starts at a block's start | No header, branch or chunk from a week ago, which a witness would have to rebuild. Not timed. |
| SHA-256 without an allocation; a header is decoded once; replies under 32 KB are not compressed | A few percent each, by the profile before. Not measured alone. |

**The target is not met.** Thirteen of 40 fresh questions on 300 nodes had the same vertices and logs before and after. Their proofs went from 1,078 to 850 KB. Their CPU, in one run side by side, went from 65 to 50 ms
at the gateway, 35 to 32 at the client and 33 to 28 at the nodes. That is still 0.7 ms and 19 KB a log at the client, hops and verdict included. Larger answers gained more, but other work changed them too.
The verifier grew by about 280 lines, since disputes still need all that was there.

## Wrong guesses

- **That the many small tasks were the cost.** They read the same pages. Three quarters of them went, and a fifth of the pages.
- **Huge pages for askers.** Faults went from 15% of the client to 29%, since the allocator gives memory back and the kernel clears 2 MB each time.
- **That a batch halves a signature's cost.** At 4 to 64 signatures with AVX2 we could see little gain over AWS-LC's single check.

## Formats weighed on paper, and not built

| design | why not |
|---|---|
| A hashed map of all standing sends in each block | One path at any age, but each block rehashes a path for each changed key. Recording is already over its target. |
| Headers that point at the headers of earlier spans | About a fifth fewer pages, and the same bytes. |
| Records filed by key | A peer reads one or two records of the key, in different blocks. It helps only hops, hunts and hot prefixes. |
| A short hash of each send in its run | A liar picks the false value, so it would take 16 bytes a send. |

## The search of two edits

`--edits 2 --reach 6` ran for the first time with lies in directories: 20,905 cases, of which 12 broke a promise. It printed ten, and each also fails before this work. All ten hide a record from
directories only: `coordinator:29,35/2`, `cut:10,14/2`, `cut:11,14/2`, `reset:7,9/2`, `reset:24,26/2`, `reset:25,27/2`, `reset:50,52/2`, `stranger:6,12/0`, `stranger:10,16/0` and `worker:4,7/2`.
The last three verified something false. [Reading less of each log](directories.md) has their causes and fixes.

## What is left

On 1,000 nodes, an account at one instant takes 3 KB at the median, and one for a step 4.3 KB. That is the floor above, so further gains must come from fewer accounts, or from another format.

- Over half of all accounts are about one instant, as those of the state upstream at the window's end are.
- The largest proofs come from one replay across a whole hunt at a hub: up to 1 MB there, and 0.4 MB for a peer.
- An address costs each peer of the asked node 20 KB at the full rate, for the longer prefixes that it never sent.
- A search for an acknowledgement that never came reads every block for 12 s.
- A gateway spends a quarter of its time for logs on its page cache and on listing pages. A node spends a quarter on unpacking bundles, and an eighth on reading.
