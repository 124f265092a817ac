# An index had one state for a lookup, and another for a replay

**How it showed.** Seed 62003362: `why-not --gone` verified that a tuple had never gone. It had gone half a minute before.

**Cause.** The answer showed what a lookup gave at the instant asked about. The replay started at the beginning of that block, to share its listing with
other steps, and went on change by change. A liar's index gave the old record to the first and nothing to the second, so the state that was checked
was not the one that was shown.

**Fix.** The replay of a window ends by comparing each pattern that it read with a lookup. A difference is `unindexed` or `misindexed`.

Two more came to light with it. A `why-not` verified a message as in flight without replaying its receiver from the send on, so a false withdrawal
hid its arrival. Every message in flight is now replayed there. And `effects` checked a standing receive at the time of its send, which may have
expired, so the answer stayed partial. It is checked at the start of the lookback.

**Tests.** That seed and the edit `reset:48` in `sim/tests.rs`, and `the_effects_of_a_send_that_has_expired_are_checked_from_the_lookback_on`.

**Cost.** One more lookup for each pattern of a window, mostly on pages that the answer reads anyway.

**Wrong guess.** That `--gone` had picked the wrong outcome for a tuple that was not held.

With a lookback of under ten minutes, `why` also checked its list from before the lookback, and had a gap for good once that had expired. The check now
starts at the lookback. The test is `a_lookback_of_under_ten_minutes_needs_nothing_that_has_expired`.
