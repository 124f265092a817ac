# `why-not` did not name the failed run before

**Found by** an independent test with public incidents.

**How it showed.** Under `unblocked(Day + 1) :- result(Day, "success")`, day 4 had failed. The only cause for day 5 was the schedule's first day (`field_failed_last_run_is_unnamed`).

**Cause.** The search for obstacles did not solve the head's sum, so it saw only the days that had succeeded. Trials find an input anyway, but a choice only where a way asks for it.

**Fix.** `Rule::suppose` solves a sum or a difference in the head's key, as replays do. Products and other functions are not solved.

**Test.** `a_failed_run_keeps_the_next_ones_away`.
