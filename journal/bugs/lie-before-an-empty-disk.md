# A lie from before a witness lost its disk

**How it showed.** If the only correct witness came back on an empty disk over 128 blocks after a lie, it never proved it.

**Cause.** A witness with no record of its replays counted from where its live replay began.

**Fix.** It counts from block 0. If the oldest blocks are not to be had, it starts at the first snapshot that it has, and goes back again if older ones turn up.

**Test.** `so_does_one_that_comes_back_on_an_empty_disk` in `crates/proto/tests/copies/draws.rs`.

**Cost.** A new or emptied witness, and one upgraded from 0.2.0, replays whole copies once, at the lowest priority. That was not measured on long logs.
