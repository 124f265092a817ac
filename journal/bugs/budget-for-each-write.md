# One input took 5 GiB, and one write minutes

**How it showed.** Four million tuples of 3.6 KB passed a budget of 2 GiB. A `put` of 200 costly tuples froze a node for over 90 s.

**Cause.** The meter charged every event the same, and started afresh for each tuple.

**Fix.** An event is charged its tuple, in memory and in the block. The tuples of a write share one budget. Once that is spent each gets a 16,384th, so cheap ones still pass, and
the others are told to come in another write.

**Tests.** `a_wide_tuple_is_charged_its_size` and `the_tuples_of_one_write_share_one_budget` in `proto/src/recorder/tests/runaway.rs`.
