# `why-not` never named a change of rules

**Found by** an independent test of answers under users' rules. After `roster rules` had moved a threshold, `why-not` blamed only the input, which had not changed.

**Cause.** Trials undid inputs and choices, and nothing else.

**Fix.** For each roster version that changed a rule under the asked table, and that the asked node took up within the lookback, one trial runs all nodes under the rules before it. The latest that gives the tuple is a cause.
To name whatever ended the tuple would have been cheaper. But that misses a prefix that came after the new rule, and blames the rules when an input has since become the obstacle.

The first fix dropped the inputs that were never given, and always put the rules first. A second tester found that this hid an input which the new rules need, and a later drop of it. Both are named now, and what ended the tuple after the change comes first:
`a_change_of_rules_hides_neither_the_input_that_they_need_nor_its_later_drop`.

Left out: a change of rules that is a cure only together with an undone input, and one that the asked node had yet to take up.

**Test.** `a_change_of_rules_is_a_cause_while_the_old_ones_would_give_the_tuple`, seen to fail before the fix.

**Cost.** None unless such a change is within the lookback. Then one more round trip, and two to five trials: in a large fleet, each settles the whole model.
