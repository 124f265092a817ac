# The exclusion of the last origin, behind an older withdrawal

**Symptom.** A prefix had moved from one origin to another, which was then quarantined. `why-not` named only the first origin's old withdrawal, complete and verified.

**Cause.** Once a withdrawn origin explains a lost route, cures that need a link to a silent or excluded node are left out, since that node may have had nothing to offer.

**Fix.** If the exclusion is what ended the route, and the excluded node's log ends with that input standing, the reset comes first. The older withdrawal stays, since it is a cure too.

**Tests.** `an_older_withdrawal_does_not_hide_the_exclusion_of_the_last_origin`, and `the_exclusion_of_a_node_on_the_way_is_no_cause_once_the_origin_has_withdrawn`.

**Cost.** Such an answer reads the excluded node's log, and is partial if nobody serves it.

**Not covered.** If the excluded node only passed the route on from an origin that still stands behind it, the older withdrawal is still the only cause.
