# A retraction that was logged twice

**Symptom.** A liar logs the retraction of an input that has already gone. That proves no lie. `why` and `why-not` then gave the repeat as the cause, verified, so the liar chose the
time of the change. The simulator's seed 91002706 showed it, and was at first blamed on the judge. But no correct node logs such an event, and the answer was wrong.

**Cause.** Only a value that was given again counted as a renewal. A removal always counted as a change, and a why-not took a key's last record for its withdrawal.

**Fix.** A record that takes away what was not there is no change. A why-not goes back from it to the retraction that took the value away.

**Tests.** `a_retraction_that_is_logged_twice_is_explained_by_the_first`, `a_repeated_retraction_does_not_stand_in_for_the_real_one`, and the seed, under the judge as it was before.

**Cost.** One lookup for each retraction that a why-not finds.
