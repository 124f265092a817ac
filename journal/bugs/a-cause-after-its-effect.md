# A cause after its effect

**Found by** an independent test with leases.

**How it showed.** `why leader()` named as its first cause a heartbeat from 2 s after the change. Over a window it named one from near the end.

**Cause.** Trials ask what the value needs at the end of their period. The clock has gone on by then, so the value needs the later heartbeats.

**Fix.** A change after the burst stays a root cause only if it took the place of an undone cause: one that the value needed when it came, and does not at the end. Other needed changes become plain vertices, and the causes are those of the moment of the change (`trial/upkeep.rs`).

**Wrong guesses.**

- "Keep a late change if the old value would come back without it." A lease that appeared would go without its later heartbeats, so those would stay.
- The first version also dropped a cause that was undone and made again within one tick, which the asked node never hears of. Eight older tests failed. A late change that moved the value in its own time now counts as part of the burst.

**The same mistake elsewhere.** Of a key's changes early in a window, only the last eight were weighed, in silence. So for a counter, a later value than the decisive one was named. Now each distinct value is weighed, up to a shared 1,024, and a cause at that edge has a `LIMIT` line.

**Tests.** `a_heartbeat_is_no_cause_of_an_earlier_change` and `the_cause_in_a_window_is_the_first_of_many_values_that_would_do`. The judge of random rules had demanded the late heartbeat. It now forbids it as a cause and demands it as a vertex: 9 wrong answers in 3,004 questions before the fix.

**Cost.** A few more trials for each changed key, only where a late change would have been named.
