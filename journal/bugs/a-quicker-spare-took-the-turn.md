# A quicker spare took the turn of the next in line

**Found by** random outages in memory, two nodes at a time, with messages delayed by up to 150 ms. A log got a seventh copy although three of its keepers ran throughout.

**Cause.** An owner gave the next in line 200 ms to answer, which is less than such a round trip. So each outage could choose another spare, and an owner that restarts forgets the last ones.

**Fix.** It waits 400 ms. On 40 fresh seeds, 16 had a seventh copy before, and none has now. Our first guess was the growing pause before a dismissed witness is asked again.
Asking those at once changed nothing, and was dropped.

**Test.** `outages_of_two_nodes_at_a_time_leave_at_most_six_copies`, which was expected to fail before.

**Cost.** A replacement takes 200 ms longer if the next in line is down too. Round trips of over 400 ms can still do this.

The three other known seventh copies need three witnesses that are silent or full together. [No design avoids those](needless-seventh-copies.md#why-six-cannot-always-hold) and still confirms writes on three witnesses.
