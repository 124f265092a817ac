# A quarantined node's row never returned

**How it showed.** After a restore of the notaries, the confirmed writes of a node that was quarantined since the backup stayed out of the seal, although three
witnesses held them. A retired node's row did return, but with its unconfirmed writes, which changed complete answers.

**Cause.** A keeper could offer only a head under the owner's signature. That does not show what was sealed, and a quarantined key may be a thief's.

**Fix.** Once a seal excludes an owner, each keeper saves that row with its certificate. After a rollback it offers both. Notaries then vote for that head, and for no other.
The proof travels ahead of the head to the leader, and from the leader to all. That [was not enough](last-row-stopped-the-seals.md) against liars.

| option | why not |
|---|---|
| Take any signed head, as for a retired node | A thief and one lying keeper could rewrite the past. |
| Note the head in the roster | The version is signed before the exclusion is sealed, so it would drop the last confirmed writes. |

**Test.** `an_excluded_node_gets_back_the_very_row_that_was_sealed_last`, in the simulator.

**Cost.** A keeper fetches a seal once a second until it has the exclusion, and writes one small file.

**What is left.** If no keeper that kept its disk saw such a seal, a quarantined node gets [the head that the roster noted](quarantined-row-without-a-keepers-proof.md), and a retired one gets its keepers' last head.
