# Roster changes that stopped the sealing

**How it showed.** Rotating each key in turn, retiring or quarantining several notaries, pushing versions that were signed offline, or
adding two nodes that never started: each command succeeded, and nothing was ever sealed again.

**Cause.** Each version was checked against the one before, but must be sealed by the notaries of the last *sealed* version. Nodes cut off
those notaries as soon as they had the version. Each new version also restarted the leader's delay, and a leader handed over to notaries that had never run.

**Fix.**
- A notary that is taken out stays connected, for notaries' messages and gossip only, until a node has seen the handover sealed.
- A notary may vote and draw its lot under a later key of its own. Letting the old process run on was the first idea. It fails when keys are
  replaced while the cluster is down, and keeps a replaced key at work.
- Leaders and voters hand over only to notaries of whom a quorum has a fresh row or answers a greeting. The delay counts for each version.
- The commands survey the cluster, push in steps, wait for the seal when a node leaves, and refuse what lacks a quorum. They lock `root.key`, so two at once take turns.

Random commands on real processes then found one more way: a batch both rotated a notary and took it out, so it stopped for its key while its vote was needed.
A push now stops short of such a change.

**Tests.** `crates/seal/tests/rosters.rs`, whose fleet now cuts connections as real nodes do, and `deploy/handovers.rs`.

**Cost.** `retire` and `quarantine` take about 2 s. Every command calls every node, so one that is unreachable costs it up to 5 s. Release 0.2.0 refuses a
seal with a later key in it; the commands refuse a change that would need one while it runs.
