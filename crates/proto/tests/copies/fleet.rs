//! Owners and witnesses on a faulty wire under a virtual clock. Each owner logs one record a
//! block, and one trusted table stands in for the notaries.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use inquest_check::{Certified, Cluster, Evidence, Row, Seal};
use inquest_log::{Entry, Head, Log, Packer, Record};
use inquest_proto::copies::{
    AuditMessage, AuditOutput, Audits, CopyMessage, DRAW_EVERY, Loss, Outbox, Recovery, Replays,
    Replicator, Resume, Witness, WitnessOutput,
};
use inquest_proto::{Input, Machine, Now};
use inquest_roster::{
    Format, Incarnation, Member, NodeId, Racks, Roster, Rosters, SecretKey, Signer, Standing, Time,
    Timing,
};
use inquest_store::{LogStore, MemoryDisk, Shelf, SignedBlock};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const START: Time = Time(1_800_000_000_000);
const STEP_MS: u64 = 20;
/// A node drops blocks when it has this much work waiting.
const MAX_BACKLOG_MS: u64 = 10_000;

/// Sees each message, with its sender and receiver. None drops it.
type Meddler = Box<dyn FnMut(NodeId, NodeId, CopyMessage) -> Option<(NodeId, NodeId, CopyMessage)>>;

pub struct Fleet {
    pub now: Time,
    pub cluster: Arc<Cluster>,
    pub nodes: Vec<Node>,
    pub rows: BTreeMap<NodeId, Row>,
    pub evidence: Vec<Evidence>,
    pub loss: f64,
    pub sealing: bool,
    pub seal_ms: u64,
    /// How long a reply to a starting owner's fetch is on its way.
    pub fetch_ms: u64,
    /// For nodes that start from now on.
    pub replay_bytes: usize,
    pub meddler: Meddler,
    pub random: ChaCha8Rng,
    /// Blocks that close in this span each keep a node that copies them busy for this long.
    pub load: (Range<Time>, u64),
    /// How many of those have been sent.
    pub heavy_copies: u64,
    /// Owners whose reports do not reach the notaries.
    pub unheard: Vec<u16>,
    /// Owners that hear of no seal.
    pub without_seals: Vec<u16>,
    /// Whether witnesses replay what they keep.
    pub replays_copies: bool,
    /// Whether seals draw nodes to replay logs.
    pub draws: bool,
    /// Nodes that keep what they find to themselves.
    pub looks_away: Vec<u16>,
    /// Nodes that serve nothing to those that are drawn for a log.
    pub withholding: Vec<u16>,
    /// What witnesses get when they ask for a seal, in place of the latest.
    pub old_seal: Option<Certified>,
    busy_until: BTreeMap<NodeId, Time>,
    flying: BTreeMap<(Time, u64), (NodeId, NodeId, CopyMessage)>,
    sent: u64,
    seal: Option<Certified>,
    sealed_at: Time,
}

pub struct Node {
    pub disk: MemoryDisk,
    /// The last head that a client would have been told is saved.
    pub promised: Head,
    pub resumed: Option<Resume>,
    /// What its witness last said to be lacking.
    pub refilling: Option<Vec<NodeId>>,
    pub missing_adopted_copies: usize,
    pub block_ms: u64,
    /// Whether its first block after a start keeps the log's time, as if it resumed its links.
    pub keeps_log_time: bool,
    /// More records for its next block.
    pub extra: Vec<Entry>,
    process: Option<Process>,
}

struct Process {
    shelf: Shelf,
    witness: Witness,
    audits: Audits,
    owner: Owner,
}

enum Owner {
    Recovering(Box<Recovery>),
    Recording(Box<Recording>),
}

struct Recording {
    replicator: Replicator,
    packer: Packer,
    signer: Signer,
    lost: bool,
    next_block: Time,
    announced: bool,
    sealed: bool,
    has_told_witness: bool,
}

impl Fleet {
    pub fn new(nodes: u8, seed: u64) -> Self {
        Self::with_timing(nodes, seed, Timing::default())
    }

    pub fn with_timing(nodes: u8, seed: u64, timing: Timing) -> Self {
        Self::founded_in(Format::LATEST, nodes, seed, timing)
    }

