# Expired blocks of a stopped node counted as a hole

**How it showed.** An independent tester of [a fix](old-blocks-were-given-up-in-silence.md) let a stopped node's oldest file expire, and then gave its log a new keeper. `status` listed the log under `COPIES` for good. No release had this bug.

**Cause.** A keeper ages a missing block from the log's last head, which stands still. Blocks expire by the seal's time.

**Fix.** `status` excuses a hole that is past the retention under its seal.

**Test.** `a_whole_copy_may_lack_only_what_has_expired_or_is_admitted` covers the rule. The whole case takes seven minutes on real processes, and is not in CI.

**Cost.** None.
