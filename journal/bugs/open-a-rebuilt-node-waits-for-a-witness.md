# Open: a node with an empty disk and a new key waits for a silent witness

**Who found it.** An independent test of restarts.

**How it shows.** A dead node is rebuilt and rotated while one of its witnesses is down. It waits until that witness is started, retired or quarantined.

**Cause.** To [go on without a witness](../decisions/a-restart-beside-a-silent-witness.md), an empty disk needs the milestone that the node left with the others. That is signed with the former key, and is refused.

**Why it stays.** Take a fleet whose notaries were restored and sealed on, while the silent witness has the only copy of a confirmed write. A thief of the former key signs a milestone with a recent seal and the short head,
and a lying witness hands it over. The notaries truly answer that they have voted for nothing longer since. The node sees a valid milestone and enough answers, as in the harmless case, and would lose the write.

To take a milestone that more nodes give back than may lie would help only below 40 nodes, and fails if the thief left it with them before the rotation. The head that the rotation notes may itself be from after the rollback.
We built neither, since a confirmed write comes before a quick start.

**Test.** `known_issue_a_node_with_an_empty_disk_and_a_new_key_starts_beside_a_silent_witness`.
