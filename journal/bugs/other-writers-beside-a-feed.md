# A feed vouched for what others wrote to its tables

**Found by** independent tests of the clients.

**How it showed.** Complete answers had rows that the program did not have, or lacked some:

- after `inquest drop` of an observed tuple;
- after a `Feed` was closed in the middle of a `replace`, and went on beside its successor (`client_closed_feed_goes_on_writing`);
- with two taps on one node, each of which took the other's rows for its own stale ones.

**Cause.** Only a write with a lease could end a run. And a tap took any logged sequence for an offset in its own spool.

**Fix.** A change of an observed table that has no stamp, and does not come from a feed's connection, ends the run and leaves a sequence that is no feed's. `Feed` takes that for a rival, and the tap begins afresh.
A closed `Feed` sends no further change, and a `replace` looks for a rival before each line. A tap that finds a foreign sequence waits 1.5 s, and stays out if that has moved.

| rejected | why |
|---|---|
| End the run for every change without a lease. | The manual lets a feed hold its lease back, and the `Feed` of 0.6.0 gives whole tables on connections of their own. |
| Refuse `drop` on observed tables. | It is the way to free the state that a retired feed has left. |

**Tests.** `test_a_feed_vouches_for_no_table_that_an_operator_has_changed`, `test_a_feed_that_is_closed_within_a_table_gives_no_more_of_it`, `a_tap_gives_nothing_to_a_node_that_another_tap_feeds`.
`a_refused_observation_ends_its_run_even_through_a_restart` made room with unstamped drops. Those would now end the run by themselves and so hide what it tests, so they are stamped.

**Cost.** A `replace` reads the lease once for each 1,024 rows. A tap with a new spool gives its first batch 1.5 s later.

**Left open.** A stamped change without a lease, from a second program, ends no run until that program gives a lease. For two live `Feed`s that is about one line of a `replace` and a reconnection.

**Twins.** A test of these fixes started two feeds of one name in the same millisecond. Their sequences were the same, so neither noticed the other, and a complete `get` had 880 of 6,000 rows. 0.6.0 does the same.
A feed's first sequence now has 19 random bits. Two feeds still take each other for one if they draw numbers that are only a few batches apart. `test_two_feeds_of_one_millisecond_tell_each_other_apart` shows it.
