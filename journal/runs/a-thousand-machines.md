# 2,400 nodes on many small machines

## The question

The brief asks for a test on up to 1,000 small machines. So far the 2,400 nodes had run 11 or more to a machine, where a hub can borrow idle cores.
Does the fleet start, seal and answer when each machine has one core and few nodes? Does it keep its confirmed writes when a tenth of those machines lose power?
No smaller cluster shows that, since the number of machines is the question.

**The pool twice refused over 500 machines, so 1,000 were not run.** The runs had 498 of one core, with about five nodes each, and one machine each for a gateway and a client.
Traffic goes through tunnels that use that core, and fill it at about 2,500 packets a second each way. All runs together took 430 core-hours.

## Results

All had 5% liars.

| build, seed | events a node a second; tick | what happened |
|---|---|---|
| `4ef9e61f`, 6004001 | 1,000; 50 ms | **Sealing collapsed** before the load began: seven seals in two minutes. After a restart it was no better. [The causes](../decisions/slow-leaders.md) were in the product. |
| With steps 1 to 5 of that entry, 6004001 | The same | **It collapsed again,** now once the load began. The median machine was 60 to 93% busy, mostly with its tunnel, so these machines do not carry that rate. |
| The same, 6004002 | 200; 500 ms | The horizon fell up to 70 s behind, and came back by itself 100 s after the start. Then it was 4.7 to 6.3 s behind, and nobody was overdue. |
| `048e0637`, 6004003 | The same | It fell up to 37 s behind, and was back 80 s after the start. It then made 200 seals in 264 s. |

**Power,** in the last run. Fifty neighbouring machines lost their unsynced writes and started again after 3 s, while 150 writes went to their nodes.
All 111 that were confirmed were read back, in complete answers. The other 39 ended with an error. No correct node was called a liar, and nothing was `LOST`.
Nearly all were sealed again after 22 s. **The horizon was up to 12.6 s behind,** and passed 10 s again several times in the next minutes. A write took 2 to 5 s before the cut.

**No question was judged.** With ticks of 500 ms, routes took minutes to settle. `lab bench incident` and `everyday` were each stopped after about four minutes, while they were still planting.

## What follows

A machine of one core is too small to lead 2,400 nodes with any slack, at least behind such a tunnel. Any node may be drawn to lead, so each machine needs several cores.
