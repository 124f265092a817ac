# A readmission after a restore looked like a replaced past

**How it showed.** An independent tester of the fixes quarantined a node whose witnesses had an unsealed block, and restored the fleet from a later backup. `changes` about that time stayed complete.
Once the node was readmitted on an empty disk, it had the permanent gap `its sealed log lacks blocks that it had signed before the notaries were restored`. Nothing sealed was lost.

**Cause.** At a rollback a witness holds the owner to every block of its copy that had closed by the lost seal. It published nothing while the owner was out, but kept waiting for the unsealed block.
The readmitted node went on without it.

**Fix.** If the owner was excluded in every version from the last row that the witness saved to the lost seal, the witness holds it to that row and no more.

**Test.** `what_a_quarantined_node_never_sealed_is_no_gap_once_it_is_back` in `crates/lab/src/sim/losses/replaced.rs`.

**Cost.** None.

**Not chosen.** To stop waiting once the last row is final misses a witness that is down until after the readmission. It would also trust a row from an earlier quarantine.

**What is left.** A witness that is itself restored to before the quarantine has no last row. It cannot tell its unsealed blocks from confirmed ones, so they are a gap.
