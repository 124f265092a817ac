# An exclusion was a cause by rules that no longer held

A node in the middle of a chain is retired, and the rules then change so that it would not pass the route on. `why-not` still named its reset, in a complete answer.
[The trial with that node back](exclusion-on-the-way.md) ran it under the rules at the end of its log. A readmitted node takes up the current ones, so the trial now uses those of the node that misses it.

Test: `an_exclusion_is_a_cause_by_the_rules_that_came_after_it` in `lies/departures.rs`, which has a change that matters and one that does not. It costs nothing.
