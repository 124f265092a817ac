# An upgrade stalled beside a hole of several blocks

**Found by** an independent test of upgrades. The first keeper of such a log stayed at 503 after its upgrade, so the operator could not go on to the next.

**Cause.** Release 0.4.0 denies one block, and says nothing of those below it. A keeper therefore gave up no longer gap on its word. That is right for a new disk: the old keeper may have the
only copy of the rest, and 200 would let its disk be replaced.

**Fix.** At its first start on a disk, a node notes how long each log is there. A gap below that was there under 0.4.0, where the node was ready with it, so the upgrade has cost no copy.
Gaps on a new disk, or beyond an old backup, still wait for a full denial.

**Test.** `each_keeper_is_ready_after_an_upgrade_on_its_own_disk_beside_a_hole_of_several_blocks`. **Cost.** One small file.
