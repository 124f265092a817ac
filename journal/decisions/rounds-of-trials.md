# Each round of trials runs once

**Problem.** A `why` runs its trials, reads the logs that their values rest on, and runs them again. Each try at the verdict repeated all earlier rounds. On 1,000 nodes the worst of 400 questions
took 25 rounds in 33 tries, and 15 s at the gateway (`lab bench cost`, seed 101).

**Roofline.** A round must settle the fleet at both ends of its period, at about 1 ms each, and follow one path for each of 100 trials, at 3 µs. A question needs one round, or four beside a liar. A later try needs none.

## What changed

| change | why |
|---|---|
| `Round` keeps what each step gave, under a fingerprint of all that has been read and of the steps before | A later try sets up no model. Keeping the models themselves would need them to outlive the programs that they borrow. |
| The walk down what a value rests on stops at a belief that is pinned for good | That was the 25 rounds. The walk went on through a dead sender, and each round met one more dead path of a hunt that no value depended on. |
| Under shortest paths, only the beliefs that differ from the model are pinned | All that had been read were pinned and released, in each round and at both ends. |
| An edit that concerns one peer works out one link. A node keeps the best of its pins. | A hub's 64 links and pins were worked out again in each trial. |
| A pin that still holds is not dropped when its sender's value changes | Two such pins could drop each other for ever. One `why` on 16 nodes spent its whole budget on that, in 17 s, and had a `LIMIT` line. It now takes 1 s. |
| No second run from the period's start, where there is one settled state | It could only end as the first did. |
| The lookups for a dead neighbour go in one wave | They took three. |
| Notes are kept by node, and a query is named by its tables' content and not by the seal | Each seal made the first question copy, index and compare all links again. |

## Measured

CPU ms for one question, without link-time optimization, on 32 cores with a load of 300 to 900. The changes were built together, so the table does not tell their gains apart,
except that only the second can have saved rounds. All 1,000 digests stayed the same.

| | before: gateway, client, round trips | after |
|---|---|---|
| The worst, beside a dead node | 15,012, 1,827, 34 | 311, 287, 11 |
| At a liar, after a withdrawal | 2,752, 721, 27 | 676, 540, 27 |
| The worst after a filter | 1,040, 362, 20 | 486, 253, 19 |
| Mean of 400, on 1,000 nodes | 136, 100 | 90, 93 |
| Mean of 600, on 300 nodes | 40, 59 | 39, 53 |

A stopped cluster has one seal, so this does not measure the sharing of notes between seals. A test shows only that they are shared.

## Other rules, against 0.3.0

A cold command on 16 live nodes, under the election, a count over 14 senders and a local quota. Each figure is the median CPU ms of 15 commands, from two runs of each build on three busy cores.
Only 0.3.0 had link-time optimization. `get`, which runs no rule, took 21 and 15 ms there, and 22 and 20 now.

| rules | verb | 0.3.0 | now |
|---|---|---|---|
| election | `why`, of the lost leader | 99, 99 | 94, 89 |
| | `why-not` | 59, 49 | **64, 63** |
| | `why-late` | 50, 47 | 45, 41 |
| | `effects` | 97, 82 | 52, 49 |
| count | `why` | 75, 56 | 51, 49 |
| | `why-not --gone` | 70, 55 | **87, 83** |
| | `effects` | 65, 59 | 48, 49 |
| quota | `why` | 21, 18 | **25, 26** |
| | `why-not` | 23, 19 | **27, 25** |
| | `effects` | 21, 18 | **26, 20** |

The two why-nots across nodes take 9 and 8 round trips, where they took 6. I did not trace that. In the second run, a command no longer fetched the notes ahead under rules that cannot need them.
That took a quota's `why` from 17.6 to 10.7 KB, and saved no CPU that could be measured.

## Wrong guess

"A liar's peers are read one at a time, so read them all at once." A trace of each round's new links showed that they all lay behind one dead node.

## Left

- Trials and notes take about 16 ms of a routing `why` at a warm gateway on that machine: 6 to set up, 8 for the trials and 2 for notes. No part of that profile stands out.
  Bounds could skip half of the single changes, for the price of two passes over the fleet.
- A cold client adds about 12 ms for the topology and 4 for the notes, at 1,000 nodes.
- The slowest questions, at 400 to 700 ms, now spend that on checking long stale paths against their peers.
- At a liar whose own value fits no trial, four periods are still tried one after another.
