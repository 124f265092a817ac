//! More restarts, a forgotten name or a wrong clock may widen a gap, and never hide one.

use inquest_roster::{NodeId, Time};
use inquest_seal::recovery::{Orders, PlanError};
use itertools::iproduct;

use super::{Action, Stop, Trial};

#[test]
fn a_restore_of_every_disk_is_a_gap_whatever_else_goes_wrong() {
    suffer_slips(Stop::Restore, 0);
}

#[test]
fn a_marked_restore_of_every_disk_is_a_gap_whatever_else_goes_wrong() {
    suffer_slips(Stop::MarkedRestore, 0);
}

#[test]
fn the_loss_of_every_disk_is_a_gap_whatever_else_goes_wrong() {
    suffer_slips(Stop::Wipe, 0);
}

#[test]
fn a_restore_beside_late_survivors_is_a_gap_whatever_else_goes_wrong() {
    suffer_slips(Stop::Restore, 3);
}

fn suffer_slips(stop: Stop, survivors: usize) {
    for (restarts, is_named, is_behind) in iproduct!(0..3, [true, false], [false, true]) {
        println!("{restarts} restarts, named: {is_named}, clocks behind: {is_behind}");
        let mut trial = Trial::of_plain_node(7);
        let kept: Vec<_> = trial.strangers().into_iter().take(survivors).collect();
        trial.back_up_all();
        trial.run(8_000);
        trial.confirm_writes();
        trial.stop_all();
        trial.world.act(Action::StepEveryClock(if is_behind { -3_600_000 } else { 0 }));
        trial.seal_a_second_history(stop, &kept);
        for _ in 0..restarts {
            trial.run(5_000);
            trial.stop_all();
            trial.start_all_but(&kept);
        }
        trial.world.heal();
        trial.run(100);
        let mut orders = trial.orders();
        orders.restored.retain(|&node| is_named || node != trial.owner);
        trial.recover_by(&orders);
        trial.assert_losses_are_gaps(false);
    }
}

#[test]
fn a_node_that_is_not_named_has_a_gap_although_its_backup_is_the_latest() {
    for (restarts, is_behind, says_stopped) in iproduct!(0..2, [false, true], [false, true]) {
        println!("{restarts} restarts, clocks behind: {is_behind}, --stopped: {says_stopped}");
        let mut trial = Trial::of_plain_node(7);
        trial.declares_the_stop = says_stopped;
        trial.back_up_all();
        trial.run(10_000);
        trial.world.act(Action::Backup(trial.owner));
        trial.run(10_000);
        trial.confirm_writes();
        trial.note_the_stop();
        trial.stop_all();
        trial.world.act(Action::StepEveryClock(if is_behind { -3_600_000 } else { 0 }));
        trial.seal_a_second_history(Stop::Restore, &[]);
        for _ in 0..restarts {
            trial.stop_all();
            trial.start_all_but(&[]);
            trial.run(5_000);
        }
        let mut orders = trial.orders();
        orders.restored.remove(&trial.owner);
        trial.recover_by(&orders);
        trial.assert_losses_are_gaps(false);
    }
}

#[test]
fn writes_that_are_dated_after_the_era_are_a_gap_if_clocks_are_still_behind() {
    let mut trial = Trial::of_plain_node(7);
    trial.back_up_all();
    trial.run(60_000);
    trial.confirm_writes();
    trial.stop_all();
    trial.world.act(Action::StepEveryClock(-3_600_000));
    trial.seal_a_second_history(Stop::Restore, &[]);
    trial.recover_by(&trial.orders());
    let (_, era) = trial.world.cluster.rosters().era().unwrap();
    assert!(era.time < trial.world.history.confirmed[0].1);
    trial.assert_losses_are_gaps(false);
}

#[test]
fn one_name_is_enough_for_every_restored_node_to_get_its_gap() {
    for stop in [Stop::Restore, Stop::Wipe] {
        let mut trial = Trial::of_plain_node(7);
        trial.back_up_all();
        trial.run(5_000);
        trial.confirm_writes();
        trial.seal_a_second_history(stop, &[]);
        trial.recover_by(&Orders { restored: [trial.strangers()[0]].into(), ..Orders::default() });
        trial.assert_losses_are_gaps(false);
    }
}

#[test]
fn an_era_that_overlooked_the_restore_hides_no_forgotten_node() {
    for restarts in [false, true] {
        let mut trial = Trial::of_plain_node(7);
        trial.back_up_all();
        trial.run(5_000);
        trial.confirm_writes();
        trial.seal_a_second_history(Stop::Restore, &[]);
        let mut orders = trial.orders();
        orders.restored.remove(&trial.owner);
        trial.recover_by(&Orders::default());
        if restarts {
            trial.seal_a_second_history(Stop::Kill, &[]);
        }
        trial.recover_by(&orders);
        trial.assert_losses_are_gaps(false);
    }
}

