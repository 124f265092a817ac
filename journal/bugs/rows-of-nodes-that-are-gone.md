# A restore lost the rows of dead and retired nodes

**How it showed.** After a restore of the notaries, `find` denied the confirmed write of a node that was retired since the backup. If all
notaries started empty, a dead node had no row at all. Its witnesses held the whole log.

**Cause.** Only a node itself offered its head, and notaries took none from a retired one.

**Fix.** Once a rollback is proven, each keeper of a log whose owner is silent offers its last head, if the row is from before the lost seal.
Notaries wait 5 s, and pass on the head that was closed last, since a keeper may hold an abandoned branch. They vote for a retired node's
head only in that case, only if the node was active during the lost seals, and never under a key that was quarantined or replaced.
A row that has come back in this way may name no holders, so a starting node then hears the first three in its line.

Liars gain little: a lying notary could always forward any signed head of an active node.

**What failed.** Restoring the row from a certified lost seal was the first plan. But a witness sees a whole seal only every ten minutes, so it has none for a node that dies with the notaries.

**Tests.** `a_dead_node_gets_its_row_back_from_a_witness` and the next two, in `crates/lab/src/sim/losses/notaries.rs`. `losses/mixes.rs` draws
old and empty disks anywhere, with restarts, rotation, retirement and expiry.

**Cost.** The row is back about 12 s after the rollback is known. Until then the node is a gap. Its last unconfirmed writes can be sealed with the rest.

**What is left.** A liar that runs can get another log sealed before its witnesses act. That is just what a correct node does that was restored
with its witnesses. That time [is then a gap](liar-replaced-its-past.md).
