# One rule for "verified"

## Problem

Release 1 checked a step against the state that its node reported *after* the step, with shortcuts for speed: only some
lookups had to be complete, a route selected in the last 100 ms was not selected again, a receiver could attest its own
beliefs, and the state before a step was read only if the trigger looked odd. Every sweep of seeds found another false green,
and each got a patch. The manual listed nine kinds of lie that passed. One of them let a single liar with a true index get
a clean answer that blamed a correct node (`tests/lies/before.rs`).

We knew how bad it was once the judges could fail: the exhaustive search had 201 of 574 single edits passing falsely.

## What we built

One kind of claim, "the index of these keys is true over this span of positions", and one check, a replay of just those keys.
A step is the span of its own step. A send is the span since its key was last settled. A state is an empty span. A list of
changes or a why-not is the window. The node's index supplies a timeline for each pattern that the rules read; derived
timelines are compared with the rules after each step; belief timelines are compared with the sender's list of sends.

The old instant-by-instant confrontation stayed, as the arbiter. The comparison of two timelines only has to say "plainly the
same" or name the moments in doubt. That kept every claim and all evidence formats as they were.

| after | single edits that passed falsely, of 574 |
|---|---|
| release 1 | 201 |
| the rule as first written | 68 |
| replaying receives and resets too, testing `replaces` along a timeline, reading the receiver's cursor when a message is in flight, settling skipped sends, replaying older selections | 3 outside why-not, which was being rewritten |

## Options

| question | options | choice |
|---|---|---|
| The receiver's beliefs | Its attestation (release 1); its sealed pages; evaluate on the senders' lists alone | Pages. An attestation made a status depend on who served the log: a liar with a false index and a true word was verified by its own reply and faulty by a witness's. Evaluating on the senders' lists needs a round trip for each level of a join. Pages cost more bytes at hubs. |
| "Before" for a send | The last flush; the key's last send or the block's start | The second. Flushes are not indexed, and finding one reads up to a tick of records. Records are scanned for a flush only when another send was owed before the trigger, which is the case in which the cause could be wrong. |
| Rivals where a rule takes messages from anyone | Skip them (release 1); ask every linked peer about each key; ask each linked peer once whether it sent anybody anything under that first column in those 16 s | The third. The second is 80,000 questions for a shuffle of 200 by 200. Asking the whole fleet would also catch a hidden link, but any dead node would then make every answer about a job partial. |
| Reading unchanged keys from a later snapshot | Keep; drop | Dropped. It saved 5 to 25% of bytes, and gave a liar two indexes to tell apart. |
| Release 1's saved answers | Keep its checker beside the new one; call them `REVISED`; a weaker `VALID` | The third. Their proofs lack the pages, so most derived vertices show as unverified, but digest and faults are confirmed. A frozen copy was 4,500 lines that nobody should trust. |
| A sender's window | Exact times; whole seconds | Whole seconds, so that a receive, its route and its send share one answer. On 300 loaded nodes a median question had about 400 exact windows on 97 logs. Wider periods make a peer list the whole chase after a withdrawal. |

## What went wrong

- We assumed that a receive was checked by the step that it triggers. It is not when it is the root, or changes nothing.
- We took an unacknowledged message under 500 ms old as in flight without reading the receiver's link record. Release 1 had
  made and mended the same mistake. The cheap path then gave another status than the full one.
- After a doubt, the comparison guessed where in the sender's list the receiver stood, and the guess could step over a hidden
  message. Any doubt now also puts the end of the span in doubt, and skipped sends are settled one by one.
- Equal beliefs at two moments say nothing of an offer and its withdrawal that were both hidden in between.
- A replay of `done(JOB)` over the job's whole run ran the `every` again after each task: 2 s for 2,000 tasks. The rules now
  say how many changes a key is short of (`Program::shortfall`), and it is left alone until then.
- The first acknowledgement that covers a message can be logged a block after the step, and only the first one convicts.

## The split

Fetching, pacing, prefetching and caches moved to `crates/find`. The verifier takes pages by hash and signed statements, and
says what it still needs. It keeps its list of follow-ups: without them an offline check would rebuild the graph once a hop.
The parallel construction of the graph went, since building edges is now only hash lookups.

## A wildcard followed every key upstream

`why` checks the state at the end of its window all the way upstream, to find a withdrawal that was kept back. For `route(_)` over
1,000 prefixes that meant 1,000 such walks, for an answer about one. The history checker found it: 25 s at the median on 80 nodes.
No benchmark asks a wildcard. Now only the explained key is followed, and the list of changes is still checked at the node for all
keys. On 40 nodes, two questions went from 16.4 and 16.6 s and 63 MB to 0.74 and 0.34 s and 2 to 4 MB, with the same digests.
