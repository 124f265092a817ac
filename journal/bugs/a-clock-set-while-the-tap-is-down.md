# A clock that is set while the tap is down

**Found by** reading the fix for a clock that is set under a running tap.

**How it would show.** The node reads the backlog by the new clock. It is misdated, or refused as being in the future.

**Cause.** A step was measured only within one run.

**Fix.** The spool's folder keeps the boot, the time and the uptime of the last run. After a step the spool is emptied, which is a gap. Across a boot only a step back shows, by files from the future.

**Test.** `a_step_between_two_runs_is_noticed_and_a_boot_is_none`. With `a_pause_is_no_step` it replaces `a_step_of_the_clock_is_told_from_a_pause`, whose function is gone.