    pub fn founded_in(format: Format, nodes: u8, seed: u64, timing: Timing) -> Self {
        let member = |index: u8| Member {
            name: format!("r-{index}"),
            key: key(index).public(),
            address: format!("127.0.0.1:{}", 7000 + u16::from(index)),
            standing: Standing::Active,
        };
        let (members, program) = ((0..nodes).map(member).collect(), inquest_rules::STANDARD.into());
        let roster = Roster { version: 0, nodes: members, operators: Vec::new(), program, timing };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut node = |_| {
            let disk = MemoryDisk::new(random.random());
            Node {
                disk,
                promised: Head::EMPTY,
                resumed: None,
                refilling: None,
                missing_adopted_copies: 0,
                block_ms: 500,
                keeps_log_time: false,
                extra: Vec::new(),
                process: None,
            }
        };
        let mut fleet = Self {
            now: START,
            cluster: Arc::new(
                Cluster::new(Rosters::found_in(format, &key(255), roster).unwrap()).unwrap(),
            ),
            nodes: (0..nodes).map(&mut node).collect(),
            rows: BTreeMap::new(),
            evidence: Vec::new(),
            loss: 0.0,
            sealing: true,
            seal_ms: 1_000,
            fetch_ms: 0,
            replay_bytes: 1 << 30,
            meddler: Box::new(|from, to, message| Some((from, to, message))),
            random,
            load: (START..START, 0),
            heavy_copies: 0,
            unheard: Vec::new(),
            without_seals: Vec::new(),
            replays_copies: true,
            draws: true,
            looks_away: Vec::new(),
            withholding: Vec::new(),
            old_seal: None,
            busy_until: BTreeMap::new(),
            flying: BTreeMap::new(),
            sent: 0,
            seal: None,
            sealed_at: START,
        };
        (0..nodes).for_each(|node| fleet.start(node.into()));
        fleet
    }

    /// Does nothing if the disk fails meanwhile, as a process that exits would.
    pub fn start(&mut self, node: u16) {
        let (me, slot) = (NodeId(node), &mut self.nodes[usize::from(node)]);
        let start = || {
            let data = slot.disk.folder();
            let shelf = Shelf::open(&data).ok()?;
            let witness = Witness::new(self.cluster.clone(), me, shelf.clone(), self.now).ok()?;
            let recovery = Recovery::new(self.cluster.rosters().clone(), shelf.pages(me)?);
            let audits =
                Audits::new(self.cluster.clone(), me, shelf.clone(), data, self.replay_bytes);
            Some(Process { shelf, witness, audits, owner: Owner::Recovering(Box::new(recovery)) })
        };
        (slot.process, slot.resumed, slot.refilling) = (start(), None, None);
        slot.missing_adopted_copies = 0;
    }

    /// Cuts the node's power.
    pub fn kill(&mut self, node: u16) {
        self.nodes[usize::from(node)].process = None;
        self.nodes[usize::from(node)].disk.lose_power();
    }

    pub fn restart_on(&mut self, node: u16, disk: MemoryDisk) {
        self.nodes[usize::from(node)].disk = disk;
        self.start(node);
    }

    pub fn store(&self, keeper: u16, owner: u16) -> Option<LogStore> {
        self.nodes[usize::from(keeper)].process.as_ref()?.shelf.pages(NodeId(owner))
    }

    /// Where `keeper`'s copy ends.
    pub fn tail(&self, keeper: u16, owner: u16) -> Head {
        self.store(keeper, owner).unwrap().head().unwrap().body
    }

    pub fn replays(&self, node: u16) -> Replays {
        let process = self.nodes[usize::from(node)].process.as_ref();
        process.map(|it| it.audits.describe()).unwrap_or_default()
    }

    fn is_recording(&self, node: u16) -> bool {
        let process = &self.nodes[usize::from(node)].process;
        matches!(process, Some(Process { owner: Owner::Recording(_), .. }))
    }

    /// Gives a recording node's replicator to `act`.
    pub fn replicator<T>(&mut self, node: u16, act: impl FnOnce(&mut Replicator) -> T) -> T {
        match &mut self.nodes[usize::from(node)].process {
            Some(Process { owner: Owner::Recording(own), .. }) => act(&mut own.replicator),
            _ => panic!("node {node} is not recording"),
        }
    }

    /// What a starting node would lose by going on, once it has waited in vain.
    pub fn at_stake(&self, node: u16) -> Option<Loss> {
        match &self.nodes[usize::from(node)].process.as_ref()?.owner {
            Owner::Recovering(recovery) => recovery.at_stake(),
            Owner::Recording(_) => None,
        }
    }

