# A change of rules altered answers about the past

After `prefer` was changed, `why` about an earlier instant had other vertices and another digest.

**Cause.** Folds, effects, leads and why-nots were worked out with the latest program.

**Fix.** Rosters have no dates, so the rules in force are those that a node's own block names: `View::program_at` and
`Graph::program_at`. The latest program stays right for names, keys and columns, which no version may change. Sentences still come
from it; they are outside the digest.

**Test.** `a_hunt_is_folded_by_the_rules_of_its_time`, and for six kinds of question
`new_rules_change_no_answer_about_the_time_before_them`, which was written after the fix and has not been seen to fail.

**Cost.** None until the rules have changed, and then a lookup of the block.
