# A quick `recover` doubted nodes that had never stopped

**Found by** the simulator, seeds 9630000526 and 7037337908.

**How it showed.** `recover` ran half a second after the restored notaries had started. Every log got a doubt, even those of nodes that had kept their disks and were still running.

**Cause.** The restored nodes had fetched their logs from witnesses, and had yet to close a block. Their logs were recent and had no restart, so the plan saw no outage but the cluster's founding.
In that one all nodes look alike.

**Fix.** A node that is still starting says so in its inventory, as a restart with no end. That keeps the message readable by 0.4.0.

**Test.** `a_node_that_kept_its_disk_and_saw_the_last_seal_has_no_doubt`, which was a known issue. The fix costs nothing.
