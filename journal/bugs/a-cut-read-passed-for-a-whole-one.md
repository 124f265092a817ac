# A read that was cut passed for a whole one

**Found by** an independent test of the clients, as `client_busy_table_says_no_change`, `client_backlog_hides_change_from_get` and `client_get_before_large_replace_lacks_rows`.
Past 16,384 changes, complete answers said "no change", lacked rows, or had rows that were gone.

**Cause.** The index gives the newest so many versions under a prefix, and callers filtered them afterwards. The sign of the cut was the second half of a pair, and easy to drop.
The cap also counted what the answer never needed: other keys, other values, and a feed's backlog.

**Fix.** A limited read is a `Newest`, whose versions can be had only whole, or together with the position of the cut. Going through its callers found the same mistake in
a window of over 100,000 changes of a derived table, the search for a receive, the search for retries, and the earlier inputs of a trial. Each now pages on, or is a gap.
A read of an observed table pages on until it has enough changes that were asked for. What stood at an instant is never cut. A read that is still cut is a gap,
apart from the list of a `history`, which says "at least".

**Test.** `observed::busy`, which sets the cap to 1, 2, 3 and 8. **Cost.** A question about a rare value of a busy table reads back to that value's last change.
The first fix read on until it had 16,384 such changes. An independent test of it showed that `why` then took 30 s and ended in a gap, where 0.6.0 took 0.6 s.

**Left.** The other caps of the searches have not been gone through. A gap for a fixed cap has `retry` false, since asking again gives the same.
