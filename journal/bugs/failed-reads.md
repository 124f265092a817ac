# A failed read taken for a torn block

**How it showed.** One `EIO` while a node started erased an intact block.

**Cause.** Every read gave the same `None` for an error, a hole and a bad checksum.

**Fix.** Reads tell an error from absence, and whatever drops data on absence fails on an error: opening a log, setting blocks aside,
choosing a log at a start, a witness's answer to a claim, gathering inputs after a loss, and deleting a spare copy. A running node
still fetches an unreadable block again, and takes the damage back if a later read works.

**Tests.** `a_failed_read_on_opening_drops_no_block`, `a_block_that_could_not_be_read_for_a_while_is_not_lost`,
`failed_reads_at_a_start_cost_no_block_that_only_this_disk_has`. The first form of the last passed without the fix, because the scrubber used up its few errors.

**Cost.** A bad sector in the last block of any log on a disk keeps the node from starting on that disk.
