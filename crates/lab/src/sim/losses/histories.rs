//! Two histories that meet, each with confirmed writes.

use super::{Action, Stop, Trial, sealed_records};

/// No notary is deciding seals when the late one shows its own, which is later than theirs.
#[test]
fn a_fleet_restored_with_clocks_behind_starts_cold_beside_a_newer_notary() {
    // After a long outage, its seal is also lower.
    for (seed, outage_ms, ahead_ms) in [(0, 0, 40_000), (1, 0, 70_000), (2, 120_000, 0)] {
        let mut trial = Trial::new(seed);
        let duties = trial.world.cluster.rosters().duties();
        let late = trial.witnesses().into_iter().find(|&node| duties.is_notary(node)).unwrap();
        trial.back_up_all();
        if outage_ms > 0 {
            trial.stop_all();
            trial.run(outage_ms);
            trial.recover();
        }
        trial.run(ahead_ms);
        trial.confirm_writes();
        trial.world.act(Action::StepEveryClock(-3_600_000));
        trial.restore_all_but(late);
        trial.run(outage_ms / 4);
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

impl Trial {
    fn stop_all(&mut self) {
        self.world.nodes().for_each(|node| self.world.act(Action::Stop(node, Stop::PowerLoss)));
    }
}
