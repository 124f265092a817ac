# A replaced key got a correct node called a liar

A gateway sent a true proof from before a rotation, with two heads added under the old key. The client exited 4. A saved answer
could do the same, also through its list of known lies.

**Cause.** A proof is checked under the roster version that it names, where the old key is still good.

**Fix.** Evidence that comes beside the pages counts only under a key that the checker's latest roster lists. Evidence drawn from sealed
pages is dated by the seal, and still counts. A file that matches only with such evidence is `UNSURE`, not forged. Checking the whole
proof under the latest roster was rejected: it reads other pages than the gateway sent.

**Test.** `a_proof_from_before_a_rotation_brings_no_evidence_under_the_old_key`. Acknowledgements under a replaced key were already void;
`an_acknowledgement_under_a_replaced_key_casts_no_doubt_on_any_step` covers more questions and passed at once.

**Cost.** A true saved answer that lists a since readmitted node under `known_liars` exits 3.
