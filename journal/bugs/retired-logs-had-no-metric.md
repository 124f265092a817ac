# No metric counted the copies of a retired log

**How it showed.** An independent test of data loss emptied the three keepers of a retired node's log. `status` listed it, and no alert fired.

**Cause.** Only owners counted copies.

**Fix.** Keepers report `inquest_missing_adopted_copies`, by the rule that answers `status`, and `InquestMissingAdoptedCopies` fires on it. They now judge the retention by the seal's time, so `status` no longer does that for them.

**Tests.** `keepers_count_what_the_log_of_a_retired_owner_lacks`.

**Cost.** A retired node can accept no loss, so the alert stands until its log is past the retention.
