# `accept-loss` left a node waiting for its silent witnesses

**Found by** an independent test of the new loss code.

**How it showed.** For a restored node whose witnesses were down, the command signed an era and exited 1. Only a second run ended the wait.

**Cause.** After the era the node still waits for witnesses that may hold later writes, and the command never told it to go on.

**Fix.** If the node has its sealed log after the era and does not record, the command tells it.

**Test.** The tester's script, on 13 real nodes. The repository has no test of it.

**Cost.** The command first gives the node 30 s to go on by itself.
