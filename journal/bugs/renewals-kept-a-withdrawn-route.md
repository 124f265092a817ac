# Saved renewals kept a withdrawn last route

**How it showed.** An independent tester set a hold time of 20 s and stopped a node. Its neighbour withdrew the only route that it sent there. The node was back after 43 s, and held the route for 16 s more, in 2 of 2 runs.
In memory, with the default hold time and stops of 13 to 17.5 s, the reset was dated 17.5 s after the stop, and logged up to 3.1 s later than that.

**Causes.** The neighbour gives the session up after two hold times without an acknowledgement, and then knocked only if something stood. The node believed its saved renewals, so it asked nobody.

The 3 s had a second cause, which the first fix left: a stop of 17 s still failed. The renewals ran out just after the start, so the node waited for more, with the neighbour's new session parked beside it.

**Fix.** A sender goes on knocking for two hold times after it gives a session up, which is as long as its renewals can last. A waiting node counts a link as settled once a new session has come on it.

**Tests.** `proto/src/recorder/tests/saved_renewals.rs` demands that the route is gone 2.5 s after the return, and 18.1 s after the stop.

**Cost.** Up to 24 unsigned knocks to a peer that is gone.
