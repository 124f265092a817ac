# An owner's returned disk made its whole past a gap

**Found by** an independent test of restores, in 7 of 9 runs. After a recovery, a node's own newer disk was put back. It sealed a loss from 1970.

**Cause.** The node looked for the fork of the branch that it had left before its refill had got that far. It could place no block below the gap, and so took the empty log for the last shared head.

**Fix.** It asks the history tree first, which mostly needs no refill. While it still cannot tell, it admits the part that is known to be left, and widens that once its copy is complete.
To admit nothing until then would leave the loss silent for as long as a source is down.

**Test.** `an_owners_newer_disk_that_is_put_back_leaves_the_earlier_past_whole`. **Cost.** None.
