# A key that ended between a restore and `recover` cost confirmed writes

**Found by** the test of sequences, in about one of twenty sequences of three steps that begin with a restore.

**How it showed.** The notaries were restored, and a node was then rotated, retired or rebuilt. With its default flags, `recover` cut that log at the backup, although a witness had the rest.
In `21 expire:4 restore-notaries:7 rebuild:7 rotate:6 recover-forgetting:6 damage:7`, the cut log was then damaged and given up whole, after which `--trust-tail` could no longer attach the tail.

**Cause.** A signature under an ended key proves nothing. Only a seal shows that the blocks are no thief's, and a witness that was no notary saved only its own row.
An earlier entry called the two histories the same bytes. They were, but only because the witness had not been given the proof.

**Fix.** With a node's own row, a notary sends the rows of the logs that it witnesses in that seal (`seal/src/witnessed.rs`). They share its certificate, so the node checks only hashes.
It saves the last row of each log's last three incarnations, and `recover` asks for them. A replaced witness keeps the last row that its copy reaches. That goes for notaries too, whose tables move on.

| rejected | why |
|---|---|
| Refuse roster changes while a recovery is due | Nobody knows that it is due while the newer disks are down, and a stolen key must end at once. |
| The owner sends its row to its witnesses | It has another certificate, which costs 265 signatures to check on 2,400 nodes. And the owner may be the thief. |
| Believe more witnesses than may lie | That is 121 on 2,400 nodes. |

**Tests.** `a_key_that_ends_between_a_restore_and_its_recovery_costs_no_write`, which was a known issue, and `a_witness_has_the_proof_of_the_blocks_that_it_took_while_it_was_replaced`. Both failed before.
The random runs and four scenes in `sim/losses` no longer use `--trust-tail`.

**Cost.** By estimate 2 KB more for each seal that a node sees, sent and saved, and one pass over the table at the notary. Release 0.4.0 drops the message.

**What is left.** If the notaries and all three witnesses lose their disks, and the blocks survive elsewhere, no disk has the seal. That still takes `--trust-tail`.
Blocks that a witness took after the last row that named it [get a proof of their own](a-replaced-witness-had-no-proof.md).
