# The tail on 2,400 nodes

## The questions

A stopped cluster shows what a question computes and reads. It has no sockets, stalls, seals or notaries, and one machine cannot run 2,400 nodes. So:

1. With `why` after a withdrawal left out, where do a gateway's time and CPU go on 2,400 real nodes? What does it cost when idle, and what does a cold command wait for?
2. Once answers read less, what sets the p99 at 50 questions a second?

The smallest cluster for both is 32 machines of 8 cores for the nodes at a low rate, one for the gateway and one for its client.

3. What is the wait at the size that the goal names: 20,000 events a node a second, and 50 questions a second? Pages, hunts and hubs are all larger at that rate.

Recording then takes about 500 cores, and three times that in a burst. So that run needs 240 machines, and four pairs of a gateway and a client.
