//! Every node of a cluster under one virtual clock.

mod rounds;

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::Batch;
use inquest_proto::{Input, LinkMessage, Message, NEVER, Output, Phase, Role};
use inquest_roster::{COPIES, NodeId, Time};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::archiving::{ObjectStore, REST_MS};
use super::history::History;
use super::host::Host;
use super::network::Network;

/// A machine whose deadline stays in the past for this many timers would keep a core busy.
const MAX_SPINS: u32 = 1_000;
/// An auditor gets one more for each block on its disk, up to this many.
const MAX_REPLAYS: u64 = 4_000;

/// Alters or drops a message from one node to another.
#[cfg(test)]
type Meddler = Box<dyn Fn(NodeId, NodeId, Message) -> Option<Message> + Send + Sync>;

pub(super) struct World {
    /// The true time, which no node can read.
    pub now: Time,
    pub cluster: Arc<Cluster>,
    pub hosts: Vec<Host>,
    pub network: Network,
    /// Without one, an archive that the roster names is empty.
    pub store: Option<ObjectStore>,
    pub history: History,
    pub rng: ChaCha8Rng,
    #[cfg(test)]
    pub meddler: Meddler,
    queue: BTreeMap<(Time, u64), (NodeId, Happening)>,
    scheduled: u64,
}

enum Happening {
    Input(Input),
    Timer(Role),
    /// A longer roster chain reaches the node's folder.
    Roster(Arc<Cluster>),
    Application,
    Archive,
}

impl World {
    pub fn new(
        now: Time,
        cluster: Arc<Cluster>,
        hosts: Vec<Host>,
        network: Network,
        rng: ChaCha8Rng,
    ) -> Self {
        Self {
            now,
            cluster,
            hosts,
            network,
            store: None,
            history: History::default(),
            rng,
            #[cfg(test)]
            meddler: Box::new(|_, _, message| Some(message)),
            queue: BTreeMap::new(),
            scheduled: 0,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.hosts.len()).map(crate::cluster::node_id)
    }

    pub fn host(&mut self, node: NodeId) -> &mut Host {
        &mut self.hosts[node.index()]
    }

    pub fn is_liar(&self, node: NodeId) -> bool {
        self.hosts[node.index()].liar.is_some()
    }

