# Lost spans could make `check` refuse a true proof

**How it showed.** Found by reading. The check of a proof counted each known lie as 2¹⁹ units of work, which the asker does not count. A lost span counted the same. A `find` carries up to 48 for each node,
so 683 nodes with that many put a true proof past the limit, whatever else it held.

**Fix.** A lost span is one signature, and counts 2¹⁰ units. Those of 65,535 nodes then fit in the check's margin. So do 48 lies of each of 300 liars.

**Test.** `the_lost_spans_of_the_largest_fleet_leave_a_true_proof_within_the_limit` in `check/tests/lies/cut_short.rs`. It measures one node's spans and multiplies. No such fleet was run.

**Cost.** None.

**Wrong guesses.** That a cut for work, or for one log's time, could give another complete answer or a permanent gap. Five questions were cut at 701 limits on work and at every look at the clock, and none did.
The tests keep a coarser sweep.
