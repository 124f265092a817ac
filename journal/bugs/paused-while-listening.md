# A founder that was paused did not listen

**How it showed.** Three tests of founders on old or empty disks failed on a busy machine, with a second history. For a while they asserted
that there was none only if the roster had come within 2.5 s.

**Cause.** The 3 s of listening ran on while the process did not. A founder that was paused at its start woke up, and sealed before it had taken any call.
The tests also raced the later nodes, which a busy machine can delay for any time.

**Fix.** Listening is counted in slices of 250 ms, and a pause uses up one.

**Tests.** `time_in_which_they_are_paused_…` in `crates/seal/tests/histories.rs`. The three in `crates/inquest/tests/deploy/founding.rs` keep the
founders' notaries from their files until the roster has come, and assert one history without a condition. They no longer time the listening;
the simulated tests and `a_founder_that_hears_nobody_…` do.

**Cost.** A cold start on a busy machine seals later by as much as its timers are late.
