# A chain of choices was traced to its start

**Found by** an independent test of the fixes. Two nodes passed a token 7,950 times, each pass a choice that the one before allowed. `effects` of the last pass took 17 s and 6,960 round trips, where 0.4.0 took 0.1 s. `history` of the last second took 40 s in both.

**Causes.** The [trace of unshown conditions](every-verb-traces-what-it-rests-on.md) went through every choice in the lookback. And the list of changes prefetched every cause of its last entry, as for `why --last`, although `history` shows none.

**Fix.** One query ends at a choice, and the verdict goes on from there, for 64 choices in a row. Past that the answer has a `LIMIT` line. `history` prefetches no causes.

| option | why not |
|---|---|
| Stop at the first choice | An application that picks a liar's offer would hide the liar. |
| Stop some seconds before the window | The default window of `history` is a day, and a slow job has hours between its choices. |
| Carry the depth in the query | Nodes of 0.4.0 could not read it, and one record would be asked for at many depths. |

**Tests.** `the_end_of_a_chain_of_choices_costs_the_same_however_long_that_is`, which fails on the old code, and `a_liar_is_named_behind_many_choices`. On real processes, both questions take 0.1 s after 3,000 passes.

**Cost.** One more try at the verdict for each choice in a row. A liar that is over 64 choices back is left to `why` and to its witnesses.
