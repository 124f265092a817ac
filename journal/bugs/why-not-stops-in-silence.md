# A why-not stopped searching, and did not say so

A cut link was forgotten after four snapshots, and only `not_originated` showed `searched_from`. The search also stopped at 64 changes of a
table, and did not cover a long window. A job that had been cleared away "was not found", since names were looked up at the window's end alone.

Every search now covers the window, and any stop shows as `searched_from`. Once the thing is found beyond reach, the nodes that lack it search
256 snapshots for a cut. Searching that far at every node of every question would move gigabytes in a busy fleet. A name that does not stand is
looked for among the changes of the window and of the last ten minutes.

Tests: `a_search_for_a_cut_link_goes_on_and_says_where_it_stopped`, `removals.rs`, and `a_job_that_was_cleared_away_is_still_found`.
