# `accept-loss` for one damaged block gave up all before it

**How it showed.** An independent test of data loss flipped a bit of one block in every copy. The accepted span began in 1970.

**Cause.** The start came from `reach_from`, which gives nothing on a disk with damage. Only the newest hole was looked at, and any accepted loss of a tail excused all holes before it.

**Fix.** Each [owed hole](one-meaning-of-whole.md) gets its own span, from the last block before it that the head proves. Only the loss of a whole log excuses earlier holes.

**Tests.** `the_accepted_loss_of_damaged_blocks_takes_in_no_other`.

**Cost.** None.
