# Searches went through a lost span as if it were quiet

**How it showed.** An independent tester of operations asked why a route was missing after a restore had lost its input. `why-not` said `never_originated`, complete. `why` and `effects` found no change,
and `audit` called the span clean. A loss that is in the log gave gaps for all of these.

**Cause.** An admitted span was compared only with the question's window, and only for nodes that the answer shows. The asker fetched no others, and `audit` none. Heads that a witness had kept had the same holes.

**Fix.** Each finding is compared with its node's losses, over the time that it speaks for. For a search that ends in an absence, that reaches back to the last withdrawal, or as far as the search went.
The asker fetches the losses of every log that it has read. `audit` lists them as missing.

**Tests.** The first three in `crates/check/tests/lies/spans.rs`. `an_accepted_loss_keeps_every_choice_and_its_gap_outlasts_a_new_key_and_the_notaries` asks `why-not` at an unlinked node, and `audit`.

**Cost.** After a restore, a `why-not` that looks for an input at such a node is partial until the span has left the lookback. For a tuple that stands, see [lost-drop-was-denied](lost-drop-was-denied.md).
