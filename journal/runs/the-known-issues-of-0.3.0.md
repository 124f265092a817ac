# The known issues of 0.3.0, and the test of each

Numbers follow the order of that release's README. X are finds that it did not list, T its weakened tests, and N the false answers and leaks that were found after it.
The table was drawn up by reading the tests, apart from the work that made them pass. Run one with `tools/test NAME`.

## Fixed

| row | what went wrong | tests |
|---|---|---|
| 1 | Rotate, restore, retire | `the_head_that_a_rotation_has_noted_returns_if_no_keeper_saw_the_new_key_sealed`, `a_tail_from_before_an_offline_rotation_is_a_gap_until_the_operator_trusts_it` |
| 2 | A late keeper after `readmit` | `a_late_keeper_that_missed_the_quarantine_gives_back_its_writes_once_the_operator_trusts_them` |
| 3 | A lost block hid others | `blocks_whose_loss_is_accepted_leave_only_permanent_gaps`, `the_present_can_be_read_after_the_accepted_loss_of_any_old_block` |
| 4 | A restore with clocks behind | `writes_that_were_lost_while_clocks_were_behind_stay_a_gap_as_their_node_returns` |
| 5 | A restore with new keys | `lost_writes_are_a_gap_if_only_one_node_has_kept_its_disk`, `the_lost_writes_of_a_restored_node_without_a_seat_are_a_gap` |
| 6 | An unconfirmed tail was sealed | `no_unsealed_tail_is_sealed_once_new_keys_have_voided_the_proof` |
| 7 | Two rosters with one number. Old evidence must verify, so format 1 became read-only. | `no_change_is_signed_in_the_first_format_or_moves_a_chain_to_the_third`, `a_node_goes_by_no_new_version_in_the_first_format_until_a_later_format_follows_it` |
| 8 | A row lapsed early | `a_row_binds_its_node_however_old_it_is_and_whatever_the_retention_was` |
| 9 | A liar's old news was hidden | `old_news_behind_recent_news_is_a_lead` |
| 10 | A gateway hid a loss | `a_proof_that_leaves_out_an_admission_has_a_gap` |
| 11 | Lists missed a loss | `three_notaries_that_have_not_heard_of_a_loss_do_not_rule_it_out` |
| 15 | A pause backdated messages | `a_paused_node_dates_a_message_by_its_return_although_the_sender_has_stopped`, `an_exclusion_is_not_dated_into_an_absence` |
| 16 | An exclusion was dated early | `a_paused_node_keeps_a_neighbours_routes_until_that_is_excluded` |
| 18 | A complete `why` grew | `a_neighbour_that_was_cut_off_for_over_ten_minutes_counts_as_down` |
| 21 | A filter hid a withdrawal | `a_filter_at_a_node_that_is_away_does_not_hide_the_withdrawal` |
| 23 | A false loss after a fresh backup | `notaries_on_a_backup_of_the_last_seconds_admit_no_loss` |
| 24 | A false loss in format 1, which is now read-only | `no_block_is_signed_under_a_roster_in_the_first_format`, `nodes_only_answer_under_a_roster_in_the_first_format_and_record_once_it_is_upgraded` |
| 25 | An old key admitted a loss | `a_thief_of_the_old_key_makes_no_gap_at_all_once_losses_are_sealed` |
| 27 | A lone witness | `a_lone_correct_witness_is_enough_for_a_complete_answer` |
| 29 | A rebuild stopped the sealing | `sealing_goes_on_when_notaries_with_new_keys_start_on_a_backup_from_before_retirements` |
| 30 | A lower hold time reset links | `a_shorter_hold_time_resets_no_link_of_a_node_in_a_planned_stop` |
| 32, T3 | A withdrawn route stayed. The test's bound is 18.1 s again. | `a_withdrawn_last_route_goes_soon_after_a_long_stop` |
| 33 | An expired time said `retry` | `time_that_expired_before_retention_was_raised_is_a_permanent_gap` |
| X1 | A huge question said `retry` | `a_lack_of_time_is_permanent_only_if_the_checks_ran_freely`, `the_wait_for_prompt_sources_is_the_questions_own_time` |
| T1 | Stops were no longer staggered. The test has its first seed and times again. | `lost_writes_are_a_gap_if_the_nodes_with_newer_disks_stopped_in_turn` |
| T2 | A lone witness was excused | The excuse is gone from the history checker's the_past_stays_answerable. |
| N1 | A question that ran out of time verified a lie | `no_single_check_that_is_left_undone_verifies_a_lie`, and two questions of each simulator seed |
| N2 | An unknown zone, and `now-1M` | `in_an_unknown_zone_a_time_must_name_its_own`, `refuses_what_it_would_have_to_guess` |
| N3 | A gateway served any local user | `without_a_token_only_the_own_user_and_root_pass` |
| N4 | The application's group could read logs | `the_group_reaches_only_the_socket_in_a_data_folder` |
| N5 | The quorum margin froze | `every_sample_alert_has_its_metric_and_outages_move_them` |
| N6 | Costs of 1, and cut MRT files | `mistakes_name_their_line`, `free_names_may_have_spaces_and_sums_are_no_links`, `a_compressed_file_that_is_cut_anywhere_is_refused` |
| N7 | A slewed clock went unrecorded | `a_lead_that_a_time_daemon_slews_away_is_remembered` |
| N8 | An idle session counted as a reset | `a_reset_counts_only_if_it_retracts_a_message` |

