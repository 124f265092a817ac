# The wait of a question about now

It waits until every node has closed a block after the question, and a seal holds those heads. On 8 idle nodes, 30 commands took
1.06 to 2.01 s, and 0.10 to 1.06 s with blocks of 100 ms. So it is a whole block, because some node has always just closed one,
and on average half the time between seals. Polling and the question itself are under 0.1 s.

| option | mean wait | cost |
|---|---|---|
| As it is | 1.47, 1.51 s | `everyday` p99 38, 39 ms; 6.3, 7.3 µs an event |
| All nodes close on the second, and the leader proposes 170 ms later (`b7c16fa`) | 0.72, 0.71 s | `everyday` p99 51, 48 ms; 7.2, 7.3 µs |
| Blocks and seals twice as often | 0.75 s, on paper | Twice the CPU for sealing, which is 1.9% of a core for a mean node of 2,400, and more index for each event |
| A question asks all nodes to close early | 0.55 s, on paper | A call to every node, which a single command cannot afford |

The two measured rows are two runs each of 8 nodes at 20,000 events a second on 4 cores, in the order as it is, beat, beat, as it is.

I kept it as it is. One beat costs no CPU, but packing, copying and replaying then fall into the same part of each second on every node
of a machine. That raised the p99 of other questions by a quarter on a machine that was mostly idle, and that p99 is the main target. It also gains
nothing in a second in which one node misses the beat. It was not tried on many machines. Where each node has a machine of its own it may well win.
