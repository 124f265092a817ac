# `why-late` gave a replaced route as the cause of a send

**Found by** an independent check of the promises, seed 510737871. Release 0.4.0 has it too.

**How it showed.** A route was filtered, then replaced, and then the filter went. The send of the new route had the old one among its verified causes.

**Cause.** A hold begins when the key first had a value that would do. The record of that value got an edge from the step, whether or not the step rests on it.

**Fix.** It gets an edge only if the step cites that tuple. Otherwise it lies `behind` the step. The waits are the same.
At first that made its trail a root cause, as other trails behind a step are. The judge of random rules caught it (seed 44000000821), and such a trail is now left out of the causes.

**Test.** `a_route_that_was_replaced_during_a_hold_is_no_cause_of_the_send`.

**Cost.** Such answers have another digest, so one that 0.4.0 saved no longer checks.
