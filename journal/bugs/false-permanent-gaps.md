# Gaps that were called permanent and then filled

**How it showed.** On starved cores a large question had a gap without `retry`, and was complete when asked again. A `why` over 1,500 computed hops
that ran out of time also blamed "more resets or disputes than can be settled" on a link that had none.

| cause | fix |
|---|---|
| Any lack of time was put down to size once a question held 16 MiB. | The asker samples its threads' time on a core and in the run queue twice a second. The gap is permanent only if the question was alone, and ran freely for three quarters of its full time. |
| Without the sender's log every receive is in doubt, and over 512 passed the limit on doubts. A sender that was merely unreachable did that too. | That limit gives its gap only if the sender's log was read. |
| Those doubts also use up the messages that a verdict may compare. | That gap has `retry` if an earlier one has. |

**What failed.** `retry` on every gap for time invites an asker on an idle machine to wait another minute in vain. Totals over the whole question would miss a pause, since a few
seconds on many cores outweigh it.

**Tests.** `a_lack_of_time_is_permanent_only_if_…` and `time_that_was_lost_to_a_pause_…` in `query/src/allowance.rs`; `a_long_account_of_a_sender_that_is_not_served_…` in `check/tests/lies/withheld.rs`.

**Cost.** At a gateway with other questions, or on a system without `/proc/self/task/*/schedstat`, every gap for time has `retry`.

**What is left.** A faster machine may finish any question. One that missed its limit by under a third was [fixed later](permanent-after-three-quarters.md).
