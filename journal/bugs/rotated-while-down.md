# A node that was rotated while it was down

**How it showed.** It built on unsealed blocks under its old key that a lying witness showed it.

**Cause.** It could not tell them from confirmed writes that its disk and the notaries had both lost.

**Fix.** Such a loss has a proof: two seals that no one history has. The node takes a tail under a former key only if a seal that is later than its row is proven lost, or it has no row to go by.
Before it leaves one out, it waits for the rotation to be sealed, so that an old seal cuts nothing, and then 4 s for a proof.

**Tests.** `nor_by_a_node_that_was_down_for_its_rotation`, and the two after it in `proto/tests/copies/liars.rs`.

**Cost.** Such a start takes 4 s more if a witness has unsealed blocks that the disk lacks. Those were not confirmed, and are dropped. In the first roster format, [an operator decides](rotation-during-an-upgrade.md).

**What is left.** After a proven rollback the two cases do look the same, and the tail is taken. If the proof comes over 4 s late, the writes are lost, and the node admits the gap.
