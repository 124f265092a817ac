# Open: a filter at a node that is away hides a withdrawal

**How it shows.** An independent tester of the core asked `why-not` for a route through a node that was down. The answer named a `deny` at that node, and not that no node had the origin. Either alone keeps the route away, so both are due.
`known_issue_a_filter_at_a_node_that_is_away_does_not_hide_the_withdrawal` in `crates/check/tests/lies/reasons/outages.rs` shows this for a paused node. If all nodes run, both are named.

**Cause.** The node still holds the route, so its only obstacle is the filter. The search looks upstream of a send that stands or is owed, and not of one that is blocked.

A cut link at that node hides the withdrawal in the same way, and so does a filter under rules without a loop.

**What was tried.** `6011e79` followed `sends_under` for a blocked way if the node had stood still, and kept trials from dropping what it found there. On a chain, that named both causes,
in memory and with a killed process. The simulator found nothing against it in 2,900 seeds. An independent tester of the fix then got wrong causes in complete answers, so it was undone:

- The node had a second offer that still stood. A new filter on the path of its best offer was named, although lifting the node's own filter is enough.
  `a_filter_upstream_of_a_node_that_is_away_is_no_cause_beside_a_second_offer` guards against that.
- In a ring, the answer named a withdrawal in flight, and still not the dropped origin. The likely cause is that the other nodes fall back on the absent node's stale offer, so the cheapest cure runs through that loop.

**Why it is open.** A fix must work out what the node would hold had it taken its messages, from all of its offers, with its own stale sends taken out upstream. To follow the held route is not enough.
