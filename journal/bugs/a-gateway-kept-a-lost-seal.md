# A gateway kept a seal that the notaries had lost

**Found by** an independent test of the gateway. Between a restore and `recover`, a direct question about a time before the backup was complete, and a gateway that had run through the restore gave only a gap.

**Cause.** An asker never went back to an earlier seal, and no node had the heads of the one that it knew.

**Fix.** While no newer seal comes, it already asks for one of any height every 5 s. If no notary then offers the known one, and more of them have halted than may lie, it takes the best that they offer, and drops later pinned ones.
Without the halts, notaries that merely lag could have turned its horizon back.

**Test.** `a_gateway_that_ran_through_a_restore_answers_about_the_time_before_the_backup`. The tester's script failed on the old code.

**Cost.** Up to 16 small requests every 5 s, while all notaries in reach are behind the asker.
