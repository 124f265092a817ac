# A gap was permanent after three quarters of the time

**How it showed.** It was left open by [the last fix of such gaps](false-permanent-gaps.md), and the developer who fixed it showed it under a simulated clock. A question that needs 55 s and loses
a fifth of its time to other work got a gap without `retry`. That promises that asking again will not fill it, and on a quiet machine it did.

**Cause.** 45 s of free running counted as the whole 60 s. So did each half second in which the process had waited for up to a quarter.

**Fix.** Waits are taken off each sample. The gap is permanent only after the full time of free running. A question that has had three quarters goes on until it has had all, and any other ends with `retry` as before.

**What was not done.** To demand the full time within 60 s. Every question waits a little for its sources, so no gap for time would be permanent, and an asker on an idle machine would try again in vain.

**Tests.** `a_lack_of_time_is_permanent_only_after_all_that_a_second_try_could_have` in `query/src/allowance.rs`. `a_lack_of_time_is_permanent_only_if_the_checks_ran_freely` now expects its permanent gaps 3 s later.

**Cost.** A question that is too large ends after up to 80 s, and not 60. The limit of 90 s for all attempts is the same.

**What stays.** A faster machine, or a gateway that has cached a part of the work, may still get further.