    pub fn waiting_for(&self, node: u16) -> String {
        match &self.nodes[usize::from(node)].process {
            Some(Process { owner: Owner::Recovering(recovery), .. }) => recovery.waiting_for(),
            _ => panic!("node {node} is not starting"),
        }
    }

    /// Only owners hear of it.
    pub fn retire(&mut self, node: u16) -> Rosters {
        let mut next = self.cluster.roster().clone();
        next.version += 1;
        next.nodes[usize::from(node)].standing = Standing::Retired;
        let rosters = self.cluster.rosters().extended(&key(255), next).unwrap();
        self.tell_owners(&rosters);
        rosters
    }

    /// Witnesses hear of it too.
    pub fn retire_everywhere(&mut self, node: u16) {
        let rosters = self.retire(node);
        self.tell_witnesses(rosters);
    }

    pub fn change_roster(&mut self, change: impl FnOnce(&mut Roster, &mut Racks)) {
        let old = self.cluster.rosters();
        let (mut next, mut racks) = (old.latest().clone(), old.racks().clone());
        next.version += 1;
        change(&mut next, &mut racks);
        let rosters = old.extended_placing(old.format(), &key(255), next, Vec::new(), &racks);
        self.tell_owners(rosters.as_ref().unwrap());
        self.tell_witnesses(rosters.unwrap());
    }

    /// Each letter is the rack of one node.
    pub fn name_racks(&mut self, letters: &str) {
        let named = (0..).map(NodeId).zip(letters.chars().map(String::from));
        self.change_roster(|_, racks| *racks = named.collect());
    }

    /// The first three in the owner's line.
    pub fn witnesses(&self, owner: u16) -> Vec<u16> {
        let line = self.cluster.rosters().duties().witness_line(NodeId(owner));
        line.take(3).map(|node| node.0).collect()
    }

