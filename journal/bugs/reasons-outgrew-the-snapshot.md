# A node took more reasons than it could snapshot

**Found by** an independent test of the limits.

**How it showed.** `limit_reasons_outgrow_the_snapshot`: 300,000 inputs each got a new value, with 2,000 bytes of `who` and `why`. The state went to 300%, and no snapshot fitted.
The one that was forced hours later was too large for any witness, so the node confirmed nothing more. A restart left out that block and those after it, and their history was gone with no gap.

**Cause.** Admission looked at the room only when the engine's tuples grew, and the engine has no reasons. They showed only in the density of the last snapshot.

**Fix.** The recorder counts the reason of each standing input and choice (`recorder/reasons.rs`), also when it starts.
A long value that compresses could be replaced by one that does not in the same way. So past 90%, a step that brings a reason or a long value is held against the room even if nothing grows.
A late write leaves out its reason once the state is seven eighths full. Blocks that are left out for their size are now admitted as a loss.

**Tests.** `new_values_with_long_reasons_are_refused_before_the_snapshot_outgrows_a_block` and `values_that_compress_are_not_all_replaced_by_ones_that_do_not`. The gap for a block that is left out has no test: nothing that is known makes such a block any more.

**Cost.** About 20 bytes of memory and one hash for each input with a reason. Observations have a stamp in `who`, so a feed fills the state somewhat sooner.
How well values compress is still learnt a quarter of a block late.

**A regression of the fix.** A test of it upgraded a node with `state_limit = "4 MiB"` and 30,000 inputs that shared a reason of 200 bytes. The node went from 10% full to 155%, refused every write, and cut a sound link.
Reasons need only fit in a snapshot, so a limit below that size now bounds the tuples alone, as in 0.6.0. `a_lowered_limit_bounds_the_tuples_and_not_their_reasons` shows it.
A node with over about 380 MiB of reasons that compress well would still be overfull after its upgrade. That was worked out and not shown, and has an upgrade step.
