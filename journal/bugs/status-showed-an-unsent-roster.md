# `status` showed a roster that no node had

**Found by** an independent test of the operator's tools, on real processes. `roster quarantine` was killed between saving its version and sending it. `status` then said
`BARRED r-1`, while r-1 went on confirming writes.

**Cause.** `status` describes the asker's latest roster, and never compared that with the seal.

**Fix.** It prints `PENDING`, with the version that the seals go by and the command that sends the other. Describing the sealed version instead would hide a
quarantine that all nodes enforce while sealing has stopped.

**Test.** `crates/inquest/tests/deploy/pending.rs`.

**Cost.** None. The line also shows for the second or two until a change is sealed.
