//! A few nodes in memory, moved one record at a time. `r-0`, `r-1` and so on are correct until a
//! test writes something else into their logs.

use std::cell::Cell;
use std::sync::Arc;

use inquest_check::answer::{Kind, Status, Vertex};
use inquest_check::notes::FleetPages;
use inquest_check::seal::SealedLoss;
use inquest_check::{Answer, Cluster, Question, Row, Scope, Seal, Subject, Verdict};
use inquest_find::{Reply, Request, Walk, serve};
use inquest_log::notes::{Body, Plan, SealedNotes, fleet};
use inquest_log::{
    Batch, Commitment, Cursor, Entry, Head, Log, Message, Packed, Packer, PageRef, PageSet, Record,
    Span,
};
use inquest_roster::{
    Format, Incarnation, Member, NodeId, Operator, Position, Roster, Rosters, SecretKey, Signer,
    Standing, Time, Timing,
};
use inquest_rules::{Cause, Engine, Event, Pattern, STANDARD, Support, Tuple, Value};

pub const PREFIX: &str = "10.0.0.0/8";
pub const ROUTE: &str = "route(10.0.0.0/8)";
const NODES: usize = 5;
const START: Time = Time(1_800_000_000_000);

/// A test's questions are asked again with other cells, until they have taken this many tasks.
const MAX_REGROUPED: usize = 20_000;
/// Without looking ahead, a question of more tasks takes too many tries.
const MAX_UNFORESEEN: usize = 1_000;

thread_local!(static REGROUPED: Cell<usize> = const { Cell::new(0) });

type Meddling = dyn Fn(&Signer, &Request, Reply) -> Option<Reply>;

pub struct Stage {
    pub cluster: Arc<Cluster>,
    pub nodes: Vec<Node>,
    pub now: Time,
    pub lookback_ms: u64,
    /// Changes each reply on its way to the asker, or drops it.
    pub meddle: Box<Meddling>,
    /// The links that deliver nothing, each with its sender first.
    pub cuts: Vec<(usize, usize)>,
}

pub struct Node {
    pub signer: Signer,
    pub engine: Engine,
    pub packer: Packer,
    pub pages: PageSet,
    /// The same as its blocks ended, whatever is lost or hidden later. Notaries took their notes from these.
    first_pages: PageSet,
    pub records: Vec<Record>,
    /// How far ahead of the stage's clock it dates its records.
    pub skew_ms: i64,
    /// How many more records its head claims than its log has.
    pub extra_records: u64,
    /// What its row admits.
    pub lost: Vec<SealedLoss>,
    pub cut_off: Vec<inquest_check::seal::CutOff>,
    pub notes: Option<SealedNotes>,
    /// Changes its pages of notes.
    pub misnotes: Option<fn(&mut Body)>,
    /// A dead node ends no more blocks.
    pub is_dead: bool,
    pub conduct: Conduct,
    /// By peer: the session to it, with all that has not been delivered.
    pub outgoing: Vec<Option<(Cursor, Vec<Message>)>>,
    /// By peer: what it acknowledges.
    pub incoming: Vec<Option<Cursor>>,
}

/// What a node does while the network runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Correct,
    /// Until then, it takes nothing, sends nothing and ends no block.
    Paused(Time),
    /// It logs what it receives, and does not act on that.
    Deaf,
    /// It ends no tick, and so sends only heartbeats.
    Mute,
    /// It logs the withdrawals that it receives, and goes on using what they withdraw.
    Stale,
    /// It offers every route at no cost.
    Cheap,
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// Past the first 199, a node has a key that [`key`] does not give.
fn node_key(index: usize) -> SecretKey {
    let mut seed = [index as u8; 32];
    seed[0] = seed[0].wrapping_add((index / 199) as u8);
    SecretKey::from_seed(seed)
}

pub fn operator() -> SecretKey {
    key(199)
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}

