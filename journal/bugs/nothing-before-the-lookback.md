# `effects` and `why-late` of an old change found nothing, and did not say why

**How it showed.** An independent tester of the clients found it. For an input older than the lookback they printed "0 changes, 0 still live" and "no time",
complete. A mistake that a gateway found also exited 1, and not 2.

**Cause.** Such a change is a `standing` vertex. What it caused at the time is outside the lookback too, and the empty lists were printed as findings.

**Fix.** Both have a `LIMIT` line that names the lookback, and neither prints a bare count. Reading further back was not taken, since the lookback is what keeps
answers the same as logs expire.

The first fix looked only at the root, and a second tester showed that `effects NODE` and a liar's tainted tuples, which start at sends, were still cut in silence.

**Tests.** `waits_and_effects_say_that_they_end_at_the_lookback`, `pasted_words_are_understood_and_a_typo_is_never_just_none`.

**Cost.** None.
