# Nodes that stopped in turn proved no rollback

**How it showed.** An independent tester of [the fix for new keys](new-keys-erased-a-rollback.md) shut 12 nodes down 1.5 s apart, restored the notaries and gave them new keys. Three to five correct nodes had newer disks. Yet a complete answer lacked a confirmed write, or all seven notaries waited for an operator while their witnesses held the blocks. With all nodes killed at one instant, neither happened.

**Cause.** `Rollback::implies` asks for the very same lost seal. Each node's proof has the last seal that it saw, so each has one backer. `is_backed` in `canvassing.rs` compares seals in the same way, which the tester showed with empty notary disks and retired founders.

**Test.** `known_issue_lost_writes_are_a_gap_if_the_nodes_with_newer_disks_stopped_in_turn`, in the simulator. The bug is open.