impl Node {
    fn new(cluster: &Cluster, index: usize, incarnation: Incarnation) -> Self {
        let mut packer = Packer::new().with_snapshot_floor(4);
        packer.set_filed(cluster.rosters().format() >= inquest_roster::Format::Fifth);
        Self {
            signer: Signer::new(node_key(index), cluster.rosters(), id(index), incarnation),
            engine: Engine::new(cluster.latest_program().clone(), id(index)),
            packer,
            pages: PageSet::new(),
            first_pages: PageSet::new(),
            records: Vec::new(),
            skew_ms: 0,
            extra_records: 0,
            lost: Vec::new(),
            cut_off: Vec::new(),
            notes: None,
            misnotes: None,
            is_dead: false,
            conduct: Conduct::Correct,
            outgoing: vec![None; cluster.roster().nodes.len()],
            incoming: vec![None; cluster.roster().nodes.len()],
        }
    }
}

impl Stage {
    /// Nodes joined by `(one, other, cost)`.
    pub fn new(links: &[(usize, usize, u32)]) -> Self {
        Self::of(NODES, STANDARD, links)
    }

    pub fn new_in(format: Format, links: &[(usize, usize, u32)]) -> Self {
        Self::in_format(format, NODES, STANDARD, links)
    }

    /// The same, with any number of nodes and any rules.
    pub fn of(nodes: usize, program: &str, links: &[(usize, usize, u32)]) -> Self {
        Self::in_format(Format::LATEST, nodes, program, links)
    }

    /// A cluster that has not left the roster format of release 0.3.0.
    pub fn in_second_format(links: &[(usize, usize, u32)]) -> Self {
        Self::in_format(Format::Second, NODES, STANDARD, links)
    }

    pub fn in_format(
        format: Format,
        nodes: usize,
        program: &str,
        links: &[(usize, usize, u32)],
    ) -> Self {
        let member = |index: usize| Member {
            name: format!("r-{index}"),
            key: node_key(index).public(),
            address: format!("host-{index}:1"),
            standing: Standing::Active,
        };
        let roster = Roster {
            version: 0,
            nodes: (0..nodes).map(member).collect(),
            operators: vec![Operator {
                name: "op".into(),
                key: operator().public(),
                may_write: true,
            }],
            program: program.to_owned(),
            timing: Timing::default(),
        };
        let cluster = Cluster::new(Rosters::found_in(format, &key(200), roster).unwrap()).unwrap();
        let mut stage = Self {
            nodes: (0..nodes).map(|node| Node::new(&cluster, node, Incarnation([1; 8]))).collect(),
            lookback_ms: cluster.roster().timing.lookback_ms,
            cluster: Arc::new(cluster),
            now: START,
            meddle: Box::new(|_, _, reply| Some(reply)),
            cuts: Vec::new(),
        };
        for &(one, other, cost) in links {
            stage.put(one, &format!("link(r-{other}, {cost})"));
            stage.put(other, &format!("link(r-{one}, {cost})"));
        }
        stage.wait(1);
        stage
    }

    /// `r-0` originates the prefix, and all that it leads to is a second old.
    pub fn converged(links: &[(usize, usize, u32)]) -> Self {
        let mut stage = Self::new(links);
        stage.put(0, &format!("originate({PREFIX})"));
        stage.settle();
        stage.wait(1);
        stage
    }

    /// The node comes back with an empty log, as after losing a disk of which nothing was sealed.
    pub fn wipe(&mut self, node: usize) {
        self.nodes[node] = Node::new(&self.cluster, node, Incarnation([2; 8]));
    }

    /// A new roster version. No node moves to it by itself.
    pub fn amend(&mut self, change: impl FnOnce(&mut Roster)) {
        self.amend_noting(None, change);
    }

    /// The version notes where the log of that node ends.
    pub fn amend_noting(&mut self, node: Option<usize>, change: impl FnOnce(&mut Roster)) {
        let (rosters, mut roster) = (self.cluster.rosters(), self.cluster.roster().clone());
        roster.version += 1;
        change(&mut roster);
        let ends = Vec::from_iter(node.map(|node| (id(node), self.head(node).body.closed, None)));
        let rosters = rosters.extended_noting(rosters.format(), &key(200), roster, ends).unwrap();
        self.cluster = Arc::new(Cluster::new(rosters).unwrap());
    }