#[test]
fn a_recovery_for_one_replaced_disk_is_refused_or_costs_nothing() {
    let mut trial = Trial::of_plain_node(7);
    trial.stop_all();
    trial.recover();
    trial.back_up_all();
    trial.restart_owner(Stop::Restore);
    trial.run(5_000);
    assert_eq!(trial.world.recover(&trial.orders()).unwrap_err(), PlanError::TooFewNames);
    trial.restart_owner(Stop::Wipe);
    trial.run(5_000);
    assert_eq!(trial.world.recover(&trial.orders()).unwrap().doubts, []);
}

#[test]
fn a_lost_end_is_accepted_after_a_cold_start_and_doubts_no_other_log() {
    let mut trial = Trial::of_plain_node(7);
    trial.seal_a_second_history(Stop::Kill, &[]);
    for down in trial.strangers().into_iter().take(2) {
        trial.world.act(Action::Stop(down, Stop::Kill));
        let orders = trial.lose_the_end();
        assert_eq!(trial.world.recover(&orders).unwrap_err(), PlanError::TooFewNames);
        trial.recover_by(&Orders { accepts_lost_ends: true, ..orders });
        assert!(trial.world.is_recording(trial.owner));
    }
    assert!(trial.world.cluster.rosters().doubts().iter().all(|it| it.node == trial.owner));
}

#[test]
fn a_disk_that_was_away_while_a_lost_end_was_accepted_still_shows_an_unmarked_restore() {
    let mut trial = Trial::of_plain_node(7);
    let late = trial.strangers()[0];
    trial.back_up_all();
    trial.run(5_000);
    trial.confirm_writes();
    trial.world.act(Action::Stop(late, Stop::Kill));
    trial.seal_a_second_history(Stop::Restore, &[late]);
    let orders = Orders { accepts_lost_ends: true, ..trial.lose_the_end() };
    trial.recover_by(&orders);
    trial.wait(|world| world.needs_recovery());
    trial.recover_by(&Orders::default());
    trial.assert_losses_are_gaps(false);
}

#[test]
fn nodes_that_ran_through_a_restore_get_no_gap_from_an_earlier_cold_start() {
    let mut trial = Trial::of_plain_node(7);
    trial.stop_all();
    trial.recover();
    trial.back_up_all();
    trial.run(10_000);
    trial.stop_notaries(Stop::MarkedRestore);
    trial.recover();
    assert!(trial.world.cluster.rosters().era().is_some());
    assert!(trial.strangers().iter().all(|&node| trial.admitted_spans(node).is_empty()));
}

#[test]
fn survivors_of_a_marked_restore_get_no_gap_although_they_were_down_and_nobody_is_named() {
    let mut trial = Trial::of_plain_node(7);
    let kept = trial.strangers();
    trial.stop_all();
    trial.recover();
    trial.back_up_all();
    trial.run(5_000);
    trial.confirm_writes();
    trial.stop_all();
    trial.seal_a_second_history(Stop::MarkedRestore, &kept);
    assert!(trial.world.needs_recovery());
    trial.world.heal();
    trial.run(1_000);
    trial.recover_by(&Orders::default());
    trial.recover();
    assert!(kept.iter().all(|&node| trial.admitted_spans(node).is_empty()));
    trial.assert_losses_are_gaps(false);
}

#[test]
fn the_names_of_marked_nodes_cost_nothing_even_if_the_command_is_run_again() {
    let mut trial = Trial::of_plain_node(7);
    trial.back_up_all();
    trial.confirm_writes();
    trial.seal_a_second_history(Stop::MarkedRestore, &[]);
    let orders = trial.orders();
    trial.recover_by(&orders);
    let doubts = trial.world.cluster.rosters().doubts().to_vec();
    assert!(doubts.iter().all(|it| it.from > Time(0)));
    trial.recover_by(&orders);
    assert_eq!(trial.world.cluster.rosters().doubts(), doubts);
    trial.assert_losses_are_gaps(false);
}

#[test]
fn a_log_that_began_anew_is_in_doubt_whether_its_node_restarts_or_is_down() {
    for restarts in [0, 1, 20] {
        let mut trial = Trial::of_plain_node(7);
        let owner = trial.owner;
        trial.confirm_writes();
        trial.seal_a_second_history(Stop::Wipe, &[]);
        for _ in 0..restarts {
            trial.restart_owner(Stop::Kill);
        }
        trial.world.act(Action::Stop(owner, Stop::Kill));
        trial.run(10_000);
        trial.recover_by(&trial.orders());
        trial.assert_losses_are_gaps(false);
    }
}

