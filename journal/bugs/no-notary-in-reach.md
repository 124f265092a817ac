# A sealed time was refused with no notary in reach

**How it showed.** An independent tester of the core killed all seven notaries of 16 nodes. A `get` about a sealed time exited 1, although the node and two witnesses ran.

**Cause.** An asker fetched seals only from notaries.

**Fix.** If it has none at all, it asks up to 64 other nodes for one that covers the question. That seal is not kept as the newest, so `status`, the roster commands and questions about the present never rest on it.

**Tests.** `deploy/no_notaries.rs`, on real processes.

**Cost.** Such a question waits a second for each request, since the other nodes first try to get a newer seal. A refusal comes up to 2 s later.

**What stays.** An idle node fetches a whole seal every ten minutes, so later times are still refused. The tester's own case, 8 s after the write, is one. A node's certified row proves its own log,
but not the horizon or who else may have sent it something. To send every table to every node would cost the square of the fleet's size each second. `known_issue_a_time_that_only_notaries_have_a_seal_of_is_answered` shows it.

That test's case cannot be mended. Its one running node was down while the time was sealed, so it has the same disk whether the notaries died just before that seal or just after. The first must be refused, and the second answered.
Where the node was running, its row's header would prove the horizon. But a seal is checked as a whole table, and any row that nobody in reach has may hold a loss or a sender's notes. A seal of some rows, with all others as gaps, was not built.
