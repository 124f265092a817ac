# A filter at a node that was away hid a withdrawal

**How it shows.** An independent tester of the core asked `why-not` for a route through a node that was down. The answer named a `deny` at that node, and not that no node had the origin. Either alone keeps the route away, so both are due.
`a_filter_at_a_node_that_is_away_does_not_hide_the_withdrawal` in `crates/check/tests/lies/reasons/outages.rs` showed this for a paused node. If all nodes run, both are named.

**Cause.** The node still holds the route, so its only obstacle is the filter. The search looks upstream of a send that stands or is owed, and not of one that is blocked.

A cut link at that node hides the withdrawal in the same way, and so does a filter under rules without a loop.

**What was tried.** `6011e79` followed `sends_under` for a blocked way if the node had stood still, and kept trials from dropping what it found there. On a chain, that named both causes,
in memory and with a killed process. The simulator found nothing against it in 2,900 seeds. An independent tester of the fix then got wrong causes in complete answers, so it was undone:

- The node had a second offer that still stood. A new filter on the path of its best offer was named, although lifting the node's own filter is enough.
  `a_filter_upstream_of_a_node_that_is_away_is_no_cause_beside_a_second_offer` guards against that.
- In a ring, the answer named a withdrawal in flight, and still not the dropped origin. The likely cause is that the other nodes fall back on the absent node's stale offer, so the cheapest cure runs through that loop.

**Why it stayed open in 0.3.0.** A fix must work out what the node would hold had it taken its messages, from all of its offers, with its own stale sends taken out upstream. To follow the held route is not enough.

**Fix.** The search is left alone. Afterwards, for each cause at a node that stood still, a trial lifts that node's obstacles and asks about the send that they block
(`trials/standstills.rs`). If the send comes while beliefs lag, and does not once they catch up, the node's state was stale. The changes that it can have missed are then undone one by one.
The replica that lost selections use already did both things that the first fix lacked: it chooses among all offers, and it lets a stale offer die out round a ring.

The design had suggested `if_prompt`. That belongs to the rerun of `why`, and runs over a span of time; `why-not` would have had to set up a second rerunner for one instant.
The trial is about the send, and not about the question, because the receiver may have reset the link, and then nothing cures the question.

**Cost.** One block header for each node with a cause. Only if that node stood still is the fleet read.

**Limit.** A reset upstream that the node missed is not tried.
