# A trail ended at a confederation's border

**Found by** an independent test of the tap's fixes. 0.6.0 did not have it.

**How it showed.** What a confederation sent to the outside was `UNEXPLAINED` (`trail_ends_at_a_confederations_border`).

**Cause.** [The members are in the path now](tap-misread-messages.md), and the daemon strips them at the border.

**Fix.** The tap logs each AS that a best path has in a confederation's segment as `member`. Four rules take that many members from the front of a path. A rule for any suffix would link the wrong version in plain networks,
and a new function would make the rules unreadable for nodes of 0.6.0.

**Tests.** `a_trail_leaves_a_confederation_by_its_members_alone`, and `a_member_is_logged_with_the_first_best_path_that_has_it`.

**Cost.** It needs the new `bgp.rules`. A path through over five members, and a path that ADD-PATH relays there, stay unexplained. A `member` is never dropped.
