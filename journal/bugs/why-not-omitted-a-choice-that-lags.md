# `why-not` omitted a choice that had only to catch up

**Found by** an independent test of answers under users' rules. A follower could fetch offset 200, and still had 100.

| symptom | cause | fix |
|---|---|---|
| The choice itself was `filtered`. | Its old value counted as a block. | It is `not_chosen`. The old value is shown, and is no cause. |
| What needs it blamed only the leader's write. | The trial of stale choices ended when it found them allowed. | The absent value is a cause, if the rules allowed it only after the old one was chosen, or no longer allow that. |
| A short count omitted a full replica beside a late one. | All choices of the table were awaited at once, so the late one was cure enough. | The group is pared to a minimal cure, and each other member is swapped in. Blocks are tried for each such cure. |
| Healthy replicas were listed. | To undo their choices and the write is a cure too. | Once the outdated choices are explained, those that have the needed value are left out. |

The new value is now also taken from the tuples that the choice's own rules have.

**Tests.** The example `why_not_names_a_choice_that_lags`, whose story gave the first three symptoms on real nodes, and `what_keeps_a_choice_at_its_old_value_is_a_cause`.
The judge now wants each overdue choice that is a cure, and refuses `filtered` for an allowed choice that was never made.

**Cost.** Where a value is a cure, a trial for each choice of the table, and up to one for each pair of a needed and a spare one.
