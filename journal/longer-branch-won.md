# An abandoned branch won because it was longer

**How it showed.** In the simulator, a spare kept a long branch from before one restore. After a second restore of the notaries, a healthy node gave up
its own log for that branch, and admitted a gap. If the node was dead, the spare's offer got the branch sealed, and confirmed writes were lost.

**Cause.** A starting node took the log with the most blocks. And a keeper offered a dead owner's head once the owner had been quiet for 15 s,
which for the spare was long ago.

**Fix.** Of two logs that have parted, the one that ends later wins. Every keeper counts the owner's silence from when it learns of the rollback.

**Tests.** `a_longer_branch_that_was_abandoned_displaces_no_confirmed_write` and the next one, in `crates/lab/src/sim/losses/notaries.rs`.

**What is left.** If the owner is dead, and all keepers of its true log are over 5 s later than the keeper of an abandoned branch, that branch is sealed.
If the owner returns, it restores the writes and admits the span.
