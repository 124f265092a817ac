# `effects` of one origination ran out of time in its trials

**Found by** the history checker on 10 nodes, seeds 7310033, 7310063 and 7310088. The question took up to 80 s, of which 83% was in `Trials::differences`.

**Cause.** The window ended while withdrawals were on their way. A stale belief is pinned for as long as its sender gives nothing (`Pin::While`). Without the origin, it came round a loop and made its sender give something,
which ended the pin, and so on for ever. The search for shortest paths releases such a pin, but `effects` runs all tables, and so uses the general model. That went on to its limit of 33 million rows, in each try at the verdict.

**Fix.** The general model releases a pin that has begun to hold 64 times before it has settled. That also covers the trials of `why` and `why-not` under users' own loops.

**What failed.** The first guess was a hunt, and [the patch](effects-ran-out-in-its-trials.patch) kept the trial's result between tries. A staged mesh never showed it, nor did 1,500 random fleets with cut links.
A saved answer from a rerun of 7310088 did, and then random orders of delivery with two origins.

**Test.** `the_trial_of_an_origin_settles_beside_withdrawals_in_flight`. One verdict on that saved proof took 4.4 s, and now takes 0.1 s.
One rerun each of 7310033 and 7310063 on the old build had no slow answer, so it is not shown that they had this cause.

**Cost.** One lookup for each delivery to a node that has pins.
