# An idle tick as a cause

**Found by** an independent test of the fix in [a-cause-after-its-effect](a-cause-after-its-effect.md).

**How it showed.** A lease ended at `clock(12)`. `why leader()` also named `clock(8)`, or `clock(6)` over a window, at which nothing had happened.

**Cause.** To find what the value needed when it came, the trial first undid every key that it did not need, such as the old leader's heartbeats. It then sought the first tick that would do in that past, in which the lease ends sooner.

**Fix.** That past still decides which keys are needed, but the true past decides which change of each is named (`trial/upkeep.rs`). Nothing changes where a later change stands in for an undone cause, or where the true past does not need the key.

**Test.** `a_tick_at_which_a_lease_would_have_ended_without_its_heartbeats_is_no_cause`.

**Cost.** The changes of each needed key are tried twice, only where a late change would have been named.
