# Bursts that never end

Two kinds of `why` cost far more than they showed: about a prefix that flaps all the time, and about a withdrawal whose dead path a liar keeps.
All times are CPU times of single runs on a machine with a load of over 100, so trust the counts more.

## A prefix that flaps

**Problem.** On 24 nodes at 20,000 events a second, 9 of 12 different answers named a withdrawal from 19 s before the window, which had been undone at once.
They took 8 MB each, and nine tenths of that was the replay of the burst at the asked node. A burst was followed back for 60 s before the window.
An older one was cut, and only its end was checked. A younger one was replayed whole, and its first change had a trail.

**Roofline.** The last change's trail, the net change, and the state at both ends of the window: about 0.5 MB.

**Decision.**

1. What began the last burst is no root cause if its own log shows that it was undone before the window. That holds for an input, and for a reset if the burst ended as it began.
2. A burst that flapped into the window is cut at the window's start, as an old one always was further back. It flaps if its best value among 32 changes is the same at both ends.
   A hunt only gets worse, so it keeps its whole replay.
3. Such a burst has no search of its own if there is a net change, or if its last change came from an input for that key alone.
4. A span that lies within another is replayed only if that fails.

| `why`, 20 questions, cold | proof, MB | gateway, ms | client, ms | named the undone withdrawal |
|---|---|---|---|---|
| Before | 8.0, and 14.9 at most | 347 | 229 | 9 of 12 |
| After | 2.3, and 6.5 at most | 69 | 50 | none |

The four were not measured apart. On 32 nodes at a quarter of the rate, cutting only past 256 changes left a burst of 219 at 7 MB, so the bound is now 64.

**What it costs.** A lie in the middle of a young burst with over 256 changes in the window is no longer named by that answer. The burst is marked `cut`, and its count is the node's own word.
At first the changes before the window counted too. A review showed that this hid a false offer among only 21 changes.
After that fix, and with smaller proofs from other work, the 20 questions take 1.3 MB, 76 and 56 ms. On the 32 nodes, 100 take 3.4 MB and 97 ms at the client, down from 7.9 MB and 223 ms.

**Taken back.** That was speed from a weaker check. A young burst is again checked over its whole window, however many changes that has, and only the time before the window is left out.
So the figures above overstate the gain wherever a window had over 256 changes.

| option | why not |
|---|---|
| Never name the first trail of a burst that began before the window | A lasting announcement just before the window would be lost behind a flap within it. |
| Drop the first cause once the asked key is back at its old value | At the full rate some nodes never finish a hunt, and so never return to "none". |
| No search for any flap that follows a net change | Tried. It saved under 0.1 round trips a question, and in 10 of 110 answers that burst lost one of its causes. |
| Check only the last change, without the 5 s before it | That is 1.3 MB of what is left. But old bursts would be checked less than they were. |

## A hunt that lingers

**Problem.** On 2,400 busy nodes, the slowest `incident` answers were all `why` after a withdrawal: 430 to 700 logs, 20 to 41 round trips, 10 to 65 MB.
[The fold of a hunt](folding-the-hunt.md) did not apply to the two that were kept. A liar held a dead path, so the hunt stopped after four changes. Three or four more short
bursts followed over 40 s, each from one dead path to another. The last had two trails of its own, a search key by key, and a search for leads behind the liar. All ended at the withdrawal.

The recordings on 1,000 nodes had hidden this. Their liar ignored only some news, so the hunt was one long burst.

**Roofline.** As for one burst: the first change's trail, the path up to the liar, and the asked node's span.

**Decision.** The bursts of a net change are folded as one hunt if the last value rests on something that went at least 5 s before the window's end.
That must have gone during the first burst, unless there were over eight changes and no pause over 20 s. Every burst is still replayed and held against the peers.
Trials over the whole window name any other change that the value needs.

**What it costs.** A reset between two dead paths is no longer a root cause unless the trials need it. A liar that only the dropped trails met is not named: 2 of 72 answers on 1,000 nodes named one liar in place of two.
If the guess is wrong, and the value still stands, the last burst's trails are fetched a few round trips later.

| step | where | before | after |
|---|---|---|---|
| The fold | Two replies from 2,400 nodes, checked again | 464 and 496 logs, 90 and 129 vertices | 189 and 281 logs, 40 and 70 vertices |
| | 65 questions on 300 nodes | 4.2 MB, 151 logs | 3.1 MB, 127 logs |
| | 72 questions on 1,000 nodes | 6.1 MB, 212 logs | 5.9 MB, 207 logs |
| Three changes to prefetching, together | The same on 1,000 nodes, warm | 5.8 round trips | 5.6, and 8% fewer requests than at the start |

Those three:

- A fallback that has lasted is not traced ahead. Behind a liar that took 45 to 80 requests and two round trips, for a trace that the verdict skips.
- The states upstream of a liar are prefetched along their path. They are what it should have held, so no record cites them, and each took a round trip.
- Confirmations no longer wait for traces.

**Wrong guess.** "Any long net change that ends dead is one hunt." On 300 nodes a neighbour had died 12 s before the withdrawal. The fold led to its reset, and the withdrawal had no trail.

## Left

- **`why` after a withdrawal is still the whole tail on 2,400 nodes.** A second run, with this fold, had a median of 3 s, and the slowest took 320 to 660 logs, 20 to 47 round trips and 8 to 22 MB.
  Its proofs were not kept. Many answers had over 100 vertices, so the fold probably did not apply. Some timelines have a second large wave, as a wrong guess at the fold would give, and that would be slower than before.
  In the slowest, one slow log was on every wave. The next step is to keep such proofs, and to record a small fleet with the same liars.
- `incident --hot` was not run again on 64 nodes at the full rate.
- At a hub, the asked node's span is 6 of 8 MB. Each message of the hunt is held against its sender's log.
- A withdrawal of eight changes or fewer in one burst keeps both trails and the search key by key.
- A net change within flapping can name a change that was undone in the window, since news is on its way at both ends and trials then rule nothing out.
- On 16 nodes or fewer, `why-not` about a hot prefix replays the window at every node: 7 s and 33 MB at the full rate. On 24 nodes it takes 2 MB.
