# A revoked key came back as a node's

**Who found it.** An independent test of the operator's tools.

**How it showed.** `roster rotate --key`, `readmit --key` and `add --key` took the key of a revoked operator. `roster allow` took a node's replaced key. Whoever had stolen it was then back in.

**Cause.** A node's new key was compared only with earlier keys of nodes, and an operator's with none.

**Fix.** A node's new key must never have been on the roster, and an operator's never a node's. A revoked operator's key can still be allowed again: that command says just that, and 0.4.0 did it.

**Test.** `a_key_that_was_taken_off_the_roster_gets_no_other_role` in `crates/inquest/tests/deploy/revocations.rs`. It fails on the earlier binary.

**Cost.** None.
