# A quarantined node's row needed a keeper's proof

**How it showed.** The developer who made keepers [save the last row](quarantined-row-never-returned.md) took that file from all of them, as if they had been down during the quarantine. After a restore of the
notaries, the node's confirmed writes stayed out of the seal, although its witnesses had the blocks.

**Cause.** Only the quarantined key said that those blocks had been sealed.

**Fix.** The roster version that takes a node out already noted how far its log was sealed. It now notes the hash of that head too, so the root key vouches for it. A keeper that has no certified row offers that head,
and notaries take it. A certified row still goes first, and can follow later.

The version is signed a second or two before the exclusion is sealed, and writes can be confirmed in between. That was why this option had been rejected. So a witness with later blocks first publishes its heads,
which makes their time a gap. A spare's heads do not count, so it offers the noted head only if its copy ends there.

**Tests.** `so_does_a_quarantined_node_if_no_keeper_saved_that_row` and the next in `crates/lab/src/sim/losses/notaries.rs`, and `a_quarantined_node_gets_back_the_head_that_the_roster_noted` on real processes.
The first replaces a test whose quarantine noted nothing, which is the case below.

**Cost.** 65 bytes in the roster for each node that is taken out. A witness that missed the exclusion makes a gap of its later blocks even if they were never confirmed.

## What no design can tell

Blocks beyond the noted head stay out of the seal. That is all of them since the backup if the quarantine was signed offline, or after the restore.

1. The node confirms a write, and is quarantined. The notaries and two witnesses are restored, and the third witness missed the exclusion.
2. The node confirms nothing after the noted head. After the same restore, a thief of its key signs such a block, and a lying witness shows it.

Every other node has the same disk and hears the same in both. To seal the block in the second would let a key that was thrown out rewrite the past. So it is a gap in both, until the node is readmitted on its own disk.
