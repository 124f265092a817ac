//! The `roster` commands. Where the command would refuse, the step does nothing.

use inquest_proto::Role;
use inquest_proto::copies::Wholeness;
use inquest_roster::{
    LogEnds, Member, NodeId, NotedHead, Racks, Roster, Rosters, SecretKey, Standing, Time,
};
use inquest_seal::expiry_ms;
use rand::Rng;

use super::Site;
use crate::cluster::node_id;
use crate::sim::host::Host;
use crate::sim::plan::Stop;
use crate::sim::setup::root_key;

const SEAL_WAIT_MS: u64 = 12_000;
const COPIES_WAIT_MS: u64 = 48_000;

impl Site {
    pub(super) fn add(&mut self) {
        let (node, key) = (node_id(self.world.hosts.len()), self.new_key());
        let name = format!("r-{}", node.0);
        let address = format!("{name}:1");
        let member = Member { name, address, key: key.public(), standing: Standing::Active };
        if self.sign(|roster, _| roster.nodes.push(member)) {
            let host = Host::new(node, key, &self.world.cluster, self.world.rng.random());
            self.world.hosts.push(Host { file_blocks: self.world.hosts[0].file_blocks, ..host });
            self.start(&[node]);
            self.await_the_roster();
        }
    }

    pub(super) fn retire(&mut self, node: NodeId) {
        if self.wait(COPIES_WAIT_MS, |site| site.can_spare(node, 2)) {
            self.take_out(node, Standing::Retired);
        }
    }

    pub(super) fn rotate(&mut self, node: NodeId) {
        if self.active().contains(&node) {
            self.give_new_key(node);
        }
    }

    pub(super) fn rebuild(&mut self, node: NodeId) {
        self.wait(COPIES_WAIT_MS, |site| site.can_spare(node, 1));
        if self.take_out(node, Standing::Quarantined) {
            self.suffer(|site| site.stop(&[node], Stop::Wipe));
            self.give_new_key(node);
        }
    }

    pub(super) fn quarantine(&mut self, node: NodeId) {
        self.wait(COPIES_WAIT_MS, |site| site.can_spare(node, 1));
        self.take_out(node, Standing::Quarantined);
    }

    /// Whether there were any.
    pub(super) fn readmit_the_quarantined(&mut self) -> bool {
        let members = self.world.cluster.roster().members();
        let nodes = members.filter(|(_, it)| it.standing == Standing::Quarantined);
        let nodes: Vec<_> = nodes.map(|(node, _)| node).collect();
        nodes.iter().for_each(|&node| self.give_new_key(node));
        !nodes.is_empty()
    }

    pub(super) fn deal_racks(&mut self) {
        let rack = |node| (node, format!("rack-{}", self.world.rng.random_range(0..4)));
        let dealt: Racks = self.world.cluster.roster().active().map(rack).collect();
        self.sign(|_, racks| *racks = dealt);
        self.await_the_roster();
    }

    pub(super) fn expire(&mut self) {
        let usual = self.world.cluster.roster().timing;
        if self.sign(|it, _| (it.timing.retention_ms, it.timing.lookback_ms) = (10_000, 5_000)) {
            let timing = self.world.cluster.roster().timing;
            self.wait(expiry_ms(&timing) + SEAL_WAIT_MS, |_| false);
            let sealed = self.seal().map_or(Time(0), |seal| seal.time());
            self.expired_until = self.expired_until.max(sealed.minus_ms(timing.retention_ms));
            self.sign(|roster, _| roster.timing = usual);
            self.await_the_roster();
        }
    }

    /// Until the latest version is sealed.
    pub(super) fn await_the_roster(&mut self) {
        let version = self.world.cluster.roster().version;
        self.wait(SEAL_WAIT_MS, |site| {
            site.seal().is_some_and(|it| it.seal().header.roster_version == version)
        });
    }

