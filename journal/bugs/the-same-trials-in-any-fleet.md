# `why-not` skipped trials in a fleet of over 16

**Found by** the judge of random rules with 16 idle nodes, seed 612190195: a cost from two changes ago was never tried, so a cause was missing.

**Cause.** A note has one earlier value, and the logs were read for more only under some rules. Five other places skipped a trial or a cure by the fleet's size alone.

**Fix.** The histories of recent changes are read at the answer's nodes under any rules, and those five conditions are deleted. The trials' own budget bounds the work.

Seed 612070125 still failed then: in a large fleet, the planner tried other values only for inputs that its attempts had read. It now tries those of the answer's nodes too.

**Tests.** `a_cost_from_two_changes_ago_is_tried_in_a_large_fleet.case` and `a_value_in_the_way_is_named_in_a_large_fleet.case`.

**Cost.** More trials for a question about a cost or a path that a large fleet never had. Not measured.
