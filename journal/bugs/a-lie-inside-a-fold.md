# A lie inside a folded hunt

**Found by** a review of the smaller answers of 0.4.0. A neighbour kept its sends back during a hunt, and `why` read its log and named nobody.

**Cause.** A fold replays the asked node's key, and holds its beliefs against the senders' logs. Nothing checked those sends themselves.

**Fix.** Each sender's key is replayed for the folded time, on that log alone (`LogQuery::OffenceIn`). Its peers are not read. To unfold the hunt took 41 MB in place of 6.

A `why-not` in a large fleet still checks the nodes upstream only at the window's end, so a false belief there that has gone by then is not met. That answer is true.

**Test.** `a_lie_in_the_middle_of_a_folded_hunt_names_its_liar`, which was a known issue.

**Cost.** One replay at each neighbour that took part in the hunt, and one more round trip. No further log.
