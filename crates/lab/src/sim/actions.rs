//! Carries out the plan.

use std::sync::Arc;

use inquest_check::Cluster;
use inquest_net::Change;
use inquest_proto::{Input, Role, mark_restored};
use inquest_roster::{
    COPIES, LogEnds, Member, NodeId, NotedHead, Roster, Rosters, SecretKey, Standing,
};
use inquest_store::{MemoryDisk, Shelf};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::history::Rollback;
use super::network::Weather;
use super::plan::{Action, Stop};
use super::setup::root_key;
use super::truth::SealedLog;
use super::world::World;

/// The longest that a new roster takes to reach a node.
const ROSTER_SPREAD_MS: u64 = 1_500;

impl World {
    pub fn act(&mut self, action: Action) {
        let now = self.now;
        match action {
            Action::Write { node, tuple, present } => self.write(node, &tuple, present),
            Action::Submit(node, job) => {
                self.host(node).application.scheduler.submit(now, job).expect("the job is valid");
                self.wake_application(node);
            }
            Action::StartLying => {
                for liar in self.hosts.iter_mut().filter_map(|host| host.liar.as_mut()) {
                    liar.has_begun = true;
                    liar.lives.iter().for_each(|life| life.tell(liar.kind.into()));
                }
            }
            Action::Ask => {}
            Action::Stop(node, stop) => self.stop(node, stop),
            Action::Start(node) => self.start(node),
            Action::Pause(node, ms) => self.host(node).paused_until = now.plus_ms(ms),
            Action::Backup(node) => {
                self.history.first_backup.get_or_insert(now);
                self.host(node).backup = Some(self.host(node).disk.backup());
            }
            Action::FailDisk(node, operations, fault) => {
                self.host(node).disk.fail_after(operations, fault)
            }
            Action::FillDisk(node, full) => self.host(node).disk.set_full(full),
            Action::FlipBit(node) => {
                self.host(node).disk.flip_bit("logs");
                self.history.damaged.insert(node);
            }
            Action::DamageLastBlock(node) => self.damage_last_block(node),
            Action::RemoveReserve(node) => self.host(node).reserve_bytes = 0,
            Action::StartTwin(node) => self.start_twin(node),
            Action::StopTwin(node) => self.stop_twin(node),
            Action::StepEveryClock(skew_ms) => {
                self.hosts.iter_mut().for_each(|host| host.shared_skew_ms = skew_ms)
            }
            Action::StepClock(node, skew_ms) => self.host(node).skew_ms = skew_ms,
            Action::Cut { side, one_way } => self.network.cut(&side, self.nodes(), one_way),
            Action::Mend => self.network.mend(),
            Action::Weather(weather) => self.network.weather = weather,
            Action::Quarantine(node) => self.quarantine(node),
            Action::Rotate(node) => self.rotate(node),
            Action::RestoreQuorum(stop) => self.restore_quorum(stop),
            Action::Recover => {
                self.note_who_is_away();
                self.recover_from_restores()
            }
            Action::Upgrade => {
                let name = format!("known_{}", self.cluster.roster().version + 1);
                self.add_rules(&format!(
                    "derived {name}(prefix: prefix).\nrule see_{name}: {name}(P) :- route(P, _, _, _).\n"
                ));
            }
        }
    }

    /// Ends every fault that is still going on.
    pub fn heal(&mut self) {
        self.network.mend();
        self.network.weather = Weather::FAIR;
        for node in self.nodes() {
            self.host(node).disk.set_full(false);
            self.start(node);
        }
    }

    fn write(&mut self, node: NodeId, text: &str, present: bool) {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        let tuple = if present {
            program.parse_tuple(text, roster)
        } else {
            program.parse_key(text, roster)
        };
        let (tuple, urgent) = (tuple.expect("the plan's tuples parse"), self.rng.random_bool(0.3));
        self.host(node).application.write(vec![Change { tuple, present }], urgent);
        self.wake_application(node);
    }

    fn stop(&mut self, node: NodeId, stop: Stop) {
        self.stop_twin(node);
        let fresh = MemoryDisk::new(self.rng.random());
        if stop == Stop::Terminate {
            self.terminate(node);
        }
        let now = self.now;
        let host = self.host(node);
        host.process = None;
        if stop.reboots() {
            host.booted = now;
        }
        match stop {
            Stop::Kill | Stop::Terminate => {}
            Stop::PowerLoss => host.disk.lose_power(),
            Stop::DamageLastBlock => self.damage_last_block(node),
            Stop::Wipe | Stop::Restore | Stop::MarkedRestore => {
                let backup = host.backup.take().filter(|_| stop != Stop::Wipe);
                let is_marked = stop == Stop::MarkedRestore && backup.is_some();
                let is_unmarked = stop == Stop::Restore && backup.is_some();
                host.disk = backup.unwrap_or(fresh);
                host.disk.lose_power();
                host.disk.set_full(false);
                if is_marked {
                    mark_restored(&host.disk.folder()).expect("the disk is sound");
                }
                self.history.unmarked.extend(is_unmarked.then_some(node));
                self.history.restored.insert(node);
                self.history.damaged.insert(node);
            }
        }
    }

