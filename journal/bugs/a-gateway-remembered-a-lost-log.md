# A gateway remembered a lost log

**Found by** the history checker, in seed 5120004. After a loss was accepted, 12 of 15 answers through a warm gateway had other vertices than direct ones.

**Cause.** Pages are cached by hash, and a later head still links those of lost blocks. So a gateway read whichever part of them it happened to have. It also went on for a minute under a seal from before the loss.

**Fix.** No page comes from the cache if the seal lists its block as lost, and a seal is no longer reused once a newer one lists another loss. To refuse such pages from keepers too would hide sound blocks, since a full list of losses joins neighbours.

A first fix covered only the jobs that fetch, and passed the staged test. On real processes the answers still differed, since a try at the verdict reads the cache by itself. The walk now wraps the cache once.

**Test.** `cached_pages_of_a_lost_log_change_no_answer`, which was expected to fail. Its row now lists the loss, as a real one does, and it compares whole answers for both kinds of loss.

**Cost.** None. Before roster format 3 the seal lists no losses, so this needs `roster upgrade`.
