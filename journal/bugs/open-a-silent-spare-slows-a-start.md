# Open: a silent spare slows every start

**Who found it.** An independent test of restarts.

**How it shows.** One node of twelve is down, and is nobody's witness or peer. Others that are started 4.3 s after a crash have their links reset in about one try of three.

**Cause.** A starting node gives the first twelve in its line a full second, since a witness that was recruited after the last seal is among them.
To go on once the named witnesses have answered would be unsound, since after a rollback the seal may name the wrong ones.

**What failed.** In [the patch](open-a-silent-spare-slows-a-start.patch), the node asks the notaries, as it does [beside a silent witness](../decisions/a-restart-beside-a-silent-witness.md), and stops waiting if they show that it has every confirmed write.
On real processes four such starts took 0.2 s, as with nobody down. But the tester's case still reset a link on busy cores, and the simulator's start still took 1,120 ms against the usual 120. We have not traced either.

**Test.** `known_issue_a_silent_node_that_is_no_witness_hardly_slows_a_restart` in `crates/lab/src/sim/losses/silent.rs`.
