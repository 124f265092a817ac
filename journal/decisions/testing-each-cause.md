# Testing each cause of `why`, and each effect

**The problem.** The search keeps a cause unless it can rule it out, and has a dozen exceptions for resets, choices, flaps and new rules. Under random rules about one
answer in 1,000 beside resets and new rules named a bystander or left a cause out, and looked like any other. Fifteen such cases were pinned.
[What a cause is](../../docs/causes.md) now says what must hold. A cause is `tested` only if something shows that it does.

## Options

| option | right answers marked | cost | |
|---|---|---|---|
| A fixed test on the judge's model: each named key undone at the end, or made alone | `why` 80 of 3,219, `effects` 66 of 1,389. It caught 4 of 7 and 8 of 8 pinned cases. | Not measured, and it has no test for a flap. | The prototype, in [a patch](testing-each-cause.patch) |
| A pass of its own, with new trials for every answer | | It would set the fleet's model up a second time. | Not built |
| One more step on the trials that the search has run, and new trials only for what those do not cover | `why` 228 of 33,692, `effects` 131 of 14,528 | For routes and jobs it reads no further page. | Chosen |

A cause needs a witness: two states that differ only in its key, and give other values. Six states of the other changes are tried, and then the search for bystanders, whose results are mostly kept already.
A cause behind a choice, or of a flap, gets a short trial of its own. In a table without trials, a chain of real changes does in place of that.
An effect is compared in the trial around the root, with the later and the racing changes made and undone. It passes its result down the triggers.

A cause that fails is marked and stays. Of the marked answers that were read, most name a change that was repeated within a tick, or one that cut a count-down short. Those did have a part in the timing.

## What failed

- **A trial that ends while news is on its way speaks for the wrong cause.** It pins that news, so a change that cuts a count-down short seems to decide the value. The trial of a flap now runs 250 ms past its step.
- **The same pins speak against right causes.** In the staged tests of a flapping prefix, 414 answers had their one cause marked. For routes and jobs, a trial with pins now only counts in a cause's favour.
- **"Before the root" was taken as 250 ms before it.** In a quick story that undid the whole set-up, and a removal that came anyway looked like a return to the old value. The logs now say what a key held before.
- **The reason for a wrong cause was guessed to be the search's exceptions.** In four pinned cases the trials themselves were wrong, so they passed the test too:

| mistake | fix |
|---|---|
| The short cut for shortest paths checked only the newest rules. Under old rules that read the paths, a node derived nothing, so the upgrade seemed needed. | `Shape::of` checks each version. |
| New rules counted as a change only if they altered a derived table, so a trial put a choice to the old ones. | `Program::allows_alike` |
| `effects` never asked whether a link was down, and sent over it what the root had replaced. | It asks about the link of each belief that differs in the trial and has not changed in the log. |
| A peer that was given up after the burst was left out, even where only its link was down. | It is followed if its log shows that it ran on. Otherwise there is a `LIMIT` line. |

## Three smaller choices

- **What allowed a task.** To try every ground of every choice takes the whole job for each task. Grounds that a choice cites are shown anyway, so only lifted blocks are tried, on the next 16 choices.
- **`before` on an input.** To give it to every input takes a lookup in an old block for each link of a path. So the root goes without it, as a receive does.
- **An offer from unsealed time** can still add an untaken send to a later answer. The only cure that was found is [a gap at every such node](../bugs/an-unsealed-node-ran-on.md), which makes most answers near a silent router partial.

## Sweeps

The first 52,013 fresh questions had 16 finds. Eight were of [deadlines](naming-what-failed-to-happen.md) or their judge, six led to five more fixes, and two are [open](../open-bugs.md).
The next 51,011 had 12: five of deadlines, four that were then mended, and three open ones. After the last fixes, 8,001 further `effects` had two, which are open too.
In `lab bench incident` on 48 nodes with 5% liars, no `why` of 200 questions was marked.
