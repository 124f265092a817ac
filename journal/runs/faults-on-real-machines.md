# Faults that need real machines

## The questions

One machine cannot lose unsynced writes, and has no distance. So:

1. Does every confirmed write survive a true loss of power on many machines at once, under load?
2. Over three sites that are 80 ms apart, with loss and with a site cut off, does the horizon stay within 10 s?
3. What does a rack that dies for good cost, and a rolling upgrade from 0.5.0 under load?

None of these depends on the fleet's size, so 96 nodes on 24 machines of 2 cores will do.
