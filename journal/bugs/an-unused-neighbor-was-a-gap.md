# A neighbor that was not in service made `why-not` partial

**Found by** an independent test of the tap's fixes. 0.6.0 did not have it.

**How it showed.** Beside a withdrawal that was fully seen, the answer had a gap at a router whose session had never been up (`unused_neighbor_makes_why_not_partial`).

**Cause.** The tap now gives `neighbor` at the first SYN, and the rule `link` reads the far end before the session.

**Fix.** Among several ways, one to another node is put off if a ground at its own node has never stood. It is followed only if nothing else is in the way. That goes by this node's log alone, so the answer is the same whether or not the other is there.
Putting the session first in the rule would have lost "the peer has the route, and the session never came up".

**Test.** `a_neighbor_that_has_never_been_up_is_no_gap_beside_a_cause`.
