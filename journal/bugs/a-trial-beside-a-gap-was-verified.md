# A partial `why-not` verified what only a trial beside a gap had found

**How it showed.** In simulator seed 2300010946, a `why-not` with one log out of reach verified absences that the complete answer lacks.

**Cause.** A trial holds the sends of an unread node fixed. So it can find a cure that is none, or come to a real one by another path. The vertices on that path were linked to the question like any others.

**Fix.** Beside a gap that asking again may fill, the edges that trials add link nothing. Their vertices are `unverified`, and the cause is a lead.

**Tests.** `a_cure_that_was_tried_without_some_log_is_only_a_lead`, and the seed.

**Cost.** Such a cause is a lead beside any gap of that kind, even one that the trials did not need. Complete answers do not change.

**What failed.** Twelve stories under each of seven sets of rules, with each log withheld in turn, did not show it. Nor did cures that the search itself proposes.
