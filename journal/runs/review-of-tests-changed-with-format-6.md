# Review of the tests that changed with format 6

It covers `daa4e96b` to `05e188a7`, and was made by a reviewer who wrote none of that. **All was read, and nothing was run.**
No change was found to hide a wrong answer. One recorded cost rose with no known cause.

## Weaker

| test | change | verdict |
|---|---|---|
| `costs-hunts.json` | Recorded three times. A question reads 29% more pages, and the largest proof is 70% larger. Round trips are the same. | **May hide a regression.** Most came with `2d818d05`, which gives no reason: 52 to 66 logs, 4,927 to 6,048 pages, and 1,818 to 2,462 KB. The test allows a quarter. It was not bisected. |
| The judge `overdue.rs` | It has lost two excuses since `daa4e96b`. A renewal still counts as due if it alters what allows a named choice, or matters once other obstacles are lifted. A deadline's tick stands for the latest. | Stricter than at `daa4e96b` on the whole, and **weaker than at `216b1e3f`**. The answer's own cures and causes say which obstacles to lift, so a needless renewal can pass. [The bug](../bugs/leases-that-were-not-named.md) has the seeds. |
| The judge `remedies.rs` | A tested cause may lack a cure if the answer has the `LIMIT` line, and the judge's model finds that each cure turns a clock back. | Stricter than at `daa4e96b`, and **weaker than at `216b1e3f`** in that one case. |
| Five tests in `losses::choices` | They run in format 5, where a choice waits for its peer. | As strict for format 5. **In format 6, no test has a choice that rests on an absent peer's word,** or one that is dropped after the loss or meets a second loss. |
| The simulator's `truth/lawful.rs` | A choice may have no causes at a node that has had a loss. | Needed for format 6, but wider than `lets_keep_choices`. It ignores the format, and counts a doubt that came after the choice. |
| The archive's test store | It lets a keeper overwrite `seals/last`. | Weaker for that one name, which the archive's policy lets a node overwrite too. |

## As strict, or stricter

| test | change | verdict |
|---|---|---|
| The judge of sequences | It no longer excuses a write whose only copy lacks its log's end. | Stricter. [Its four new excuses](sequences-with-an-archive.md#where-the-judge-is-more-lenient-with-a-store) apply only to the new runs with an archive. The old seeds draw the same steps. |
| `a_part_of_a_lost_log_that_turns_up_…` | It demands the writes back, and had demanded that they stay gone. | Stricter. The price is that an input which the lost end dropped stands again, as the manual says. |
| `known_issue_an_accepted_loss_takes_a_choice_…` | Three tests that must pass replace it. | Stricter. |
| `a_write_that_only_former_keys_…` | Nine runs replace three. Each result follows from the signers, and both results must occur. | As strict on the rule. It no longer pins how many sign, so `--trust-tail` could be needed more often unnoticed. |
| `seal/tests/stalls.rs` | The pause begins between two seals. Nodes that were passed by count from the start, and a test limits new leaders. | Stricter, with the same seed and limits. But the timing has changed, and the old one is no longer run. |
| `only_what_the_owner_has_signed_is_taken` | All nine blocks of the forged end are forged, where only the last was. | As strict. The eight below it were the owner's, and are now rightly taken. |
| `what_it_recalls_alters_no_result_…` | The origin moves over 40 nodes. | As strict. One origin no longer filled the cache. |
| The warning about racks, the two tests of upgrades, and `status_does_not_say_to_recover_…` | Three racks get no warning. Format 6 waits for the last older node. There is one more case. | As strict, stricter and stricter. |
| `recorded/liars.txt` | All 31 digests are new, since the cluster's first format is part of them. Three changed again with the seals' timing. | The summaries are the same. A change that only a digest shows would have passed. |
| `recorded/examples.txt` | One digest is new, for an answer that its author says now has a cure. | As strict. That stage stays in format 5, so the other digests still hold. |
| `costs-quiet.json` and `costs-busy.json` | Recorded anew. The quiet fleet's most round trips fell from 17 to 11, and its largest proof grew by 16%. The busy one's pages grew by 2%. | As strict. The growth came with format 6, where the seed draws another run. |
| `lab bench old` | The fleet runs for 5 s past the old window. | Fair, since both windows now end alike. Earlier figures do not compare. A window that ends in a crash still takes two more round trips, and nothing measures that. |
| The measurements of notes and of a quorum's return | One also asks for filters. The other has new default pauses, and no longer prints the bytes sent. | Earlier figures do not compare. |
| `measure_slow_machines` | Its code is the same, apart from shared checks of signatures. | The slowest pace went from 34 to 55 s behind. [That is recorded as a cost](../decisions/seals-after-a-stall.md), and the measurement sets no limit. |
| Tests of the page cache, the gateway's queue, patience, remnants and counting chains, the seal's test fleet, and the recorder of golden sets | Moved, or fitted to new interfaces. | As strict. |

## The deleted scripts

Each of the 22 scripts that left `tools/cases` has a test of its case. Only the clients' tests and that of `changes` use real processes, so no real router or paused node now covers the others.

| script | test |
|---|---|
| `accept_loss_without_archive_never_returns` | `a_whole_log_that_was_given_up_without_the_archive_returns_with_it` |
| `client_slow_clock_dates_observations_early` | `the_seals_that_lay_in_the_socket_do_not_set_a_slow_clock_back`, on the clock alone |
| `cutoff_set_to_now_has_no_cure`, `lost_quorum_names_one_of_three`, `restarted_standby_is_never_named`, `why_not_omits_a_removed_member`, `why_omits_the_successors_arrival` | One each in `counterfactuals/clocks.rs` |
| `feed_made_before_its_table_is_a_gap_for_good` | `test_a_feed_that_is_older_than_a_table_may_begin_with_it` |
| The three `field_dask_…` | Two in `test_dask.py`, and two in `lies/observed/obstacles.rs` |
| `field_gone_…`, `field_lifted_…`, `field_refused_…`, `trail_ends_…`, `unused_neighbor_…` | One or more each in `lies/observed/obstacles.rs` |
| `field_failed_last_run_is_unnamed` | `a_failed_run_keeps_the_next_ones_away` |
| `four_even_racks_stop_with_one` | `a_quorum_outlives_any_one_of_three_or_more_even_racks` |
| `oncall_changes_omits_new_rules` | `a_change_of_the_rules_is_listed_with_the_inputs` |
| `oncall_failed_disk_…` and `oncall_late_…` | One each in `lies/waits.rs` |
| `oncall_history_of_address_…` | `the_history_of_an_address_shows_what_took_over` |

## A script that is itself wrong

The tester's `admin_earlier_release_takes_upgraded_folder` gives up unless `roster upgrade` ends at exactly format 5. It now ends at 6, so the script stops before its check.
It needs only a format that the old release cannot read: at least 5 for 0.5.0, and 6 for 0.6.0. That is as strict. `deploy/downgrades.rs` tests the mark on the folder, but runs no old release.
With that one line changed, it holds on `19fd22f9` against both releases.
