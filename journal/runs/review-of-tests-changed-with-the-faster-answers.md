# Review of the tests that changed with the faster answers

This read the changed and removed lines of tests since `079e23f8`, for serving, the search behind liars, the verdict and the asker. It ran nothing, and did not read the new tests.
No seed was dropped, no workload shrank, and no test of these parts became ignored. Three test names are gone, and each has a successor below.

## Weaker, each with the behaviour that it pinned

| test | what changed | judgement |
|---|---|---|
| `the_history_of_a_topic_takes_one_leaf` | It no longer asks that no page of the sequence is read. | Meant: records are now read through the sequence. **But this test now puts no bound on those pages.** |
| `flushes_are_found_in_the_sequence_alone`, `the_filed_format_is_pinned` | Headers no longer list flushes, and the pinned hashes are new. | Meant. Logs that earlier builds of format 5 wrote differ. |
| `a_late_owner_costs_one_wait_while_hedges_are_spare` | A late owner brings one hedge, and none if the whole wave is late. It brought all holders. | Meant, and still exact. It no longer shows that one wait gets past several slow holders. |
| `slow_tests.rs` | Half of the notaries refuse `BriefSealing`. | Both paths run, but no fleet there has only one kind. |

## As strong, or stronger

- `no_edits_that_the_bounds_rule_out_alter_a_value_even_together` tries up to four edits together, where its predecessor tried one. One floor rose from 1,000 to 2,000.
- `a_probe_shows_a_stray_record`: a stray record is now malformed, where it was returned.
- `leads.rs` and `ignored_inputs.rs` gained three seeds. `costs.rs` gained a ceiling of 12 round trips that recording anew cannot lift.
- `work_that_waits_inside_a_parallel_loop_is_not_held_up_by_later_work` moved to `lane/pool.rs`. The changes in `wire.rs`, `latency.rs`, `damage.rs` and `notes.rs` follow new signatures.

## Recorded figures

`costs-quiet.json` rose by 1.2% at most, and its requests fell by 9 to 15%. It and `costs-hunts.json` were recorded by a script, not by their test. `costs-busy.json` was not recorded anew.

## Two judges that accept more

Both changes are in `verbs/absence.rs`, and were read against the manual. Neither is an excuse.

- **`not_chosen` for a choice that was allowed until its deadline.** [The manual](../../docs/causes.md) names that cause. The judge asks that the rules allow it just before the named tick and not after, and rejects an answer with another time.
- **`not_originated` with a `LIMIT` line.** It is held to the same checks as `never_originated`, and is rejected without a limit. But the judge takes any limit, in a fleet of any size. It should ask for the one about unsearched nodes.
