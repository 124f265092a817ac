# The wrong answers that the first large sweep left

**Problem.** [That sweep](../runs/a-hundred-thousand-questions.md) left seven seeds open. Smaller sweeps for further ones, and a new user, found more.
Each row below has an ordinary test in `counterfactuals`, and each fix mends its own row alone.

## Derived tables

| found by | cause | fix |
|---|---|---|
| 57013000346 | News went out in the tick in which a link came back, so no trail led to that return. | The return is a cause of the flap, and passes if the reset does. The news stays untested. |
| 57031000067 | A return that only undid its reset had set off the last change. | It is no cause if others give the new value over a link that was never down. |
| 57031000268 | The results of an earlier choice were sought under the new rules, which no longer derive them. | They are sought under both. |
| 57000000511 | Where a condition refused the route that a node had selected, only that route's inputs were tried. | Up to 24 of that node's other inputs get their extreme values too. A hub's still do not. |
| 57020000072 | An input that only a longer cure needs was taken not to travel, so nobody else was asked for it. Each such input was also tried with all others gone. | It is sought elsewhere, and only its rivals are taken away. |
| 57050000139 | `why-late` put a later change in place of its trail's cause. | A stand-in must have come before the step. |
| 5750000090 | A send cited an effect that had been overwritten in its tick, and passed with it. | It needs a trial of its own. In this seed it is now marked. |
| By hand | Beside a fallback, a hold was rewound for as long as the key had any value. | The value must beat the fallback, and a change among worse values is no break. |

**A wrong guess:** 57020000072 had a `LIMIT` line about work, and was listed as a cost of large fleets. With four nodes it was just as wrong, and had no such line.

**Not done:** to give trials a change for a link's return. That would settle whether the news in the first row mattered, but it alters every trial beside a reset.

## Observed tables

| seeds | cause | fix |
|---|---|---|
| 57510211 | A limit that began a hold had been lifted since. | The hold is dated from it. |
| 57610375 | A new limit was taken for the end, although a later value had passed it. | Both sides of the comparison are replayed. |
| 57500284 | A frozen copy was looked at just after its gate had opened. | It is also looked at a second before its end. |
| 57600231 | Of two compared values, only the newer was named. | The older counts too if its value before would pass. |
| 57601033 | A later block counted as needed, since the removal had been behind a gate when its ground went. | A removal that had to wait is tried at the window's end. |
| 57600832, 57601221, 57601232, 57611984 | A trigger, a trial, a frozen block and a late removal each rested on a blind feed. | Each is a gap. |

## Older answers

[24 wrong files](../decisions/testing-the-causes-of-older-answers.md#what-remains) pass offline. `unrefuted.txt` now says how each is wrong.
Seven showed something as fact that was false or could not be confirmed, with only the `CHECKS` line to say so: three outcomes, three times that a result took, and one `UNSEEN` line.
Such a claim is now shown only if today's search or test gives it.

| option | cost |
|---|---|
| **Chosen:** show `unknown`, and quote the file's outcome in a `LIMIT` line | 5 of the 108 true files with an outcome show `unknown` too. |
| Mark the outcome wherever the first cause is untested | Not built. It would change live answers, and miss a false outcome above a tested cause. |

The four true files that are refused lack pages that a vertex's check reads, and stay refused.

## The tests of known issues

All were read. None shows a false cause, outcome or wait as fact. Three complete answers omit a liar: one that hides its own input from its directories, one whose lie began a burst over a minute before the window,
and one on a dead path beside a `why-not`. Those are still open. The others show a gap, a refusal, too much work, or a fault outside answers.
