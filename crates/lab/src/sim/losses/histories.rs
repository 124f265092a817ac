//! Two histories that meet, each with confirmed writes.

use inquest_roster::NodeId;

use super::{Action, NODES, Stop, Trial, node_id, sealed_records};

/// A seed, how long the fleet is off after the backup, and how long it then runs.
/// After a long outage, the late notary's seal is lower too.
const SCHEDULES: [(u64, u64, u64); 3] = [(0, 0, 40_000), (1, 0, 70_000), (2, 120_000, 0)];

/// No notary is deciding seals when the late one shows its own, which is later than theirs.
#[test]
fn a_fleet_restored_with_clocks_behind_starts_cold_beside_a_newer_notary() {
    for (seed, outage_ms, ahead_ms) in SCHEDULES {
        let mut trial = Trial::new(seed);
        let duties = trial.world.cluster.rosters().duties();
        let late = trial.witnesses().into_iter().find(|&node| duties.is_notary(node)).unwrap();
        trial.restore_behind(late, outage_ms, ahead_ms);
        // The owner waits for the late witness.
        let (node, tuple) = (trial.bystander(), "evict(after, t)");
        trial.world.act(Action::Write { node, tuple: tuple.into(), present: true });
        trial.await_confirmation();
        trial.stop_all();
        trial.recover();
        trial.assert_nothing_is_lost();
        let records =
            sealed_records(&trial.world, trial.world.history.latest_seal().unwrap(), node);
        let mut events = records.iter().filter_map(|record| record.entry.event());
        assert!(events.any(|event| event.tuple == trial.change(tuple, true).tuple));
    }
}

#[test]
fn a_restored_fleet_that_confirmed_no_write_starts_cold_beside_its_first_notary() {
    for (seed, outage_ms, ahead_ms) in SCHEDULES {
        // That notary is a witness of the second owner. Of the first one's writes it may have no copy.
        for mut trial in [Trial::new(seed), Trial::choosing(seed, |_| node_id(NODES - 1))] {
            let late = trial.notaries()[0];
            let has_copy = trial.owner == late || trial.witnesses().contains(&late);
            assert!(has_copy || trial.owner != node_id(NODES - 1));
            trial.restore_behind(late, outage_ms, ahead_ms);
            trial.stop_all();
            trial.recover();
            trial.assert_losses_are_gaps(has_copy);
        }
    }
}

/// The others take its table, since none of their seals conflicts with it. So no notary halts.
#[test]
fn status_asks_for_a_recovery_if_restored_notaries_have_taken_a_newer_ones_table() {
    for place in [0, 3] {
        let mut trial = Trial::new(0);
        trial.restore_behind(trial.notaries()[place], 0, 40_000);
        assert!(!trial.world.needs_recovery());
        trial.stop_all();
        trial.world.heal();
        trial.wait(|world| world.needs_recovery());
        let mut processes = trial.world.hosts.iter().filter_map(|it| it.process.as_ref());
        assert!(processes.all(|it| it.sealing.halt.is_none() && it.sealing.conflict.is_none()));
        trial.recover();
        trial.assert_losses_are_gaps(false);
    }
}

/// It is cut off while the others are restored, and seal a second history.
#[test]
fn a_running_node_whose_row_goes_back_records_on_and_asks_for_a_recovery() {
    let mut trial = Trial::of_plain_node(3).undeclared();
    let owner = trial.owner;
    trial.back_up_all();
    trial.confirm_writes();
    trial.world.act(Action::Cut { side: vec![owner], one_way: false });
    for node in trial.world.nodes().filter(|&node| node != owner) {
        trial.world.act(Action::Stop(node, Stop::Restore));
    }
    trial.run(1_000);
    trial.world.history.seals.clear();
    trial.start_all_but_the_owner();
    trial.world.heal();
    assert!(!trial.world.run_while_waiting(20_000, |world| !world.is_recording(owner)));
    let status = trial.world.host(owner).process.as_ref().unwrap().status.clone();
    assert!(status.waiting_for.iter().any(|it| it.contains("inquest recover")), "{status:?}");

    let logged = trial.write();
    trial.recover();
    trial.assert_nothing_is_lost();
    assert_eq!(
        trial.world.history.confirmed.last().unwrap().2[0].tuple,
        trial.change(&logged, true).tuple
    );
}

impl Trial {
    fn restore_behind(&mut self, late: NodeId, outage_ms: u64, ahead_ms: u64) {
        self.declares_restores = false;
        self.back_up_all();
        if outage_ms > 0 {
            self.stop_all();
            self.run(outage_ms);
            self.recover();
        }
        self.run(ahead_ms);
        self.confirm_writes();
        self.world.act(Action::StepEveryClock(-3_600_000));
        self.restore_all_but(late);
        self.run(outage_ms / 4);
    }

    pub(super) fn stop_all(&mut self) {
        self.world.nodes().for_each(|node| self.world.act(Action::Stop(node, Stop::PowerLoss)));
    }
}
