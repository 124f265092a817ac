# Owed sends, late acknowledgements, and doubts after an upgrade

Six faults of release 0.2.0 had been mended in [the third round](../decisions/lawful-run.md#the-third-round), without a test of their own. Each now has one, or a seed.

| how it showed | cause | fix | test |
|---|---|---|---|
| A suppressed send was verified as waiting for its tick | It was forgotten when another key changed before the flush | It is compared again after each step | `a_send_stays_owed_when_another_key_changes_before_the_flush` |
| A withdrawn belief was verified although the node had acknowledged the withdrawal | Acknowledgements after the window were not read | They are read for 12 s more | `a_receive_is_not_logged_after_its_acknowledgement` |
| A standing route had been displaced | A leaf was not replayed | It is, from the lookback on | `a_standing_route_has_stood_since_the_lookback` |
| A doubt was dropped | Any `lost_data` fault stood for it | Each doubt has its own gap | Seed 40006822 |
| A false upgrade was a trigger | Nothing tested it | It is an offence | `an_upgrade_that_never_was_is_no_cause` |
| A correct node's state was "not what the rules give" after a change of rules | New rules took effect at the next change | An upgrade is a step of its own | Seed 20002280, and every run with an upgrade |

We do not wait for those 12 s to be sealed, which would put every answer past the promised horizon. An acknowledgement that is sealed later is new
evidence, and the answer that it lowers names the liar.

A seventh was still open. Release 0.2.0 could take a session again from its start after a reset, and the second receive looked out of order. A receive
from before a reset no longer counts against a later cursor. The test is `a_session_that_starts_again_after_its_reset_is_in_order`.