    fn restore_quorum(&mut self, stop: Stop) {
        let duties = self.cluster.rosters().duties();
        let quorum = duties.notaries().choose_multiple(&mut self.rng, duties.quorum());
        let quorum: Vec<_> = quorum.copied().collect();
        let sound = self.correct_nodes().filter(|node| !quorum.contains(node));
        let shelves = sound
            .filter_map(|node| Shelf::open(&self.hosts[node.index()].disk.backup().folder()).ok());
        let shelves: Vec<_> = shelves.collect();
        let survivor = |owner| {
            let (mut log, copies) =
                (SealedLog::default(), shelves.iter().filter_map(|it| it.pages(owner)));
            let copies = copies.filter_map(|copy| Some((copy.head()?.body, copy)));
            if let Some((head, copy)) = copies.max_by_key(|(head, _)| head.closed) {
                log.extend(&head, &copy, false);
            }
            log
        };
        let survivors = self.nodes().map(survivor).collect();
        self.history.roll_back(survivors, &self.hosts, stop == Stop::MarkedRestore);
        for node in quorum {
            self.stop(node, stop);
            self.host(node).cluster = self.cluster.clone();
            self.start(node);
        }
    }

    fn note_who_is_away(&mut self) {
        let Some(Rollback { unheard, steady, .. }) = &mut self.history.rollback else { return };
        for host in &self.hosts {
            let is_asked =
                self.cluster.roster().is_active(host.me) && host.paused_until <= self.now;
            let process = host.process.as_ref().filter(|_| is_asked);
            unheard.extend(process.is_none().then_some(host.me));
            if steady.get(&host.me) != process.map(|it| &it.status.incarnation) {
                steady.remove(&host.me);
            }
        }
    }

    fn quarantine(&mut self, node: NodeId) {
        if !self.is_liar(node) && self.cluster.roster().active().count() > 2 + COPIES {
            self.amend_member(node, |member| member.standing = Standing::Quarantined);
        }
    }

    fn rotate(&mut self, node: NodeId) {
        if !self.is_liar(node) {
            self.stop(node, Stop::Terminate);
            let key = SecretKey::from_seed(self.rng.random());
            self.amend_member(node, |it| (it.key, it.standing) = (key.public(), Standing::Active));
            (self.host(node).key, self.host(node).cluster) = (key, self.cluster.clone());
            self.start(node);
        }
    }

    /// The command notes the sealed head, unless a rollback may have cut it.
    pub fn amend_member(&mut self, node: NodeId, change: impl FnOnce(&mut Member)) {
        let seal = self.history.latest_seal().filter(|_| !self.history.is_rolled_back);
        let head = seal.and_then(|seal| seal.row(node)).map(|row| &row.head);
        let note = head.map(|head| (node, head.body.closed, Some(NotedHead::of(head))));
        self.amend_noting(Vec::from_iter(note), |roster| change(&mut roster.nodes[node.index()]));
    }

    fn damage_last_block(&mut self, node: NodeId) {
        self.host(node).disk.flip_last_byte(&format!("logs/{}/00000000.blocks", node.0));
        self.history.damaged.insert(node);
    }

    fn start_twin(&mut self, node: NodeId) {
        let host = self.host(node);
        if let Some(copy) = host.backup.take_if(|_| host.frozen.is_none()) {
            host.frozen = Some((host.process.take(), std::mem::replace(&mut host.disk, copy)));
            self.history.damaged.insert(node);
            self.start(node);
        }
    }

    fn stop_twin(&mut self, node: NodeId) {
        let host = self.host(node);
        let Some(original) = host.frozen.take() else { return };
        (host.process, host.disk) = original;
        let roster = Input::Cluster(host.cluster.clone());
        self.attach(node);
        Role::ALL.into_iter().for_each(|role| self.drive(node, role, roster.clone()));
    }

    pub fn add_rules(&mut self, rules: &str) {
        self.amend(|roster| roster.program += rules);
    }

    /// Hands every node the next roster version, each in its own time.
    pub fn amend(&mut self, change: impl FnOnce(&mut Roster)) {
        self.amend_noting(LogEnds::new(), change);
    }

    pub fn amend_noting(&mut self, ends: LogEnds, change: impl FnOnce(&mut Roster)) {
        let mut next = self.cluster.roster().clone();
        next.version += 1;
        change(&mut next);
        let last = self.cluster.rosters();
        let rosters = last
            .extended_noting(last.format(), &root_key(), next, ends)
            .expect("the roster is valid");
        self.spread(rosters);
    }

    /// Gives the time that the roster takes to each node.
    pub fn spread(&mut self, rosters: Rosters) -> Vec<(NodeId, u64)> {
        self.cluster = Arc::new(Cluster::new(rosters).expect("the new rule parses"));
        let nodes = self.nodes();
        let delays: Vec<_> =
            nodes.map(|it| (it, self.rng.random_range(0..ROSTER_SPREAD_MS))).collect();
        delays.iter().for_each(|&(node, delay_ms)| self.hand_roster(node, delay_ms));
        delays
    }
}
