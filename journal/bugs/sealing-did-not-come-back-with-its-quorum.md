# Sealing did not come back with its quorum

**Found by** an independent run on 2,400 nodes, and mildly as `slow_lost_quorum_outlasts_its_cause`. Forty machines were paused for 30 s. The horizon stayed over 10 s behind for 90 s after they were back,
two seals took 13 rounds each, and 1,872 running nodes became overdue.

**Cause.** A report grows with its unsealed blocks, by their headers and their notes, so the seal after a stall was many times its usual size. The timeouts were not.
Each leader was replaced while it was still sending, and each notary asked several relays for the same changes. The seal that did get through had used up the next round's time too, and the time that it took made the next as large.

**Fix.** See [the decision](../decisions/seals-after-a-stall.md).

**Tests.** `seal/tests/stalls.rs`, and `a_complaint_is_not_multiplied_onto_the_leader`.

**Cost.** A lying leader can use up to 5 s more after a stall, and half as much with each seal that follows.
After a stall of over 10 s in a large fleet, or 32 s in any, routing questions read the logs of the nodes that have yet to bring their notes. That holds for good for questions about those seconds, as it did for the stall itself.
