# `effects` in a full pool or along a chain grew with the square of its answer

**Found by** the runs of [large questions](../runs/large-questions.md), and by a test of users' own rules.

| how it showed | cause | fix | test in `lies::effects` |
|---|---|---|---|
| A task ends in a full pool, and 2,000 start in turn: 10 s | Each trial undid all later changes anew, and compared every tuple. Each start was replayed alone. | Without a loop, a trial goes on from the last, and compares only what has changed. Dependents are checked together, by cells. | `the_work_for_a_full_pool_grows_in_step_with_its_tasks` |
| The same with 2,000 tuples that come and go: 5 s | A slice searched and sorted all its keys for each new one. | It has an index. | the same |
| A chain of 2,000 messages with no key in common: 654 round trips | Nothing was prefetched, and each hop read all later sends. | A walk that keeps coming back to a node asks for the table's next receives. | `a_chain_from_a_tuple_is_not_fetched_hop_by_hop` |
| A chain of 10,000 under `ping(N + 1) :- ping(N)`: "too large to follow" | A replay worked out all sends again after each receive. | It compares only the key that the rule computes. | `a_long_counting_chain_is_checked_whole` |
| The same chain ten minutes later | Each old effect had all sends replayed at its instant. | Over 255 instants of the same keys are one span, if that passes. | none |

**Cost.** A node of 0.6.0 cannot read the new request for a table's receives, so that log is then read by whole blocks. [The decision](../decisions/large-effects-and-tables.md) has the figures, and what is still slow.
