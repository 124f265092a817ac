# A new feed vouched for the tables of the one before

**How it showed.** An independent test of 0.4.0 found it. Until its first `replace`, complete answers had the old process's tuples.

**Cause.** The lease began when the feed was made, and any one `replace` renewed it for all tables.

**Fix.** The node's greeting names the feed's tables. The lease waits until each that has old tuples, or has lost a change, is replaced. It also leaves out a pause of the process. Demanding every table would leave programs that follow the manual of 0.4.0 without a lease for good, so a table that was never given counts as empty.

**Tests.** `test_a_new_feed_vouches_for_no_table_until_it_has_replaced_all_the_old_ones`, `test_time_in_which_the_process_stood_still_is_a_gap` in `clients/python/tests/test_feed.py`.
