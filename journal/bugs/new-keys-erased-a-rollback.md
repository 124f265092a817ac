# New keys erased the memory of a rollback

**How it showed.** An independent tester of operations restored a fleet, quarantined a node that had lost a write, and later rotated five other nodes' keys. `status` then listed no loss. After `readmit`, complete answers denied the write.

**Cause.** The notaries still held the proof, but each reader judged its signers by the latest roster.

**Fix.** Askers and `status` go by the [same rule as nodes](empty-disks-forgot-a-rollback.md): such a proof counts once more nodes than may lie have shown it. An asker that has it from too few also asks the notaries that it had not waited for.

Another tester suspected a second way to forget, and a test showed it. A proof whose node has no row in the later seal passed for every earlier rollback, and displaced them. It now does so only for proofs that were made after its lost seal.

**Tests.** `a_proof_whose_signers_have_new_keys_counts_from_two_notaries` and `a_proof_without_a_row_displaces_no_earlier_rollback`, in `crates/seal/tests/last_rows.rs`, and the tester's script on 12 processes. For askers, `a_rollback_under_former_keys_counts_once_more_than_may_lie_show_it`.

**Cost.** A liar that shows a proof by former notaries can delay each list by 0.4 s while another notary is paused.

**What is left.** `status` asks only a few notaries, which in a large fleet are too few for such a proof. And a witness's [published heads](liar-replaced-its-past.md) still need a seal that is vouched.
