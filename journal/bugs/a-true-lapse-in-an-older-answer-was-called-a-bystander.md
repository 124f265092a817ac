# A true lapse in an older answer was called a bystander

**How it showed.** An independent test of mixed releases found it (`lease_answers_across_releases`). 0.6.0 saved a `why` of a lost quorum, and rightly named the
heartbeat that had run out. `inquest check` gave REVISED, "causes, of which one made no difference".

**Cause.** The causes of an older file are tested by undoing them. To undo a last renewal does not save a lease, so it always fails. Today's search tests a lapse
otherwise, and a cause that it names is excused. But that search now reads pages which the old proof lacks, so it did not come to the heartbeat.

**Fix.** If today's search could not finish, a cause that the file says has run out is not refuted by undoing it. The file is VALID, with that cause UNTESTED.

**Test.** `a_lapse_that_todays_search_has_no_pages_for_is_untested_and_no_bystander`, on the file that showed it.

**Cost.** An older file that wrongly calls a cause a lapse, and lacks those pages, is no longer REVISED for it. That cause is shown as untested, and without the claim that it ran out.
