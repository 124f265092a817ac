# A tuple that cites an input need not depend on it

**Problem.** `effects` had four known wrong answers. The [promise check](../runs/promise-checks-after-the-new-checker.md) met two, and the judge of random rules two.

| wrong answer | cause | fix |
|---|---|---|
| A verified receive had no send (P24) | Trials name the last *turn* of each key. After a reset, or at a passing moment, the receiver's last turn is not that of the sender's, so each was added by itself. | A dependent receive is matched with the send that it names, and is linked to the question only through that. |
| A partial answer verified a withdrawal that the complete one lacks (P25) | A removal waits for a trial to say whether it would have come anyway. Without some log, the trial says no. Only the *added* dependents were doubted beside a gap. | Each edge that a trial decided is marked. Beside a gap that may fill, what only such edges reach is unverified. |
| A tuple was listed although it has other grounds | A rule cites one match where several would do, and every member of a `count`. | Below. |
| A value that stood only while the news travelled was listed as lost | `lost` had every last removal. | A key whose first vertex is its appearance has lost nothing. |

## Other grounds

[The first attempt](effects-that-end-the-same.patch) pruned the finished graph by trials of the 5 s after the input. It dropped a true effect, since those trials hold outside messages fixed and undo them as one group.

Now two tests must agree, and a record is judged before it is added:

1. **Its own proof.** The rules run on the inputs and choices under its supports, across nodes, without the root. If they still give the tuple, the root was redundant in that proof. A record is renewed
   whenever a support changes, so this covers its whole life, at any distance from the root. No route passes it: each input of its proof is needed.
2. **What really stood.** An input outside the proof can block the other derivation. So the few records that pass are tried with and without the root, after each later change. One difference keeps the record.

Any doubt keeps it too: a proof of over 128 records, over 256 later changes, or a support from before the lookback.

| option | verdict |
|---|---|
| Decide from the rules alone | `link` occurs many times in a route's proof, so tables cannot tell routing from a redundant join. |
| Test 2 alone | It needs the history of every key that a vertex reads, for the whole window. Under a loop it holds messages fixed, and so hides dependence. |
| Test 1 alone | It drops a tuple that needed the input while a ban stood (`other_grounds_count_only_if_they_held_throughout`). |

## A passing value is an effect

The judge called it a bystander, because its model has only settled states. But without the input it would never have appeared, a watcher saw it, and the simulator's judge demands it. That test was wrong.
The judge now plays the story again without the input, and accepts a key whose values then differ. It also demands four things that it did not:
every passing value of a change that nothing raced; no `lost` key that never stands without the input; a send for each verified receive; and, with each log withheld in turn, no verified vertex that the complete answer lacks.
