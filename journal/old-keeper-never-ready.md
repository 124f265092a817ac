# A node of 0.4.0 stayed at 503 in the middle of an upgrade

**Found by** an independent test of the fixes for lost data. It was a regression of the refill past a hole.

**Cause.** An upgraded keeper answered the fetch of a missing block with an earlier block. Release 0.4.0 takes only an empty reply for a denial, so it waited for good.
One message had changed its meaning, and neither side knew the other's release.

**Fix.** `Fetched` means what it did in 0.4.0. The earlier block goes in a new message just before it, which 0.4.0 drops. That message also tells an upgraded asker that the denial is
of the whole gap, so the extra question for that is gone.

**Test.** `a_keeper_on_an_earlier_release_gets_ready_beside_a_hole`, which replaces a test that was expected to fail. The tester's script passes with a real 0.4.0.

**Cost.** One small message more for each denial.