    fn tell_owners(&mut self, rosters: &Rosters) {
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            match &mut process.owner {
                Owner::Recovering(recovery) => recovery.set_rosters(rosters.clone()),
                Owner::Recording(own) => own.replicator.set_rosters(rosters.clone()),
            }
        }
    }

    fn tell_witnesses(&mut self, rosters: Rosters) {
        self.cluster = Arc::new(Cluster::new(rosters).unwrap());
        let now = Now { steady: self.now, wall: self.now };
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.witness.handle(now, Input::Cluster(self.cluster.clone()), &mut Vec::new());
        }
    }

    pub fn accept_loss(&mut self, node: u16) {
        match &mut self.nodes[usize::from(node)].process {
            Some(Process { owner: Owner::Recovering(recovery), .. }) => recovery.accept_loss(),
            _ => panic!("node {node} is not starting"),
        }
    }

    /// Each running node fetches this many bytes of old blocks a second.
    pub fn limit_backfill(&mut self, bytes: usize) {
        let processes = self.nodes.iter_mut().filter_map(|node| node.process.as_mut());
        processes.for_each(|process| process.witness.limit_backfill(bytes, self.now));
    }

    pub fn sealed(&self, owner: u16) -> Head {
        self.rows.get(&NodeId(owner)).map_or(Head::EMPTY, |row| row.head.body)
    }

    pub fn holders(&self, owner: u16) -> Vec<u16> {
        self.rows[&NodeId(owner)].holders.iter().map(|node| node.0).collect()
    }

    pub fn is_current(&self, owner: u16) -> bool {
        self.now.ms_since(self.sealed(owner).closed) <= 2_500
    }

    /// The running nodes that have every block of the sealed log intact.
    pub fn whole_copies(&self, owner: u16) -> Vec<u16> {
        let sealed = self.sealed(owner);
        let whole = |store: LogStore| {
            store.has(&sealed) && (0..sealed.blocks).all(|n| store.block(n).is_some())
        };
        (0..self.nodes.len() as u16)
            .filter(|&node| self.store(node, owner).is_some_and(whole))
            .collect()
    }

    pub fn signer(&mut self, node: u16) -> Signer {
        let incarnation = Incarnation(self.random.random());
        Signer::new(key(node as u8), self.cluster.rosters(), NodeId(node), incarnation)
    }

    pub fn send(&mut self, from: NodeId, to: NodeId, message: CopyMessage) {
        let delay_ms = self.random.random_range(0..if self.loss > 0.0 { 150 } else { 2 });
        if let Some(mut flight) =
            (self.meddler)(from, to, message).filter(|_| !self.random.random_bool(self.loss))
        {
            self.sent += 1;
            if let Some(arrival) = self.queue(self.now.plus_ms(delay_ms), flight.1, &mut flight.2) {
                self.flying.insert((arrival, self.sent), flight);
            }
        }
    }

    /// Hands a message over in the next step, after those that were given before it.
    pub fn deliver(&mut self, from: NodeId, to: NodeId, message: CopyMessage) {
        self.sent += 1;
        self.flying.insert((self.now, self.sent), (from, to, message));
    }

    /// When a witness gets round to a message, if ever.
    fn queue(&mut self, arrival: Time, to: NodeId, message: &mut CopyMessage) -> Option<Time> {
        let is_heavy = |block: &SignedBlock| self.load.0.contains(&block.head().closed);
        let blocks = match message {
            CopyMessage::Fetched(fetch, _) if fetch.recovering => {
                return Some(arrival.plus_ms(self.fetch_ms));
            }
            _ if message.is_for_owner() || self.load.1 == 0 => return Some(arrival),
            CopyMessage::Offer(offer) => offer.block.as_slice(),
            // Small messages have a queue of their own, and senders take turns.
            _ if !message.is_bulk() => {
                let busy_until = self.busy_until.get(&to).copied().unwrap_or(arrival);
                return Some(busy_until.clamp(arrival, arrival.plus_ms(self.load.1)));
            }
            CopyMessage::Fetched(_, blocks) => {
                // One of them fills a reply.
                blocks.truncate(blocks.iter().position(is_heavy).map_or(usize::MAX, |at| at + 1));
                blocks
            }
            _ => &[],
        };
        let heavy = blocks.iter().filter(|block| is_heavy(block)).count();
        let busy_until = self.busy_until.entry(to).or_default();
        if heavy > 0 && busy_until.ms_since(arrival) > MAX_BACKLOG_MS {
            return None;
        }
        self.heavy_copies += heavy as u64;
        *busy_until = arrival.max(*busy_until).plus_ms(heavy as u64 * self.load.1);
        Some(*busy_until)
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms / STEP_MS).for_each(|_| self.step());
    }

    /// How long it took. Fails after `limit_ms`.
    #[track_caller]
    pub fn run_until(&mut self, limit_ms: u64, done: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            assert!(self.now.ms_since(start) < limit_ms, "not done in time:\n{}", self.describe());
            self.run(100);
        }
        self.now.ms_since(start)
    }

    /// For each log, what each node lacks of it.
    fn describe(&self) -> String {
        let nodes = 0..self.nodes.len() as u16;
        let mut text = String::new();
        for owner in nodes.clone() {
            let (row, resumed) =
                (self.rows.get(&NodeId(owner)), self.nodes[usize::from(owner)].resumed);
            let row = row.map(|row| (row.head.body.blocks, &row.holders));
            text += &format!(
                "log {owner}: sealed {row:?}, resumed {:?}\n",
                resumed.map(|r| (r.head.blocks, r.lost))
            );
            for (node, store) in
                nodes.clone().filter_map(|node| Some((node, self.store(node, owner)?)))
            {
                let blocks = store.head().map_or(0, |head| head.body.blocks);
                let missing: Vec<_> = (0..blocks).filter(|&n| store.block(n).is_none()).collect();
                text += &format!("  node {node} has {blocks} blocks but for {missing:?}\n");
            }
        }
        text
    }

    fn step(&mut self) {
        self.now = self.now.plus_ms(STEP_MS);
        while let Some(flight) =
            self.flying.first_entry().filter(|flight| flight.key().0 <= self.now)
        {
            let (from, to, message) = flight.remove();
            self.visit(to, |process, now, sends, outputs| match &mut process.owner {
                _ if !message.is_for_owner() => {
                    process.witness.receive(now, from, message, outputs)
                }
                Owner::Recovering(recovery) => recovery.receive(now, from, message, sends),
                Owner::Recording(own) => own.replicator.receive(now, from, message, sends),
            });
        }
        let sealed = self.sealing && self.now.0.is_multiple_of(self.seal_ms);
        if sealed {
            self.make_seal();
        }
        if sealed && self.draws && self.height().is_multiple_of(DRAW_EVERY) {
            let draw = AuditMessage::Draw(self.certified().seal().clone());
            for notary in self.cluster.rosters().duties().notaries().to_vec() {
                self.tell_auditor(notary, notary, draw.clone());
            }
        }
        for node in 0..self.nodes.len() as u16 {
            self.drive_owner(node, sealed && !self.without_seals.contains(&node));
            self.audit(NodeId(node), |_, _, _| {});
            self.visit(NodeId(node), |process, now, _, outputs| {
                for _ in 0..50 {
                    if process.witness.next_deadline() <= now {
                        process.witness.tick(now, outputs);
                    }
                }
            });
        }
    }

    /// Like a notary, takes only heads that extend the row.
    fn make_seal(&mut self) {
        for (node, index) in self.nodes.iter().zip(0..) {
            let Some(Process { owner: Owner::Recording(own), .. }) = &node.process else {
                continue;
            };
            let confirmed = own.replicator.copied().filter(|_| !self.unheard.contains(&index));
            let Some(confirmed) = confirmed else { continue };
            let (old, store) = (self.sealed(index), self.store(index, index).unwrap());
            let next = store.label(old.blocks).filter(|_| confirmed.head.body.blocks > old.blocks);
            if next.map_or(
                (old.blocks == 0 || store.has(&old)) && confirmed.head.body.blocks > old.blocks,
                |next| next.previous == old,
            ) {
                self.rows.insert(
                    NodeId(index),
                    Row::new(confirmed.head.clone(), confirmed.holders.clone()),
                );
            }
        }
        (self.seal, self.sealed_at) = (None, self.now);
    }

    fn height(&self) -> u64 {
        self.sealed_at.ms_since(START) / self.seal_ms
    }

    pub fn certified(&mut self) -> Certified {
        if self.seal.is_none() {
            self.seal = Some(self.seal_at(self.sealed_at.minus_ms(2_000)));
        }
        self.seal.clone().unwrap()
    }

    fn seal_at(&mut self, time: Time) -> Certified {
        let signers: Vec<_> = (0..self.nodes.len() as u16).map(|node| self.signer(node)).collect();
        let (rosters, height) = (self.cluster.rosters(), self.height());
        let seal = Seal::signed_by(&signers, rosters, height, time, self.rows.values().cloned());
        seal.certify(rosters).unwrap()
    }

    fn drive_owner(&mut self, node: u16, sealed: bool) {
        let (me, now, mut sends) = (NodeId(node), self.now, Outbox::new());
        let (row, rosters) = (self.rows.get(&me), self.cluster.rosters());
        let slot = &mut self.nodes[usize::from(node)];
        let Some(Process { shelf, owner, witness, .. }) = &mut slot.process else { return };
        let store = shelf.pages(me).unwrap();
        let recover = || Owner::Recovering(Box::new(Recovery::new(rosters.clone(), store.clone())));
        match owner {
            Owner::Recovering(recovery) => {
                if sealed {
                    recovery.sealed(now, now, row, &mut sends);
                }
                if recovery.next_deadline() <= now {
                    recovery.tick(now, &mut sends);
                }
                if let Some(resume) = recovery.finish() {
                    let signer = Signer::new(
                        key(node as u8),
                        rosters,
                        me,
                        Incarnation(self.random.random()),
                    );
                    let recording = Recording::new(rosters, &store, signer, &resume, now);
                    *owner = recording.map_or_else(recover, |own| Owner::Recording(Box::new(own)));
                    slot.resumed = Some(resume);
                }
            }
            Owner::Recording(own) => {
                if own.sealed && !std::mem::replace(&mut own.has_told_witness, true) {
                    let input = Input::Announced(own.signer.incarnation);
                    witness.handle(Now { steady: now, wall: now }, input, &mut Vec::new());
                }
                let first = slot.resumed.filter(|_| slot.keeps_log_time && !own.announced);
                let time = first.map_or(now, |it| it.head.closed.plus_ms(1));
                own.work((now, time), slot.block_ms, &mut slot.extra, &mut sends);
                slot.promised = own.replicator.saved().copied().unwrap_or(slot.promised);
                if own.replicator.broken_at().is_some()
                    || row.is_some_and(|row| sealed && !own.take_row(now, row))
                {
                    *owner = recover();
                }
            }
        }
        sends.into_iter().for_each(|(to, message)| self.send(me, to, message));
        if self.is_recording(node) && self.replicator(node, Replicator::wants_whole_seal) {
            let seal = self.seal_at(self.sealed_at);
            self.replicator(node, |replicator| replicator.take_whole_seal(now, &seal));
        }
    }

    /// Auditors' messages take no time.
    fn audit(&mut self, node: NodeId, act: impl FnOnce(&mut Audits, Time, &mut Vec<AuditOutput>)) {
        let Some(Process { audits, .. }) = &mut self.nodes[node.index()].process else { return };
        let mut outputs = Vec::new();
        act(audits, self.now, &mut outputs);
        while audits.next_deadline() <= self.now {
            audits.tick(self.now, &mut outputs);
        }
        for output in outputs {
            match output {
                AuditOutput::Send(_, AuditMessage::Fetched(..))
                    if self.withholding.contains(&node.0) => {}
                AuditOutput::Send(to, message) => self.tell_auditor(node, to, message),
                AuditOutput::Evidence(_) if self.looks_away.contains(&node.0) => {}
                AuditOutput::Evidence(evidence) => self.evidence.push(*evidence),
            }
        }
    }

    fn tell_auditor(&mut self, from: NodeId, to: NodeId, message: AuditMessage) {
        self.audit(to, |audits, now, out| audits.receive(now, from, message, out));
    }

    pub fn give_latest_seal(&mut self, node: u16) {
        let seal = self.certified();
        self.give_seal(NodeId(node), seal);
    }

    fn give_seal(&mut self, node: NodeId, seal: Certified) {
        self.visit(node, |process, now, _, out| process.witness.seal(now, seal, out));
    }

    fn visit(
        &mut self,
        node: NodeId,
        act: impl FnOnce(&mut Process, Time, &mut Outbox, &mut Vec<WitnessOutput>),
    ) {
        let Some(process) = &mut self.nodes[node.index()].process else { return };
        let (mut sends, mut outputs) = (Outbox::new(), Vec::new());
        act(process, self.now, &mut sends, &mut outputs);
        for output in outputs {
            match output {
                WitnessOutput::Send(to, message) => sends.push((to, message)),
                WitnessOutput::Evidence(evidence) => self.evidence.push(*evidence),
                WitnessOutput::Refilling(logs) => self.nodes[node.index()].refilling = Some(logs),
                WitnessOutput::Keeping(it) => {
                    self.nodes[node.index()].missing_adopted_copies = it.missing_adopted_copies
                }
                WitnessOutput::Grown(_) if !self.replays_copies => {}
                WitnessOutput::Grown(grown) => self.audit(node, |it, now, _| it.grown(now, grown)),
                WitnessOutput::FetchSeal => {
                    let seal = self.old_seal.clone().unwrap_or_else(|| self.certified());
                    self.give_seal(node, seal);
                }
            }
        }
        sends.into_iter().for_each(|(to, message)| self.send(node, to, message));
    }
}

