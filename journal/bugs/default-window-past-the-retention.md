# A default window got a kept time refused

**How it showed.** An independent tester of the clients asked `history --to` and `changes --at` about a time that was soon to expire. Both exited 6.

**Cause.** Their default start, a day or ten minutes earlier, was past the retention. `audit` and the search for a job's node had the same rule.

**Fix.** One function gives all four their start, and stops a minute short of the oldest time that is kept.

**Test.** `a_default_window_does_not_begin_before_the_retention`.

**Cost.** Near expiry, the same words ask about a shorter window each time. The answer shows the window.

**What failed.** The first version also cut a window that ended before that time, to an instant. A second tester showed that in an outage, when nothing expires, `changes` then said `NONE` about kept time. Such a window now stays whole.
