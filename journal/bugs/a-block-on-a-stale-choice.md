# `why-not` omitted what kept a choice at its old value

**Found by** an independent test of answers under users' rules. One replica was forbidden to store version 2. `why-not` of "all have caught up" left that out.

**Cause.** The search joins on the values that stand, so it asked for version 1 back. Trials made only choices whose keys were empty.

**Fix.** The standing choices of each table are given each other value together. Where that is a cure and the rules do not allow it, the changes without which they would are tried, alone and then together. They come first.
The changes since the tuple stood are still named after them, the healthy replicas' among them, since undoing those is a cure too.

**Test.** `what_keeps_a_choice_at_its_old_value_is_a_cause`, seen to fail before the fix.

**Cost.** About ten more trials for each table of choices with values.
