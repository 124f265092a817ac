# Open: a filter at a node that is away hides a withdrawal

**How it shows.** An independent tester of the core asked `why-not` for a route through a node that was down. The answer named a `deny` at that node, and not that no node had the origin. Either alone keeps the route away, so both are due.
`known_issue_a_filter_at_a_node_that_is_away_does_not_hide_the_withdrawal` in `crates/check/tests/lies/reasons/outages.rs` shows this for a paused node. If all nodes run, both are named.

**Cause.** The node still holds the route, so its only obstacle is the filter. The search looks upstream of a send that stands or is owed, and not of one that is blocked.

**Why it is open.** The fix is to follow `sends_under` for a blocked way too. Every `filtered` answer would then read the logs up to the origin, and be partial while one cannot be read. That was not tried.
