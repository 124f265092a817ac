# When a hold begins

**Found by** an independent test with quotas and drains, and a review of the caps.

| how `why-late` was wrong | cause |
|---|---|
| A task waited 8 s for a derived quota, and "nothing waited". | A step counted as blocked only if it did not cite its trigger. |
| A hold of 3 s was given as 15 s, from before anything was asked for. | It was dated by the last condition that shared a value with the question, and by one step alone. |
| After 70 harmless updates of a condition, a hold of 10 s was given as 2 s. | The search stopped at 64 values, in silence. |

**Fix.** The trail decides whether a step was blocked: it was if a removal or a new value led to it, other than a fallback. That holds for choices too.

The hold is dated by taking back the changes to all of the step's conditions together, newest first, until the rules give nothing. One condition at a time would be wrong for a lease, whose old heartbeat is good only with the old clock. The steps between it and the question are dated in the same way, and the latest counts. If that last condition was itself held up, the search goes on, so two quotas give two holds that add up.

Steps in a loop do not shorten a hold further up. A link that flapped during an hour's filter would otherwise make that a hold of seconds.

**A wrong step.** The first version counted a condition as on topic if its key had any value when the trail began. A route that fell back then seemed to have held up its own offer, which the cause oracle found (seed 9706). The value must be one that would have done.

**Tests.** `renewals.rs` in the checker's tests. The judge of random rules now demands the wait behind a replaced value, and refuses a hold from before a needed input.

**Cost.** One more query for each step between a hold and the next choice or loop, and the earlier records of a held step's conditions.
