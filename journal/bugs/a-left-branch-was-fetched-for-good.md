# Keepers fetched one block of a left branch again and again

**Found by** the test of sequences: `9100669 compact:6 damage:4 quarantine:5 backup-one:4 restore-all:4`. Three witnesses stayed at 503.

**Cause.** All that the branch needed was damaged in every copy. A keeper fetched the block before it, expired that as needless, and so began its search anew.

**Fix.** The last block of such a copy stays.

**Test.** `keepers_get_ready_although_all_that_a_left_branch_needs_is_damaged`, whose sequence failed before. **Cost.** One block.