    /// Starts the nodes that the roster has gained.
    pub fn join_new_nodes(&mut self) {
        let new = self.nodes.len()..self.cluster.roster().nodes.len();
        self.nodes.extend(new.map(|node| Node::new(&self.cluster, node, Incarnation([1; 8]))));
    }

    /// Moves a node whose block has just ended to the latest roster.
    pub fn upgrade(&mut self, node: usize) {
        let (roster_version, program) =
            (self.cluster.roster().version, self.cluster.latest_program().clone());
        self.nodes[node].signer.follow(self.cluster.rosters());
        let upgrade = self.log(node, Entry::Upgrade { roster_version });
        self.run(node, |engine, at, out| engine.upgrade(at, program, upgrade, out));
    }

    pub fn tuple(&self, text: &str) -> Tuple {
        self.cluster.latest_program().parse_tuple(text, self.cluster.roster()).unwrap()
    }

    pub fn pattern(&self, text: &str) -> Pattern {
        self.cluster.latest_program().parse_pattern(text, self.cluster.roster()).unwrap()
    }

    /// The position of the one tuple that a node holds under a pattern.
    pub fn held(&self, node: usize, text: &str) -> Position {
        let [(position, _)] = self.nodes[node].engine.select(&self.pattern(text))[..] else {
            panic!("r-{node} does not hold exactly one {text}")
        };
        position
    }

    pub fn event(&self, node: usize, position: Position) -> Event {
        self.nodes[node].records[position as usize].entry.event().unwrap().clone()
    }

    /// What the rule `name` is claimed to give. Without support, the tuple goes away.
    pub fn derived(
        &self,
        node: usize,
        name: &str,
        text: &str,
        trigger: Position,
        support: &[Position],
    ) -> Event {
        let program = self.cluster.latest_program();
        let mut rules = (0..).map(inquest_rules::RuleId);
        let rule = rules.find(|&rule| program.rule_name(rule).unwrap() == name).unwrap();
        let present = !support.is_empty();
        let tuple = if present { self.tuple(text) } else { self.tuple(text).key_only() };
        let replaces = self.nodes[node].engine.get(tuple.key()).map(|(position, _)| position);
        let cause = Cause::Rule { rule, trigger, support: Support::from_slice(support), replaces };
        Event { tuple, present, cause }
    }

    /// Gives an input or makes a choice.
    pub fn put(&mut self, node: usize, text: &str) -> Position {
        self.write(node, text, true)
    }

    pub fn retract(&mut self, node: usize, text: &str) -> Position {
        self.write(node, text, false)
    }

    /// Logs a record, whatever it says.
    pub fn log(&mut self, node: usize, entry: Entry) -> Position {
        let (time, node) = (self.clock(node), &mut self.nodes[node]);
        let position = node.packer.next_position();
        let record = Record { position, time, step: position, entry };
        node.packer.push(&record);
        node.records.push(record);
        position
    }

    /// Logs a batch and its receives, but keeps those out of the index and does not act on them.
    pub fn accept_unindexed(&mut self, node: usize, batch: &Batch) {
        self.admit(node, batch);
        let (time, node) = (self.clock(node), &mut self.nodes[node]);
        for Message { tuple, present, sent_at } in batch.messages.iter().cloned() {
            let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
            let (position, entry) =
                (node.packer.next_position(), Entry::Event { event, note: None });
            let record = Record { position, time, step: position, entry };
            node.packer.push_unindexed(&record);
            node.records.push(record);
        }
    }

    /// Logs an event without its effects, and goes on as if it were true.
    pub fn forge(&mut self, node: usize, event: Event) -> Position {
        let position = self.nodes[node].packer.next_position();
        self.nodes[node].engine.restore(position, &event);
        self.log_events(node, vec![event])
    }

