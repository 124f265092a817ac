# `--gone` omitted the drops that keep a count low

**Found by** an independent test of answers under users' rules. An alert stood while there were under two copies. Both had been dropped, and `--gone` named neither.

**Cause.** Changes that the search had not proposed were tried together only if nothing was a cure alone. Something that holds a tuple up always is.

**Fix.** `--gone` undoes the remaining changes together, pares that down, and tries each other change in place of a needed one.

**Test.** `each_drop_that_keeps_a_count_low_holds_a_tuple_up`, seen to fail before the fix.

**Cost.** Up to 24 more trials where that finds nothing, and a few for each change where it does. Routes and jobs have none.
