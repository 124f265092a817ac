# A retry on one worker

**Found by** an independent test of the standard jobs.

**How it showed.** An output was evicted, and its task ran again on the same worker. `why-late` gave 1.0 s for a job of 2.0 s, with no retry and no "at least".

**Cause.** The second attempt's `ready` was renewed just after the worker dropped the eviction. The choice cited that renewal. The search saw that it was allowed before, and took the dropped eviction for the last requirement. An input ends a trail.

**Fix.** A choice's requirements are dated by the records that gave their values. The eviction is then a ban, and the trail goes on behind it to the placement and the first attempt.

**Test.** `a_retry_on_the_same_worker_keeps_the_time_before_it`.

**Cost.** The renewals of what a choice cites are read, back to its newest real change.
