//! Faults of several steps, each aimed at writes that are logged, and not yet sealed.

use inquest_roster::{COPIES, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Action, Draft, SKEWS_MS, Stop};
use crate::cluster::node_id;

/// Long enough for the reports that are on their way to be sealed.
const SETTLE_MS: u64 = 2_000;
/// Long enough for a write to be copied.
const WRITE_MS: u64 = 1_300;
/// One is longer than a starting node could be expected to wait, and one shorter.
const ABSENCES_MS: [u64; 3] = [700, 8_000, 35_000];

impl Stop {
    pub(in crate::sim) fn reboots(self) -> bool {
        matches!(self, Self::PowerLoss | Self::Wipe | Self::Restore | Self::MarkedRestore)
    }
}

impl Draft<'_> {
    /// None, one or two of these faults.
    pub(super) fn compound_faults(&mut self) {
        let mut clock_step = None;
        for _ in 0..*[0, 0, 1, 1, 2].choose(self.rng).expect("not empty") {
            let (node, time) = (self.any_node(), self.any_time() / 2);
            match self.rng.random_range(0..4) {
                0 => self.late_witnesses(node, time),
                1 => self.twin_beyond_partition(node, time),
                2 if std::mem::take(&mut self.may_lose_data) => self.damage_alone(node, time),
                _ => clock_step = Some(time),
            }
        }
        let is_outage = |(_, action): &(u64, Action)| {
            use Action::{Backup, FailDisk, FillDisk, Stop};
            matches!(action, Stop(..) | Backup(_) | FailDisk(..) | FillDisk(..))
        };
        // Three disks go back, which is all that four copies survive. Four nodes must be no quorum.
        let has_room = self.may_lose_data && self.plan.topology.names.len() > 6;
        if has_room && !self.plan.timeline.iter().any(is_outage) && self.rng.random_bool(0.4) {
            let (node, time) = (self.any_node(), self.any_time() / 2);
            self.one_backup(node, time);
        }
        if let Some(time) = clock_step {
            self.step_every_clock(time);
        }
    }

    /// The node and two witnesses go back to one backup, and the third is late. Meanwhile a client
    /// takes back one of the missing writes.
    fn one_backup(&mut self, node: usize, time: u64) {
        let (mut restored, stopped) = self.copy_beyond_seal(node, time);
        let late = restored.swap_remove(self.rng.random_range(0..COPIES));
        restored.iter().for_each(|&witness| self.at(time + SETTLE_MS, Action::Backup(witness)));
        let taken_back = format!("evict(taken_back, t{time})");
        self.write(time + SETTLE_MS + 1, node, taken_back.clone(), true);
        self.at(stopped, Action::Stop(late, Stop::PowerLoss));
        for node in restored.into_iter().chain([node_id(node)]) {
            self.at(stopped, Action::Stop(node, Stop::Restore));
            self.at(stopped + 50, Action::Start(node));
        }
        self.at(stopped + 1, Action::Mend);
        self.write(stopped + 2 * SETTLE_MS, node, taken_back, false);
        let returns = stopped + *ABSENCES_MS.choose(self.rng).expect("not empty");
        self.at(returns, Action::Start(late));
        self.at(returns + 5 * SETTLE_MS, Action::Mend);
    }

    /// The node and its witnesses stop. It comes back first, perhaps on a disk that lacks writes.
    fn late_witnesses(&mut self, node: usize, time: u64) {
        let (witnesses, stopped) = self.copy_beyond_seal(node, time);
        let mishaps = [Stop::Wipe, Stop::Restore, Stop::DamageLastBlock];
        let mishap = *mishaps.choose(self.rng).expect("not empty");
        let stop = if std::mem::take(&mut self.may_lose_data) { mishap } else { Stop::Kill };
        self.at(stopped, Action::Stop(node_id(node), stop));
        self.at(stopped + 1, Action::Mend);
        self.at(stopped + 50, Action::Start(node_id(node)));
        for witness in witnesses {
            let absence_ms = *ABSENCES_MS.choose(self.rng).expect("not empty");
            self.at(stopped, Action::Stop(witness, Stop::PowerLoss));
            self.at(stopped + absence_ms, Action::Start(witness));
        }
    }

    /// The original has its witnesses, and then a twin on an older copy has everyone else. The two
    /// run in turn, which neither can tell from running at once.
    fn twin_beyond_partition(&mut self, node: usize, time: u64) {
        let (mut side, begins) = self.copy_beyond_seal(node, time);
        side.truncate(self.rng.random_range(1..=COPIES));
        let ends = begins + *ABSENCES_MS.choose(self.rng).expect("not empty");
        self.at(begins, Action::StartTwin(node_id(node)));
        self.at(begins, Action::Mend);
        self.at(begins, Action::Cut { side, one_way: false });
        self.risky_write(node, begins + 1);
        self.at(ends, Action::StopTwin(node_id(node)));
        self.at(ends, Action::Mend);
        // The original may have to learn that it has been replaced.
        self.at(ends + 2 * SETTLE_MS, Action::Mend);
    }

    /// The disk damages a block while no witness can copy it.
    fn damage_alone(&mut self, node: usize, time: u64) {
        if self.rng.random_bool(0.7) {
            self.at(time, Action::RemoveReserve(node_id(node)));
            self.at(time, Action::Stop(node_id(node), Stop::Kill));
            self.at(time, Action::Start(node_id(node)));
        }
        let time = time + SETTLE_MS;
        self.at(time, Action::Cut { side: vec![node_id(node)], one_way: false });
        self.risky_write(node, time + 1);
        self.at(time + WRITE_MS, Action::DamageLastBlock(node_id(node)));
        self.risky_write(node, time + WRITE_MS + 1);
        self.at(time + 3 * WRITE_MS, Action::Mend);
        self.risky_write(node, time + 5 * WRITE_MS);
        self.at(time + 6 * WRITE_MS, Action::Stop(node_id(node), Stop::Kill));
        self.at(time + 6 * WRITE_MS, Action::Start(node_id(node)));
    }

    /// As when a time server fails, and is repaired. Not while several nodes start after a reboot: a
    /// fleet that boots with wrong clocks cannot know it.
    fn step_every_clock(&mut self, time: u64) {
        let skew_ms = *SKEWS_MS.choose(self.rng).expect("not empty");
        let lasts_ms = self.rng.random_range(500..8_000);
        let timeline = &self.plan.timeline;
        let reboots = |node: &NodeId| {
            let mut actions = timeline.iter().map(|(_, action)| action);
            actions
                .any(|it| matches!(it, Action::Stop(down, stop) if down == node && stop.reboots()))
        };
        let starts = timeline.iter().filter(|(at, action)| {
            (time..=time + lasts_ms).contains(at)
                && matches!(action, Action::Start(node) | Action::StartTwin(node) if reboots(node))
        });
        if starts.count() <= 1 {
            self.at(time, Action::StepEveryClock(skew_ms));
            self.at(time + lasts_ms, Action::StepEveryClock(0));
        }
    }

    /// Cuts the node off with its witnesses, backs it up, and has them copy a write. Gives the
    /// witnesses, and the time when that is done.
    fn copy_beyond_seal(&mut self, node: usize, time: u64) -> (Vec<NodeId>, u64) {
        let nodes = self.plan.topology.names.len();
        let side: Vec<_> = (0..=COPIES).map(|step| node_id((node + step) % nodes)).collect();
        let witnesses = side[1..].to_vec();
        self.at(time, Action::Cut { side, one_way: false });
        self.at(time + SETTLE_MS, Action::Backup(node_id(node)));
        self.risky_write(node, time + SETTLE_MS + 1);
        (witnesses, time + SETTLE_MS + WRITE_MS)
    }

    /// A write that nothing else makes or takes back.
    fn risky_write(&mut self, node: usize, time: u64) {
        self.write(time, node, format!("evict(unsealed, t{time})"), true);
    }
}
