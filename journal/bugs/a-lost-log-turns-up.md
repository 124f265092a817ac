# A log that turned up after its loss was accepted stayed lost

**Found by** reading (`keepers-stop-guessing.md`), and shown on real processes by an independent test of restores.

**How it showed.** The operator accepted the loss of a whole log. A witness then started with all of it, and its writes did not return.

**Cause.** Salvage gave up after such a loss, since lost blocks might have overwritten a key. That cannot be if the copy reaches the head that the loss follows.

**Fix.** The node asks its line of witnesses for that head every 5 s (`salvage/lost_log.rs`). It reads the copy back to a snapshot, and restores each key that no client has written since. It stops at a hole, because another keeper
may have given the hole's writes when the loss was accepted.

**Test.** `a_log_that_turns_up_after_its_loss_was_accepted_gives_back_its_writes`.

**Cost.** Twelve small messages every 5 s from such a node, until the block of the loss expires. The time before the loss stays a gap.
