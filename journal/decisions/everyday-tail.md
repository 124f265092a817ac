# The tail of everyday questions

## Problem

The p99 of `everyday` was 342 to 598 ms, against 250. I blamed the depth of the chase after a withdrawal. Then I logged
every request of 80 questions, on 64 nodes with 45 s of history at 10,000 events a second and three liars. An answer of
18 vertices took a mean of 15 round trips, 87 requests and 840 KB, and the worst took 56 round trips. Depth was the least of it.

| what the requests showed | change |
|---|---|
| A liar's false receipt named a real send of another message. The verdict stopped there, but the prefetch went on, eight times round a loop of five nodes. | A walk enters a sender's log only if the record there is the message (`f54f2a1`). |
| Each hop waited for all of its checks, at the node and again at the asker, before the next could be asked for. A hub was asked at each visit. | From the third round trip a chain is followed by its pointers alone, and each log is checked once afterwards (`f54f2a1`). |
| One late link made a step confront all its peers again, with proofs: 22 requests at one hub. | Only the links that the quick look left open are read from both logs (`ab66723`). It costs one more round trip. |
| A correct node that was beaten once was asked last for 20 s, and its witness's proofs are 30 times its word. | The grudge starts at half a second, and doubles (`ab66723`). |
| A flooding liar sent the true pages with 64 MB of junk, and counted as prompt. | Junk earns a grudge (`fc37f29`). |
| Every second, all questions waited for the next seal. | It is fetched ahead (`ab66723`). |
| A gateway sent the whole seal with each proof, an estimated 360 KB at 2,400 nodes. | A client names the seal that it has (`f3dd357`). |

## Result

`lab bench everyday --seconds 8` on 64 nodes at 20,000 events a second, on a quiet 32-vCPU EPYC. Each pair had the same
topology and liars. The changes were measured together, so I cannot say what each gave.

| liars | before (`d797a8f`): p50, p99 | after (`fc37f29`) |
|---|---|---|
| drip, suppress-send, false-snapshot | 21, 135 ms | 18, 105 ms |
| false-accusation, false-cause, drip | 24, 452 ms | 19, 155 ms |
| flood, false-send, stonewall | 20, 130 ms | 20, 102 ms |

These cannot be compared with the 342 to 598 ms. That benchmark asked about chases of up to 2,000 vertices, and this
one [keeps to the target's 500](benchmark-design.md).

## Small questions beside huge ones

During 50 `wide` questions, the everyday p99 was 8.7 s. Only the asker put small questions first. At a node they queued
behind the huge ones on one connection, and extra serving threads had the lower priority, whatever they served.

A request now says whether it can wait, and a node has a second queue with its own low-priority threads for those. A node
cannot tell by itself: a huge question's first request is one task.

Fifty askers also made each other late, so by the hedging rule each would ask up to three witnesses as well, for proofs.
Hedging now waits while more than an eighth of recent calls are late. I considered tracking a high quantile of replies in
place of the median, but liars at hubs get more than a tenth of the calls, and could ratchet that up without end.

It did not work. At `779115e`, on 300 nodes with a light load, the 50 took 18 and 21 s, and the everyday p99 meanwhile was 11
and 14 s. I had no quiet machine on which to find out why. My first suspect is the asker: a small question's one large reply
takes a seat in the slow pool, behind thousands of jobs.

## What went wrong

- My first version decoded long replies inside the race between sources. A future there could be given a seat in the
  slow pool while nobody polled it, and 20 questions at once then hung.
- On a machine with a load average of 100, following pointers first showed no gain at all in round trips or CPU. Most
  links there were over 500 ms late, so nearly every step fell back to proofs.

## Not done

A question reads about 50 logs, nearly all for one signed word each, and costs the asker over 20 ms of CPU with a flat
profile. 1,000 a second on 8 cores allows 8 ms. That needs the words of many questions under one signature, or none checked
until an answer is saved.

The `effects` of a withdrawal storm are slow: 2.1 s for 39,000 vertices on 110 idle nodes, in 143 round trips. I guessed
that each record wading through all later versions of its key was to blame, and searched the nearest two blocks first.
Side by side on a shared machine that gave 2.2 s for 36,000 vertices, and an offline check of 1.1 s against 1.2, so I
dropped it. The storm has no family to prefetch, and forward walks cannot follow pointers.
