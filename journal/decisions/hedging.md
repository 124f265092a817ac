# Whom to ask, and how long to wait

## What the requests showed

I logged every request (`INQUEST_LOG=debug`) on 320 nodes on 16 machines of 2 cores, half of which were full.

| seen | change |
|---|---|
| Witnesses served 70% of all bytes for owners that were correct and a little late. An attestation is 1 KB, and its proof 25 KB or more. | A node with a good record gets 60 ms more, and 120 for an attestation. That halved the bytes, from 649 to 330 MB for 300 questions. |
| A hub that withholds its log and stonewalls cost every question 6 s, until the first had waited it out. | A request that takes no work tells it from a node that is computing, in 1 s. A gateway sends those to all nodes in turn, so it mostly knows beforehand. |
| A wrong guess at a path held up the walk for 50 to 200 ms. | Guesses are called off once nothing waits for them. |
| With a quarter silent, the first live witness sent the same pages to every question, and took up to 1.5 s. | If the owner is out, cached pages are tried first. Requests fell from 37,500 to 20,000. |
| Before each gap, six nodes with no copy were asked one after another. | They are asked together, and a refusal is remembered for 5 s. |

By reading: while sealing stalled, questions about the past waited for a refresh that waited 2 s for silent notaries. They now use the seal at hand.

## Three rules that lost

| rule | why it lost |
|---|---|
| Ask a beaten node last for a while (before `74d78a1`) | A busy correct node is soon asked last, and its witness's proofs make everything busier. |
| Race a beaten node at once until it wins (`74d78a1`) | A quarter of all calls to owners were raced. A race between equals is a coin toss, so they stayed so. |
| Give every node the longer wait until it is beaten (`a7ab5aa`, `6e66ad8`) | A fresh command knows nobody, and waited it out at each liar: p99 737 ms against 443. |

Now a beaten call runs on for a moment, and a node is judged by its own lateness. A stranger gets no grace. A liar can still take the
grace on every other call, and no test or lie does that yet. Grace is no gain in itself: on the full machines it cost latency (p50 285 ms against 211), since there a witness
on another machine really is faster.

## Result

`lab bench incident --window-s 20`, 240 nodes at 200 events a second on 16 machines of 2 cores, seed 7712, with the log of requests on. The gateway and
its client shared 8 cores. There were 12 liars, and three hubs more: two dripped, and one withheld its log. Each figure is one run of 10 or 12 s at 50 questions
a second. "Before" is `b5af0b2` with the asker of `be7dec6`. "After" is about `c65e470` on a new cluster, so it has other changes too.

| variant | p99 before, ms | at `b5af0b2` | after | verified + lead after, % |
|---|---|---|---|---|
| plain | 130 | 184 | 138 | 76.2 + 23.8 |
| the hub also stonewalls | 6,160 | 441 | 214 | 75.6 + 24.2 |
| and a machine dies | not run | 274 | 282 | 72.5 + 27.2 |
| a quarter is silent | 2,570 | 1,698 | 1,353 | 62.0 + 13.6 |
| a fresh command, 8 a second | 443 | 737 | 357 | 80.0 + 20.0 |

With a quarter silent, the first two runs each had one wrong answer of 500, which lacked a lead behind a liar. Of the 1.4 s, 1 s is the
wait before a silent node counts as away. On 320 nodes with answers of up to 300 vertices the same variant took 5 to 10 s, in up to 90 rounds of the verdict.

## A fresh command

At the median it takes 7 ms to start, 11 for the seal, 91 for the walk and 5 to end. A roster of 2,400 takes 20 ms to read, and its seal about 40 ms of CPU
by [the cost of a signature](seal-cost.md), spread over all cores. So I left start-up alone: I had expected it to lead, but the walk does, with nothing cached and no node's record known.
