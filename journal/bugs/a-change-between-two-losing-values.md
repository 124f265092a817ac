# A change between two losing values was a cause in a large fleet

**Found by** an independent test of answers under users' rules. A publisher went from version 2 to 3 while 9 stood. `why-not` named that on 18 nodes, and not on 6.

**Cause.** In a large fleet the search follows the values with which the tuple last stood, so it proposed the change. A trial then kept it, because a huge version would win.

**Fix.** A proposed change is left out if it came after the tuple had gone, helps only with a value that it never had, and another change is a cure when undone.

**Test.** `a_change_between_two_losing_values_is_no_cause_in_a_large_fleet`, seen to fail before the fix.

**Cost.** None.
