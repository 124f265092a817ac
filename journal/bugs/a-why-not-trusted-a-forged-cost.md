# A why-not trusted a forged cost

**Found by** an independent test of trust in 0.6.0, as the case `trust_why_not_trusts_a_forged_cost`.

**How it showed.** In a fleet of 18, `r-1` offered a prefix at cost 0 in place of 5. `why-not r-3 'route(PREFIX, r-2, 16)'` quoted the false
offer, blamed a correct link, said "5 of 5 verified" and exited 0. `get` named the liar, and so did the same question in a fleet of 8.

**Cause.** The kernel compared the beliefs that decide an absence with their senders' logs, which is one hop. `r-2` had passed the false
cost on correctly. Only the search ever went further, and in a large fleet it stops at the first cure. The same held for a cost that a liar
had failed to update.

**Fix.** The lookup of an absence lists the beliefs and derived tuples that decide it (`lookups/src/queries/absence/relied.rs`): what forbids
a rule, the values that fail a condition or say what else the rule needs, and both sides of a lost selection. `check_absent` queues them,
and the kernel's trace checks each as `get` checks what it lists. Those that decided only earlier in the window are traced record by record.
No draft can leave that out. As in `why`, the correct node's own vertex stays verified, and the liar is named. A log that cannot be read is a gap.

**Options.** Tracing only the records of the path takes one log a hop, but misses a liar that keeps an old cost, since each record was true
when it was logged. Tracing every tuple that the rules read would read a whole job to explain one stuck task. A tuple that only satisfies a
rule cannot keep its head away, so those are left out.

**What is still left out.** A path that a condition refuses, if the notes show that no node has a source any more. No honest value in its
place would give the tuple, and a hunt leaves such paths at most nodes, up to 128 hops long.

**Tests.** `crates/check/tests/lies/relied.rs`, in fleets of 8 and 20. Five of its six fail without the fix. In the story about the loser, the search came to the liar anyway.

**Cost.** A `why-not` about a value, or about a lost selection, reads the peers of the nodes on one more path, and a dead one among those is a
gap. Of 2,225 answers that 0.6.0 gave in the tests' stories, 38 now read more or are drawn otherwise. All still pass `check`.
