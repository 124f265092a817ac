# `why` named only the last change that allowed a choice

**Found by** an independent test with users' own rules.

**How it showed.** A window had a commit, two approvals, a freeze that was lifted, and a rollout. `why` named the rollout and the end of the freeze, but neither the commit nor an approval.

**Cause.** Trials take a choice for an input, and a trail goes on only to the last change that allowed it.

**Fix.** For a window's difference, further trials ask whether the rules would have allowed each choice among the causes. They undo the keys that changed before it, latest first, and name those that it cannot do without.
Choices that they find are tried in turn. Tables without trials, such as those of the standard jobs, stay as they were: there each task is a choice, and the answer has its conditions as vertices.

**Test.** `each_change_of_the_window_that_allowed_a_choice_is_a_cause`, after the finder's script. It also has a third approval, which is no cause.

**Cost.** The logs upstream of what allows the choice are read across the window. There are about two trials for each choice and changed key.
