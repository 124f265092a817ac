# One liar, reset or late message stopped the whole rerun

**How it showed.** A ban was lifted, and then a last vote came. If another voter had withheld a send, had its link reset or had a message in flight, `why` did not show the lifting and `effects` of it
lacked the win. The answers had a `LIMIT` line.

**Cause.** The rerun worked every belief out from its sender's inputs, and was thrown away unless it matched the logs everywhere.

**Fix.** `verdict/differences/rerun/links.rs` holds each belief against its sender's rules at both ends of the period. One that matches follows the sender. One that lags follows the sender as it was before its
latest changes. Any other stays as the receiver logged it, so it spoils only its own link. If such a message changed and bears on the value, the causes behind it are kept, with a `LIMIT` line.

**Tests.** `a_rerun_goes_on_past_a_liar_a_reset_and_a_message_in_flight` and `a_message_that_no_rules_account_for_limits_the_rerun_and_says_so` in `crates/check/tests/lies/reruns.rs`.
They replace the test that only looked for the line.

**What failed.** A liar sent a result early, and gave its input just afterwards (simulator seed 2300006684). The rerun then verified that input as the root cause. Whatever a rerun finds is now only a lead
if the burst's trail has a false step, with or without a loop. The test is `an_input_that_makes_good_a_false_send_is_no_cause`.

**Cost.** Each sender's rules are run twice more, and its beliefs are read.
