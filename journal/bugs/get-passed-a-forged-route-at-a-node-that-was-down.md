# `get` passed a forged route at a node that was down

**Found by** an independent test of the core, as the case `get_verifies_forged_route_at_a_down_node`.

**How it showed.** A liar offered a route at a false cost. Its peer crashed, and 7 s later the prefix was withdrawn. `get` and `find` about that
time listed the forged route, complete and with nobody named. One second earlier they named the liar.

**Cause.** `get` checks each sender's state at the asked time, and the liar's was innocent by then. A belief was traced by its own records only
if a later send was known to be on its way. A node that has been away for a hold time has no session, so its sender was never asked for those.

**Fix.** The test is reversed. A belief is traced unless its node has a live session in which nothing is on its way (`superseded_beliefs` in
`proof/src/kernel/trace.rs`). The same now holds for the beliefs that decide an absence, which had the same hole.

**Test.** `a_forged_route_that_outlives_its_offer_at_an_absent_node_names_the_liar`, for `get`, `find` and `why-not`.

**Cost.** One lookup for each hop behind a node that was away at the asked time.
