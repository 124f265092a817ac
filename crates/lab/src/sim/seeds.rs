//! Seeds, under the current roster format, that once broke a promise.

use super::run;
use crate::lies::Kind;

#[test]
fn a_liar_is_named_for_a_kept_belief_whose_position_its_sender_used_again() {
    assert_eq!(run(2_000_000_668, None).violations, []);
}

#[test]
fn a_partial_why_beside_an_equivocator_verifies_no_more_than_the_complete_one() {
    assert_eq!(run(2_100_000_022, None).violations, []);
}

#[test]
fn a_starting_node_fetches_its_log_as_soon_as_a_witness_is_back() {
    assert_eq!(run(7_037_337_985, None).violations, []);
}

#[test]
fn a_restored_write_that_changes_nothing_wins_over_an_earlier_one() {
    assert_eq!(run(7_037_338_158, None).violations, []);
}

#[test]
fn blocks_that_no_disk_has_after_a_restore_are_a_permanent_gap_once_that_is_accepted() {
    assert_eq!(run(7_037_339_134, None).violations, []);
    assert_eq!(run(7_037_340_220, None).violations, []);
}

#[test]
fn a_recovery_takes_the_blocks_below_a_gap_in_a_former_spares_copy() {
    assert_eq!(run(7_037_339_264, None).violations, []);
}

#[test]
fn a_partial_why_beside_a_flood_verifies_no_more_than_the_complete_one() {
    assert_eq!(run(2_100_000_485, None).violations, []);
}

#[test]
fn effects_beside_a_backdater_show_no_arrived_message_as_on_its_way() {
    assert_eq!(run(2_100_003_093, None).violations, []);
}

#[test]
fn a_complete_why_verifies_a_trigger_between_two_verified_steps() {
    assert_eq!(run(2_300_005_425, None).violations, []);
}

#[test]
fn a_false_date_at_the_start_of_the_lookback_hides_no_altered_send() {
    assert_eq!(run(2_320_000_201, Some(Kind::Random)).violations, []);
}

#[test]
fn a_backdated_withdrawal_is_no_gap_at_its_correct_sender() {
    assert_eq!(run(2_300_008_578, None).violations, []);
}

#[test]
fn a_doubted_send_that_was_not_taken_is_no_gap_at_a_node_that_does_not_exist() {
    assert_eq!(run(2_300_009_038, None).violations, []);
}

#[test]
fn a_partial_why_not_verifies_no_path_of_a_trial() {
    assert_eq!(run(2_300_010_946, None).violations, []);
}

#[test]
fn a_partial_why_not_verifies_no_grounds_of_a_choice_that_may_be_no_cause() {
    assert_eq!(run(7_100_000_690, None).violations, []);
}

#[test]
fn a_belief_dropped_from_an_idle_link_is_caught_although_its_sender_lost_later_sends() {
    assert_eq!(run(7_100_001_244, None).violations, []);
}

#[test]
fn a_cell_does_not_hide_that_its_last_batch_was_acknowledged_before_it_was_logged() {
    assert_eq!(run(7_100_001_296, None).violations, []);
}

#[test]
fn an_answer_is_partial_while_an_unread_claim_could_make_a_loss_a_lie() {
    assert_eq!(run(7_100_001_436, None).violations, []);
}

#[test]
fn a_restored_sender_that_uses_a_session_number_again_hides_no_rival() {
    assert_eq!(run(2_300_011_126, None).violations, []);
}

#[test]
fn a_send_that_arrived_before_an_unlogged_one_is_not_called_untaken() {
    assert_eq!(run(2_310_100_749, None).violations, []);
    assert_eq!(run(2_310_102_546, None).violations, []);
    assert_eq!(run(2_310_112_126, None).violations, []);
    assert_eq!(run(2_310_120_047, None).violations, []);
    assert_eq!(run(2_310_121_624, None).violations, []);
    assert_eq!(run(3_045_166_976, None).violations, []);
}

#[test]
fn a_send_that_a_liar_acknowledged_is_not_verified_as_untaken() {
    assert_eq!(run(2_310_102_510, None).violations, []);
    assert_eq!(run(2_310_120_595, None).violations, []);
}

#[test]
fn a_false_batch_that_was_sealed_after_the_first_answer_is_new_evidence() {
    assert_eq!(run(1_944_165_345, None).violations, []);
}

#[test]
fn a_get_lists_no_invalid_input_unmarked() {
    assert_eq!(run(2_330_003_004, None).violations, []);
}

#[test]
fn an_untaken_send_is_not_verified_for_a_burst_whose_trail_ends_at_a_lead() {
    assert_eq!(run(2_330_001_388, None).violations, []);
}

#[test]
fn a_send_is_not_verified_behind_a_reset_that_is_a_lead() {
    assert_eq!(run(2_330_002_899, None).violations, []);
}

#[test]
fn a_cut_link_that_a_job_needs_is_a_lead_although_it_took_only_routes() {
    assert_eq!(run(3_284_420_589, None).violations, []);
}

#[test]
fn an_era_begins_no_restored_log_at_a_head_that_its_owner_cannot_rebuild() {
    assert_eq!(run(5_000_000_030, None).violations, []);
}

#[test]
fn a_lead_that_passes_a_verified_send_verifies_none_of_its_causes() {
    assert_eq!(super::run::run_asking_about_windows(3_700_000_154).violations, []);
}

#[test]
fn no_correct_node_stays_overdue_once_the_faults_are_over() {
    assert_eq!(run(7_100_000_005, None).violations, []);
}

#[test]
fn a_write_that_was_replaced_in_its_millisecond_is_not_owed_after_a_rollback() {
    assert_eq!(run(7_100_000_246, None).violations, []);
}

