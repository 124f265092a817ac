# A value of the wrong type stopped a feed

**Found by** an independent test of the clients.

**How it showed.** `None` in a row, or an exception as `why`, ended the feed's thread, and `is_whole` stayed true.

**Cause.** Only the client's own errors were caught.

**Fix.** Such a batch is refused like any other bad one.

**Test.** `test_a_feed_reports_a_bad_row_and_goes_on`.
