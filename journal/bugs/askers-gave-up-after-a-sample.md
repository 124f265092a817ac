# Askers gave up after a sample

**Who found it.** An independent test of large fleets.

**How it showed.** With one of 28 notaries in reach, about four in ten questions about a sealed time said that none was. With 33 of 120 nodes down, `status` had no `WAITING` line for a later node.

**Cause.** Caps that were meant to bound the work also ended the search. A refresh asked 16 notaries, and `status` asked the first 32 overdue nodes, dead or not.
The same held for the 15 notaries that tell of the clocks, the 10 that give evidence, and the 64 other nodes that may hold a seal.

**Fix.** The sample is only the first try. If too few of it reply, the asker sends the rest a small request, and draws again from those that answer. It does not take the quickest, which liars could be.
To ask all for the seal itself would bring hundreds of tables to an asker that may only be overloaded. Evidence is asked of all notaries in the second try.
Each node is asked what it waits for along with its own report, and the text names those whose reasons it has no room for.

**Tests.** `the_only_notary_in_reach_is_found` and `status_lists_a_waiting_node_behind_many_dead_ones` in `crates/query/src/seals/tests.rs`. Both failed before. The three like caps have no test of their own.

**Cost.** Up to 4 s more for the first refresh while a third of over 16 notaries is silent. `status` makes one more small call to each node.
