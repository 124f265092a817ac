# Notaries restored from a backup older than retention

**How it showed.** A node that had never stopped went back to its restored witnesses' old copy, and dropped confirmed writes.

**Cause.** Its row went back to a head whose successors had expired. No proof could link the log to that row, so the only log that
extended the row was the old copy.

**Fix.** A row *lapses* once it is older than the age at which blocks expire, under any roster since its own. Notaries let any longer
head replace it: no question reaches back to what it said. A starting node takes a later log from its last snapshot. It still follows
that log down as far as anybody has it, and refuses it if it leads to another head.

| option | verdict |
|---|---|
| A skip takes no base that old | Misses notaries that start first and seal on the old table. |
| Keep the history tree's forks for ever | Unbounded, and too late for logs that have expired. |
| Stop at the first snapshot | After a long absence, a twin's abandoned branch would displace the sealed log. |

**Tests.** `a_backup_that_is_older_than_retention_costs_a_running_node_nothing` and the next one, in `crates/lab/src/sim/losses/notaries.rs`.

**Cost.** After such a restore, a node reads or fetches all of its retained log once before it records. A liar that stays away for longer than
retention can come back with another log. Notaries of 0.2.0 do not take such a head.
