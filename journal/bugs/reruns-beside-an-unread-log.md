# A rerun took an unread log for a fact

**How it showed.** Seeded stories were asked twice, the second time with one node's log out of reach.

- If that node had been retired since, `why` was complete both times, with different root causes.
- `effects` verified a change that the complete answer lacked.

**Cause.** Any failure to read an excluded node's log counted as its end. And the messages of an unread sender stay as they were logged, so undoing an input seemed to make a difference that the sender would have cancelled.

**Fix.** Only a log that really ends counts as ended; any other failure is a gap. Beside a gap that may fill, an effect that only a rerun finds is unverified, as a cause is in `why`.

**Tests.** `a_retired_node_whose_log_is_out_of_reach_is_a_gap_in_a_rerun` and `a_rerun_beside_a_gap_verifies_no_effect_that_the_complete_answer_lacks` in `crates/check/tests/lies/reruns.rs`.

**Cost.** A partial `effects` verifies less, even if its gap is elsewhere.
