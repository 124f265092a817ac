# The time of an earlier stop hid the restore

**Found by** an independent test of restores, on real processes.

**How it showed.** The operator gave a planned stop from before the backup as `--stopped`. `get` then exited 0 without a confirmed write.

**Cause.** `--stopped` ruled out every later restart, the restore among them. No disk shows the slip, since that stop could have been the restore.

**Fix.** A named node's later restart stays in doubt if the notaries were down with it. Only `--restarted` rules that out.

**Test.** "Or only when sealing once stopped" in `seal/tests/plans.rs`. That case used to expect no doubt there.

**Cost.** A cold start between the restore and `recover` is a gap for as long as it took.
