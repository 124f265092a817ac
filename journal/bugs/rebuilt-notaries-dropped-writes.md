# Notaries that were rebuilt with new keys dropped confirmed writes

**How it showed.** An independent tester of operations restored the notaries from a backup, and gave three or more of them new keys, since a data folder holds none. Their witnesses ran on with every block.
Each rotated node went on from its backup. Complete answers lacked its writes, and `status` listed no loss.

**Cause.** A node takes a tail under its former key only once a rollback is proven. The running nodes each had a proof, but nobody else believed it, since too many of its signers had new keys.

**Fix.** Such a proof counts [once more nodes than may lie have shown it](empty-disks-forgot-a-rollback.md), whether or not they are notaries, and each tells up to 32 notaries. A starting node also asks the keepers of such a tail for their proofs.
If it is shown one by too few, it waits until more do, or for `accept-loss`.

**Tests.** `crates/lab/src/sim/losses/rebuilt.rs`, and the tester's script on 12 processes.

**Cost.** A lying keeper and the thieves of a quorum's former keys can make a rotated node wait for an operator.

**What is left.** If no more nodes than may lie kept their disks, a node whose witnesses were restored too admits no gap (`known_issue_lost_writes_are_a_gap_if_only_one_node_has_kept_its_disk`). Thieves of the former keys could show the same proof.
