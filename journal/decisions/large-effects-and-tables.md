# Large `effects` and whole tables

**Problem.** `effects` of a link, a dead node, a full pool or a long chain took 10 to 110 s, and `get` of a million inputs 14 s. Each should take under 5 s.

**Method.** Each case ran on real processes, and both builds asked the same logs. The nodes and the asker shared four cores of a busy machine, so waits are long and differ by a fifth between runs. The old build is `daa4e96b`.
The new one had no link-time optimisation. Each answer that the old build completed has the same JSON in the new one, apart from its costs and its seal. The link is that of [large-questions.sh](../runs/large-questions.sh), and the dead node is in the same fleet.

## Each change

| change | case | before | after |
|---|---|---|---|
| Trials go on from the last; dependents are checked by cells; a slice has an index. These were timed together. | A pool of 8 in which 2,000 tasks start in turn | 10.6 s | 1.6 s |
| The same, of which the index was a quarter of the CPU | 2,000 tasks that are ready ten times, 39,822 vertices | 4.9 s | 2.1 s |
| A table's next receives are prefetched | A chain of 2,000 by a table | 6.3 s, 654 round trips | 2.2 s, 52 |
| A computed key is compared alone | A chain of 10,000 by `N + 1` | partial after 10 s | 7.3 s |
| Many instants are one span | The same, which was over ten minutes old | 7.3 s, 14 s of CPU | 2.6 s, 3.3 s |
| Both ends of a large trial are fitted side by side, and `effects` sets out from only one | One trial of the link | 0.57 s | 0.41 s |
| Cells are asked for while a few effects are still lacking | The link; the dead node | 14.8 s; 13.3 s | 13.3 s with the row above; 12.2 s |
| A reply that is cut at its size has the tasks wait for whole blocks, and large listings are copied less | A million inputs | 5.5 to 5.9 s; nodes 7 to 9 s of CPU; 7 MB | 2.5 to 2.7 s; 0.8 s; **28 MB** |
| The same | 9,594 busy routes | 2.8 to 3.3 s; 23 round trips; 30 MB | 2.3 to 2.5 s; **60; 43 MB** |

Whole blocks trade bytes and round trips for CPU at both ends. Below about 100 Mbit a second, or with round trips of over 20 ms for the busy table, that is no gain.

A storm of 33,343 vertices on 100 nodes with five liars did not gain: 5.6 s before and 6.8 s after, in one run each.

## At a gateway

Fifty clients ask for one table at different times, and another for one route five times a second. See [the bug](../bugs/listings-held-up-small-questions.md).

| routes | one queue: the small questions | two queues |
|---|---|---|
| 3,000, one run each | 2.0 s at the median, 3.0 s at worst | 0.3 s, 0.7 s |
| 12,000, three and four runs | 4.7 s and 7.2 s in one run. In the others, nine in ten were refused. | 0.1 to 0.8 s, and 1.2 to 2.3 s. None was refused. |

With 12,000 routes, both builds refused some of the tables as busy: 1 to 15 before, and 2 to 27 after. Those were sent with the rest, but had their refusal only after 1.5 to 2.6 s.
They probably reached the queue once it had stood for a second, which was not traced.

## What stands in the way

**The link, 57,494 vertices, takes 13 s.** Nine of those are on one core, so more cores will not bring it under 5 s.

| part | s |
|---|---|
| Lookups, cells and spans, on all cores | 3.6 |
| Four trials of all 1,000 prefixes, since each brings in a few more keys. The last try sets one up again for the tests. | 2.2 |
| 22 trials at six passing moments. Each reads the asked node's whole table again, for its own period. | 1.9 |
| Lookups that a try runs or waits for one by one. One costs 0.2 to 1 ms there, and 0.03 ms in a wave. | 1.5 |
| Building and checking the graph five times | 3.4 |

No one part is over a third. Two designs were worked out and not built:

- **A try that waits for a whole wave** would save about 2 s. The walk's jobs are lent to the verdict, so the wave needs jobs of its own, and each phase must be fit to run twice.
- **One trial for each group of prefixes** would spread the trials over the cores, and let a round repeat only the groups that grew. It is sound only where the rules pass one column on untouched.

**The dead node, 125,536 vertices, takes 12 s.** Seven are lookups on all cores. Its gap makes the verdict build the graph again without cells, in each of the last two tries, at 1 s a build.

**A pool whose finished tasks are never dropped** has each block's cell go through all of them. With one block for each of 1,600 tasks, that is 20 times the work of 400.

**A chain by a large table** has trials that go through all its rows for each message of the first 5 s. The model has no index but its keys.

## Wrong guesses

- That the link's trials were most of its time. They are under a third.
- That a gateway of 36 GB had passed its bound. The 2.75 GiB are for its caches alone. Large questions may take half of the machine's memory, which was 64 GiB there.
- That `changes` could give up sooner beside dead and lying keepers. A keeper that is up and says nothing looks like one that counts a busy log, and the 30 s are what [that log](../bugs/large-counts-and-tables-shut-out-small-questions.md) needs. It was not reproduced.
