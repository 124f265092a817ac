# Renewals hid the change

**How it showed.** Over a window with ten renewals of a route, `why` explained the last renewal. `nearest` named a change from the middle
of a busy stretch.

**Cause.** Only the last ten records were searched for a real change. The index lists the newest versions first, and the search for the
next change took the oldest of the newest 4,096.

**Fix.** The search goes on to the last real change, and lists a gap if it stops first. A search for the first change halves a span that
has too many.

**Test.** `renewals_do_not_hide_the_change_of_a_window` and `the_nearest_change_is_the_first_of_thousands`, in `complete.rs`.
