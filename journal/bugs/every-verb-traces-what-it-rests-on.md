# Every verb traces what it rests on

**Found by** an independent test of proofs, on real processes. One liar offered a route at a made-up cost. `effects` of a correct node's
withdrawal showed the fallback onto that route as verified, exited 0 and named nobody. `why-late` and `history` did the same.

**Cause.** A correct node's step passes every check on a false value that was really sent. Only following the value upstream finds the lie, and that
was tied to how `why` folds its answer. `effects` follows edges forward, `why-late` only triggers, and `history` none.
Looking for the same mistake found it in `get` and `find`: they check each sender's state at the asked time, which is true again while the withdrawal of a false offer is in flight.
The trails of leads were not traced either, so a complete `why` could show a false cost in an unverified vertex and name nobody.

**Fix.** `reach` calls `trace_unshown` for every verb. It starts at each support that is no vertex, each listed change, each superseded belief and each folded value.
Where the answer has no part outside its digest, the false record is checked on a blank graph, and only its faults and gaps are kept, so no digest changes.
The correct node's vertices stay verified, as in `why`: they did happen. The answer names the liar and exits 4.

**Tests.** `crates/check/tests/lies/verbs.rs`.

**Cost.** One log for each hop under an unshown support, and in `effects` one more wave. An unreadable log on that way is now a gap.

## Answers that 0.4.0 saved

Their proofs lack the pages of the trace.

| option | why not |
|---|---|
| A lacking page is a gap, as before | Five of the seven true `effects`, `why-late` and `history` files that were tried would stop passing. |
| Keep the old verifier beside the new | 40,000 lines twice, and it passes every wrong answer. |
| Ignore every gap of an older file | A file with no pages and an older label would pass. |
| **Run new checks as far as the pages go** | Chosen. |

`Graph::since_checker` marks a check as new. For a file of an earlier checker, a page that such a check lacks is no gap, and `check` prints a `CHECKS` line.
All older checks stay strict, whatever a new one finds counts, and proofs from a gateway get no such leave.

At first the wrong `effects` file still passed: its proof has the false send and the route that it cites, but neither the link nor the pages that place the lookback. So a send in an older proof is read without those, and held against
each cited record alone (`Program::may_rest_on`). That is too little for evidence, so the file gets a gap at the liar and exits 3. A lie of which an old proof has no page cannot be found by any offline check, since the file of an honest run has the same shape. That is what the `CHECKS` line says.

`crates/inquest/tests/golden/fallback` has ten questions that 0.4.0 saved, with and without the liar.