That release's manual admitted more:

| what went wrong | tests |
|---|---|
| A spare's writes were not restored after a rotation or an accepted loss | `a_spare_gives_back_writes_under_a_key_that_was_rotated_after_the_restore`, `a_spare_gives_back_writes_after_another_loss_was_accepted` |
| An abandoned branch was sealed after two restores | `an_abandoned_branch_gives_way_if_its_keeper_saw_nothing_of_the_later_one`, `an_abandoned_branch_gives_way_to_the_copy_of_a_late_retired_witness` |
| A liar's replaced past showed no gap | `a_past_that_was_replaced_after_a_rollback_is_a_gap` |
| A rotated node took unsealed blocks under its old key | `a_former_key_vouches_for_nothing`, `a_tail_under_an_excluded_key_is_printed_and_taken_only_on_the_operators_word` |

## Limits

No design can tell these apart. Each is in [the manual](../../docs/failures.md#limits) with its two histories.

| row | limit | tests of what happens |
|---|---|---|
| 12 | A missed `revoke` | `a_node_that_missed_a_revocation_serves_that_key_until_it_reaches_a_peer`, `a_node_that_is_cut_off_logs_the_write_of_a_revoked_key_and_never_confirms_it` |
| 13 | Fast clocks are sealed | |
| 14 | A liar and a frozen node | `known_issue_a_liar_and_a_frozen_node_do_not_set_the_seals_back` |
| 17 | A wiped quorum votes again | `known_issue_a_quorum_of_empty_disks_votes_once_in_a_round_that_no_other_notary_saw` |
| 28 | No notary in reach | `known_issue_a_time_that_only_notaries_have_a_seal_of_is_answered` |
| 35 | An old answer exits 3 | `known_issue_a_saved_answer_is_confirmed_after_its_notaries_get_new_keys` |

Rows 19, 20 and 22 concern the cost of answers. Rows 26, 31 and 34 lose nothing, and are among [today's known issues](../../docs/known-issues.md#availability).

Two rows have no test of their own. X2's seed, 2370001452, now takes 25 CPU-seconds. X1 is fixed for the question that showed it, but `effects` over a chain of 50,000 messages could still say `retry` at `366b3a75`.

## Checks

All on `366b3a75`, on four busy cores.

| check | result |
|---|---|
| 3,500 simulator seeds, from 7037337344. There was no time for 5,000. | **Eight broke.** Five are [traced and fixed](../bugs/what-fresh-seeds-found.md), one of them a lost write. In 7037337908, 7037339846 and 7037340691, a `why` differed with and without [cells](../decisions/cells.md). |
| Restores of real processes under writes: 24, on 8 to 12 nodes. As few disks stayed as left each log one copy. The others were empty, old, or old and damaged, and the sound ones often came late. Only the manual's steps were followed. | All 2,366 confirmed writes came back, and every node was ready. |
| `slow_seal_file_damaged`, and `slow_stale_seal_erases_log` staged with `--short-retention` | Both held. |
| `lab bench incident --rate 500 --qps 10 --seconds 100` on Geant2012 with the airrflow workflow, seed 2243718315 | None of 1,000 answers was wrong. 99.4% verified the cause, 0.6% showed it as a lead, and 24.1% were partial. |
