# Review of the tests that changed for 0.5.0

Somebody who wrote none of the changes read each test, judge, limit, workload and seed of 0.4.0 (e4dd3a00) that differs at be361929.
Nothing was built or run, so the edits below are untried. No pinned seed was changed or removed, and no test is newly ignored.

## Weaker

The worst come first.

| where | what it now lets through | smallest edit |
|---|---|---|
| `lies/notes/false_notes.rs`, `lasting_facts` | A correct node is called a liar. `r-2 misnoted` is excused in `old_withdrawal` too, where nobody lies. | Pass in the expected faults, and expect none there. |
| `counterfactuals/verbs/why.rs`, `names_a_stand_in` | An early cause that is still needed is only a vertex. The trial starts from `early.end`, so it gets the early changes whether or not they are named. | Start from `span.start`, and apply only named changes: the early ones as at `early.end`. |
| The same file, `shows_what_is_needed` | Any change of a needed key will do, even a stale heartbeat. Before, it had to give the new value. | Demand that of the change that is shown. |
| `sim/promises/rollbacks.rs`, `is_back` | A confirmed input that is parked as a waiting choice never has to return, since no rule "allows" an input. | Let `waits` hold only for a table of choices. |
| `tools/history/timeline.py`, `_is_due` | A correct node that was restored with its witnesses may be doubted for a span in which it never stopped. The README allows that only for liars. | Add the open span only for a liar, or if `spans` is not empty. The time before a log's start may need its own clause. |
| `sim/losses/cold.rs`, `refill_beside` | A refill of 60 s. It had to be done 25 s after the node recorded again. | Assert `took_ms <= 25_000`. |
| `query/src/copies.rs`, test deleted | One node's admitted loss excuses a hole in another's log, or at another time. Only the half about expiry has a new test. | Make that match a function, and restore its rows. |
| `web/test/trails.test.js`, news in flight | The mock supplies the `PENDING` line itself, and no test checks that the product makes one. | Test that a screen with `in_flight` has that line. |
| `lab/src/routers/configs.rs` | GoBGP now has graceful restart towards the tap. A real GoBGP that marks no end of its table, as 0.4.0's manual set it up, is no longer run. | Keep the old settings in one test. |

## Fairly replaced

| where | why |
|---|---|
| `verbs/why.rs`, late upkeep | A heartbeat after a change is no cause of it. It is now forbidden as a cause and demanded as a vertex, but for the two holes above. Seed 97001399 passes by this change alone, which is no fix of the product. |
| `verbs/choices.rs` | A choice that fills its own quota has lost no grounds. It is still judged as a retry, and the newly accepted cause must really have ended the grounds. |
| `seal/tests/plans.rs` | The comparison is still exact. No head changed, doubts only grew, and each row without a doubt still has none. The old rows assumed one restore and right clocks. But three rows now run to the era, and so no longer show where the other branch ends: repeat them with `stopped`. |
| `false_notes.rs`, where `r-2` does lie | To name it is right, and all answers must name the same nodes. |
| Tap: 1 s became 5 s in the test of best paths | The product's own limit rose, to fix a wrong answer. The test would still pass with the old limit. |
| Tap: the tests of secrets, and the description in `routers.rs` | 62 places with six secrets each replace 17 lines. Descriptions are now hidden on purpose. |
| `witness/stripes.rs` | A failed keeper's span must go to another keeper. |
| `web/test`: causes, oncall, and the rest of trails | They follow the command's words and order. The `LIMIT` line has its own test. Overdue liars are now listed too. |
| `.ci/run` | It upgrades from 0.4.0, the release before. That run no longer changes the roster's format under load. |

## As strict, or stricter

| where | note |
|---|---|
| `deploy/revocations.rs` | Two tests are expected failures now. Each expects only the message of its last assertion, so a confirmed write, or a key that is not shut out, still fails. |
| `sim/run.rs`, former notaries | The exemption applies only to a new, extra judging; the judging at the end has none. But it is too wide. It starts at a third of the keys, where the checker may still accept the seal, and excuses a *different* answer offline as well as a refusal. It should excuse only `Uncertified::Former`. It also hides that the simulated asker answers under a seal that the manual says askers refuse (seed 5100000022), which should be tried on real processes. |
| The simulator's other judges | Stricter. Questions by id are now compared across a rollback, unless their record was lost. |
| The rest of `tools/history` | Stricter: folded causes must add up, and a doubt must fit its node and time. |
| `counterfactuals`: effects, late, `is_about_a_renewal`, draws | More checks. Old seeds draw the same cases. |
| `golden/main.rs` | Answers of 0.4.0 must still exit 0. |
| Three known issues in `lies`, and one case of `effects` | They are ordinary tests now. |
| Gateway, Python client, the tap's other tests, `board.rs`, `continuity.rs`, `node_list.rs`, `agreement.test.js` | Moved, renamed or extended, with every assertion kept. |
| Mocks and set-up code in `query`, `proto`, `rules`, `node`, `lab` and `fuzz` | They follow new interfaces. |

## What was restored

All nine weaker ones are strict again. The exemption in `sim/run.rs` was not part of that work. A second reviewer, who wrote none of the code, restored the last five.

| where | now |
|---|---|
| `names_a_stand_in` | The trial starts before the span, and has only the named changes. |
| `_is_due` | Only a liar may be doubted for a time in which it ran. The new test of the judge fails on the old code. |
| `query/src/copies.rs` | `an_admitted_loss_excuses_only_a_hole_of_its_node_and_time` |
| The `PENDING` line | `a_send_that_was_not_taken_and_news_in_flight_have_their_lines` |
| GoBGP | `complete_answers_are_true_beside_a_gobgp_that_marks_no_end_of_its_table` starts the daemon, and then the tap, with the settings of 0.4.0. |

That reviewer also read two tests that were replaced later.

| test | verdict |
|---|---|
| `copies_that_stopped_at_a_hole…` | Fair. It demands the same blocks in the same 30 s. The old one had a keeper ready without blocks that another disk still held, against the promise of `/ready`. The new one forbids that, and a test beside it forbids a needless 503. |
| `a_loss_before_the_first_record_is_admitted_outside_the_log` | Fair. It demanded that a log with records keep its loss out of the seal, which was [the bug](../bugs/an-accepted-loss-was-only-in-the-log.md). The spans are still exact. One cost: the whole loss of a log with no records is now a gap from the beginning, and not from its head. |
