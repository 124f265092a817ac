# Open: saved renewals keep a withdrawn last route

**How it shows.** An independent tester of the fixes set a hold time of 20 s and stopped a node. Its neighbour withdrew the only route that it sent there. The node was back after 43 s, and held the route for 16 s more, in 2 of 2 runs.
With the default hold time it is about 3 s. It ends three hold times after the stop, and answers stay true: `why` shows the withdrawal as `PENDING`. If a second route stands, the neighbour reopens the session at once.

**Cause.** The neighbour gives the session up after two hold times without an acknowledgement. `Sender::knock` then knocks only if something stands, and nothing does. The node believes its saved renewals, so it asks nobody and waits for them to run out.

**Fix to try.** Knock and reopen while renewals that were signed ahead have not run out. Or let a node that recalls renewals ask each such peer once. Neither was tried.

**Why the fix that caused it stays.** [The older bug](overlapping-restarts.md) was worse: ordinary overlapping restarts reset a healthy link and dropped all its routes. This one needs a stop of over two hold times, and ends by itself.

**Test.** `known_issue_so_does_the_last_route` in `proto/src/recorder/tests/saved_renewals.rs`. The test before it has a second route, and passes.
In memory, with the default hold time and stops of 13 to 17.5 s, the reset was dated 17.5 s after the stop, and logged up to 3.1 s later than that.
