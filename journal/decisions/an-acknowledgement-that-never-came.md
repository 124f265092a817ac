# An acknowledgement that never came

## Problem

On 2,400 nodes, [the slowest replies](../runs/where-the-time-goes.md) had 1.0 to 1.7 MB, and all came from the log of one liar of kind `random`. They set the p99.

## Cause

[The patch](an-acknowledgement-that-never-came.patch) gives each page that a node sends to the task and the call that first read it. We ran it on two fleets of `lab bench cost --cold --window-s 20`, at 8,000 events a second:

- **A:** seed 1, 30 nodes, of which three tell random lies. 40 questions.
- **B:** seed 2, 62 nodes, with one liar of each of the 31 kinds. 60 questions.

In A, 46% of all pages were read by the search for an acknowledgement. In B, the three largest replies were the random liar's, for the same reason.

That liar spoils its own batches, so its sessions get stuck and its sends are never acknowledged. Its peers go on sending 20 batches a second, and any of those could hold the acknowledgement.
So the search read every one, for 12 s past the window. It did that for each session and each peer. The liar's blocks are not filed, so a commitment took 3.4 pages.

The search is there to hold a *receiver* to what it has acknowledged. A correct sender beside a receiver that withholds its acknowledgements has the same cost, at fewer pages for each.

## Options

| option | why not, or why |
|---|---|
| Stop at the first commitment that is dated after the moment | It saves about half, by the spans. It misses a receiver that dates an acknowledgement back. |
| Bisect, and take it that acknowledgements only grow | A receiver could acknowledge once and then go back, and would not be named. Correct nodes go back too, after a reset and in heartbeats that they sign before a sync. |
| Let the node search, and send only what it finds | The node does the same work, and a lying witness or gateway could hide the result. |
| No search in the log of a proven liar | A lookup would depend on what evidence the asker has, and the cost stays beside a correct sender. |
| **Bisect, and have the sender log an acknowledgement again when the next batch retracts it** | Chosen. It finds just what the scan found. |

The record is an ordinary `Ack`, so no encoding changes. There is at most one for each batch. It is written and relied on only under roster format 5, which no earlier release runs. Older blocks, and spans across a loss, are scanned as before.
The first eight commitments are still read in turn, so a sound link reads the same pages.

**What a liar gains.** A sender that leaves the record out cannot be proven to. But an acknowledgement is evidence only against its signer, so that hides a lie only if both ends lie. Two such nodes need not sign it at all.

`recorder::tests::acks` compares the search with a scan at every position, beside a receiver that acknowledges one time in 30, through restarts, cuts and a lost journal.

## Its own gain

The same logs before and after, so they lack the new records. Every digest and verdict in A is the same.

| | A before | A after | B before | B after |
|---|---|---|---|---|
| Largest reply: KB, pages | 693; 5,798 | 173; 1,244 | 404; 3,380 | 266; 1,225 |
| A mean question: KB, pages | 947; 6,314 | 648; 3,721 | 1,062; 5,920 | 1,027; 5,618 |
| Largest saved answer, KB | 4,395 | 2,780 | | |

In B, the largest replies now come from hubs and from hunts, and none of the first nine from the random liar.

## Wrong guess

That the liar's large resends were read as whole batches. Those are the next largest, and a third of the size.
