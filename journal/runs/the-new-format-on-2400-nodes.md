# The new format on 2,400 nodes

## The questions

One machine writes 2,400 nodes only under the virtual clock, which has no sockets, stalls or waits.

1. Do 397 real notaries keep the horizon while they build the log of the fleet's notes? With the relay, that log and cut-offs, what does a question wait for at this size?

The smallest cluster for that is 36 machines of 8 cores at a low rate, one for the gateway and one for its client. It has to run while the format can still change.

2. What are the wait, the CPU and the share of partial answers at the full rate, where pages and hunts are larger? That takes 140 machines.
