# A branch that a recovery had left stayed on one disk

**Found by** an independent test of the fixes for lost data. After `recover` listed a gone node's other branch, every `/ready` gave 200 and `status` had no `COPIES`.
Replacing the disk of the branch's one keeper lost a confirmed write, and its gap said `retry`.

**Cause.** What a keeper owes was worked out from the sealed row alone. Nothing read the roster's left branches.

**Fix.** `wholeness.rs` counts them as owed, so refills, `/ready`, `COPIES`, the metrics and the deletion of a surplus copy all do. Whoever keeps a log keeps each of its branches
in a store of its own, back to the snapshot before the fork, and mends it with the same repair as the log.

**Options.** Blocks that are set aside are served by hash already. But their list is rewritten whole at each change, has no scrubbing and no way past a hole, and ends at 18 hours of
blocks, which a restore from yesterday's backup exceeds. That was not built.

**Tests.** `sim/losses/left_branches.rs`. The tester's script failed before the fix and passes with it; these two tests were written with the fix.

**Cost.** Four more copies of each branch until it expires, which are not compacted. Its keepers give 503 until they have it. A branch's first keeper has it twice.
