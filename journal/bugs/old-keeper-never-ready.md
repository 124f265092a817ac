# A node of 0.4.0 stayed at 503 in the middle of an upgrade

**Found by** an independent test of the fixes for lost data. It was a regression of the refill past a hole.

**Cause.** An upgraded keeper answered the fetch of a missing block with an earlier block. Release 0.4.0 takes only an empty reply for a denial, so it waited for good.
One message had changed its meaning, and neither side knew the other's release.

**Fix.** `Fetched` means what it did in 0.4.0. The earlier block goes in a new message just before it, which 0.4.0 drops. That message also tells an upgraded asker that the denial is
of the whole gap, so the extra question for that is gone.

**Test.** `a_keeper_on_an_earlier_release_gets_ready_beside_a_hole`, which replaces a test that was expected to fail. The tester's script passes with a real 0.4.0.

**Cost.** One small message more for each denial.

## The other way round

The tester's upgrade in place then stopped at an upgraded node: its copy began above a hole, as 0.4.0 had left it, and its peers on 0.4.0 show no earlier block.
But the way to the block after a hole passes the peaks of the history tree before it, and each peak ends a head. The node now asks for those heads, which 0.4.0 answers.
So such copies heal during the upgrade (`keepers_on_an_earlier_release_give_the_blocks_below_a_hole`). If only the damaged block's own pages lead to some blocks, the node still
waits until a keeper with those pages is upgraded, since it would otherwise call a disk replaceable that has their last copy.
