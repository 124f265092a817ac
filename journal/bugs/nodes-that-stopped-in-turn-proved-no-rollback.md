# Nodes that stopped in turn proved no rollback

**How it showed.** An independent tester of [the fix for new keys](new-keys-erased-a-rollback.md) shut 12 nodes down 1.5 s apart, restored the notaries and gave them new keys. Three to five correct nodes had newer disks. Yet a complete answer lacked a confirmed write, or all seven notaries waited for an operator while their witnesses held the blocks. With all nodes killed at one instant, neither happened.

**Cause.** `Rollback::implies` asked for the very same lost seal. Each node's proof has the last seal that it saw, so each had one backer. `is_backed` in `canvassing.rs` compares seals in the same way, which the tester showed with empty notary disks and retired founders.

**Fix.** A proof also backs one with an earlier lost seal, and the latest seal that enough nodes back is believed. Thieves of former keys could have made the earlier one up. So it must lie between the backup and the backer's seal, show about the same backup, and have no later horizon or roster version.

**Tests.** `they_get_their_writes_back_from_witnesses_that_stopped_in_turn`, in the simulator, and both of the tester's cases on 12 processes. For a liar, `a_proof_backs_no_made_up_seal_that_reaches_beyond_it`.

**A wrong guess.** The first test had a restored node without a seat, and asked it to admit its loss. It fails with the fix too, and also if all nodes stop at one instant. So it shows another bug, and is now `known_issue_a_restored_node_without_a_seat_admits_its_loss`. Such a node probably hears the proof from too few. On real processes, the answer about it had the permanent gap, and `status` did not list it.

**What is left.** `is_backed` is unchanged. Proofs without a row, as after empty disks, still need the same seal. And a proof backs no other whose row in the backup ends earlier than its own, since a liar could otherwise widen the loss. Rows end some milliseconds apart, so a few nodes that stopped in turn can still fail to agree.