impl Recording {
    fn new(
        rosters: &Rosters,
        store: &LogStore,
        signer: Signer,
        resume: &Resume,
        now: Time,
    ) -> Option<Self> {
        let packer = match resume.has_lost_everything() || resume.head.blocks == 0 {
            true => Packer::after_loss(&resume.head),
            false => Packer::resume(&Log::new(&resume.head, store)).ok()?,
        };
        Some(Self {
            replicator: Replicator::new(rosters.clone(), store.clone(), resume, now),
            packer: packer.with_snapshot_floor(12),
            signer,
            lost: resume.lost,
            next_block: now,
            announced: false,
            sealed: false,
            has_told_witness: false,
        })
    }

    fn work(
        &mut self,
        (now, time): (Time, Time),
        block_ms: u64,
        extra: &mut Vec<Entry>,
        sends: &mut Outbox,
    ) {
        if now >= self.next_block && (self.sealed || !self.announced) {
            let (mut packer, entry) =
                (self.packer.clone(), if self.lost { Entry::Lost } else { Entry::Flush });
            packer.push(&Record { position: 0, time, step: 0, entry });
            for entry in extra.drain(..) {
                let position = packer.next_position();
                packer.push(&Record { position, time, step: position, entry });
            }
            let block = packer.close(time, self.signer.incarnation, 0);
            if self.replicator.append(now, self.signer.sign(block.head), block.pages, sends).is_ok()
            {
                (self.packer, self.lost, self.announced) = (packer, false, true);
            }
            self.next_block = now.plus_ms(block_ms);
        }
        self.replicator.tick(now, sends);
    }

    fn take_row(&mut self, now: Time, row: &Row) -> bool {
        self.sealed |= row.head.incarnation == self.signer.incarnation;
        self.replicator.sealed(now, now, &row.head.body, &row.holders)
    }
}

fn key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}
