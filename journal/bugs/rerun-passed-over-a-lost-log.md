# A rerun passed over a lost log

**How it showed.** An independent tester of the core asked why a route took a detour. One cause, a `deny`, shows only in a rerun of the nodes on the better path. After one of them had lost its whole log,
the answer was still complete, and lacked that cause. It had only a `LIMIT` line.

**Cause.** A rerun took any finding that it did not expect to mean "the rules do not account for this", and went on with the messages as they came. Three more cases of the kind turned up on reading:

- A log that lost only a span was read as quiet. An admitted span counted only at nodes that the answer shows.
- A dead node's gap turned into a `LIMIT` line once the node was retired.
- So did a malformed log, whose node was not named.

**Fix.** Each is a gap at that node, and a rerun holds every log that it reads against the losses in its period. The one exception is a node that the asked node had excluded by the end of the period, since what it logs then is no cause.
The trials of `why-not` already list a gap for whatever they cannot read.

**Tests.** `a_rerun_has_a_gap_for_a_log_that_lost_its_period` in `crates/check/tests/lies/spans.rs`, and `a_rerun_keeps_its_gap_for_a_dead_node_that_is_retired` in `departures.rs`. The malformed log has none.

**Cost.** A burst whose period overlaps a lost span of a node in its region is partial for good, even if that node had no part in it.
