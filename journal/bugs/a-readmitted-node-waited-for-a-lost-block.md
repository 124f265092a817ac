# A readmitted node waited for a block whose loss had been accepted

**Found by** an independent test of the operator's tools, in `readmit_after_a_hole_waits_for_good`. Release 0.6.0 does not have it.

**How it showed.** A block of r-2 was lost in every copy, and the operator ran `accept-loss`. Later r-2 was quarantined, rebuilt and readmitted.
It stayed at "waiting for the disk: page 1 of block N is missing", and its inputs did not return.

**Cause.** A readmitted node checks its index since the last snapshot, in `IndexAudit::passes_last_epoch`. With no snapshot since a loss, that starts at the record which admits the loss.
But it first rebuilt the state just before that record, from the very blocks that had the hole. It also handed that old state to the check for beliefs that have ended, which could then have looked at the wrong key.

**Fix.** The check starts from an empty state there, and reads nothing from before the loss. A log whose header claims a loss that no record admits counts as false, so the node starts from its inputs.
A page that is missing since the loss is still waited for. To take that for a lie would cost a correct node its history whenever a copy is late.

**Test.** `a_readmitted_node_needs_no_block_from_before_its_last_loss_and_still_finds_a_lie` in `proto/src/recorder/tests/readmission.rs`.

**Cost.** None.
