# A lost disk was called false

**Found by** [a trial of the manual](../runs/a-trial-of-the-manual.md).

**Symptom.** With only `LOST` nodes, `status` ended with "`inquest faults` says what was false", and nodes logged "proven fault". Both read as if a correct node had lied.

**Cause.** The two lines did not look at the fault's kind.

**Fix.** They say "what was lost" and "proven loss of data", unless a node has lied.

**Test.** The test of an accepted loss in `crates/inquest/tests/durability.rs` reads that line of `status`. No test reads the node's log.
