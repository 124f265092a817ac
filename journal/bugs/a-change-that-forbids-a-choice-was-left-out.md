# `why-not` left out a change that forbade a choice

**Found by** an independent test with public incidents.

**How it showed.** A pod was pending because the only host of a zone was cordoned. In two or three of six shapes, the causes were only healthy pods or the host itself (`field_pending_pod_hides_cordon`).

**Cause.** Each change was undone alone, but with only those choices whose values the search had named. To lift the cordon cures nothing until `bind` is chosen with some host. So the cordon was named only if a random attempt of the planner met it.

**Fix.** `add_bars_to_choices` undoes each change that the rules have read, and makes the choices that they then allow and look for. Each change that such a cure needs is named.

**Test.** `a_change_that_forbids_a_choice_is_named_whatever_else_would_do`.

**Cost.** A few trials for each change, where a choice is absent and the rules need trials. If their work runs out, a `LIMIT` line says so.
