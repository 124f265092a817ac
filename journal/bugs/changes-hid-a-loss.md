# `changes` was complete over a lost span

After `accept-loss`, `history` had a gap and `changes` had none.

**Cause.** The count knew only of the loss of a whole log.

**Fix.** It also reports a loss of the log's end that overlaps the window. The asker adds the spans that restored nodes have admitted.

**Test.** `an_accepted_loss_is_reported_for_each_window_that_it_touches`, `an_admitted_span_is_a_gap_in_the_windows_that_it_touches`.

**Cost.** `changes` asks the notaries for what they hold against the counted nodes.
