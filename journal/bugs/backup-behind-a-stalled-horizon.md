# A backup after the lost seal's horizon left no gap

**How it showed.** An independent tester of the [earlier fix](only-the-node-admitted-a-rollback.md) killed a bystander, took a backup, confirmed a write, and restored all nodes but one. With every node running, `get` was complete without the write.

**Cause.** A log that ran up to the lost seal's horizon counted as part of the lost history. But a node that has just died holds the horizon back, while writes are confirmed. The backup was later than that horizon.

**Fix.** The proof shows how far the restored notaries had its node's row. If that is no more than 2 s before the horizon, a log must run up to the seal's time. The node and the asker share this rule.

**Test.** `so_are_writes_between_the_horizon_and_the_time_of_the_lost_seal` in `crates/lab/src/sim/losses/absent.rs`.

**Cost.** With such a backup, every node that was down at the lost seal admits a gap, even if its log is whole.

**Why not always.** A fleet that stops at once has logs that end between the horizon and the time of its last seal. Each node would admit a gap after any restore of the notaries.

**What is left.** A node that was overdue during the backup dates it too early. And nothing is proven by a node that returns late, if its own row was the same in the backup and in its last seal.
