# Answers were complete while seals were lost

**Found by** an independent test of histories in 0.6.0, as the case `history_answers_are_complete_under_recover`.

**How it showed.** All notaries were put back from a backup, and `status` asked for `inquest recover`. Answers under the backup's seal were complete.

**Cause.** Only a notary that had seen two histories counted as a witness of a rollback. One that waits in vain for a later seal's table, or for sound notaries, did not.
An older seal is a true past, but it lacks the losses that nodes have admitted since, and those can be about its time.

**Fix.** Those two halts count as claims too. As before, it takes more claims than may be lies. The gap now says that the notaries "have lost seals".

**Test.** `a_rollback_makes_answers_partial_by_one_proof_or_more_claims_than_may_be_lies`. It had pinned three waiting notaries as complete, against the manual.
So had `a_gateway_that_ran_through_a_restore_…`, by asking for exit 0. It now demands the tuple, no gap but this one, and the same answer from the gateway.

**Cost.** Answers are partial until the table is found or `recover` has run.
