# A spare's snapshot was passed over

**Found by** an independent test of restores, on real processes.

**How it showed.** Only a spare kept its disk. It had the log from just before a snapshot. The node went on from the backup, without the inputs that stood in that snapshot.

**Cause.** The node took back only the writes in the spare's blocks.

**Fix.** Where the keeper lacks blocks, the snapshot above them stands in (`salvage/branch.rs`). Its inputs from the time in doubt return under their first dates. An input from before that time which the snapshot lacks
was dropped in the missing blocks, and is dropped again. Any write since the fork wins over both.

The obvious fix was to begin the era with the spare's head. But nothing links that head to the backup's blocks, so the whole past before the backup would have become unreadable.

**Test.** `a_snapshot_stands_in_for_the_blocks_that_a_spare_lacks`.

**Cost.** Such a drop bears the start of the doubt as its first date, since the true one is lost.
