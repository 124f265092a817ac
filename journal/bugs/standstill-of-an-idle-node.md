# The search for a paused worker spoiled two kinds of answer

Both came with [the search for a silent parent](task-behind-a-silent-parent.md), and the simulator found both.

1. `lab simulate --case worker:` gave a partial `why-not` in a healthy fleet: "it has sealed its log only up to" a later time than was asked about. To see whether a node stood still,
   its block interval was read at its last record, and an idle node has none. An empty block now gives its own roster version (`interval_of` in `queries/trail/backlog.rs`).
2. In seed 2300008997, a partial answer verified a reset that the complete one lacked. The first peer that had given the node up could not be read, and the search went on to the next.
   It now stops at the first gap.

Tests, in `lies/reasons/jobs.rs`: `a_node_that_has_logged_nothing_is_no_gap_beside_a_choice` and `the_reset_that_shows_a_pause_does_not_depend_on_who_can_be_read`.

Cost: while that peer cannot be read, the partial answer names no reset.
