# A gap at a node that does not exist

**How it showed.** In simulator seed 2300009038, `why` about 10.4.0.0/16 listed a gap at `#2564`.

**Cause.** The search for leads took the last vertex above a doubted node for a receive, and read its first field as the sender. A way from a rerun has no receive there, so the bytes 10.4 became a node.

**Fix.** Without a receive, the search starts at the doubted node's own record.

**Tests.** `a_false_offer_that_was_not_taken_is_no_gap_at_a_node_that_does_not_exist`, and the seed in `a_doubted_send_that_was_not_taken_is_no_gap_at_a_node_that_does_not_exist`.

**Wrong guess.** That the run's liar had logged a link to a made-up node.
