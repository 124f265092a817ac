# A readmitted node that never ran again lost its sealed row

**How it showed.** An independent tester of the fixes quarantined a node, wiped its disk and readmitted it. All other nodes but one witness were restored from a backup, and the node was retired without having run.
Its log ended at the backup, although the witness had its confirmed writes and their certified row.

**Cause.** The [earlier fix](readmission-dropped-confirmed-writes.md) works only in the starting node. Keepers and notaries took a last row or a noted head only if no later roster version had the node as active.
The second exclusion noted no head, since the row was short by then.

**Fix.** Once the node is out again, a keeper with no later block offers the certified row, or else the latest noted head, and the notaries take it if it extends the sealed row. Only that very head is
taken under the replaced key. Unlike a last row, it bars no later head, since the node may have run under its new key. Of two proofs for one head, every notary keeps the one of the later roster version,
so that they agree on whether it is the last.

The tester suggested taking it whatever the node's standing. That was not tried: an active node may be going on from the shorter row, and would find another branch sealed. While it is active and down, those writes are a gap.

**Tests.** `its_saved_row_comes_back_if_it_never_runs_again` and `its_noted_head_comes_back_if_it_never_runs_again` in the simulator, `a_row_from_before_a_readmission_comes_back_and_does_not_grow` among the notaries,
and the tester's script on 12 processes. No test has two proofs for one head, or a second restore after the node has gone on from the shorter row.

**Cost.** No new message or format.
