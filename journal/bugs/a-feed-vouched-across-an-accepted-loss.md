# A feed went on vouching across an accepted loss

**Found by** an independent test of the operator's tools.

**How it showed.** A block with three observations was lost in every copy. After `accept-loss`, the feed found its own last sequence and went on. `get` showed the stale table, and was complete.

**Cause.** The last lease was given again like any input.

**Fix.** It is logged as the end of its run, before any other input. The time until the feed has given its whole tables again is a gap.
My first version kept the sequence. The Python feed took that for one refused batch, and began a new run with its stale tables. So the sequence is now 0, also when a late observation ends a run.

**Test.** `an_accepted_loss_ends_the_run_of_a_feed`.

**Cost.** The feed gives its tables again even if the lost blocks had none of its observations, which nobody can know.