    /// Logs a message as received, without its effects.
    pub fn forge_receive(&mut self, node: usize, message: &Message) -> Position {
        let Message { tuple, present, sent_at } = message.clone();
        self.forge(node, Event { tuple, present, cause: Cause::Receive { sent_at } })
    }

    /// Ends a tick.
    pub fn flush(&mut self, node: usize) {
        for peer in self.nodes[node].engine.pending_peers() {
            self.open(node, peer.index());
        }
        self.log(node, Entry::Flush);
        self.run(node, |engine, at, out| engine.flush(at, out));
    }

    pub fn open(&mut self, node: usize, peer: usize) {
        if self.nodes[node].outgoing[peer].is_none() {
            let session = self.log(node, Entry::Open { peer: id(peer) });
            self.nodes[node].outgoing[peer] =
                Some((Cursor { session, until: session }, Vec::new()));
        }
    }

    /// Starts a new session, on which all that stands is sent again.
    pub fn reopen(&mut self, node: usize, peer: usize) {
        self.nodes[node].outgoing[peer] = None;
        self.open(node, peer);
        let open = self.nodes[node].packer.next_position() - 1;
        self.nodes[node].engine.reopen(id(peer), open);
    }

    /// Signs for all that has been sent to a peer since the last batch.
    pub fn batch(&mut self, from: usize, to: usize) -> Batch {
        let (time, node) = (self.clock(from), &mut self.nodes[from]);
        let position = node.packer.next_position();
        let mut messages = Vec::new();
        let sent = node.outgoing[to].as_mut().map(|(cursor, queue)| {
            messages = std::mem::take(queue);
            let from = std::mem::replace(&mut cursor.until, position);
            let (count, hash) = (messages.len() as u32, Message::hash_all(&messages));
            Span { session: cursor.session, from, until: position, count, hash }
        });
        let commitment =
            Commitment { to: id(to), time, position, sent, received: node.incoming[to] };
        Batch { commitment: node.signer.sign(commitment), messages }
    }

    /// Logs a batch's commitment alone.
    pub fn admit(&mut self, to: usize, batch: &Batch) {
        let commitment = Box::new(batch.commitment.clone());
        let Some(Span { session, until, .. }) = commitment.body.sent else {
            self.log(to, Entry::Ack(commitment));
            return;
        };
        self.nodes[to].incoming[commitment.signer.index()] = Some(Cursor { session, until });
        self.log(to, Entry::Batch(commitment));
    }

    pub fn accept(&mut self, to: usize, batch: &Batch) {
        self.admit(to, batch);
        batch.messages.iter().for_each(|message| self.receive(to, message));
    }

    pub fn receive(&mut self, node: usize, message: &Message) {
        let Message { tuple, present, sent_at } = message.clone();
        match self.nodes[node].conduct {
            Conduct::Deaf => self.forge_receive(node, message),
            Conduct::Stale if !present => {
                let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
                self.log(node, Entry::Event { event, note: None })
            }
            _ => self.run(node, |engine, at, out| engine.receive(at, tuple, present, sent_at, out)),
        };
    }

    /// Ends the session from a peer that has been silent.
    pub fn reset(&mut self, node: usize, peer: usize) {
        self.reset_for(node, peer, inquest_log::ResetReason::Silent);
    }

    pub fn reset_for(&mut self, node: usize, peer: usize, reason: inquest_log::ResetReason) {
        let reset = self.log(node, Entry::Reset { peer: id(peer), reason });
        self.nodes[node].incoming[peer] = None;
        self.run(node, |engine, at, out| engine.reset(at, id(peer), reset, out));
    }

    pub fn deliver(&mut self, from: usize, to: usize) {
        if self.can_deliver(from, to) {
            let batch = self.batch(from, to);
            self.accept(to, &batch);
        }
    }

    /// Whether a node would end a tick now.
    pub fn has_sends_due(&self, node: usize) -> bool {
        let Node { engine, conduct, .. } = &self.nodes[node];
        engine.has_pending() && *conduct != Conduct::Mute && self.is_awake(node)
    }