#[test]
fn a_position_that_a_restored_sender_uses_again_is_another_message() {
    assert_eq!(run(7_100_002_752, None).violations, []);
}

#[test]
fn a_link_that_an_absence_kept_hides_no_message_that_its_sender_has_lost() {
    assert_eq!(run(7_100_002_574, None).violations, []);
    assert_eq!(run(7_100_003_776, None).violations, []);
}

#[test]
fn a_later_change_of_the_asked_key_is_not_shown_behind_the_burst() {
    assert_eq!(run(7_100_003_722, None).violations, []);
}

#[test]
fn the_losses_that_trials_list_do_not_depend_on_whose_notes_were_served() {
    assert_eq!(run(8_200_000_108, None).violations, []);
}

#[test]
fn an_altered_receive_does_not_take_the_place_of_a_later_one_of_its_batch() {
    assert_eq!(run(8_210_000_470, None).violations, []);
}

#[test]
fn a_loss_at_a_node_whose_log_is_not_read_is_the_same_offline() {
    assert_eq!(run(8_230_000_054, None).violations, []);
}

#[test]
fn a_recovery_beside_a_survivor_with_an_old_seal_doubts_all_the_lost_time() {
    assert_eq!(run(8_230_000_570, None).violations, []);
}

#[test]
fn a_restart_that_is_dated_by_an_old_seal_leaves_all_the_lost_time_in_doubt() {
    assert_eq!(run(8_240_000_562, None).violations, []);
}

#[test]
fn effects_whose_receive_was_rolled_back_are_partial() {
    assert_eq!(run(8_250_000_914, Some(Kind::Random)).violations, []);
}

#[test]
fn a_renewal_that_only_mends_a_false_rule_is_not_verified() {
    assert_eq!(run(9_630_000_764, Some(Kind::Random)).violations, []);
}

#[test]
fn a_why_late_that_is_cut_short_verifies_no_attempt_that_it_guessed_at() {
    assert_eq!(run(8_810_000_201, None).violations, []);
}

#[test]
fn a_dropped_message_is_no_verified_absence_although_its_sender_lost_it() {
    assert_eq!(run(9_300_000_507, None).violations, []);
}

#[test]
fn a_message_that_was_acknowledged_before_an_absence_is_not_verified_after_it() {
    assert_eq!(run(9_300_002_627, None).violations, []);
}

#[test]
fn a_trace_ends_at_a_receive_that_is_dated_before_its_send() {
    assert_eq!(run(9_300_002_121, None).violations, []);
}

#[test]
fn resets_that_lead_in_a_circle_are_no_gap() {
    assert_eq!(run(9_300_003_719, None).violations, []);
}

#[test]
fn heartbeats_that_were_signed_ahead_of_a_rotation_count() {
    assert_eq!(run(9_630_000_526, None).violations, []);
}

#[test]
fn the_gaps_and_faults_of_an_answer_do_not_depend_on_its_cells() {
    for seed in [9_300_002_502, 9_300_004_420, 9_630_000_432, 9_630_002_048] {
        assert_eq!(run(seed, None).violations, []);
    }
    assert_eq!(run(9_630_000_366, Some(Kind::Random)).violations, []);
}

#[test]
fn a_large_answer_meets_every_lie_that_a_small_one_does() {
    for seed in [8_250_001_134, 9_410_010_418] {
        assert_eq!(run(seed, Some(Kind::Random)).violations, []);
    }
    for seed in [9_300_001_051, 6_600_000_218] {
        assert_eq!(run(seed, None).violations, []);
    }
}

#[test]
fn effects_go_on_through_the_renewals_that_a_repeated_send_sets_off() {
    assert_eq!(run(9_410_010_016, None).violations, []);
}

#[test]
fn the_loss_of_a_longer_prefix_is_a_cause_of_an_address() {
    assert_eq!(run(9_410_000_337, None).violations, []);
}

#[test]
fn a_renewal_that_mends_a_false_rule_from_before_the_lookback_is_not_verified() {
    assert_eq!(run(9_410_000_122, Some(Kind::Random)).violations, []);
}

#[test]
fn a_receive_that_is_dated_after_its_acknowledgement_is_not_verified() {
    assert_eq!(run(12_000_002_490, Some(Kind::Random)).violations, []);
}

#[test]
fn taking_back_a_choice_that_was_never_made_is_no_change() {
    assert_eq!(run(12_000_000_021, Some(Kind::Random)).violations, []);
}

#[test]
fn an_address_is_not_verified_as_covered_by_a_prefix_that_a_liar_kept() {
    assert_eq!(run(20_000_000_441, None).violations, []);
}

#[test]
fn a_send_that_a_rollback_took_is_a_gap_although_its_receiver_forged_the_batch() {
    assert_eq!(run(20_000_000_426, Some(Kind::Random)).violations, []);
}

#[test]
fn a_search_that_only_missing_notes_call_for_verifies_nothing() {
    for seed in [20_000_000_669, 20_000_001_413] {
        assert_eq!(run(seed, Some(Kind::Random)).violations, []);
    }
}

#[test]
fn a_node_that_is_sealed_late_changes_no_leads_of_a_complete_answer() {
    assert_eq!(run(20_000_002_085, Some(Kind::Random)).violations, []);
}

#[test]
fn a_false_date_past_the_seal_makes_no_gap_in_effects() {
    assert_eq!(run(20_000_002_701, Some(Kind::Random)).violations, []);
}

#[test]
fn a_forged_date_is_named_by_every_complete_answer_or_by_none() {
    assert_eq!(run(31_000_001_857, Some(Kind::Random)).violations, []);
}
