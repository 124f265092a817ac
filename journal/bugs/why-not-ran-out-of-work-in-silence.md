# `why-not` ran out of work in silence

**Found by** a review of the checker's caps. Asked with little work (100, 1,000 and 10,000 rows), the why-nots of 100 random stories gave 60 answers with other facts and no sign of it.

**Cause.** Each caller of a trial had to report that it was cut short. Pairs, long cures, stale choices and parts of the planner took that for "no cure".

**Fix.** The runner notes it, where the work is counted. An answer that has no other limit or gap then gets a `LIMIT` line, so a new caller cannot forget it. None of the 60 is silent now.

**Test.** `a_why_not_whose_trials_run_out_of_work_has_its_causes_or_says_so`.

**Still silent.** A value that is not guessed, and a planner that makes all its attempts in vain beside a block. [The earlier entry](why-not-caps-and-seeds.md) says why.

## Which caps ordinary questions meet

`lab bench cost` on recorded fleets, before this change. None of the why-nots on 90 or 100 nodes had a `LIMIT` line. Of the first 201 on 300 nodes, three had: two for `DOUBTED` (24 changes),
and one for `HISTORIES` (64 inputs). The slowest took 1.6 s of CPU, and were about a hop and a cost. They read 125 to 279 of the logs. They were not profiled, and neither cap was changed.
