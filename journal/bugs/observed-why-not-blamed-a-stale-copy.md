# `why-not` blamed an overwritten write, and not the pause that kept the new one away

**Found by** an independent test of the feeds.

**How it showed.** The origin had 7, the limit was 5, and a paused replica had 1. `why-not alarm(a)` named the write of 1 and the limit.

**Cause.** A tuple that fails a condition, or matches a `not`, was never tested for being stale.

**Fix.** `observed/pending.rs` finds the values that such a tuple would take from upstream, and tries the rule with them. If one would do, what keeps it away is the obstacle.

**Test.** `observed::answers_about_observed_tables_are_true_in_any_system`.

**Cost.** One walk upstream for each tuple in the way.
