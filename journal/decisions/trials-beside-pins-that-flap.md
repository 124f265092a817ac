# The slowest verdicts: pins that flap, and searches that began again

## The problem

On 2,400 nodes the verdict was 1.4 of the slowest 1.9 s while a machine died, in questions with few round trips. It had not been profiled.
A timer around each try, on written fleets, and a profile of the real client showed three causes. None needs a dead machine, and that run itself could not be profiled afterwards.

| where | what | measured |
|---|---|---|
| The test of a `why-not`'s cures, when the question names a value | Hundreds of trials, each of which derived much of the fleet again | 3.0 s for one question on 400 nodes. On 2,400 real nodes, searches in the model were 46% of the verdict, notes apart. |
| The search for news that a liar owed | Each try ran the liar's rules again for every change that it had been told | 37% of the verdict on 2,400 nodes while a machine died, notes apart |
| Lookups that came one to a wave | The earlier values of each cause, and the cell of each chain of steps | Up to 8 further tries for each |

In the trials, three quarters of the time went to those beside a `Pin::While`, which keeps a belief as it was logged while its sender gives the same. Such a model can settle in several states,
so no search can head for the asked node. A liar's cheap offer often comes round to its own sender, which ends the pin and so the offer. The search dropped and derived the same values
13 times before it released that pin, and then began from nothing with the next. All that counted for the work of one pass.

**The floor** is one evaluation of the rules for each value that no recent trial had, which is about 0.7 µs.

## What changed

No trial is left out, and each counts for the same work as before. So the budgets end at the same trial.

| change | where |
|---|---|
| Without such a pin, a search sets out from the nearest of the last eight states. | `rules/src/model/paths/earlier.rs` |
| Offers are kept, by the sender's value and the fingerprints of both ends. Only a watched sender is looked up among the pins. | `offers.rs` |
| A search that is back in an earlier state counts the remaining flips without running them, and releases the same pin. | `flips.rs` |
| What a liar's rules gave before each change is kept for later tries. | `explain/src/leads/owed.rs` |
| A lost try goes on past a cell that it lacks. It also asks for the earlier values of all causes that have yet to pass, which the work on large `why-not`s added at the same time. | `absences/trials/testing.rs`, `proof/src/cells.rs` |
| The nodes that are not served are collected without sorting every gap. | `leads/noted.rs` |

## Each change's own gain

`lab bench cost`, optimized but without link-time optimization, on four cores of a machine with a load of 100 to 1,400. Times are those of all tries of one question, by the wall clock,
from one run each. Runs of one build differ by up to a fifth. Fleet A is `--nodes 400 --rate 100 --window-s 30 --overlaps --seed 7503001`.

| ms in the verdict | 300 `why-not`s of fleet A, seed 2: mean, p99 | its worst, with seed 3 |
|---|---|---|
| before | 40, 366 | 2,967 |
| nearest states | 39, 385; a tenth fewer samples in the profile | |
| and fewer waves | 36, 320 | |
| and kept offers | 26, 191 | 1,261 |
| and flips that are counted | 20, 154 | 730 |

| all of them, mean and p99 | before | after |
|---|---|---|
| 150 questions of all kinds, fleet A | 31, 309 | 27, 146 |
| 400 `why-not`s on 1,000 nodes, seed 7741207 | 16, 157 | 12, 112 |
| 300 questions of all kinds there | 17, 101 | 15, 81 |
| 150 on 500 nodes with `--silence-quarter`, seed 7502004 | 136, 1,182 | 119, 818 |

All 1,310 answers were the same as JSON, apart from bytes and round trips. The later builds also had the index of filters, which these fleets hardly use.
The worst questions with waves of single lookups went from 13 tries to 8, and from 10 to 6. The mean of round trips fell by only 2%.

Two changes were not timed. No written fleet has a long search for owed news, so a test of counts stands for that: a later try does no work for 180 further changes.
The sorting of gaps was 14% of the samples in the `why`s of withdrawals with a quarter silent, and was mended after these runs.

## Wrong guesses

- **That trials were slow for setting out from the start each time.** That was built first, and gained a tenth. A line for each search then showed that the dear ones all had a pin.
- **That a trial which mends all values should first try a short search for the asked node.** The figures above include that. But the trials behind a dead end read other nodes each time, so they paid for both:
  the search was a quarter of one such verdict. It was [taken out again](trials-beside-pins-that-flap.patch). That question went from 575 ms to 286, and the worst of fleet A from 872 to 497,
  though the machine was less busy by then. The mean and p99 of fleet A's `why-not`s stayed the same.
- **That the typical verdict is worth the effort.** On 1,000 written nodes half of its 17 ms are tasks that it runs because their pages are at hand. No part of the rest has a tenth.

## Not built

| option | why not |
|---|---|
| Keep the graph between tries | As [before](tries-at-the-verdict.md). With trials and owed news kept, a repeated try takes 2 to 10 ms, and 20 to 50 with a quarter silent. Fewer waves save that too. |
| Trials on several cores | Each trial of a cure goes by the causes that earlier ones have passed, and by the work that is left. It would also save no CPU, which is what limits the rate. |
| Remember which pin flapped | It helps only where a trial is repeated exactly. The count of those was not taken. |
| Release a pin after fewer flips | It would change answers. |

## What stands in the way

- **The budget of a test** is 2²⁴ units, or 350,000 changed values, on a fleet of any size. The worst question now takes 0.5 to 0.7 s, which is up to 2 µs for each. To get under 250 ms, the planner must need fewer trials.
- **With a quarter silent,** the slowest question is 74 tries of 25 ms. That is the search for leads, which goes hop by hop.
- **`wide` and its offline check are not set by the verdict.** Of all the CPU of `lab bench wide` on 40 nodes, with 49,500 vertices and the check of the saved answer, tries had 8% and the tasks for single logs 62%.
  For `deep` on 24 nodes, tries had 4%. Both ran on four cores, so what runs on one core alone weighs more on a larger machine.
- **An hour of a prefix that flaps** is still partial, since a lookup reads at most 100,000 changes of a tuple. That comes before the verdict, and was not worked on.
