# One receive read in two ways

**Found by** an independent test of recorded histories. A withdrawal had its old cost and path where it was the root, and its key alone where it was a cause.

**Cause.** The root took `before` from the list of changes, and every other vertex from its own step, which does not look up what a receive replaced.

**Fix.** A receive is drawn from its step everywhere. The old belief is still in `changes` and `bursts`, and the headline takes it from there. To give every receive its old belief would
have changed nearly every digest. Files of earlier checkers are drawn as they were, and still pass. An input that is the root keeps its `before`: its `tuple` is the same everywhere, and programs read that field.

**Test.** `a_receive_reads_the_same_as_the_root_and_as_a_cause`.

**Cost.** A question whose root is a receive that replaced a belief has another digest than in 0.4.0.
