# What a wave waits for

This follows [hedging.md](hedging.md).

## Hedges

A node with a good record had 60 ms of grace, and then its witnesses were asked one by one, each after twice the wait before. So an owner and a witness on one
dead machine cost about 80 ms and then 160, of a budget of 250. The grace was there because a witness's reply was once 25 times as large as its owner's. That is no longer so.

Now all holders are asked once the first is late, which is after about 20 ms. Two things keep that from feeding an overload.

| guard | why |
|---|---|
| One hedge is earned for every 8 calls, and 192 can be saved. Without one, the old rule applies. | A fleet that is late as a whole would otherwise get four times the requests. |
| A reply is not late before twice the median of the question's own last 7. | `effects` of an old input sent 295 requests to 8 nodes, whose replies took 0.3 to 2.6 s. The fleet's typical time says nothing of such a question. |

I first thought of a share of the question's elapsed time. That grows with each staller that is waited out, and so doubles the wait every few hops.

Trying the verdict while some logs are still out was not built. A job takes its log's findings with it, and most passes of the verdict stop at the first lack anyway.

A guess also had the grace, and its log's real tasks waited behind it: 55 ms of one question's 258. It is now given up as soon as it is late.

The hedges were not measured alone. With them, but before that last change, on 32 nodes as 8 machines with one stonewalling liar, all on 3 busy cores, one short run each:

| `incident` | questions | median, ms | slowest, ms |
|---|---|---|---|
| through a gateway | 45 | 96 | 564 |
| a quarter is silent | 30 | 118 | 300 |
| a machine dies | 24 | 89 | 520 |
| a cold command | 24 | 128 | 444 |

No answer was wrong, and the failures add nothing that shows above the noise.

## Threads

Each piece of checking ran in `block_in_place`, because few bytes from a liar can take seconds. That wakes a second thread every time. Switching threads was 14% of a profile.

| `get` through a gateway, 8 nodes, 400 different instants, 3 cores | CPU for one, ms | median wait, ms |
|---|---|---|
| `block_in_place` | 18.4, 19.5 | 24, 28 |
| in place while another thread is free, with a watcher that wakes it every 3 ms | 12.9, 13.9 | 16, 21 |

The second binary also asked notaries half as often, which matters little on 8 nodes. The watcher is needed because a blocked tokio worker can leave the sockets and timers unattended.
Work yields first, since no other worker can take the task that this one woke last.
