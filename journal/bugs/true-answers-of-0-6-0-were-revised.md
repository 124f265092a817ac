# True answers of 0.6.0 were `REVISED`

**Found by** an independent test of the fixes, as the cases `true_lease_answer_is_revised` and `true_unknown_answer_is_revised`.

**How it showed.** `check` exited 3 for untouched answers about a lease that ran out, and for a `why-not` whose outcome had been `unknown`.

**Cause.** A search that comes to its end had to find just the file's causes and outcome. Today's names the tick beside a lapsed renewal, and finds more outcomes.

**Fix.** Where a renewal ran out, a file passes with a `CHECKS` line if each of its causes is one of today's. An outcome of `unknown` claims nothing, on either side.

**Tests.** `an_older_answer_may_name_a_lapsed_renewal_without_its_tick`, and a line in `an_older_label_passes_another_drawing_…`.

**Cost.** A saver can leave a cause out of such a file, as it can by withholding pages. The `CHECKS` line says that there may be more.

**A regression of the fix.** It pooled the causes of all bursts. A test of it swapped those of two bursts, and `check` then blamed an outage on a later input, with exit 0.
Each burst is now compared with today's, and may lack a cause only if it has a lapse itself. `a_lapse_lets_no_older_answer_move_causes_between_its_bursts` shows it.