    pub fn correct_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|&node| !self.is_liar(node))
    }

    pub fn is_recording(&self, node: NodeId) -> bool {
        self.hosts[node.index()]
            .process
            .as_ref()
            .is_some_and(|process| process.status.phase == Phase::Recording)
    }

    /// How many logs have just one correct keeper, whose copy is known to be damaged.
    pub fn damaged_sole_copies(&self) -> usize {
        let duties = self.cluster.rosters().duties();
        let is_damaged = |&owner: &NodeId| {
            let keepers = std::iter::once(owner).chain(duties.witness_line(owner).take(COPIES));
            let correct: Vec<_> = keepers.filter(|&keeper| !self.is_liar(keeper)).collect();
            let [sole] = correct[..] else { return false };
            let process = self.hosts[sole.index()].process.as_ref();
            let copy = process.and_then(|process| process.node.shelf.pages(owner));
            copy.is_some_and(|copy| copy.last_damaged().is_some())
        };
        self.nodes().filter(is_damaged).count()
    }

    pub fn run_until(&mut self, end: Time) {
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((time, _), (node, happening)) = entry.remove_entry();
            self.now = time;
            self.happen(node, happening);
        }
        self.now = self.now.max(end);
    }

    /// Runs until `done`, and says whether that came within the limit.
    pub fn run_while_waiting(&mut self, limit_ms: u64, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now.plus_ms(limit_ms);
        while !done(self) && self.now < end {
            self.run_until(self.now.plus_ms(10));
        }
        done(self)
    }

    /// Starts the node's process unless it is running, or its disk does not let it.
    pub fn start(&mut self, me: NodeId) {
        let (seed, truth) = (self.rng.random(), self.now);
        let host = self.host(me);
        if host.process.is_some() || host.start(truth, seed).is_err() {
            return;
        }
        let has_archive = host.cluster.rosters().archive().is_some();
        if self.store.is_some() {
            self.archive_in_turn(me);
        } else if has_archive {
            self.tell(me, Input::Archived(None));
        }
        self.attach(me);
    }

    fn archive_in_turn(&mut self, node: NodeId) {
        self.tend_archive(node);
        let due = self.now.plus_ms(REST_MS);
        self.host(node).process.iter_mut().for_each(|process| process.archive_timer = due);
        self.schedule(due, node, Happening::Archive);
    }

    /// Connects the application to the node's process, and sets that process's timers.
    pub fn attach(&mut self, me: NodeId) {
        let host = self.host(me);
        host.process.iter_mut().for_each(|process| process.timers.fill(NEVER));
        let greeting = host.application.greeting();
        self.tell(me, greeting);
        Role::ALL.into_iter().for_each(|role| self.set_timer(me, role));
    }

    /// Lets a process that is told to stop say its last words.
    pub fn terminate(&mut self, node: NodeId) {
        let (now, host, mut outputs) = (self.now, &mut self.hosts[node.index()], Vec::new());
        let clocks = host.clocks(now);
        if let Some(process) = &mut host.process {
            process.machine(Role::Owner).stop(clocks, &mut outputs);
            process.machine(Role::Owner).exit();
        }
        outputs.into_iter().for_each(|output| self.act_on(node, output));
    }

    pub fn tell(&mut self, node: NodeId, input: Input) {
        self.tell_after(0, node, input);
    }

    pub fn tell_after(&mut self, delay_ms: u64, node: NodeId, input: Input) {
        self.schedule(self.now.plus_ms(delay_ms), node, Happening::Input(input));
    }

    pub fn wake_application(&mut self, node: NodeId) {
        self.schedule(self.now, node, Happening::Application);
    }

    pub fn hand_roster(&mut self, node: NodeId, delay_ms: u64) {
        self.schedule(self.now.plus_ms(delay_ms), node, Happening::Roster(self.cluster.clone()));
    }

    fn schedule(&mut self, time: Time, node: NodeId, happening: Happening) {
        self.scheduled += 1;
        self.queue.insert((time, self.scheduled), (node, happening));
    }

    fn happen(&mut self, node: NodeId, happening: Happening) {
        let (now, host) = (self.now, &mut self.hosts[node.index()]);
        if host.paused_until > now {
            let resumes = host.paused_until;
            return self.schedule(resumes, node, happening);
        }
        match happening {
            Happening::Roster(cluster)
                if cluster.roster().version > host.cluster.roster().version =>
            {
                host.cluster = cluster.clone();
                Role::ALL
                    .into_iter()
                    .for_each(|role| self.drive(node, role, Input::Cluster(cluster.clone())));
            }
            Happening::Roster(_) => {}
            Happening::Input(input) => {
                input.roles().iter().for_each(|&role| self.drive(node, role, input.clone()));
            }
            Happening::Timer(role) => {
                let Some(process) = &mut host.process else { return };
                if !process.take_timer(role, now) {
                    return;
                }
                if process.deadline(role) <= now {
                    self.drive(node, role, Input::Timer);
                }
                self.set_timer(node, role);
            }
            Happening::Application => self.feed(node),
            Happening::Archive if host.process.iter().any(|it| it.archive_timer <= now) => {
                self.archive_in_turn(node)
            }
            Happening::Archive => {}
        }
    }

    pub fn drive(&mut self, node: NodeId, role: Role, input: Input) {
        let (now, host) = (self.now, &mut self.hosts[node.index()]);
        let (clocks, is_timer, mut outputs) =
            (host.clocks(now), matches!(input, Input::Timer), Vec::new());
        let Some(process) = &mut host.process else { return };
        process.machine(role).handle(clocks, input, &mut outputs);
        self.follow_up(node, role, is_timer, outputs);
    }

    /// Acts on what a machine has made of an input.
    fn follow_up(&mut self, node: NodeId, role: Role, is_timer: bool, outputs: Vec<Output>) {
        let now = self.now;
        if let Some(process) = self.hosts[node.index()].process.as_mut().filter(|_| is_timer) {
            let overdue = process.deadline(role) <= now;
            let spins = &mut process.spins[role as usize];
            *spins = if overdue { *spins + 1 } else { 0 };
            // No time passes while an auditor replays a block, and a new disk gives it all at once.
            let lengths = || process.node.shelf.logs().into_iter().filter_map(|it| it.head());
            let blocks = || lengths().map(|it| it.body.blocks).fold(0, u64::saturating_add);
            if let Some(excess) = spins.checked_sub(MAX_SPINS)
                && (role != Role::Auditor || u64::from(excess) >= blocks().min(MAX_REPLAYS))
                && let stall = format!("the {role:?} of r-{} keeps a core busy", node.0)
                && !self.history.stalls.contains(&stall)
            {
                self.history.stalls.push(stall);
            }
        }
        outputs.into_iter().for_each(|output| self.act_on(node, output));
        self.set_timer(node, role);
        if role == Role::Owner && is_timer {
            self.feed(node);
        }
    }

    fn set_timer(&mut self, node: NodeId, role: Role) {
        let Some(process) = &mut self.hosts[node.index()].process else { return };
        let soonest = self.now.plus_ms(u64::from(process.spins[role as usize] > 1));
        let due = process.deadline(role).max(soonest);
        if due < process.timers[role as usize] {
            process.timers[role as usize] = due;
            self.schedule(due, node, Happening::Timer(role));
        }
    }

    /// Gives the node as many of the application's writes as it has room for.
    fn feed(&mut self, node: NodeId) {
        let now = self.now;
        while self.host(node).process.as_ref().is_some_and(|process| process.node.owner.has_room())
            && let Some(write) = self.host(node).application.next_write(now)
        {
            self.drive(node, Role::Owner, Input::Write(write));
        }
    }

    fn act_on(&mut self, node: NodeId, output: Output) {
        let (now, host) = (self.now, &mut self.hosts[node.index()]);
        match output {
            Output::Send { to, message } => self.send(node, to, message),
            Output::Written { id, outcome } => {
                let confirmed = host.application.written(now, id, outcome);
                self.history
                    .confirmed
                    .extend(confirmed.map(|(time, changes)| (node, time, changes)));
            }
            Output::Standing { tuples, since, .. } => {
                assert!(since.is_empty(), "a simulated state is copied in one tick");
                host.application.restore(now, tuples)
            }
            Output::Changed(changes) => host.application.observe(now, changes),
            Output::Sealing(sealing) => {
                host.process.iter_mut().for_each(|process| process.sealing = sealing.clone())
            }
            Output::Seen(seen) => {
                host.process.iter_mut().for_each(|process| process.seen = Some(seen.clone()))
            }
            Output::Notes(_) | Output::Replays(_) | Output::CannotSaveVotes => {}
            Output::Refilling(logs) => {
                host.process.iter_mut().for_each(|process| process.refilling = Some(logs.clone()))
            }
            Output::LacksNotes(lacks) => {
                host.process.iter_mut().for_each(|process| process.lacks_notes = Some(lacks))
            }
            Output::Keeping(keeping) => {
                host.process.iter_mut().for_each(|process| process.keeping = keeping)
            }
            Output::Interrupted => {
                let greeting = host.application.greeting();
                self.tell(node, greeting);
            }
            Output::Status(status) => {
                host.process.iter_mut().for_each(|process| process.status = (*status).clone())
            }
            Output::Seal(seal) => {
                host.process.iter_mut().for_each(|process| process.seal = Some(seal.clone()));
                let era = self.cluster.rosters().era_of(seal.seal().header.roster_version);
                self.history.saw_seal(now, era, seal);
            }
            Output::Evidence(evidence) => self.history.published.push((now, node, *evidence)),
            Output::Local(input) => self.tell(node, input),
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        #[cfg(test)]
        let Some(message) = (self.meddler)(from, to, message) else { return };
        match &message {
            Message::Link(LinkMessage::Batch(envelope)) => {
                self.history.wire.saw(from, to, &envelope.batch)
            }
            Message::Link(LinkMessage::Renewal(renewals)) => {
                for commitment in renewals.iter().cloned() {
                    self.history.wire.saw(from, to, &Batch { commitment, messages: Vec::new() });
                }
            }
            _ => {}
        }
        if !self.is_liar(from) {
            self.history.saw_message(from, to, &message);
        }
        for delay_ms in self
            .network
            .carry(from, to, &message)
            .into_iter()
            .filter(|_| to.index() < self.hosts.len())
            .collect::<Vec<_>>()
        {
            let input = Input::Message { from, message: message.clone() };
            self.tell_after(delay_ms, to, input);
        }
    }
}
