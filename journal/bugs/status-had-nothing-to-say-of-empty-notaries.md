# `status` had nothing to say of empty notaries

**Who found it.** An independent test of large fleets.

**How it showed.** All notaries came back on empty disks, and halted as they should. `status` exited 1 and asked whether the cluster was running, where the manual promises `RECOVER`.

**Cause.** It gave up when no notary had a seal, and dropped the halts that it had just been told of.

**Fix.** If a recovery is due and a node proves a seal, `status` gives that horizon, `RECOVER` and `WAITING`. It leaves out the lines that need a table, so it never says `LOST none` without one.

**Test.** `status_says_to_recover_when_every_notary_is_empty` in `crates/query/src/seals/tests.rs`. It failed before.

**Cost.** None.
