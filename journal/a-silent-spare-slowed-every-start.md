# A silent spare slowed every start

**Who found it.** An independent test of restarts.

**How it showed.** One node of twelve was down, and was nobody's witness or peer. Others that were started 4.3 s after a crash had their links reset in about one try of three.

**Cause.** A starting node gave the first twelve in its line a full second, since a witness that was recruited after the last seal is among them.

**Fix.** Once its named witnesses have answered twice, and a spare not once, it asks the notaries, as it does [beside a silent witness](a-restart-beside-a-silent-witness.md). If they show that it has every confirmed write, it stops waiting.
A first try asked only after 250 ms, and the tester's case still failed on busy cores. To go on once the named witnesses have answered would be unsound, since after a rollback the seal may name the wrong ones.

**Test.** `a_silent_node_that_is_no_witness_hardly_slows_a_restart` in `crates/lab/src/sim/losses/silent.rs`. It failed before, with 1,120 ms against the usual 120.

**Cost.** Such a start sends each notary a question. A silent node that is a witness still costs the second.
