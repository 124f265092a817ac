# A liar that owed nothing was blamed for an absence

Any false absence of a send made the outcome `never_sent`, which outranked the true cause. The benchmark's judge excused it, since it took
every branch of a why-not for a trail.

A liar is now a cause only where the rules give the tuple that it lacks. If that rests on a belief that its sender has withdrawn, the
withdrawal is the shorter cure. A liar that hides an old value from its index no longer hides what changed it, because earlier values of its
beliefs are tried too. A task that hangs behind a false absence is a lead. The judge excuses only a liar on the path.

Tests: `a_liar_that_owes_nothing_is_not_blamed`, `a_liar_beside_an_absence_does_not_excuse_a_missing_cause`.