#[test]
fn times_that_rule_out_the_only_restore_hide_no_loss() {
    for (backup_ms, stopped_ms) in [(-3_600_000, 0), (3_600_000, 0), (-60_000, -3_600_000)] {
        let mut trial = Trial::of_plain_node(7);
        trial.back_up_all();
        trial.confirm_writes();
        trial.seal_a_second_history(Stop::Restore, &[]);
        let at = |ms| Some(Time(trial.world.now.0.saturating_add_signed(ms)));
        trial.recover_by(&Orders {
            backup: at(backup_ms),
            stopped: at(stopped_ms),
            ..trial.orders()
        });
        trial.assert_losses_are_gaps(false);
    }
}

#[test]
fn restored_nodes_with_fast_clocks_do_not_date_the_era_while_others_record() {
    let mut trial = Trial::of_plain_node(7);
    let kept = trial.strangers();
    trial.back_up_all();
    trial.run(8_000);
    for node in trial.world.nodes().filter(|node| !kept.contains(node)) {
        trial.world.act(Action::Stop(node, Stop::Restore));
        trial.world.act(Action::StepClock(node, 3_600_000));
    }
    trial.start_all_but(&kept);
    trial.run(6_000);
    let era = trial.world.recover(&trial.orders()).unwrap().era;
    assert!(era.time.0.abs_diff(trial.world.now.0) < 5_000, "{} at {}", era.time, trial.world.now);
}

#[test]
fn nodes_that_never_stopped_get_no_gap_from_a_backup_of_the_first_seconds() {
    let mut trial = Trial::of_plain_node(7);
    let kept = trial.strangers();
    trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::Wipe)));
    trial.world.history.seals.clear();
    trial.world.heal();
    trial.wait(|world| world.nodes().all(|node| world.is_recording(node)));
    trial.world.history.restored.clear();
    trial.run(1_200);
    trial.back_up_all();
    trial.run(5_000);
    trial.stop_notaries(Stop::MarkedRestore);
    trial.recover();
    assert!(trial.world.cluster.rosters().era().is_some());
    assert!(kept.iter().all(|&node| trial.admitted_spans(node).is_empty()));
}

#[test]
fn a_crash_loop_hides_no_restore() {
    let mut trial = Trial::of_plain_node(7);
    trial.back_up_all();
    trial.confirm_writes();
    trial.seal_a_second_history(Stop::Restore, &[]);
    let owner = trial.owner;
    for _ in 0..20 {
        trial.world.act(Action::Stop(owner, Stop::Kill));
        trial.world.start(owner);
        trial.run(4_000);
    }
    trial.recover_by(&trial.orders());
    trial.assert_losses_are_gaps(false);
}

/// Its own row is the same in both histories, and the second has grown higher than the first.
#[test]
fn a_survivor_that_was_waiting_when_it_saw_the_lost_seals_stops_the_notaries() {
    let mut trial = Trial::of_plain_node(7);
    let (survivor, silent) = (trial.owner, trial.plain_witness());
    trial.stop_all();
    trial.start_all_but(&[silent]);
    trial.run(10_000);
    assert!(!trial.world.is_recording(survivor));
    trial.back_up_all();
    trial.run(8_000);
    trial.stop_all();
    trial.seal_a_second_history(Stop::Restore, &[survivor, silent]);
    trial.stop_all();
    trial.start_all_but(&[survivor, silent]);
    trial.run(10_000);
    assert!(!trial.world.needs_recovery());
    trial.world.heal();
    trial.wait(|world| world.needs_recovery());
}

impl Trial {
    /// The nodes that are no notaries, and keep no copy of the owner's log.
    pub(super) fn strangers(&self) -> Vec<NodeId> {
        let duties = self.world.cluster.rosters().duties();
        let keeps = |node| duties.keepers(self.owner).any(|it| it == node);
        self.world.nodes().filter(|&node| !duties.is_notary(node) && !keeps(node)).collect()
    }

    fn seal_a_second_history(&mut self, stop: Stop, kept: &[NodeId]) {
        for node in self.world.nodes().filter(|node| !kept.contains(node)) {
            self.world.act(Action::Stop(node, stop));
        }
        self.run(1_000);
        self.world.history.seals.clear();
        self.start_all_but(kept);
        self.run(20_000);
    }

    pub(super) fn start_all_but(&mut self, down: &[NodeId]) {
        self.world.nodes().filter(|it| !down.contains(it)).for_each(|it| self.world.start(it));
    }

    /// Puts the owner and its witnesses on a backup, and gives orders that name only the owner.
    fn lose_the_end(&mut self) -> Orders {
        let keepers = Vec::from_iter(self.witnesses().into_iter().chain([self.owner]));
        self.back_up_all();
        self.run(5_000);
        keepers.iter().for_each(|&node| self.world.act(Action::Stop(node, Stop::Restore)));
        keepers.iter().for_each(|&node| self.world.start(node));
        self.run(20_000);
        Orders { restored: [self.owner].into(), ..Orders::default() }
    }

    fn recover_by(&mut self, orders: &Orders) {
        self.world.recover(orders).unwrap();
        self.world.heal();
        self.run(10_000);
    }
}
