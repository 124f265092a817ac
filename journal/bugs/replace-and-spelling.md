# `replace` invented changes

**Found by** an independent test of the clients. It came with an earlier fix of `replace`.

**How it showed.** A row that the node spells otherwise, such as unsorted communities, was dropped and put again by each `replace`.

**Cause.** Rows were compared as text.

**Fix.** A row that the node has taken, and does not show as it was written, is matched without regard to case, order of communities or form of a prefix. Only if several rows match are they dropped as before.

**Test.** `test_a_row_that_the_node_spells_otherwise_does_not_change_in_a_replace`.
