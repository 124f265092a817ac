# `why-late` dropped the time before a reset

**Found by** an independent test as an engineer on call.

**How it showed.** A job's coordinator was down for 12 s, and its tasks ran again. The job took 20 s, and the answer said 12, with no "at least" (`oncall_late_forgets_time_before_restart`).

**Cause.** The waits ended at a receive that brought back what a reset had taken. That is right for a result that stood until the reset, and nothing asked whether it did.

**Fix.** Unless it did, the total reads "at least", and a `LIMIT` line says since when the work had been under way. If the send became due only after the reset, the trail simply goes on.
The earlier time is not charged to the link: it may have been a first run, or a freeze, and no record on the trail says which.

**Test.** `the_time_before_a_reset_is_admitted_unless_the_result_stood_then`.
