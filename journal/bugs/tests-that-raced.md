# Tests that failed by chance, or could not fail

**A browser test read a field straight after a click.** The field is filled on `hashchange`, so it failed on a busy machine. It now waits for the
value. Every browser test runs with `hashchange` delayed by 700 ms, so the next such test fails at once.

**The search for a typo had 1.5 s.** That was the product's fault: a busy machine turned a refusal into "none", with exit 0. It now has 20 s, and
a note says so if it does not finish. An empty answer can so take longer while a log has no source. `gateway/typing.rs` no longer retries.

**Tests assumed how far things had got:** that a route had spread, that a job had reached a worker, that evidence had spread, that the first status was
complete. Each now waits for that. `.ok()` inside `eventually` ended the test at the first failure; `Ran::tried` does not. The sleeps in
`deploy/absences.rs` are the length of the fault, so they stay, but no longer add to the time that a node takes to exit.

**Tests passed without checking.** Some read `faults` while `faults_complete` was false; `Cluster::faults` waits for it. Those on public data returned
early without it. They are now ignored unless asked for, fail without the data, and the two on real processes have generated twins.

**CI deleted the record of a failed history run.** It is kept under `target/`. CI's clusters live on a RAM disk where there is room, since a stall of
the disk for minutes breaks promises that are about the product.

## A model review of the last changes to tests

A model that had written none of them read each change, and undid some of the fixes.

| change | verdict |
|---|---|
| b98a499 replaced the message loss in a load test | Weakened. [The product was at fault](old-gaps-starved.md), and the loss is back. |
| b98a499 has the test fleet tell a witness its node's incarnation | Sound. A real node does so. |
| d385626 made a known issue an ordinary test | Stricter: exit 3 exactly, and for `changes` too. |
| d385626 has the mock notary answer `Rollbacks` | Sound. The asker now sends that, and it takes as long as the list. |
| d2bcfc1 expects another message | As strict. The old advice lost a write, and the command must still refuse. |
| 9911734 expects unknown losses in place of a refusal | As strict, on the same cases. `admissions.rs` checks that they become a gap. |
| 32a0b59, d3b43f6 | Stricter. |
| 97ddfee, fab281a, 9859e57 and d2bcfc1 moved shared steps | Same behaviour. |
| 9911734's three new query tests | Only `the_empty_lists_of_too_few_rule_out_no_loss` failed without the fix. Two new tests keep the node that knows out of the first call, and both fail without it. |
| The two tests of [given-up blocks](old-blocks-were-given-up-in-silence.md) | Both fail without the fix. The simulator's did not look at the admission, and now checks that it is published, and its span. Its first setup is not in the history, so only the final one was read. |

## A second model review, of the changes after d385626

The model had written none of them. It read the diffs, and undid no fix. No seed, load or time limit was changed.

| change | verdict |
|---|---|
| 3e899af moved `nor_by_a_node_that_was_down_for_its_rotation` to roster format 2 | Needed. In format 1 the node now waits, and `in_the_first_format_only_an_operator_gives_it_up` pins that and what follows `accept-loss`. |
| 3e899af moved `a_seal_from_before_the_rotation_cuts_no_tail_under_the_old_key` to format 2 | Format 2 is needed, since in format 1 the node waits anyway. But format 1 was dropped without need. It runs in both now, as does the renamed test of a proven rollback. |
| 3e899af changed the gap test of a rotated row | Stricter. The old case keeps its check and must now lose nothing. A harder case has the gap. |
| 947dce3 expects a gap for a readmission on a cut row | Less than the known issue asked for, which was the whole answer. That test never passed, and the wrong answer is gone. The test hands the lost seal to the checker, so it does not show that askers fetch it. |
| 947dce3 has the mock notary answer `Rollbacks` at once | Sound. The two requests now follow one another, and take as long together as before. |
| 82b8061 lets nodes that are not notaries vouch for a rollback | It follows the fix, and any correct node may be that witness. One liar, twice, and a retired node still prove nothing. |
| 3435cff expects a gap before the quarantine to fill | As strict. It now checks every gap's `retry` before and after, and that a retired node's is permanent. |
| 00eb951 gives a stopping node 100 ms in the test harness | Sound. A real node waits for its peers too. Both former known issues pass on their old cases. |
| b658282 | Tightens the judge of 0ceb6f1: the lead must be the very reset, on the awaited link. |
| cc9eb73, dfc4623, 31a92cc | They only add cases or checks. |
| 024fb04, 7ba0391, ddfce18, 184807c, 7eba1d6, 479b25e, b836afe, 47d7e4b, d9c66ae | Moved steps or new signatures, with the same checks. |
