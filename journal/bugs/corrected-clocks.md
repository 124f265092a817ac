# Corrected clocks

**How it showed.** After slow clocks were corrected by an hour, questions about now were refused for ten hours. After a start with fast clocks,
`get` at the real time of a write was complete without it.

**Cause.** The cluster's time only slewed. And a time that the cluster has leapt over is, in every log, a time in which nothing happened.

**Fix.** A notary whose wall clock has been over 3 s ahead for a minute, or for 20 s after a start, tells the others. All go as far as a quorum has gone.
`notary/clock` stays, because it keeps restarts during a short accident from sealing that time, but nobody has to delete it any more.

Questions about such times are in [real times after fast clocks](real-times-after-fast-clocks.md).

**Tests.** `crates/seal/tests/clock_steps.rs`, and `a_start_with_fast_clocks_hides_no_history_and_denies_no_write`.

**Cost.** An accident that keeps a quorum of clocks ahead for over a minute is now sealed in full. It used to cost a tenth of its length.

**What is left.** Logs cannot be dated back, so a lead still takes ten times its size to undo.
