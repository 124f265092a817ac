# The new format on 2,400 nodes

## The questions

One machine writes 2,400 nodes only under the virtual clock, which has no sockets, stalls or waits.

1. Do 397 real notaries keep the horizon while they build the log of the fleet's notes? With the relay, that log and cut-offs, what does a question wait for at this size?

The smallest cluster for that is 36 machines of 8 cores at a low rate, one for the gateway and one for its client. It has to run while the format can still change.

2. What are the wait, the CPU and the share of partial answers at the full rate, where pages and hunts are larger? That takes 140 machines.

## The runs

Machines were virtual, with 8 cores and round trips of 2 ms or more. The two clusters took 82 and 243 core-hours. [The figures](#the-figures-of-the-full-rate) are of the second.

### A low rate: `3dc6810a`, 36 machines, no link-time optimization

The guess that 36 machines carry it was wrong. Asked for 100 events a second, the nodes recorded over 1,200, every core was busy, and links kept resetting. Setting the rate to 0 did not end that.
So this run does not answer the question about the horizon, which was up to 60 s behind. The notary threads took 6 to 11% of a machine, and replays a third.

| asked | questions | p50, p99 | CPU: gateway, client, nodes | partial | wrong |
|---|---|---|---|---|---|
| 3 a second | 60 | 1.5 s, 72 s | 0.42, 1.4, 0.85 s | 20% | 1 |
| 5 a second | 120 | 1.7 s, 26 s | 0.19, 1.2, 1.1 s | 7.5% | 16 |
| 5 a second, no gateway, profiled | 60 | 2.7 s, 23 s | client 1.6 s | | 3 |

A run at 10 a second did not start, for want of a fresh seal. The cluster found three things:

- A liar had announced a longer prefix. `why-not` about an address then left out the hidden prefix that had had the asked value. That was a regression from leaving hidden prefixes out, and is fixed.
- The benchmark wanted a lead in ten `why`s of that address, where the planted change made no difference. Those now count as stopped at a liar.
- `status` advised a recovery for a notary that was only behind. That is fixed.

### The full rate: `fa323597`, 160 machines

The machines were 63% busy at the median, and the horizon stayed within 5 s during the questions. So notaries can build the log of notes at this size. The wait has not improved, although the CPU for a question fell from 12 s to 4 s in all.

| where the time goes, in a run with no gateway and debug logs | measured | floor |
|---|---|---|
| A reply from a node: a tenth, half, nine tenths of them within | 23, 69, 244 ms | 2 ms and its pages |
| Requests for 30 questions; replies that were used or logged | 11,650; 7,203 | |
| A `why` about a link or a cost, not cached | 89 to 138 logs, 7 MB, 5 or 6 round trips, 3 to 6 s | 117 logs, 2 MB, 4 trips, 30 ms |
| The same from the cache | 78 to 468 ms | |
| A withdrawal's `why` | 215 to 787 logs, 19 to 31 MB, 15 to 232 round trips, 6 to 28 s | 289 logs, 3.7 MB, 5 trips, 90 ms |
| A `why-not` about a withdrawal | 10 to 16 logs, about 1 MB, 5 to 7 round trips, 0.7 to 0.8 s | |

A further run of 15 questions, at 1 a second, was profiled: p50 2.3 s, p99 10 s. Over half of the client's samples were in the kernel: zeroing new pages 17%, flushing other cores' address caches 7%, and locks about 15%.
The largest function of the product took 1.5%. Meanwhile the host took 40 to 55% of that machine's time, which makes such kernel work far dearer. We did not separate the two, and did not compare with 0.5.0 on these machines.

What to try next, in order:

1. Keep freed memory in the asker, so that a question touches no new page. Huge pages may make this worse on such machines. Use a client machine that is not overcommitted.
2. Find out how much of a reply's 69 ms is the node, and how much the asker's own delay. Slow replies set off requests to all three witnesses, which multiplies bytes and the nodes' CPU.
3. A withdrawal's round trips, and the 50 to 80 KB that a busy log still costs.

## The figures of the full rate

`inquest lab bench incident --qps 2`, with 20,000 events a node a second and four dead nodes. The fleet had 160 virtual machines of 8 cores, and the gateway and its client one each.
Each column is one run. The run of 0.5.0 had another seed and 140 machines.
In the run that measured it, the host took 40 to 55% of the client machine's time, so the waits and the client's CPU may be much too high.

| | 0.5.0 | `fa323597` | the same, later | later, with no gateway | goal |
|---|---|---|---|---|---|
| questions | 60 | 60 | 30 | 30 | |
| p50, s | 2.0 | 9.0 | 2.0 | 2.2 | 0.05 |
| p99, s | 35 | 35 | 31 | 28 | 0.25 |
| CPU of the gateway, s | 2.6 | 0.19 | 0.22 | | 0.06 with the client |
| CPU of the client, s | 2.5 | 1.8 | 1.6 | 1.8 | |
| CPU of all nodes, s | 6.8 | 1.9 | 2.4 | 2.2 | 0.02 |
| MB fetched: median, most | 5.9, 122 | 6.5, 25 | 1.3, 31 | 1.2, 31 | |
| partial, % | 43 | 22 | 10 | 10 | |
| of those, not about a death, % | | 8.3 | 0 | 0 | 5 |
| with a `LIMIT` line, % | 28 | 1.7 | 0 | 0 | 1 |
| judged wrong | 16 | 20 | 10 | 10 | 0 |

The waits are of all answers. The benchmark's own p99 counts a wrong one as infinite. Those of 0.5.0 were the benchmark's mistake.
Those of `fa323597` list a running node as cut off, or have a gap there, because that node's log was not being sealed.
