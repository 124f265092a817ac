# A complete `why` gained vertices once a cut-off neighbour was sealed again

**How it showed.** `leads_hold_still` of `tools/history` failed once in 300 cases, in a developer's run with partitions. Asked during a cut, the answer had seven vertices.
Asked after it, it also had a send that the cut-off neighbour had not taken. Both were complete.

**Cause.** A rerun follows a neighbour without a session if that neighbour was running. One that is cut off runs, but is not sealed, so until it is back it looks dead.

**Fix.** The receiver's own log decides. If it reset the neighbour for a silence that began before the period, the neighbour counts as down, then and later.
A silence that began later was a gap already. The first suspect, the new search for leads, had no part in it.

**Tests.** `a_neighbour_that_was_cut_off_counts_as_one_that_was_down`.

**Later.** The search went back only ten minutes, and a neighbour that had never sent anything had no reset at all. Both still changed complete answers.

- The search now asks the index for the link's last record, and so reads no heartbeats. It stops at the neighbour's last acknowledgement.
- A neighbour that the node has not given up is asked, and is a gap with `retry` until it is sealed. Treating it as down would hide a filter there.
- A session on which nothing stood runs out with the same kind of reset. That no longer counts as down, or an idle neighbour would be left out for the whole lookback.
- A first version asked every neighbour of the region's edge, which made a gap of a dead node that no run follows.

**Cost.** A key that is gone costs one run of the index for each snapshot. So the search ends after 256 snapshots, which is four hours on a busy node and the whole lookback on a quiet one.
An older reset counts as none, which gives the gap and never another complete answer. A `why` on three nodes, with a neighbour that never spoke, moved 5.8 KB
after 10 blocks, 71.9 KB after 1,000 and 72.4 KB after 4,000, in logs that take snapshots as often as they can (`the_search_for_a_silent_neighbour_does_not_grow_with_the_log`).
