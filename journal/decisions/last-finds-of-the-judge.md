# The last finds of the judge of random rules

**Problem.** [The judge](judge-of-random-rules.md) is to find nothing in 20,000 questions on fresh seeds. Three finds were known, and the next run had 16.

**That goal is not met.** Each run below had the fixes for the one before.

| seeds from | finds in 20,000 | wrong answers | the judge's mistakes | not settled |
|---|---|---|---|---|
| 91000000 | 16 | 6 | 7 | 3 |
| 92000000 | 14 | 5 | 9 of one kind. The one that was shrunk came from a slip in its last correction. | |
| 93000000 | 8 | 8 | | |

Four of the last are open, in `counterfactuals/known_issues`. Two are no longer found after other work on `why` and `why-late`. Nearly every find is of a new kind, so a run with none would take many more rounds, or luck.

## Wrong answers

| was | cause | fix |
|---|---|---|
| `why-not` named a link or a source that never was, in place of the second of two changes (91000227, 91001012). | A table that rests on itself had only the search and its rehearsals. Where none of those worked, the planner built any cure. | If the tuple has stood, it gets the trials of other tables, which undo the changes since. |
| It named an old filter in place of the second change (92000263). | That cure had passed its rehearsal. | Only a cure of one change, or in a large fleet one whose changes all came since the tuple stood, spares the trials. |
| It left out a link that came and then changed its cost (92000073). | A selection's trials kept one earlier value of each input. | They keep one for each change. |
| It named an input of the loser that no value would have helped (92000433). | With a choice in the rules, no trial acquitted anything. | They acquit what was only found on a side, once a cure is known. |
| It called a source unreachable that could never be sent (92000638). | Two other sources had taken all the work. | Each gets some. One that then runs out, and that a link alone does not help, is left out with a `LIMIT` line. |
| It named one of two inputs that each give the winner (93001028). | The same value on other grounds counted as a third candidate. | It counts as the winner. |
| `effects` kept a loss off the screen (93000173). | The key had come back just before the change, which counted as never having had a value. | Only what follows the change counts. |
| `why-not` named only a withdrawal at a node that no link had ever led from (91001003). | What was found elsewhere took the place of the node's own causes. | They stay, after it. |
| `effects` listed a tuple that came long after the input, and would have come anyway (72000331). | It cites a tuple that had depended on the input, without citing it, and had ceased to. | Such a record is tried. It goes only if the same trial shows that what it cites did need the input, since a trial that holds a message fixed shows no dependence at all. |

## Right answers that the judge refused

| was | the judge now |
|---|---|
| The cure takes a number that no input has: 5 (72000519), or 22 (91000596). | Asks the rules whether any value of a choice is allowed. Tries a cause with the numbers that the rules have worked out. |
| The smallest cut with a holder has three or four inputs (8800366, 91000958). | Tries every cut of up to five. It had drawn edits, of which few were removals. |
| The condition on a choice is about the asked value alone (91000092, 91001206). | No longer takes forcing that very choice for a cure. |
| The only cures are long, as they seem to be in 91000141. | Draws 20 times as many before it calls a cause a bystander. |
| The input delayed a tuple (91000769). | Compares when each value came in the second run, and not only which. |
| Either of two changes in one tick withdraws a message, and that ends a passing value (91001140). | Accepts the end of a value that no settled state has, if a message that the input can move arrived with it. |

Each but the last accepts an answer only on a case that the model has worked out. The last follows the manual, by which a change that races another has the effects of both.
