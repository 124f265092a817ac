# `why-not` skipped trials in a fleet of over 16

**Found by** the judge of random rules with 16 idle nodes, seed 612190195: a cost from two changes ago was never tried, so a cause was missing.

**Cause.** A note has one earlier value, and the logs were read for more only under some rules. Five other places skipped a trial or a cure by the fleet's size alone.

**Fix.** The histories of recent changes are read at the answer's nodes under any rules, and those five conditions are deleted. The trials' own budget bounds the work.

**Left.** In a large fleet, the planner knows only the inputs that its attempts have read, so it can miss a value that is in the way (seed 612070125).

**Test.** `a_cost_from_two_changes_ago_is_tried_in_a_large_fleet.case`.

**Cost.** More trials for a question about a cost or a path that a large fleet never had. Not measured.
