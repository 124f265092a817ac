//! What an operator does after a restore, on the production survey and plan.

use inquest_proto::{Author, FormerKeys, Input, Message, survey};
use inquest_roster::{NodeId, Standing, Time};
use inquest_seal::look_restored;
use inquest_seal::recovery::{Inventory, Orders, Plan, PlanError, Survey, plan};

use super::host::{Host, Process};
use super::setup::root_key;
use super::world::World;

impl World {
    /// Whether `inquest status` would say to run `inquest recover`.
    pub fn needs_recovery(&self) -> bool {
        let processes = || self.nodes().filter_map(|node| Some(self.answering(node)?.1));
        let lacks_log =
            |&node: &NodeId| self.answering(node).is_some_and(|(_, it)| it.status.lacks_sealed_log);
        look_restored(self.cluster.rosters(), self.nodes().filter(lacks_log))
            || processes().any(|Process { sealing, .. }| {
                sealing.halt.is_some() || sealing.conflict.is_some() || sealing.late.is_some()
            })
    }

    /// A node may wait for a log that only a liar says that it has. The operator then quarantines that
    /// keeper, and names the node as restored in the next recovery.
    pub fn give_up_on_lying_keepers(&mut self) {
        let waits =
            |&node: &NodeId| self.answering(node).is_some_and(|(_, it)| it.status.awaits_lost_data);
        let waiting: Vec<_> =
            self.correct_nodes().filter(|&it| !self.is_recording(it)).filter(waits).collect();
        let liars: Vec<_> = self.cluster.roster().active().filter(|&it| self.is_liar(it)).collect();
        for liar in liars.into_iter().filter(|_| !waiting.is_empty()) {
            self.amend_member(liar, |member| member.standing = Standing::Quarantined);
        }
        self.history.restored.extend(waiting);
    }

    /// A restored node may go on from a snapshot, and say that no keeper has the blocks before. The
    /// operator accepts that only if the latest copy that survived the restore, if any, lacked some.
    pub fn accept_lost_blocks(&mut self) {
        let has_lost = |&node: &NodeId| {
            let kept = &self.history.survivors[node.index()].blocks;
            kept.last().is_none_or(|last| last.number >= kept.len() as u64)
                && self.is_recording(node)
                && self.answering(node).is_some_and(|(_, it)| it.status.awaits_lost_data)
        };
        for node in self.correct_nodes().filter(has_lost).collect::<Vec<_>>() {
            let operator = Author { who: "operator".into(), why: "no copy is left".into() };
            self.tell(node, Input::AcceptLoss(operator, FormerKeys::MayBeStolen));
        }
    }

    /// The operator names the disks that have no mark, and the time of their backup. If there are none, the
    /// operator accepts that the nodes which still wait have lost the ends of their logs.
    pub fn recover_from_restores(&mut self) {
        let restored = self.history.unmarked.clone();
        let orders = if restored.is_empty() {
            let waiting = self.history.restored.iter().filter(|&&it| !self.is_recording(it));
            let restored = waiting.copied().collect();
            Orders { restored, accepts_lost_ends: true, ..Orders::default() }
        } else {
            Orders { restored, backup: self.history.first_backup, ..Orders::default() }
        };
        let plan = self.recover(&orders);
        tracing::debug!("the doubts of a recovery: {:?}", plan.map(|plan| plan.doubts));
    }

    /// Does what `inquest recover` does, while the world stands still.
    pub fn recover(&mut self, orders: &Orders) -> Result<Plan, PlanError> {
        self.recover_hearing(orders, |_, _| {})
    }

    /// The same, with each node's answer as `told` leaves it.
    pub fn recover_hearing(
        &mut self,
        orders: &Orders,
        told: impl Fn(NodeId, &mut Inventory),
    ) -> Result<Plan, PlanError> {
        let orders = Orders { clock: orders.clock.or(Some(self.now)), ..orders.clone() };
        let plan = plan(&self.survey(told), &orders)?;
        self.begin_era(&plan);
        Ok(plan)
    }

    pub fn begin_era(&mut self, plan: &Plan) {
        let Plan { era, doubts, notes, branches, cuts, .. } = plan.clone();
        let rosters = self.cluster.rosters().extended_leaving(
            &root_key(),
            Some(era),
            doubts,
            notes,
            branches,
            cuts,
        );
        for (node, delay_ms) in self.spread(rosters.expect("the plan is valid")) {
            if self.cluster.rosters().duties().is_notary(node) {
                let message = Message::Seal(inquest_seal::Message::Latest(plan.ledger.clone()));
                self.tell_after(delay_ms, node, Input::Message { from: node, message });
            }
        }
        self.history.restored.clear();
        self.history.unmarked.clear();
    }

    pub fn survey(&self, told: impl Fn(NodeId, &mut Inventory)) -> Survey {
        let mut survey = Survey::new(self.cluster.rosters());
        for (host, process) in self.nodes().filter_map(|node| self.answering(node)) {
            let (shelf, sealing) = (&process.reaching_shelf(), (*process.sealing).clone());
            let latest = process.seal.as_ref().map(|it| &**it.seal());
            let status = &process.status;
            let wall = Time(status.clock.0.saturating_sub_signed(status.clock_offset_ms));
            let clock = survey::clock(status.phase, status.time, wall, host.cluster.rosters());
            let mut inventory =
                survey::inventory(shelf, host.cluster.rosters(), sealing, latest, clock);
            inventory.sealing.lacks_sealed_log = status.lacks_sealed_log;
            told(host.me, &mut inventory);
            survey.add(host.me, inventory);
        }
        let unreached = survey.unreached();
        for (host, process) in self.nodes().filter_map(|node| self.answering(node)) {
            survey.add_rows(host.me, &process.sealing.earlier_rows(&unreached));
        }
        while let wanted = survey.links()
            && !wanted.is_empty()
        {
            for (node, links) in wanted {
                let proofs =
                    self.answering(node).map(|(_, it)| survey::links(&it.reaching_shelf(), &links));
                survey.add_links(node, &links, proofs.unwrap_or_default());
            }
        }
        survey
    }

    #[cfg(test)]
    pub(crate) fn answers(&self, node: NodeId) -> bool {
        self.answering(node).is_some()
    }

    fn answering(&self, node: NodeId) -> Option<(&Host, &Process)> {
        let (host, roster) = (&self.hosts[node.index()], self.cluster.roster());
        let is_asked = roster.is_active(node) || roster.is_retired(node);
        Some((host, host.process.as_ref().filter(|_| is_asked && host.paused_until <= self.now)?))
    }
}
