# A clock without seals lost 17 s a day

**Who found it.** An independent reading of the code.

**How it showed.** In a test of the clock alone: after a day without seals, a node with a right wall clock would date its records 17 s early.

**Cause.** The floor under the time sinks by 1 ms in 5,000, so that seals can rein in a fast oscillator. It sank without seals too, and a date may lie only 0.5 s above it.

**Fix.** It sinks only up to the last seal that was heard.

**Test.** `a_day_without_seals_costs_a_right_clock_no_time`.

**Cost.** Without seals and without a time daemon, a node is off by its oscillator's error in either direction, and no longer always early.
