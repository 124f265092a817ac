# A branch that was set aside hid the sealed log's past

**Found by** an earlier test of restores, and listed as a known issue. After two restores, the owner's own disk returned late. A `get` about a sealed write was empty, beside its gap. Release 0.4.0 showed it.

**Cause.** The plan lists a left branch [from where it began](a-left-branch-hid-the-sealed-past.md), which it learns from that branch's restarts. For blocks that were set aside, a keeper reported the restarts of its stored branch instead.

**Fix.** It reads them from the labels that are aside.

**Test.** `a_branch_that_its_owner_has_set_aside_is_not_read_for_the_time_before_it_began`. The same faults, with other pauses, hid the write before.

**Cost.** One more pass over those labels in a survey.
