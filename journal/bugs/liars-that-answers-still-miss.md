# Liars that answers still miss

These were listed as known issues without a test. Each was staged, and none has a contained fix. No fix was built.

| case | what a fix takes | test, after `known_issue_` |
|---|---|---|
| A complete answer turns partial once a liar that gave its log to no witness is gone. | A seal that takes a head only with a witness's receipt: a new protocol, and no help if the witnesses collude. | `a_complete_answer_outlasts_a_liar_that_gave_its_log_to_no_witness` |
| The lie is early in a burst that began long before the window. | A replay without a bound. | `a_lie_at_the_start_of_a_long_burst_names_its_liar` |
| `effects` of a liar omits what it withdrew before the window. | A search of its log for every send that is owed and does not stand. | `what_an_earlier_false_withdrawal_keeps_away_is_tainted` |
| The liar keeps a dead path beside a why-not. | Following that path, which took [127 round trips](../decisions/slowest-why-nots.md). | `the_liar_that_keeps_a_dead_path_beside_a_why_not_is_named` |
| A derived tuple's absence rests on an input that directories hide. | Every replay's lookups without directories. | `a_question_that_rests_on_a_hidden_input_names_its_liar` |
| A false cost in notes lies beyond the region that is tried. | The log of every node that a cut could bear on. | `a_false_cost_in_notes_hides_no_cut_beyond_the_region_that_is_tried` |
| An answer of 0.4.0 has a liar beyond its pages. | Offline, nothing but to reject the true ones too. | `an_older_answer_with_a_liar_beyond_its_pages_fails_offline` |

In the first case, `retry` is no mistake. An asker cannot tell a log that nobody has from one whose keeper is away.
On seven real nodes, `status` listed the liar under `COPIES` once it was retired, and after `accept-loss --whole-log` every gap was permanent.
