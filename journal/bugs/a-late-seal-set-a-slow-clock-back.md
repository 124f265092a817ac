# A seal that had lain in the socket set a slow clock back

**Found by** an independent test of the clients.

**How it showed.** A node whose machine was 3 s slow was paused for 4.5 s. It then dated observations up to a second early, and `get` gave a version that did not yet exist (`client_slow_clock_dates_observations_early`).

**Cause.** One old seal could lower the floor by a fifth of the time since the last. After a pause of over 5 s, the first seal in the socket that was under 3 s old did so too.

**Fix.** Unless the seals are known to slew, one alone lowers the floor to at most 100 ms below what the one before says. A node that wakes from a long pause passes over low seals for its first 500 ms.

**Test.** `the_seals_that_lay_in_the_socket_do_not_set_a_slow_clock_back`.

**Cost.** After a long pause, a node with a slow clock may wait up to a second longer for a seal. A slew that begins within a short pause is followed one seal later.
