# A filter at a node that was away hid a withdrawal

**How it showed.** An independent tester of the core asked `why-not` for a route through a node that was down. The answer named a `deny` at that node, and not that no node had the origin.
Either alone keeps the route away, so both are due. If all nodes ran, both were named.

**Cause.** The node still held the route, so its only obstacle was the filter. The search looked upstream of a send that stands or is owed, and not of one that is blocked or lacks its link.

**Fix.** If the node stood still at the end of the window, and only a blocker or an absent input held the send back, the search follows the sends under it (`Ways::maybe_stale`, `follow_stale`).
To do so at a running node would make every `filtered` answer read the logs up to the origin. There, the route is one that the node really had, and would have passed on.

The first attempt failed under rules without a loop. A trial starts from what the node believed, found that lifting the filter is enough, and dropped the withdrawal as a bystander.
Trials now keep the proposed causes that lie behind such a node (`behind_standstills`).

**Tests.** In `crates/check/tests/lies/reasons/outages.rs`: `a_filter_at_a_node_that_is_away_does_not_hide_the_withdrawal`, which was expected to fail before,
`a_cut_link_at_a_node_that_is_away_does_not_hide_the_withdrawal` and `nor_does_a_filter_under_rules_without_a_loop`.

**Cost.** Such an answer reads the logs upstream of that node, and is partial while one cannot be read.

**Limit.** A node counts as having stood still if its block took over two intervals. During a shorter pause, the withdrawal is like any message in flight.
