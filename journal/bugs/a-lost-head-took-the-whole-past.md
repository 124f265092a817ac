# A lost head made a gap of a node's whole past

**Found by** an independent test of the operator's tools, in 4 of about 40 random restores.

**How it showed.** `recover` planned a doubt of a few seconds. The node then admitted a loss from 1970, and every earlier question about it was partial for good.

**Cause.** The node had restarted after the backup, and heard of its lost head in a surviving notary's seal. It looked for the fork in that head's blocks, had none, and fell back to time zero (`node/abandoned.rs`).

**Fix.** It takes the start of the roster's doubt about that head, or else its own first restart, before which no branch can have left.

**Test.** `a_node_that_restarted_after_the_backup_admits_no_loss_from_before_it`.

**Cost.** None. A loss that 0.4.0 has sealed stays.
