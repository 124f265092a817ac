# A complete `why` gained vertices once a cut-off neighbour was sealed again

**How it showed.** `leads_hold_still` of `tools/history` failed once in 300 cases, in a developer's run with partitions. Asked during a cut, the answer had seven vertices.
Asked after it, it also had a send that the cut-off neighbour had not taken. Both were complete.

**Cause.** A rerun follows a neighbour without a session if that neighbour was running. One that is cut off runs, but is not sealed, so until it is back it looks dead.

**Fix.** The receiver's own log decides. If it reset the neighbour for a silence that began before the period, the neighbour counts as down, then and later.
A silence that began later was a gap already. The first suspect, the new search for leads, had no part in it.

**Tests.** `a_neighbour_that_was_cut_off_counts_as_one_that_was_down`.

**Cost.** One more search of the receiver's log for each such neighbour. It goes back ten minutes, so a longer cut still shows the bug
(`known_issue_so_does_one_that_was_cut_off_for_over_ten_minutes`), and so does a neighbour that had never sent the node anything. A search of the whole lookback would read an entry for every heartbeat.
