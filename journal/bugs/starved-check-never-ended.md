# `audit`, `changes` and `check` never gave up on busy cores

**How it showed.** It was a known issue, left by [the fix for other questions](starved-command-never-ended.md). The developer who fixed it staged it with `check` at the lowest priority beside a busy loop.

**Cause.** These three did not go through that deadline, and `check` did its work on the main thread.

**Fix.** They do now. After that error the runtime is left running until the process ends, since an audit's thread would panic on a timer that has been shut down.

**Test.** `a_check_that_gets_no_core_ends_with_the_cause` in `inquest/tests/starved.rs`, on a real process. It takes 110 s of one core. `audit` and `changes` make the same call, and have no test of their own.

**Cost.** A starved `check` that would have passed late now exits 1, with a message that tells it from a file that does not check. On free cores all three are still bounded only by their work.