    fn take_out(&mut self, node: NodeId, standing: Standing) -> bool {
        let is_out = self.active().contains(&node)
            && self.sign(|roster, _| roster.nodes[node.index()].standing = standing);
        if is_out {
            self.await_the_roster();
            self.stop(&[node], Stop::Terminate);
        }
        is_out
    }

    fn give_new_key(&mut self, node: NodeId) {
        let key = self.new_key();
        let is_signed = self.sign(|roster, _| {
            let member = &mut roster.nodes[node.index()];
            (member.key, member.standing) = (key.public(), Standing::Active);
        });
        if is_signed {
            self.stop(&[node], Stop::Terminate);
            self.world.host(node).key = key;
            self.world.host(node).cluster = self.world.cluster.clone();
            self.start(&[node]);
            self.await_the_roster();
        }
    }

    fn new_key(&mut self) -> SecretKey {
        SecretKey::from_seed(self.world.rng.random())
    }

    /// Sends the next version, unless too few of the present or of the new notaries run.
    fn sign(&mut self, change: impl FnOnce(&mut Roster, &mut Racks)) -> bool {
        let last = self.world.cluster.rosters();
        let (mut roster, mut racks) = (last.latest().clone(), last.racks().clone());
        roster.version += 1;
        change(&mut roster, &mut racks);
        let ends = self.log_ends(&roster);
        let next = last.extended_placing(last.format(), &root_key(), roster, ends, &racks).unwrap();
        if !self.has_quorum_in(last) || !self.has_quorum_in(&next) {
            return false;
        }
        self.world.spread(next.clone());
        // As a real node's transport does. Restored notaries may need a former one's vote.
        self.world.meddler = Box::new(move |from, to, message| {
            let was_notary =
                || next.versions().any(|it| next.duties_at(it.version).unwrap().is_notary(from));
            let is_heard = from == to
                || next.latest().is_active(from)
                || next.latest().is_retired(from) && message.hands_over_a_log()
                || message.roles() == [Role::Notary] && was_notary();
            is_heard.then_some(message)
        });
        true
    }

    /// Nodes that are off the roster now count as running.
    pub(super) fn has_quorum_in(&self, rosters: &Rosters) -> bool {
        let (duties, roster) = (rosters.duties(), self.world.cluster.roster());
        let will_run = |&&it: &&NodeId| self.process(it).is_some() || !roster.is_active(it);
        duties.notaries().iter().filter(will_run).count() >= duties.quorum()
    }

    /// The sealed heads under the keys that `next` ends, and the ends of all logs if it keeps more.
    fn log_ends(&self, next: &Roster) -> LogEnds {
        let (rosters, Some(seal)) = (self.world.cluster.rosters(), self.seal()) else {
            return LogEnds::new();
        };
        let last = rosters.latest();
        let end = |node: NodeId| {
            let head = seal.row(node).map(|row| &row.head);
            let closed = head.map_or(Time(0), |head| head.body.closed);
            let end = closed.max(rosters.once_sealed(node).unwrap_or_default());
            let ends_key = last.member(node) != next.member(node);
            let is_vouched = ends_key && closed == end && seal.seal().has_correct_signer(rosters);
            (ends_key || next.timing.retention_ms > last.timing.retention_ms)
                .then(|| (node, end, head.filter(|_| is_vouched).map(NotedHead::of)))
        };
        last.active().filter_map(end).collect()
    }

    /// Whether so many other nodes have a whole copy of each log that this one has whole.
    fn can_spare(&self, node: NodeId, copies: usize) -> bool {
        let Some(seal) = self.seal() else { return false };
        seal.rows().all(|row| {
            let has_whole = |&keeper: &NodeId| {
                let copy = self.process(keeper).and_then(|it| it.node.shelf.pages(row.head.signer));
                let (rosters, head) = (self.world.cluster.rosters(), &row.head.body);
                copy.is_some_and(|it| {
                    Wholeness::of(&it, head, rosters, seal.time(), &row.lost) != Wholeness::Partial
                })
            };
            !has_whole(&node) || self.active().into_iter().filter(has_whole).count() > copies
        })
    }
}
