# Trials that cost what they touch

## The problem

On 2,400 real nodes the verdict took 1.1 s of a typical incident question, and 46% of the client's CPU went to trials. A window there has 80 to 200 changes
that concern a prefix. Each trial applied all of them, although a few lie near the way to the asked node. Each window also copied the notes of every node.

The floor is one search from the asked node for each set of changes that can give another value, and no work for a node whose notes did not change.

## Options

| option | outcome |
|---|---|
| Apply only the changes that could alter the result | Built, for rules that are [shortest paths](shortest-paths-in-the-model.md). A search yields bounds, which say what edits could matter. The trial puts those right and searches again. |
| Keep what a trial has shown | Built. The changes that mattered are a proof for every trial that agrees on them, also in later tries and in other questions about the same node. |
| Share a node's notes between windows | Built (`ByNode`). The links of two windows are compared by pointer. |
| Give a node a value only when a search needs it | Not built. The neighbours of the hubs on a way need 15 to 40% of the fleet anyway. |
| Flat tables, and a memo for each hop | Not built. After the first three, no function of the verdict has a large share. |
| Keep the graph between tries | Still [not built](tries-at-the-verdict.md). A question takes 4.2 tries, and all of them are a seventh of the asker's CPU. |

## Each change's own gain

The host was shared and overloaded, so counts are firmer than times.

| change | measured on | before | after |
|---|---|---|---|
| Nearby changes and proofs | Samples of the profiler in trials, over 10 saved `why`s from 2,400 real nodes | 967 | 296 |
| The same | `check` of one of those answers | 1.03 s | 0.61 s |
| Shared notes | The links of a new window, on 2,400 staged nodes | about 7 ms | 2.4 to 5.6 ms. That is hardly more than the noise, and the rest is untraced. |
| A `why-not` ends its search for leads at a cure | The slowest question of `lab bench cost` on 1,000 nodes | 15.2 s, 102 round trips, 868 logs | 0.68 s, 21 round trips |
| All three | The asker's mean CPU in that run | 302 ms | 128 ms |
| A lost try asks for what the test of a cure will read | Six `why-not`s about a hung task, on 1,000 nodes | 10.5 round trips | 8 |

Sixteen saved answers from the real fleet came out the same, and each result that a proof gave there was compared with a direct trial.

## On 2,400 real nodes

In the next run a typical question spent 63 ms in the verdict, where it had spent 1,096 ms. That is the gain of these changes and of others together, above all in how a withdrawal is explained.
The slowest questions still spent 0.9 s there, and the verdict was about 30% of the client's CPU.

A third of that is the setting up of trials. Each wave of logs brings new beliefs to pin, and both ends of the window are then settled again from the model without pins.
Going on from the last wave's model would save at most 4% of the client's CPU, and was not built.

## Wrong guesses

- **That the verdict is the asker's cost.** On written fleets it is 18 ms of the 128, and four fifths are lookups and replays of logs. The kernel takes under 1 ms.
- **That slow `why-not`s are slow in their trials.** The slowest followed a whole hunt behind a liar, through most logs of the fleet.
- **That the search can end once the asked value comes back in the model.** Behind a liar that value may have stood only by the lie. Then the test is whether the key has any value.

## Left

- `get` of 9,804 busy routes on 8 nodes takes 6.5 s of the asker's CPU, against a goal of 2 s. Three quarters are lookups for single keys, and 4% is the verdict.
- `effects` of a link on that fleet reached 202,913 vertices and ran out of time, after 103 s of CPU. Two thirds were lookups.
- A `why-not` about a hung task still takes about 280 ms. Its test loads about 2,000 cells.
- A question about a job reads the log of every node whose notes lag.
