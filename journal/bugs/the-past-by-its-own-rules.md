# The past was judged by the latest rules

**Found by** an independent test of the operator's tools. A new preference changed the digest of a past `why-not` on 17 nodes. The manual admitted the same of `explain` rules.

**Cause.** `latest_program()` is meant for names and columns, which never change. Ten places took preferences, negations, joins or explanations from it.

**Fix.** Lookups in one log use that log's rules at the record or time in question. What holds for a whole question uses `Graph::rules`: the asked node's at the end of the window.
That includes observed tables, so a better rule now explains an earlier change only in a window that ends after the change of rules.

[The rest](later-rosters-changed-the-past.md) was fixed later.

**Test.** `a_new_preference_changes_no_past_why_not_in_a_large_fleet` and `a_later_change_of_explanations_changes_no_past_answer`.

**Cost.** One more round trip, in a cluster whose rules have ever changed.
