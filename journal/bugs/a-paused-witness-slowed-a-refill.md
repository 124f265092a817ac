# A paused witness slowed a refill from compacted copies

**How it showed.** The developer of [the shared rebuilding](../decisions/three-witnesses-rebuild.md) measured 138 s in place of 12. In the simulator, a short refill took 16.9 s in place of 0.2.

**Cause.** A witness whose turn it was had 15 s, since it might be rebuilding. Then all spans were dealt out again, and the next fetch could go to the same witness.

**Fix.** The fetcher pings that witness every 1.5 s, and waits only while it answers. Only its spans go to the others.

**Tests.** `a_witness_that_pauses_costs_a_refill_from_cold_copies_only_seconds`. The run on real processes was not repeated.

**Cost.** Two small messages for each such fetch.
