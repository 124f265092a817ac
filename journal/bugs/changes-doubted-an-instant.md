# `changes` about an instant said that a node miscounted

Two changes with one time were counted as 2, "disproved", and dropped.

**Cause.** The count was held against `history`, for which an instant means the last change by then.

**Fix.** The history is asked for a millisecond more, and its changes at the instant are counted.

**Test.** `an_instant_has_as_many_changes_as_were_logged_in_it`.

**Cost.** None.
