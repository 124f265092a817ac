# A retired keeper held up an accepted loss

**How it showed.** In the simulator, a retired keeper answered each request for a part with the true head before it, and no block. The node did not record, and no operator could end the wait.

**Cause.** Each reply renewed the keeper's patience, so it had half a minute for every block of the log.

**Fix.** A retired keeper has 30 s in all, and earns 20 ms for each block and 1 s for each 100 KB that it gives.

**Test.** `a_retired_keeper_cannot_draw_out_an_accepted_loss` in `crates/lab/src/sim/losses/remnants.rs`.

**Cost.** A retired keeper whose link is slower than that is given up. A liar can still take as long as an honest keeper on such a link.
