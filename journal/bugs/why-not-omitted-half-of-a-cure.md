# `why-not` omitted half of a cure

**Found by** the judge of random rules, but for the change of rules, which had a test that was expected to fail. Each case was seen to fail before its fix.

| symptom | cause | fix | test |
|---|---|---|---|
| A withdrawal beside a cut was left out (seed 25000000395). | The cut was spent on a cure with a filter, which is cheaper than a withdrawal. | Beside a cure of two, those that differ only by that toll are named. | `why_not_names_a_withdrawal_beside_a_cut` |
| A change of rules was left out beside a later drop. | Old rules were tried only on the present inputs. | They are also tried with the causes undone, if that is no cure under the new ones. | `a_change_of_rules_is_named_beside_a_later_drop` |
| A level that had to equal a count was left out (25000000986). | No tuple had that number. | The operands of failed conditions are tried. | `why_not_tries_the_count_that_a_condition_tests` |
| `unreachable`, of an input that each node needs for itself (612010228). | The cure that spoke for it gave the asked node one too. | It may not. | `why_not_calls_no_input_unreachable_that_each_node_needs` |

**A wrong guess.** Seed 96000961 says `not_chosen`, although an input is lacking too. Putting an awaited choice after the rest of the planner's cure did not change it.

**Cost.** One more search of the ways for each cure of two, and one more trial for each change of rules.
