# A retention that was raised offline made expired blocks count as missing

**Found by** an independent test of the operator's tools. It was a regression of the one meaning of "whole": every log with expired blocks was under `COPIES`.

**Cause.** What had expired before a raise is not owed. The raise was dated only by the log ends that its version notes, and one that is signed with no node in reach notes none.

**Fix.** It is then dated by the log's first block under that version. A refill had a rule of its own for what has expired, so it also waited for those blocks while any keeper was down. It now uses the same one.

**Test.** `a_retention_that_is_raised_offline_makes_no_expired_block_owed`. The tester's script failed before the fix.

**Cost.** A binary search over labels, only in a copy with a hole. A log that ended before the raise is dated by its end, so what expired after that still counts until its loss is accepted.
