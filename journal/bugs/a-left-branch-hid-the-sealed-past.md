# A left branch hid the sealed log's past

**Found by** an independent test of restores. The fleet ran on empty disks for 4 s before the backup was put back. After `recover`, a `get` about a time before the backup was empty, beside its gap. Release 0.4.0 showed the write.

**Cause.** `get` reads a left branch for all time since the fork. But if that branch is the later history, it has nothing until it began, and the sealed log has the writes of that time.

**Fix.** The plan lists a branch from where the sealed log stopped before the branch began. If the two overlap, as with clocks behind, it is still listed from the fork: `history` can read the sealed log, and only `get` the branch.

**Test.** `a_left_branch_is_not_read_for_the_time_before_it_began`. **Cost.** None.
