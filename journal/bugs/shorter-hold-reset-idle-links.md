# Lowering the hold time reset healthy links

**How it showed.** An independent tester of the operator's tools ran `roster hold 60`, and `roster hold 6` 14 s later. Up to seven links of six healthy nodes were reset as `Silent`, and routes flapped.

**Cause.** An idle link's last heartbeat can be older than the new hold time. The node did wait for renewals, but log time was already past that expiry, so its next tick logged the reset.
The earlier test had lowered the hold time just after a heartbeat.

**Fix.** A node starts to wait for renewals as it learns of the shorter hold time. Meanwhile its log stays under the old version, an active peer's beliefs stand for that version's hold time, and it asks for renewals under that version.

**Test.** `a_shorter_hold_time_resets_only_a_cut_link_at_any_point_between_heartbeats`, in memory. It audits each log.
A tester suspected that a heartbeat older than one answer's renewals reach would still cause a reset. `a_far_shorter_hold_time_resets_no_idle_link` goes from 600 s and 3,600 s to 3 s, and shows none.

**Cost.** After the hold time is lowered, a node with a dead neighbour logs nothing for up to 3 s.

**What failed.** To spare every expiry that log time had reached. That also kept an excluded peer's beliefs, and an existing test convicted the node as `overheld`.

The next version moved the log on at once, and logged a dead neighbour's reset after that. A second tester found that the checker then saw an overdue belief, and left a correct node unverified for good. The test now looks for that too.

**What stays.** In the first roster format nobody renews under an earlier version, so idle links can still be reset there. `roster hold` moves an upgraded fleet to the second.

An independent tester of the fixes lowered the hold time from 60 s to 6 s while a node was in a planned stop, and its neighbours reset its links. Its renewals were signed 40 s apart, and no longer joined up.
Renewals around a planned stop now begin at the stop, 2 s apart, and each later step is half the time so far. So they last for two hold times under any hold time from 3 s up. That is 6 signatures a link in place of 3, and 17 at the longest hold time.
Even steps of 2 s would have needed 600. From 60 s to 3 s the link was still reset, as `Reopened`: the restarted node read back only two of the new hold times of its log, and its peer's last heartbeat was older.
Test: `a_shorter_hold_time_resets_no_link_of_a_node_in_a_planned_stop`.
