# Causes depended on who had been sealed late

**Found by** an independent test of trust in 0.6.0, as the cases `trust_later_pauses_change_old_causes` and `trust_true_answer_fails_check`.

**How it showed.** A complete `why` gained a second root cause once a node beside its trail had been paused eight more times. And `check` refused a true,
untouched answer, which had a `LIMIT` line more when it came from its proof.

**Cause.** Trials followed a peer that had been given up only if its row did not say that it was sealed late at that time. That was to keep an answer the same
before and after the peer's return. But a row keeps its last eight late spans, and an abridged proof has none for a log that it does not read.

**Fix.** No search reads those spans any more. A peer's log counts unless the seal shows it cut off, which is kept for the whole retention and is in every
outline. Until the seal says so, an overdue peer is a gap (`counts_to_the_end` in `differences/past/links.rs`).

**Options.** Keeping every span would change how notaries compute a row, and let one node grow each seal. Putting the spans in the outline would mend only `check`.
The logs alone cannot tell: a peer can go on hearing a node while nobody hears it.

**Tests.** `no_cause_depends_on_whether_a_peer_was_sealed_late`. `a_neighbour_that_was_cut_off_counts_as_one_that_was_down` asked for a clean answer beside a dead
neighbour that the seal did not show as cut off, which only the spans had made safe. It now allows a gap with `retry` there, and demands the clean answer after the cut-off.

**Cost.** A `why` about a burst in which its node gave a peer up is partial while that peer has been silent for 10 to 18 s.
