# A watch held up the node

**Found by** an independent test of the limits, as `limit_a_watch_holds_up_the_node`.

**How it showed.** An application began to watch a table of 14 million inputs, and the node logged nothing for two seconds.

**Cause.** The recorder copied and sorted the whole table in one tick.

**Fix.** It reads 262,144 rows in each tick, and keeps the changes of that time. Another thread sorts both, and keeps the last record of each key. The watcher gets that state, and then the changes during the sort.
A change of rules, or a step that is taken back, can move a row past the scan. So the result must have as many rows as the tables had, or else the copy is made in one piece as before.
A watcher that came while the copy was made gets it only if it is still current.

**Tests.** `a_large_state_is_copied_over_many_ticks_while_it_changes` and `a_copy_that_is_not_current_goes_with_its_changes_to_those_who_had_asked`.

**Cost.** A large state arrives later, and other new watchers wait for it.
