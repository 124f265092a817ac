# A judge for causes under random rules

**Problem.** The standard rules got no wrong cause in 5,962 questions, yet ten of twelve new reports failed, mostly under users' own rules.
Each earlier judge knew one program, or used the product's engine as its model.

## The design

`crates/query/tests/counterfactuals` draws a program and a story, and plays it on the checker's in-memory stage. It sits in `query` so that it can
read the screen. Its model has its own parser and a nested-loop evaluator, so it also judges the standard programs and written cases. A find is
shrunk to a text that is itself a test.

| question | must name | may name |
|---|---|---|
| `why` | Each key whose change the new value needs, and enough to give that value. What ended a replaced choice's grounds or result. | A change that moves the value in some mix of the period's changes, or bears on the grounds of such a choice. |
| `why-not` | Each last change that cures alone. Enough of the changes since the tuple stood. Otherwise each standing value that cures alone. | A member of some minimal cure. |
| `--gone` | Each input that it cannot do without, enough to end it, and outside loops each of two that suffice. | A member of some minimal set that ends it, or ends the grounds of a named choice. |
| `why-late` | The whole time, the wait for a prompted choice, and the wait behind a block. | A wait at a node that was paused, or that could have chosen. |
| `effects` | Each key that the change moved, or that moved later and depends on it. | A key that it moves in some state. |

## What was tried

- **A bystander as a change that matters in no state at all** was dropped on paper for `why-not`: any cut link matters once enough others are cut. It must be in a
  *minimal* cure. Those are found by drawing large edits and cutting them down, so the search can miss one and raise a false alarm.
- **Searching over all inputs** took 172 s for 1,000 questions on three cores. Searching only the keys that the rules can read for the question, with shared rows, took 16 s, with
  shrinking. The product is a small part of that.
- **Shrinking any literal** turned a contest into rules that never settle. Tests inside a loop now stay.
- Shrinking a bystander of `why-not` still takes from 20 s to minutes, since each try repeats the whole search.

The judge was wrong in these ways, and was corrected. Each makes it accept more:

| it flagged | why that is right |
|---|---|
| A repair that the new value needs | Without it, the value would not hold. It may not come first in a window. |
| What ended a choice that was dropped before the next was made | That is a replacement in two steps. |
| The cause of a value that only passed | The model has only settled values. Any change of that round that the key can rest on is accepted. |
| No wait before a choice that nothing prompted | Nothing waited. |
| No hold for a fallback, or a value that comes back | The manual says so. |
| A failed `not in Path`, with its path, as the only obstacle | No input is at fault. A change that cures alone must still be named. |
| What forbids a choice that a cure needs | A choice outlasts its grounds, so the edits can be made in turn. |
| A renewal, in a window with no change | The answer says that it is one. |

Pauses of 1 s are no longer drawn: no log shows a pause shorter than a block, and the sender got the wait.

## Counts

20,000 questions each, on other seeds. The first column is from before the last of those corrections, which then accounted for about 30 finds in 20,000 questions of `why`, `why-late` and `effects`.

| verb | 64719e0, seeds from 1000000 | 12df040e, fresh seeds from 9000000 |
|---|---|---|
| `why` | 241 | 1 |
| `why --from` | 207 | 1 |
| `why-not` | 420 | 54 |
| `--gone` | 508 | 0 |
| `why-late` | 188 | 1 |
| `effects` | 102 | 5 |
| `get`, `history` | 0 | 0 |
| all | 1,666 | 62 |

**The goal of none is not met.** Those 62 were not shrunk, so some may be false alarms. Seven real ones from the sweep before are in `known_issues/`. The worst is under the standard rules: a
path's loop hides a filter that alone keeps an advert away. `effects` follows what records cite, so a member of an `every` has effects that would have come anyway.

Two groups were fixed with the judge:

- **`--gone`** kept whatever the search had proposed. Now each proposed input or absence, and each input that the rules read, must be in a minimal cut that a trial confirms.
  In 1,500 questions, trying the standing inputs left 13 finds, and trying the grounds of choices too left 3. With absences, and inputs that only a trial reads, there were none in 12,000.
  Past 96 inputs, or beside a gap or a lagging belief, the earlier and coarser test stands.
- **`why-late`** went from 26 finds in 12,000 to none on the same seeds, partly by the correction for fallbacks above. A hold now begins when its conditions first sufficed. A send's trigger is the
  change that made it due, and no later member of a count. The search for a ban takes in keys that only earlier states read. In format 3 a pause after a change is no wait.

## Undoing the fixes

[The patch](judge-of-random-rules-undo.patch) switches one fix off at a time. The judge fails for 23 of 24. The examples catch 22, and 400 drawn questions catch `confirm`, with 12 finds for 2.

| undone | the judge says |
|---|---|
| `suffice` | `why` names too little to give the new value |
| `net`, `spell` | omits a change that the new value needs; omits what began a spell |
| `lapse`, `result` | omits what ended a choice's grounds; omits what ended an attempt |
| `rewind`, `values` | `why-not` names too few of the changes since it stood; omits an input whose value is in the way |
| `cycles`, `deadends`, `confirm` | has no cause; is its own cause; names a bystander |
| `holders`, `cuts`, `dropped` | `--gone` names too little to end it; names a bystander; names what no longer stands |
| `bans`, `reread`, `replaced` | `why-late` blames an application that could not act; omits the wait for a choice |
| `holds`, `needed`, `hole` | omits the wait behind a block; leaves time out |
| `atleast`, `gathers`, `paused` | does not say "at least"; names a bystander; counts time twice |
| `lost` | `effects` keeps every loss off the screen |
| `guess`, a withdrawal that never met the condition | **Nothing.** `confirm` probably covers it on these small cases. Its example fails at 64719e0. |