    /// Ends a tick, and signs its batch for a peer.
    pub fn tell(&mut self, from: usize, to: usize) -> Batch {
        self.flush(from);
        self.batch(from, to)
    }

    /// Runs the network, a millisecond a hop, until nothing is left to send.
    pub fn settle(&mut self) {
        let is_queued = |stage: &Self, from: usize, to: usize| {
            stage.nodes[from].outgoing[to].as_ref().is_some_and(|(_, queue)| !queue.is_empty())
                && stage.can_deliver(from, to)
        };
        loop {
            self.end_ticks();
            let due: Vec<_> =
                pairs(self.nodes.len()).filter(|&(from, to)| is_queued(self, from, to)).collect();
            self.now = self.now.plus_ms(1);
            if due.is_empty() {
                return;
            }
            due.into_iter().for_each(|(from, to)| self.deliver(from, to));
        }
    }

    /// Each second has a heartbeat on every session, and ends a block.
    pub fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.settle();
            for (from, to) in pairs(self.nodes.len()) {
                if self.nodes[from].outgoing[to].is_some() {
                    self.deliver(from, to);
                }
            }
            self.close(1_000);
        }
    }

    /// Lets time pass in silence, and ends a block at every node.
    pub fn close(&mut self, ms: u64) {
        self.now = self.now.plus_ms(ms);
        (0..self.nodes.len()).for_each(|node| self.close_block(node, self.now));
        self.now = self.now.plus_ms(1);
    }

    pub fn close_block(&mut self, node: usize, closed: Time) {
        if !self.nodes[node].is_dead && self.is_awake(node) {
            let Node { packer, pages, first_pages, signer, notes, misnotes, .. } =
                &mut self.nodes[node];
            let plan = self.cluster.plan_for_notes(signer.roster_version);
            packer.set_supplemented(plan.is_some());
            packer.set_filed(
                self.cluster
                    .rosters()
                    .has_format(signer.roster_version, inquest_roster::Format::Fifth),
            );
            packer.plan_notes(plan.map(|plan| Plan { edit: *misnotes, ..plan }));
            let new = packer.close(closed, signer.incarnation, signer.roster_version).pages;
            first_pages.extend(new.clone());
            pages.extend(new);
            *notes =
                SealedNotes::after(*notes, &Log::new(&packer.head(), pages), self.cluster.roster());
        }
    }

    /// The hold time is raised first, so that no link is due for a reset.
    pub fn pause(&mut self, node: usize, ms: u64) {
        self.end_ticks();
        self.close(1);
        self.amend(|roster| roster.timing.hold_ms += ms);
        (0..self.nodes.len()).for_each(|node| self.upgrade(node));
        self.nodes[node].conduct = Conduct::Paused(self.now.plus_ms(ms));
    }

    /// From now on, a node leaves all questions about its log to the others.
    pub fn silence(&mut self, node: usize) {
        self.meddle = Box::new(move |signer, _, reply| (signer.node != id(node)).then_some(reply));
    }

    pub fn why(&self, node: usize, text: &str) -> Answer {
        self.ask(Subject::Why { node: id(node), pattern: self.pattern(text), change: None })
    }

    pub fn why_not(&self, node: usize, text: &str) -> Answer {
        self.ask(Subject::WhyNot { node: id(node), pattern: self.pattern(text) })
    }

    /// Unlike `why`, this does not check the state at the end of the window as well.
    pub fn why_event(&self, node: usize, position: Position) -> Answer {
        self.ask(Subject::Event { node: id(node), position })
    }

    /// Asks about the moment at which the last block ended.
    pub fn ask(&self, subject: Subject) -> Answer {
        self.walk(self.question(subject)).1.answer
    }

    pub fn question(&self, subject: Subject) -> Question {
        let at = self.now.minus_ms(1);
        Question { subject, scope: Scope { from: at, to: at, lookback_ms: self.lookback_ms } }
    }

    /// A walk under a seal of every node's latest head.
    pub fn start(&self, question: Question) -> Walk {
        self.start_under(self.rows(), question)
    }

    pub fn rows(&self) -> Vec<Row> {
        let row = |node: usize| Row {
            lost: self.nodes[node].lost.clone(),
            cut_off: self.nodes[node].cut_off.clone(),
            notes: self.nodes[node].notes,
            ..Row::new(self.head(node), Vec::new())
        };
        (0..self.nodes.len()).map(row).collect()
    }

    pub fn start_in(&self, cluster: Arc<Cluster>, question: Question) -> Walk {
        Walk::new(cluster, self.seal_of(self.rows()), question).unwrap()
    }

    pub fn start_under(&self, rows: Vec<Row>, question: Question) -> Walk {
        Walk::new(self.cluster.clone(), self.seal_of(rows), question).unwrap()
    }

    pub fn seal_of(&self, rows: Vec<Row>) -> inquest_check::Certified {
        let (rosters, signers) =
            (self.cluster.rosters(), self.nodes.iter().map(|node| &node.signer));
        let (head, pages) = self.fleet_log(&rows);
        self.cluster.fleet_pages().extend(FleetPages::unpack(&pages).all());
        let seal =
            Seal::signed_with_notes(signers, rosters, (1, self.now.minus_ms(1)), rows, Some(head));

        seal.certify(rosters).unwrap()
    }

    /// The head and pages of the notaries' log, had they taken each block as it ended.
    pub fn fleet_log(&self, rows: &[Row]) -> (PageRef, Vec<Packed>) {
        let logs = rows.iter().zip(&self.nodes);
        let logs =
            logs.map(|(row, node)| (row.head.signer, Log::new(&row.head.body, &node.first_pages)));
        fleet::of_logs(self.cluster.roster(), logs)
    }

    /// Where every page is served, the answer must not depend on which steps share a cell, or on
    /// what was looked up ahead of the verdict.
    pub fn walk(&self, question: Question) -> (Walk, Verdict) {
        let (walk, verdict) = self.finish(self.start(question.clone()));
        REGROUPED.set(REGROUPED.get() + walk.progress());
        let is_served = !verdict.answer.missing.iter().any(|gap| gap.reason.contains("served"));
        if is_served && REGROUPED.get() <= MAX_REGROUPED {
            let ways = [Walk::as_if_large, Walk::by_chains, Walk::without_looking_ahead];
            for prepare in &ways[..2 + usize::from(walk.progress() <= MAX_UNFORESEEN)] {
                let mut walk = prepare(self.start(question.clone()));
                let other = walk.run(|source, request| self.reply(source, request)).answer;
                assert_eq!(Answer { stats: verdict.answer.stats, ..other }, verdict.answer);
            }
        }
        (walk, verdict)
    }

    /// What the kernel makes of an answer's graph, with no search.
    pub fn prove(&self, question: Question, draft: &Answer) -> Answer {
        let cluster = Cluster::clone(&self.cluster).proving(Arc::new(draft.clone()));
        self.start_in(cluster.into(), question)
            .run(|source, request| self.reply(source, request))
            .answer
    }

    /// Every answer must also check offline, without the asker's caches.
    pub fn finish(&self, mut walk: Walk) -> (Walk, Verdict) {
        let verdict = walk.run(|source, request| self.reply(source, request));
        let whole = walk.proof();
        let abridged = Some(whole.clone().abridged()).filter(|it| it.seal != whole.seal);
        for proof in abridged.into_iter().chain([whole]) {
            let fresh = Cluster::new(self.cluster.rosters().clone()).unwrap();
            let fresh = fresh.with_reads_of(self.cluster.most_observed);
            let offline = proof.check(&fresh).unwrap().answer;
            assert_eq!(Answer { stats: verdict.answer.stats, ..offline }, verdict.answer);
        }
        (walk, verdict)
    }

    pub fn reply(&self, source: NodeId, request: &Request) -> Option<Reply> {
        let signer = &self.nodes[source.index()].signer;
        let pages = &self.nodes[request.head.signer.index()].pages;
        (self.meddle)(signer, request, serve(&self.cluster, signer, pages, request))
    }

    pub fn head(&self, node: usize) -> inquest_roster::Signed<Head> {
        let Node { signer, packer, extra_records, .. } = &self.nodes[node];
        signer.sign(Head { end: packer.head().end + extra_records, ..packer.head() })
    }

    /// A node whose pause is over wakes here.
    fn end_ticks(&mut self) {
        for node in 0..self.nodes.len() {
            if matches!(self.nodes[node].conduct, Conduct::Paused(until) if until <= self.now) {
                self.nodes[node].conduct = Conduct::Correct;
            }
            if self.has_sends_due(node) {
                self.flush(node);
            }
        }
    }

    fn can_deliver(&self, from: usize, to: usize) -> bool {
        self.is_awake(from) && self.is_awake(to) && !self.cuts.contains(&(from, to))
    }

    fn is_awake(&self, node: usize) -> bool {
        !matches!(self.nodes[node].conduct, Conduct::Paused(_))
    }

    fn clock(&self, node: usize) -> Time {
        Time(self.now.0.saturating_add_signed(self.nodes[node].skew_ms))
    }

    fn write(&mut self, node: usize, text: &str, present: bool) -> Position {
        let tuple = self.tuple(text);
        let kind = self.cluster.latest_program().table(tuple.table()).unwrap().kind;
        let write =
            if kind == inquest_rules::Kind::Choice { Engine::choose } else { Engine::input };
        self.run(node, |engine, at, out| write(engine, at, tuple, present, out).unwrap())
    }

    fn run(
        &mut self,
        node: usize,
        step: impl FnOnce(&mut Engine, Position, &mut Vec<Event>),
    ) -> Position {
        let (at, mut events) = (self.nodes[node].packer.next_position(), Vec::new());
        step(&mut self.nodes[node].engine, at, &mut events);
        self.log_events(node, events)
    }

    fn log_events(&mut self, node: usize, events: Vec<Event>) -> Position {
        let first = self.nodes[node].packer.next_position();
        for (sent_at, mut event) in (first..).zip(events) {
            if event.tuple.is_outgoing() {
                if event.present && self.nodes[node].conduct == Conduct::Cheap {
                    let program = self.cluster.latest_program();
                    let mut values =
                        Vec::from_iter(program.values(&event.tuple).into_iter().flatten());
                    values[2] = Value::Int(0);
                    let belief = program.tuple(event.tuple.table(), &values).unwrap();
                    event.tuple = belief.mirrored(event.tuple.peer());
                }
                let tuple = event.tuple.mirrored(id(node));
                let session = self.nodes[node].outgoing[event.tuple.peer().index()].as_mut();
                session.unwrap().1.push(Message { tuple, present: event.present, sent_at });
            }
            self.log(node, Entry::Event { event, note: None });
        }
        first
    }
}

/// What tests read off an answer.
pub trait Reading {
    /// Each fault as `node offence`.
    fn named(&self) -> Vec<String>;
    fn vertex(&self, node: usize, kind: Kind) -> &Vertex;
    fn root_status(&self) -> Status;
}

impl Reading for Answer {
    fn named(&self) -> Vec<String> {
        self.faults.iter().map(|fault| format!("{} {}", fault.node, fault.offence)).collect()
    }

    fn vertex(&self, node: usize, kind: Kind) -> &Vertex {
        let found = self.vertices.iter().find(|v| v.node == format!("r-{node}") && v.kind == kind);
        found.unwrap_or_else(|| panic!("no {kind:?} at r-{node} in {self:#?}"))
    }

    fn root_status(&self) -> Status {
        self.vertices[0].status
    }
}

fn pairs(nodes: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..nodes).flat_map(move |from| (0..nodes).map(move |to| (from, to)))
}
