# A silent spare slowed a start by a second

**Found by** an independent test of restarts. After a crash of 4 s, that second could reset the node's links.

**Cause.** A starting node gave the first twelve in its line a second to answer, since one may have been its witness in a history that the notaries have lost.

**Fix.** Once its witnesses have answered, it asks the notaries [to rule that out](../decisions/a-restart-beside-a-silent-witness.md), as it does beside a silent witness.
The first try gained nothing: the store learned how far back it is whole only at its first upkeep, a second after the start. The node now looks at once.

**Test.** `a_silent_node_that_is_no_witness_hardly_slows_a_restart`, which was expected to fail before.

**Cost.** A question to each notary, in a start beside a silent spare. After a cold start they cannot answer, and the second remains.
