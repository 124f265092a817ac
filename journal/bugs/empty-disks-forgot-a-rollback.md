# Notaries on empty disks could not learn of a rollback

**How it showed.** The developer of [an earlier fix](disputed-heads.md) left it as a known issue, with a test only that sealing goes on. After a rollback every notary got a new key, and three of seven lost their disks. A retired node's row never returned.

**Cause.** A proof is believed only while enough of its signers keep their keys. Those on empty disks refused it, and so refused the retired node's head. The others had also told each peer only once.

**Fix.** A node takes such a proof once more active nodes than may lie have each shown the same lost seal, and a restore to at least as far back. A notary tells its proofs again to one that greets it from an earlier height.

**Tests.** `a_retired_row_returns_after_new_keys_and_empty_disks` and `the_word_of_one_node_and_of_retired_ones_proves_no_rollback`, in `crates/seal/tests/last_rows.rs`.

**Cost.** Up to four proofs in memory for each notary.

**What is left.** The proof of the last row is not passed on in this way, so [unconfirmed blocks can be sealed](last-row-was-forgotten.md) with the rest.
