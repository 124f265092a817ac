# A why-not reads one path, and not its peers

**Problem.** A why-not already showed one path, but each absence on it was replayed over the whole window, against every peer. Paths pass hubs. On 1,000 recorded nodes a question took
70 ms of the gateway's CPU at the mean and 1.2 s at worst. On 2,400 real nodes, one about a withdrawal took 5 to 27 s: it asked hop after hop, and each hop sent up to 1.7 MB of the hunt.

**Roofline.** The asked node's own absence takes its peers, about 8 logs. The path has about 5 more. That is 3 round trips: the asked node, the path, and the confirmations.
A lost selection also shows that the winner stands, which takes every peer of its path.

## The design

| what | where |
|---|---|
| A path names its sender. The rules are solved backwards for it, so only one peer could have given the missing value. | `rules/obstacles/premises.rs` |
| An absence on the path is checked against that peer, and the one under what the key holds instead. If the key is not what the node's own log gives, it is replayed in full. | `queries/absence/deciding.rs` |
| The path is read at two instants: the window's end, and when the asked tuple last came to stay. The hunt lies between them. | `LogQuery::Lacking` |
| All hops are asked at once. | `queries/absence/ahead.rs` |
| Where the logs lack what the inputs give, that belief is pinned and the model goes on. The search no longer follows the fleet past a liar. | `absences/nominees.rs` |

**What it gives up.** An upstream node's lie that is over by the window's end, or that is about a peer which could not have given the value, is no longer found by this verb. The cause that is named stays true.

## Each change's own gain

The same 80 why-nots on 1,000 recorded nodes, one run each on a machine that was loaded several times over. Trust the counts more than the times.

| after | requests | proof, KB | round trips: median, most | gateway ms: mean, most | client ms |
|---|---|---|---|---|---|
| the start | 69 | 1,666 | not kept, 22 | 70, 1,168 | 54 |
| deciding beliefs, and all hops at once | 40 | 895 | 4, 18 | 44, 749 | 33 |
| two instants; no trials against a liar's condition; no grounds of a choice that is only awaited | 32 | 618 | 3, 18 | 27, 351 | 22 |
| the cheaper model and accounts, which are other entries; the check of what a hop holds instead | 26 | 398 | 3, 20 | 13, 81 | 10 |

On 300 nodes the median of logs read went from 59 to 17 with the second row, and to 14 in the end. Single questions:

| question | change | before | after |
|---|---|---|---|
| A hung job | The grounds of an awaited choice were shown by accident. | 244 vertices, 52 logs | 17, 17 |
| A lost route whose last lasting value was a dead path of 60 hops | Take the best lasting value of the spell. | 86 round trips | at most 12 |
| An old cost that a liar had made up | Name the liar, and try no inputs against the failed condition. | 2.8 s, and nine links as causes | 17 ms |
| A region cut off by many filters | Settle each trial from the last state. A search aimed at an unreachable node passes the whole fleet. | 300 ms | 100 ms |

## Wrong guesses

- Trials along the winner's path went on from one another, so that the fleet was rerouted once. No gain showed above the noise, and the new model made it moot. It is `why-not-along-one-path.patch`.
- The filters' own trials were taken for the cost of a cut-off region. Nominating them without a trial gained nothing.
- The first version did not look at what a hop holds instead. A review's fuzzing found 23 of about 990 answers that had named a liar and no longer did.
- A replay of a single instant is prefetched all the way upstream, which cost 250 requests for 11 logs. The check now spans the last millisecond.
- With a message in flight, a failed condition was compared with its logged state, so every edit seemed to alter it.

## Wrong answers

| was | cause |
|---|---|
| A choice that replaced the needed one was left out. | Only inputs counted as replaced. |
| A short count was its own cause. | Only four new keys were ever drawn. One missing member now stands for all. |
| A value that no rule can give was its own cause. | It now has none. The judge allows that only if it finds no cure itself. |
| A paused node's filter hid a reset upstream. | Trials undo inputs only. The stale belief is now followed by the search. |
| `--gone` named bystanders beside a gap, or past 96 inputs. | It made no trials then. Beliefs that no input accounts for are now holders too, and work is the only bound. |
| An origin with no link was `never_originated` in a large fleet. | Spare messages counted as no way at all. |

20,002 questions of all verbs under random rules (seeds from 72000000) then gave five finds. Two were why-nots, and are fixed and among the examples. One why-not (72000519) looks right:
the allowed choice has a number that the judge does not try. The others are `effects` (72000331) and `why-late` (72001263). The sweep was not repeated.

## What is left

[A later entry](slowest-why-nots.md) takes up some of these.

- A lost selection reads 50 to 280 logs, for the peers of the winner's path.
- The asked node is still replayed over the window with all its peers, hunt and all.
- Asked at a liar, it can take 20 round trips for leads, and repeats its trials at each try: up to 0.5 s.
- A region behind 100 filters has 200 to 400 vertices, and takes 70 to 370 ms.
- It still follows every node that lacks the tuple if the model runs out of work, or if a cure lies behind a gap that cannot fill.
- The code has grown. The runner, the rehearsal and the planner all remain.
