# A drop that a loss took was denied

**How it showed.** An independent tester of the fixes confirmed a `drop`, and lost it in a restore. `why-not --gone` then said "never taken back", and `why` gave the older `put` as the last change. Both were complete.
`why-not nightly`, about a job that was lost too, said that there was no such job.

**Cause.** [The earlier fix](searches-passed-a-lost-span.md) assumed that a tuple which stands needs no search. But "this was its last change" and "it was never taken back" speak for all the time since.

**Fix.** A last change is held against the node's losses from its own time on. So is each input or choice that `why-not --gone` ends at, also if `accept-loss` logged it again, and the outcome is then `unknown`.
The search for a name says which node may have had it.

**Tests.** `what_has_stood_since_before_a_span_has_its_gap` and `an_input_that_was_logged_again_after_a_loss_may_have_been_taken_back` in `crates/check/tests/lies/spans.rs`.
`an_accepted_loss_keeps_every_choice_and_its_gap_outlasts_a_new_key_and_the_notaries` asks for an unknown job.

**Cost.** At a node with a loss, `why`, `history` and `effects` about an instant are partial until the tuple changes again or the span leaves the lookback. So is a `why-not --gone` that rests on an older input there, such as a link.
They still show all that they did, but for that outcome and its causes. `get`, `find`, and a `why-not` that a standing `deny` explains say only how things stand, and are as before.
