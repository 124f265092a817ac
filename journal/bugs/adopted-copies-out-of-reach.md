# Askers did not find an adopted log

**Found by** an independent test of a fleet of 60. A node and the nine after it were stopped. Its log had three whole copies, and every question about it had a gap.

**Cause.** Keepers pass a gone owner's log to the first nodes in its line that run. Askers tried only the first nine.

**Fix.** For an owner that is overdue, askers also try the first nine that are not.

**Test.** `an_asker_finds_a_log_that_has_passed_far_down_its_line`. The tester's script failed before the fix.

**Cost.** Up to nine more calls for a log that nobody nearer serves.
