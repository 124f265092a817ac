# An absent node had a gap at its excluded peer

**Who found it.** The work on [logged absences](../decisions/a-log-says-when-its-node-was-away.md).

**How it showed.** A node was paused, and its peer was retired meanwhile. A `get` at the node about that time showed the peer's route, as it should, but with a permanent gap at the peer.

**Cause.** A route is checked upstream, at the time of the question. The peer's log had ended before that.

**Fix.** The state of a node that is out for good is checked at the end of its log, and so is what that rests on. The check of the belief still needs the peer's log up to the start of the absence, or up to the moment
if the node was running. Answers that earlier releases saved keep their gap, so they still check.

**Test.** `a_route_of_a_peer_that_was_retired_meanwhile_stands_with_no_gap_until_the_return` in `crates/check/tests/lies/away.rs`. It failed before.

**Cost.** None.
