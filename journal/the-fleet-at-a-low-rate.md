# 2,400 nodes at a low rate

## The question

One machine of 32 cores holds about 300 nodes under load. A question's cost follows the fleet's size far more than its rate, and notes and trials are the parts that still grow with it. So:
**on 2,400 nodes with 120 liars, does the fleet come up and seal on 256 cores, and what does an incident question then cost and wait for?** The simulator cannot say, since it has no sockets, stalls or caches.

The smallest cluster for that is 32 machines of 8 cores with 75 nodes each, one for the gateway and one for the client.
