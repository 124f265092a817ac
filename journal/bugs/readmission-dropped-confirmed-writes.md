# A readmitted node dropped confirmed writes that a witness had

**How it showed.** An independent tester of the fixes quarantined a node, wiped its disk, and restored all other nodes but one witness from a backup. If `readmit` came before the node's row was back, or before the
restore, the node went on from the restored row. Its confirmed writes since the backup were gone for good, with no `accept-loss`.

**Cause.** Keepers [give back a row](quarantined-row-without-a-keepers-proof.md) only while its node is out. The starting node ignored every tail under a quarantined key, even the part that was proven to have been sealed.

**Fix.** The starting node asks each keeper of such a tail for the last row that it saved, and for the head that the roster noted. It checks the certificate or the root key's note, and goes on from the later head.
It waits for an operator in two cases: it cannot get a head that was sealed, or a keeper has later blocks from the time of lost seals and no row shows where the log ended. A guard in `readmit` would not
do, since the command may come before the restore, or be signed offline.

A keeper that the restored row does not name can start after the node has gone on. It then shows the same proofs unasked, and the node writes again what was confirmed up to that head.

The tester's case did not show with `rotate`, since a starting node takes a tail under a rotated key once a rollback is proven. A retired node never starts a log again.

**Tests.** `crates/lab/src/sim/losses/readmission.rs`, and the tester's script on 12 processes.

**Cost.** Two new messages between owners and witnesses. A readmitted node on an empty disk waits up to 4 s for the proof of a rollback if a keeper has blocks beyond its row. After a restore to before a quarantine, it can
need `accept-loss`.
