# The trials of a lost selection ran out before they came to the filter

**How it showed.** The README listed it, from the author of those trials, and no test showed a missed cause. Now one does: a filter on neither path keeps a better offer from the loser, and 25 links then change their costs.
With the limit on the trials lowered, the filter was not named.

**Cause.** Changes were tried newest first, and links change far more often than anything else.

**Fix.** What the search proposed is tried first, with every change whose key names the subject of the question, such as an origin or a filter for that prefix (`try_each_alone` in `verdict/absences/trials/selections.rs`).

**Tests.** `a_filter_on_neither_path_is_tried_before_newer_changes_of_links` in `crates/check/tests/lies/reasons/selections.rs`. `Walk::trying_at_most` lowers the limit, since to reach the real one takes minutes.

**Cost.** None: the same trials run in another order.

**Still open.** A change of a link on neither path can be left untried behind newer ones: `known_issue_a_cut_on_neither_path_is_missed_behind_too_many_newer_changes`. Any link can bear on the route,
so under any limit some story leaves the cause untried. Undoing changes in groups would reach further but prove nothing, since one change of a group can mask another; it was not built.
The real limit held 7,200 changes on 2,400 nodes.
