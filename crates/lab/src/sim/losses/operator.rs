//! The operator of a trial, who does what the manual and `inquest status` say.

use inquest_roster::NodeId;
use inquest_seal::recovery::{LogPlan, Orders, PlanError};

use super::{RECOVERY_MS, Trial};
use crate::sim::world::World;

/// How often the operator looks.
const STATUS_MS: u64 = 6_000;
/// Once for a restore, and once for a late disk.
const MAX_RECOVERIES: usize = 2;

impl Trial {
    /// Ends every fault, and lets the owner get back to its usual witnesses.
    #[track_caller]
    pub(super) fn recover(&mut self) {
        self.world.heal();
        let all_record =
            |world: &World| world.cluster.roster().active().all(|node| world.is_recording(node));
        let is_done = self.attend_until(RECOVERY_MS, all_record);
        self.assert_done(is_done);
        self.attend(25_000);
    }

    /// Runs for that long after the last recovery.
    #[track_caller]
    pub(super) fn attend(&mut self, ms: u64) {
        self.attend_until(ms, |_| false);
    }

    /// Runs `recover --trust-tail` for the owner.
    pub(super) fn trust_the_tail(&mut self) {
        self.trusted_tails.insert(self.owner);
        assert!(self.run_recover());
        self.attend(40_000);
    }

    /// Sealing ends now.
    pub(super) fn note_the_stop(&mut self) {
        self.stopped = self.world.history.latest_seal().map(|seal| seal.time());
    }

    /// As under release 0.5.0, the operator names marked disks too, as long as their nodes answer.
    pub(super) fn orders(&self) -> Orders {
        let history = &self.world.history;
        let is_named = |it: &&NodeId| history.unmarked.contains(it) || self.world.answers(**it);
        let has_backup = self.declares_the_backup && !history.unmarked.is_empty();
        Orders {
            restored: history.restored.iter().filter(is_named).copied().collect(),
            stopped: self.stopped.filter(|_| self.declares_the_stop),
            backup: history.first_backup.filter(|_| has_backup),
            trusted_tails: self.trusted_tails.clone(),
            ..Orders::default()
        }
    }

    #[track_caller]
    fn attend_until(&mut self, limit_ms: u64, done: impl Fn(&World) -> bool) -> bool {
        let (mut end, mut recoveries) = (self.world.now.plus_ms(limit_ms), 0);
        while end.ms_since(self.world.now) > STATUS_MS {
            if self.world.run_while_waiting(STATUS_MS, &done) {
                return true;
            }
            let is_due = self.knows_of_a_restore() || self.world.needs_recovery();
            assert!(!is_due || self.may_need_recovery(), "a recovery is due without a rollback");
            if is_due && self.run_recover() {
                (end, recoveries) = (self.world.now.plus_ms(limit_ms), recoveries + 1);
                assert!(recoveries <= MAX_RECOVERIES, "status keeps asking for a recovery");
            }
        }
        self.world.run_while_waiting(end.ms_since(self.world.now), done)
    }

    fn run_recover(&mut self) -> bool {
        let orders = self.orders();
        let plan = self.world.recover(&orders).or_else(|error| match error {
            PlanError::TooFewNames => {
                self.world.recover(&Orders { restored: Default::default(), ..orders.clone() })
            }
            other => Err(other),
        });
        let Ok(plan) = plan else { return false };
        let LogPlan { head, keepers, doubts, untrusted, .. } = &plan.logs[self.owner.index()];
        println!(
            "recovered {} nodes at {}: {:?} with {keepers:?}, {doubts:?}, untrusted {:?}",
            orders.restored.len(),
            plan.era.time,
            head.map(|it| (it.blocks, it.closed)),
            Vec::from_iter(untrusted.iter().map(|(keeper, tail)| (keeper, tail.body.blocks))),
        );
        true
    }

    fn knows_of_a_restore(&self) -> bool {
        self.declares_restores && self.has_restored_quorum(self.world.cluster.roster().version)
    }

    /// The fleet must get over any other fault unaided.
    fn may_need_recovery(&self) -> bool {
        let rosters = self.world.cluster.rosters();
        rosters.versions().any(|it| self.has_restored_quorum(it.version))
            || rosters.era().is_some_and(|(_, era)| !era.unheard.is_empty())
    }

    fn has_restored_quorum(&self, version: u32) -> bool {
        let duties = self.world.cluster.rosters().duties_at(version).unwrap();
        let restored = self.world.history.restored.iter().filter(|&&it| duties.is_notary(it));
        restored.count() >= duties.quorum()
    }
}
