# A bad row stopped a feed for good

**How it showed.** An independent test of 0.4.0 found it. After one value that was too long, nothing more was logged, and `is_whole` stayed true.

**Cause.** A refused table was sent again for ever.

**Fix.** A batch is given up after its second refusal. `error` says why, and later batches go on.

**Tests.** `test_a_feed_reports_a_bad_row_and_goes_on` in `clients/python/tests/test_feed.py`.
