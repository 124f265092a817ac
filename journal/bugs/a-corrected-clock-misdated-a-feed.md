# A corrected clock misdated or stopped a feed

**How it showed.** An independent test of the feeds found it. A backlog was dated 20 s early. After a clock was set back an hour, every batch was refused.

**Cause.** Batches kept their wall times, which the node reads by the present clock.

**Fix.** `Feed` dates by uptime, and converts as it sends. A running tap empties its spool and starts afresh, which leaves a gap. A spool from before the tap's own restart is still read by the new clock.

**Tests.** `test_a_backlog_keeps_its_true_times_when_the_clock_is_corrected` in `clients/python/tests/test_feed.py`, and `a_step_of_the_clock_is_told_from_a_pause`.
