# `accept-loss` spoke of the whole log, and kept its archived part

**Found by** `accept_loss_keeps_the_archived_part_of_a_log_that_no_disk_has`, which failed in 8 of 44 runs.

**How it showed.** The command said that no witness could give the node's whole log. Yet the past was kept, and its answers were the same as before.

**Cause.** The archive now keeps [a proof of sealing](the-archive-had-no-proof-of-sealing.md). If the node's sealed head has not moved since the upload, that proof links it to the archived blocks, and no era is needed.
In that case the command printed what the node had been waiting for before the archive was read.

**Fix.** It reports the end of the log in both cases. The test is unchanged, but for printing the command's output when it fails.
