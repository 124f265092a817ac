# A spare came late after a break in sealing

**How it showed.** A history run (seed 840459) killed a witness soon after a pause of the other nodes. Its spare took 3 to 5 s. Without the pause, twelve tries on real processes took 1.6 to 1.8 s. With a break in sealing, a test in memory took 4.3 s.

**Cause.** For 20 s after a break, an owner waits for its witnesses to connect again, unless a seal shows their rows 3 s late. That covered one that had been back, and then died.

**Fix.** A witness that has been heard from since the break is not waited for if it falls silent.

**Tests.** `a_witness_that_dies_soon_after_a_break_in_sealing_is_replaced_as_fast_as_any`.

**Cost.** None known.
