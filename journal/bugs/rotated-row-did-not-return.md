# The row of a node that was rotated while it was down did not return

**How it showed.** A node was down and got a new key. The notaries were restored, and the node was retired without running again. What it had confirmed since their backup stayed a gap, although its witnesses had it. The developer of an earlier fix to restores named the case.

**Cause.** Notaries take no head on the word of a replaced key. They do take a certified row, but keepers saved one only when its node was retired or quarantined.

**Fix.** A keeper whose copy ends under a replaced key saves the row from a seal that has the new key. It offers that row once the node is out and the notaries lack it, and they take it.
Like a row from before a readmission, it bars no later head and ends no gap, since the log may have gone on. The row at a later exclusion takes its place.

**Tests.** `the_row_of_a_node_that_was_rotated_while_down_returns` was a known issue. `the_row_at_a_rotation_does_not_end_a_log_that_went_on` guards the writes under the new key.

**Cost.** After a rotation, each keeper of that log fetches whole seals, one a second, until one has the new key, and writes one small file. No format changes.

**What is left.** [No keeper saw the new key sealed](open-blocks-under-a-former-key.md). A note in the roster was the other way. It was passed over, since it needs the second format and a seal in reach of the command.
