# `why-not` left out the exclusion of a node that only passed a route on

A prefix moves from one end of a chain to the other, and then a node in the middle is retired. `why-not` at the old end named only the old withdrawal, in a complete answer.

No absence leads to an excluded node, so the search could not tell whether it had anything to offer, and ranked its exclusion below every known change.
One special case covered an excluded node that had the very input that another took back. A node on the way has no such input.

The special case is gone. For each message that is lacking from an excluded node, the rules are run again with the excluded nodes back, from their logs as far as those go
(`held_up_by_exclusion`, `Replica::readmitted`). If the node would send it, the exclusion counts like any other change.

Tests, in `lies/departures.rs`: `an_older_withdrawal_does_not_hide_the_exclusion_of_a_node_on_the_way`, `…_a_node_that_died_before_it_was_retired`,
`…_the_exclusion_of_two_nodes_in_a_row` and `an_excluded_node_that_would_have_offered_another_route_is_a_cause`.

Cost: such a question also reads the excluded node's neighbours, and what their routes rest on.

To ask only whether the node's last log still had the message would be wrong both ways. The origin may have withdrawn since, and a node offers nothing to the peer that it routes through.
