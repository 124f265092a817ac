# A leap of the cluster's time reset every link

**Found by** an independent check of the promises.

**How it showed.** A minute after all clocks were corrected by +30 s, 14 of 14 links were reset.

**Cause.** All hold times ran out at once. A node waited for renewals only after a gap on its steady clock.

**Fix.** A leap gives the same patience as an absence.

**Left.** Checkers allow no message to be under way for minutes, so a link that has one at such a leap is reset, as after so long a pause.

**Test.** `a_leap_of_the_clusters_time_resets_nothing`, which failed before.
