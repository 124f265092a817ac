# An abandoned branch won because it was longer

**How it showed.** In the simulator, a spare kept a long branch from before one restore. After a second restore of the notaries, a healthy node gave up
its own log for that branch, and admitted a gap. If the node was dead, the spare's offer got the branch sealed, and confirmed writes were lost.

**Cause.** A starting node took the log with the most blocks. And a keeper offered a dead owner's head once the owner had been quiet for 15 s,
which for the spare was long ago.

**Fix.** Of two logs that have parted, the one that ends later wins. Every keeper counts the owner's silence from when it learns of the rollback.
A spare offers nothing while one of the owner's witnesses is overdue, just as a starting owner would wait for that one.

**Tests.** `a_longer_branch_that_was_abandoned_displaces_no_confirmed_write` and the next two, in `crates/lab/src/sim/losses/notaries.rs`.

**Cost.** If only a spare has a dead node's log, its row comes back once its witnesses run or are retired.
