# Whole kinds of wrong causes

**Problem.** After [the last round](last-finds-of-the-judge.md), the judge of random rules still had 8 finds in 20,000 questions. The goal is none. **It is not met.**

| seeds from | 94000000 | 941… | 942… | 943… | 944… | 945… | 946… | 947… | 948… | 949… | 950… | 951… |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| finds in 20,000 | 8 | 9 | 5 | 7 | 4 | 2 | 3 | 2 | 3 | 5 | 3 | 2 |

Each run had most of the fixes for the one two before it. A run from 96000000 lacked only one small change, and had 1 find. **The last, from 97000000 on 0bd409fb, had 3.** None of these four was traced:

| seed | the judge says |
|---|---|
| 96000961 | `why-not` calls a choice allowed that is not, in a loop of choices. |
| 97000260 | `effects` lists a bystander after a count runs down. |
| 97000967 | `why-not` names a bystander beside a chain of four choices. |
| 97001399 | `why` over a window names too little to give the new value, under a contest. |

A few commits earlier, all 18 cases of part W held. The cause oracle found nothing in 457 questions, or in 854 with failures.

## What was wrong

Each fix has an example that fails without it. [The patch](judge-of-random-rules-undo.patch) switches them off by these names. On 0bd409fb the judge fails for each of its 53 switches.

| kind | cause | fix |
|---|---|---|
| `why-late` named a change that only shared a tick with the cause. | A send names the last change of its tick. | If a send on the trail carried another, the trials of `why` weigh the cause, and the trail turns to the earlier change (`tick`). Routes and jobs pay nothing. |
| `why` blamed a short spell on a change that raced its cause. | A burst that ends as it began left no difference to try. | Each end is tried by itself (`ends`). For a route, only if two causes raced at one node (`raced`). |
| `effects` listed what would have come anyway. | A send counted for every change of a key, and a record for all that it cited. | A change counts only from the one that ended the key's old value (`first`), and not for a send that was due (`due`). Nothing follows a mere renewal (`renewed`), or a member of an `every` (`member`). A loss is tried if it raced (`survive`, `rival`) or followed a fallback (`fallback`). |
| `effects` kept a loss off the screen. | The key had a value again for 2 ms. | A value counts after 200 ms (`passed`). |
| `why-not` named an input that every cure needs as it is. | The planner found no cure, so it acquitted nothing. | It brings what a blocker needs absent (`negated`), drops the members of an `every` (`every`), and tries what a sum lacks (`lacking`, `shift`). A long cure acquits the sides of a selection (`long`). Where it runs out beside a known cure, it drops the cause, with a `LIMIT` line. |
| `why-not` left out a cause. | A short cut spared the trials or the planner. | They now run for a value that never stood (`never`, `standing`), a message (`message`), what was set up behind a loop (`setup`), a forced choice (`forced`), and a table that a job's loop is only beside (`elsewhere`). The end of the asked choice is named (`choice`). |
| `why-not` said "no rule gives it" after a table's only tuple was dropped. | The way that lacks any key was replaced by ways with the dropped one, even if there were none. | It stays then. |
| `--gone` named what holds nothing up. | It had no nodes to try, and a cut can spare several members but no single one. | `nodes`, `shorter` |
| **A question panicked.** | Trials of other tables over the same shortest paths shared a topology, whose rows lay in other places. | The tables are part of its name (`layout`). It takes two questions, so a seed tests it. |

"No rule gives it" was found by hand. No example caught the switch `guess`, and the reason was that this bug kept the search from proposing the withdrawal that `guess` rules out.

One more came from a recording with a quarter of the nodes silent. A link that had always stood was the verified cause of a lost value, while a gap hid the change. Such a record is now no cause beside a gap. Only that recording checks it.

Two further moves of the planner were taken out again, since no example needed them in the end: to empty a whole range, and to try every value of each input under a condition.

## The judge

| allowance | now |
|---|---|
| The end of a passing value, if a message arrived with it | Gone. Its example was a wrong answer. |
| No cause, if a search found no cure, or no way to allow a choice | Only on a proof: the tuple is not even in an upper bound, where every key has all its values and every `not` passes. |
| A cause whose cure takes a fourth part | New. It must be in a minimal cure that the model has run. |
| A tuple that either of two racing changes gives | New. A run without the other change must show that this one gives it. |
| A hold that begins again within a tick | New. The model must show that it had ended. |

## Trips

A `why-not` across nodes took 9 round trips and `--gone` 8, where 0.3.0 took 6. The trials asked for their inputs only after the search had ended, and then hop by hop. They now ask with the question.
On 16 live nodes, two runs of 15 cold commands each, on three busy cores. Only 0.3.0 had link-time optimization.

| | 0.3.0: trips; CPU ms | now |
|---|---|---|
| `why-not`, election | 6, 7; 72, 83 | 4, 4; 81, 79 |
| `--gone`, count | 7, 6; 92, 94 | 4, 4; 95, 112 |
| `why-late`, election | 4, 4; 68, 76 | **5, 5**; 72, 63 |
| `get` | 1, 1; 22, 16 | 1, 1; 30, 25 |

## Left

- The cases in `counterfactuals/known_issues`. Three are effects that a withdrawal or a second change would have had anyway. Trials would rule them out, but would then run for every prefix of a link.
- The planner draws its attempts, so a cure of six edits can escape it, or the judge.
- Several of the new trials run only in a fleet of up to 16 nodes, if the table rests on itself.
- `effects` along a chain of 3,000 messages ran out of time with a tuple, after 65 s. Two thirds went to asking, for each receive, what each later send of its block had carried. A first send that only joins is now skipped. The answer is then complete in 29 s and 2,016 round trips, but that was on a far less busy machine.
  The replay is still quadratic: where a table says which message follows which, each receive makes it work out all sends again. That needs an index by value.
- No rerunner was merged. The rehearsal is what spares a large fleet its trials.
