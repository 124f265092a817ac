//! A quorum of notaries goes back to a backup, amid roster changes, and an operator recovers from that.

use rand::Rng;

use super::{Action, Draft, Plan, Stop};
use crate::cluster::node_id;
use crate::seeded;

/// Every second seed from here on has a rollback. Lower ones go on giving the runs that tests name.
const FIRST_SEED: u64 = 4_500_000_000;

impl Plan {
    pub fn with_rollback(mut self, seed: u64) -> Self {
        if seed < FIRST_SEED || !seed.is_multiple_of(2) {
            return self;
        }
        self.timeline.retain_mut(|(_, action)| spare_the_data(action));
        let rng = &mut seeded(seed, "rollback", 0);
        let mut draft = Draft { rng, plan: self, may_lose_data: false };
        // One operator in five forgets `inquest restore`.
        draft.rollback(if seed.is_multiple_of(10) { Stop::Restore } else { Stop::MarkedRestore });
        draft.plan.timeline.sort_by_key(|(time, _)| *time);
        draft.plan
    }
}

/// Whether the fault can stay beside a rollback, which is to be the only loss of data. A quorum that boots
/// with wrong clocks cannot know it.
fn spare_the_data(action: &mut Action) -> bool {
    use Action::{Backup, DamageLastBlock, FlipBit, StartTwin, StepEveryClock};
    if let Action::Stop(_, stop @ (Stop::Wipe | Stop::Restore | Stop::DamageLastBlock)) = action {
        *stop = Stop::PowerLoss;
    }
    !matches!(
        action,
        Backup(_) | DamageLastBlock(_) | FlipBit(_) | StartTwin(_) | StepEveryClock(_)
    )
}

impl Draft<'_> {
    fn rollback(&mut self, stop: Stop) {
        let nodes = (0..self.plan.topology.names.len()).map(node_id);
        let backup = self.any_time() / 2;
        let restore = backup + self.rng.random_range(500..9_000);
        let recovery = restore + self.rng.random_range(500..9_000);
        nodes.clone().for_each(|node| self.at(backup, Action::Backup(node)));
        self.at(restore, Action::Ask);
        // Without the others, an unmarked quorum seals a second history. They may even miss the recovery.
        if self.rng.random_bool(0.4) {
            let back = restore + self.rng.random_range(500..15_000);
            for node in nodes {
                self.at(restore, Action::Stop(node, Stop::PowerLoss));
                self.at(back, Action::Start(node));
            }
        }
        self.at(restore, Action::RestoreQuorum(stop));
        self.at(recovery, Action::Recover);
        for _ in 0..self.rng.random_range(0..=3) {
            let (time, node) = (self.rng.random_range(0..recovery + 2_000), self.any_node());
            let change = match self.rng.random_range(0..4) {
                0 => Action::Upgrade,
                1 => {
                    let back = time + self.rng.random_range(2_000..12_000);
                    self.at(back, Action::Rotate(node_id(node)));
                    Action::Quarantine(node_id(node))
                }
                _ => Action::Rotate(node_id(node)),
            };
            self.at(time, change);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::{run, simulate};

    #[test]
    fn every_promise_holds_through_a_restore_of_the_notaries() {
        let summary = simulate(FIRST_SEED, 16, None, |_| {});
        assert!(summary.broken.is_empty(), "{summary}");
    }

    #[test]
    fn a_node_whose_log_only_a_liar_claims_to_have_records_again() {
        assert_eq!(run(4_500_000_088, None).violations, []);
    }

    #[test]
    fn a_recovery_frees_a_node_that_was_rotated_just_before_the_restore() {
        assert_eq!(run(5_100_000_022, None).violations, []);
    }
}
