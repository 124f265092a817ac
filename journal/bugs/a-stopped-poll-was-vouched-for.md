# A poll that had stopped was vouched for

**Found by** an independent test of the clients, as `client_stopped_poll_is_no_gap`, and by a review (K28).

**Cause.** With `renews=False`, which the manual advises for polling, nothing tested for a stall. With the default, a poller was recognised only by calls that brought no news,
and the feed went on renewing for up to twice its longest interval.

**Fix.** One rule: over 2 s between two looks at the source end the run. Any call that keeps coming for 2 s is a poll, and the feed then stops renewing by itself.
The Dask plugin is exempt, since a busy scheduler still tells it of every change.

**Tried.** Taking the first `renew()`, or the third `replace`, for a poll broke two tests that stand for programs written to the manual of 0.6.0.

**Left.** A program with the default settings that only calls `observe` is vouched for while it runs, even if its subscription has died. A quiet source looks the same from inside the process.
The only cure is to make every program call `renew()`. That would give each program of 0.6.0 that is its own source a gap for good,
and `client_new_table_is_vouched_empty` and `client_late_disk_revives_observations`, which ask about such a program while it is idle, could not be set up.

**Test.** `test_a_feed_whose_polls_have_stopped_vouches_for_nothing_until_the_next`. **Cost.** A program that polls less often than every 2 s has gaps between its polls.
