# An older label passed "never originated" for a filtered prefix

**Found by** an independent test of this round's fix to `check`, as the case `check_passes_never_originated`.

**How it showed.** A `why-not` about a prefix that was filtered twice was given another outcome and an absence as its cause, and was signed as checker 6. `check` showed both as
proven. Files in earlier roster formats had always allowed that. Raising the checker to 7 opened it to format 5.

**Cause.** An older file may name other causes than today's search, if they pass their test, and its outcome was then that of its first cause. But `never_originated` is a claim
about every node. And any absent message was taken for a failed condition, which passes with any cure. The test that mutates each field changed one at a time, and so missed it.

**Fix.** An outcome about every node, and a failed condition, count only if today's search gives them.

**Test.** `an_older_label_passes_no_absence_as_the_cause_of_a_route_that_is_filtered_twice`.

**Cost.** Where an older proof lacks the pages of today's search, such an outcome is shown as `unknown`, and such a cause as `UNTESTED`.
