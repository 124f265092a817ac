# The archive had no proof that its blocks were sealed

**Found by** [sequences with an archive](../runs/sequences-with-an-archive.md), in 9 of 300.

**How it showed.** A log's keepers and the notaries lost their disks, and its owner's key was replaced or retired. The archive had the sealed blocks. Yet their writes stayed a gap until `recover --trust-tail`, which would also accept a thief's.

**Cause.** A former key proves nothing, and the seals that did were only on the lost disks.

**Fix.** An uploader adds the owner's row in a seal to the catalog, with the pages that lead from that row to the file. A witness checks and saves both when it takes the blocks back, and shows them to `recover` like any other row.
If the branch turns up after the recovery, the witness shows the proof to the owner, which restores the writes by itself.

**Tests.** `an_archived_write_under_a_former_key_returns_without_trust` and `an_archived_branch_that_turns_up_after_its_key_has_ended_returns`.

**Cost.** One excerpt and a few pages for each file of 4,096 blocks. Files that 0.6.0 has uploaded have no proof.
