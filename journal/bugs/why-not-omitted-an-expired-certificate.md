# `why-not` named the clock, and not the expired certificate

**Found by** an independent test of answers under users' rules. `T < U` failed for a new site. If the clock had once passed it, the answer was `withdrawn`, of a tuple that never stood, and named only the clock.

**Cause.** Other values were tried only if no undoing was a cure. The clock's old value was one, although its change had taken nothing away.

**Fix.** For a tuple that never stood, a new value of an input is only a value. The other inputs are tried too, and the outcome is `filtered` if a condition refuses it.
Where the tuple did stand, the change that ended it is still the whole answer.

**Test.** The example `why_not_names_an_expired_certificate`, from the story that failed on real nodes. The judge had the same mistake, and now wants every value that is in the way here too.

**Cost.** About ten trials for each standing input, in such questions.
