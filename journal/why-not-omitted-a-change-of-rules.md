# `why-not` never named a change of rules

**Found by** an independent test of answers under users' rules. After `roster rules` had moved a threshold, `why-not` blamed only the input, which had not changed.

**Cause.** Trials undid inputs and choices, and nothing else.

**Fix.** For each roster version that changed a rule under the asked table, and that the asked node took up within the lookback, one trial runs all nodes under the rules before it. The latest that gives the tuple is the first cause.
To name whatever ended the tuple would have been cheaper. But that misses a prefix that came after the new rule, and blames the rules when an input has since become the obstacle.

Left out: a change of rules that is a cure only together with an undone input, and one that the asked node had yet to take up.

**Test.** `a_change_of_rules_is_a_cause_while_the_old_ones_would_give_the_tuple`, seen to fail before the fix.

**Cost.** None unless such a change is within the lookback. Then one more round trip, and two to five trials: in a large fleet, each settles the whole model.
