# A start on two witnesses

**How it showed.** With the notaries, a node and two of its witnesses restored from one backup, the node started without sealed writes
that its late third witness had. With a seal that had no row for it, it waited for nobody.

**Cause.** Two sound answers were enough, and none were needed for a new log.

**Fix.** A starting node hears every witness that its row names, or the first three in its line, unless they are retired or quarantined.
It also gives the next nine in line a second to answer. Three more ways to pass for an answer were closed: a tail under a roster
version that the node lacks counted as no copy, so did a read error at the witness, and a witness with a full disk did not answer at all.
A witness that shows a tail and then denies it three times is passed over, since a correct one stops showing what it cannot read.

**A narrower wait** was considered, and not taken. A quorum of notaries that has run since the row's head was made rules out a later
seal. But they cannot tell when it was made: after a restore with clocks behind, one liar can report an old head as new. Two witnesses
that have run throughout can both lie.

**Tests.** `crates/proto/tests/copies/rollbacks.rs`, and `writes_survive_a_rollback_of_all_but_one_late_witness` and its neighbours.

**Cost.** A node that goes down together with a witness stays down until that witness is back or retired. So does one whose witness falls
silent on purpose while it is down. A start takes up to 1 s longer if one of the next twelve nodes is down.
