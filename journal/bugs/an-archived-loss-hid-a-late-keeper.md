# Once an accepted loss was archived, a late keeper gave nothing back

**Found by** reading, when the archive was built.

**How it showed.** The node stopped asking for its lost log `--hot` after `accept-loss`, and said nothing.

**Cause.** It finds the lost log's last head in the block of the loss, and read that only from its disk.

**Fix.** That search runs on another thread, and reaches the archive.

**Test.** `a_lost_log_gives_its_writes_back_although_its_accepted_loss_is_archived`, for a whole log. The same with a hole was tried once on seven nodes, and could not be staged: the file stayed on some disk for over 200 s. That is untraced.

**Cost.** A few cached reads of the archive every 5 s, at a node that has accepted a loss. After `--hot`, the keeper must have the log up to that head, since nothing fills a hole in an archived file.
