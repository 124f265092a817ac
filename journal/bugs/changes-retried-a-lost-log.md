# `changes` offered to retry a log that was lost for good

**How it showed.** An independent tester of the core wiped a node and its witnesses, and accepted the loss. `changes` about a window that began earlier had a gap with `retry`, and lacked the node's later changes.

**Cause.** To find the first record after the loss, the count read the last lost block, which nobody has.

**Fix.** It starts at the first block after the loss.

**Test.** `the_loss_of_a_whole_log_is_reported_for_a_window_that_begins_in_it` in `check/tests/lies/counts.rs`.

**Cost.** None.
