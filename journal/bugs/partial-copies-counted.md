# Partial copies counted as copies

**How it showed.** Four disks were replaced one at a time, each after `/ready`, `status` and `inquest_missing_copies` were healthy. Sealed history was lost.

**Cause.** All three needed only the blocks since the last snapshot. A witness that had once given up on a gap also called its copy
complete all through the next pass.

**Fix.** The metric and the new `COPIES` line count only whole copies. After a start, `/ready` waits until the node holds its own log
whole, and each log for which it is among the first three in line, also that of a node that is gone. It stops waiting for a log that
nobody offers within a minute. `/ready` does not depend on other nodes' copies, or one restart would take its neighbours out of service.

**Tests.** `a_copy_counts_only_once_it_is_whole`, `an_emptied_keeper_of_a_dead_owner_says_that_it_lacks_that_log`, `status_lists_a_log_that_is_short_of_whole_copies`.

**Cost.** `/ready` comes a second or two later after a restart, and after the whole backfill on an empty disk.
