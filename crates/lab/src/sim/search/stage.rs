//! Four nodes in memory, moved one record at a time. This file has what a correct node does, and
//! asks `edits` at each turn whether the liar does otherwise.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::{Certified, Cluster, Row, Seal};
use inquest_log::notes::SealedNotes;
use inquest_log::{
    Batch, Commitment, Cursor, Entry, Log, Message, Packer, PageSet, Record, ResetReason, Span,
};
use inquest_proto::Step;
use inquest_roster::{Format, Incarnation, NodeId, Position, SecretKey, Signer, Time};
use inquest_rules::{Engine, Event, Kind};

use super::edits::Edits;
use super::scripts::{Move, Script};
use crate::sim::setup::{self, START};
use crate::sim::truth::Wire;

pub const NODES: u16 = 4;
pub const LIAR: NodeId = NodeId(1);
const HOP_MS: u64 = 10;
/// A liar's edits can keep routes flipping for ever.
const MAX_HOPS: usize = 12;

pub struct Stage {
    pub cluster: Arc<Cluster>,
    pub nodes: Vec<Node>,
    pub now: Time,
    pub wire: Wire,
    pub edits: Edits,
    /// When the prologue ended, and then each time that the network came to rest.
    pub instants: Vec<Time>,
}

pub struct Node {
    pub signer: Signer,
    pub engine: Engine,
    pub packer: Packer,
    pub pages: PageSet,
    notes: Option<SealedNotes>,
    pub records: Vec<Record>,
    pub links: BTreeMap<NodeId, Link>,
}

#[derive(Default)]
pub struct Link {
    /// The session to the peer, with the sends that are in no batch yet.
    outgoing: Option<(Cursor, Vec<Message>)>,
    /// What it acknowledges, and the date of that commitment.
    pub incoming: Option<(Cursor, Time)>,
    pub owes_ack: bool,
    is_cut: bool,
}

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([1 + node.0 as u8; 32])
}

pub fn nodes() -> impl Iterator<Item = NodeId> + Clone {
    (0..NODES).map(NodeId)
}

pub fn cluster(script: &Script) -> Arc<Cluster> {
    setup::cluster(
        Format::LATEST,
        nodes().map(|node| (format!("r-{}", node.0), key(node).public())),
        script.rules,
    )
}

impl Stage {
    pub fn play(cluster: &Arc<Cluster>, script: &Script, edits: Edits) -> Self {
        let mut packer = Packer::new().with_snapshot_floor(8);
        packer.set_filed(true);
        let node = |me| Node {
            signer: Signer::new(key(me), cluster.rosters(), me, Incarnation([1; 8])),
            engine: Engine::new(cluster.latest_program().clone(), me),
            packer: packer.clone(),
            pages: PageSet::new(),
            notes: None,
            records: Vec::new(),
            links: BTreeMap::new(),
        };
        let mut stage = Self {
            cluster: cluster.clone(),
            nodes: nodes().map(node).collect(),
            now: START,
            wire: Wire::default(),
            edits: Edits::none(),
            instants: Vec::new(),
        };
        for &(one, other, cost) in script.links {
            stage.write(NodeId(one), &format!("link(r-{other}, {cost})"), true);
            stage.write(NodeId(other), &format!("link(r-{one}, {cost})"), true);
        }
        script.prologue.iter().for_each(|&next| stage.make(next));
        (stage.edits, stage.instants) = (edits, vec![stage.now]);
        script.moves.iter().for_each(|&next| stage.make(next));
        stage.make(Move::Idle(1));
        stage
    }

    /// A seal of every node's latest head.
    pub fn seal(&self) -> Certified {
        let (rosters, signers) = (self.cluster.rosters(), self.nodes.iter().map(|it| &it.signer));
        let row = |node: &Node| Row::new(node.signer.sign(node.packer.head()), Vec::new());
        let rows = self.nodes.iter().map(|node| Row { notes: node.notes, ..row(node) });
        let seal = Seal::signed_by(signers, rosters, 1, self.now.minus_ms(1), rows);
        seal.certify(rosters).expect("every node has signed")
    }

    pub fn node(&mut self, node: NodeId) -> &mut Node {
        &mut self.nodes[node.index()]
    }

    pub fn link(&mut self, node: NodeId, peer: NodeId) -> &mut Link {
        self.node(node).links.entry(peer).or_default()
    }

    /// Runs a step, and logs its events.
    pub fn step(&mut self, node: NodeId, step: &Step) {
        if node == LIAR && self.evades(step) {
            return;
        }
        let (at, mut events) = (self.node(node).packer.next_position(), Vec::new());
        // An earlier edit may have taken away what a choice requires.
        let _ = step.run(&mut self.node(node).engine, at, &mut events);
        if node == LIAR {
            self.edit_effects(step, at, &mut events);
        }
        events.into_iter().for_each(|event| self.log_event(node, event));
    }

    pub fn log_event(&mut self, node: NodeId, event: Event) {
        let sent_at = self.node(node).packer.next_position();
        if event.tuple.is_outgoing()
            && let Some((_, queue)) = &mut self.link(node, event.tuple.peer()).outgoing
        {
            queue.push(Message {
                tuple: event.tuple.mirrored(node),
                present: event.present,
                sent_at,
            });
        }
        self.log(node, Entry::Event { event, note: None });
    }

    pub fn log(&mut self, node: NodeId, entry: Entry) -> Position {
        let position = self.node(node).packer.next_position();
        let mut record = Record { position, time: self.now, step: position, entry };
        let is_indexed = node != LIAR || self.edit_record(&mut record);
        self.edits.has_hidden |= !is_indexed;
        let unlisted = self.edits.unlisted;
        let Node { packer, records, .. } = self.node(node);
        match unlisted {
            _ if is_indexed => packer.push(&record),
            Some(how) => packer.push_unlisted(&record, how),
            None => packer.push_unindexed(&record),
        }
        records.push(record);
        position
    }

    /// Logs a batch and its receives, after the reset of an earlier session.
    pub fn accept(&mut self, to: NodeId, Batch { commitment, messages }: Batch) {
        let (from, Commitment { time, sent, .. }) = (commitment.signer, commitment.body);
        let Some(Span { session, until, .. }) = sent else {
            self.log(to, Entry::Ack(Box::new(commitment)));
            return;
        };
        if self.link(to, from).incoming.is_some_and(|(held, _)| held.session != session) {
            self.reset(to, from, ResetReason::Reopened);
        }
        let link = self.link(to, from);
        link.incoming = link
            .incoming
            .filter(|(held, _)| held.until > until)
            .or(Some((Cursor { session, until }, time)));
        link.owes_ack |= !messages.is_empty();
        if to != LIAR || messages.is_empty() || !self.edits.makes(|| "logs no commitment".into()) {
            self.log(to, Entry::Batch(Box::new(commitment)));
        }
        messages.iter().for_each(|message| self.step(to, &Step::Receive(message)));
    }

    pub fn reset(&mut self, node: NodeId, peer: NodeId, reason: ResetReason) {
        self.link(node, peer).incoming = None;
        self.log(node, Entry::Reset { peer, reason });
        self.step(node, &Step::Reset { peer });
    }

    fn make(&mut self, next: Move) {
        match next {
            Move::Put(node, text) => self.write(NodeId(node), text, true),
            Move::Drop(node, text) => self.write(NodeId(node), text, false),
            Move::Settle | Move::Second => {
                self.settle();
                self.invent();
                self.settle();
                self.instants.push(self.now);
                if matches!(next, Move::Second) { self.second() } else { self.advance(100) }
            }
            Move::Idle(seconds) => (0..seconds).for_each(|_| self.second()),
            Move::Cut(from, to) => self.link(NodeId(from), NodeId(to)).is_cut = true,
            Move::Reopen(from, to) => {
                self.open(NodeId(from), NodeId(to));
                self.flush(NodeId(from));
            }
        }
    }

    fn write(&mut self, node: NodeId, text: &str, present: bool) {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        let tuple = if present {
            program.parse_tuple(text, roster)
        } else {
            program.parse_key(text, roster)
        };
        let tuple = &tuple.expect("the script's tuples parse");
        let is_choice = program.table(tuple.table()).is_some_and(|it| it.kind == Kind::Choice);
        let step = if is_choice {
            Step::Choice { tuple, present }
        } else {
            Step::Input { tuple, present }
        };
        self.step(node, &step);
    }

    fn second(&mut self) {
        self.advance(300);
        self.settle();
        self.advance(700);
        for (from, to) in pairs() {
            if self.link(from, to).outgoing.is_some() {
                self.deliver(from, to);
            }
        }
        self.settle();
        let closed = self.now;
        for Node { packer, pages, signer, notes, .. } in &mut self.nodes {
            packer.plan_notes(self.cluster.plan_for_notes(signer.roster_version));
            pages.extend(packer.close(closed, signer.incarnation, signer.roster_version).pages);
            *notes =
                SealedNotes::after(*notes, &Log::new(&packer.head(), pages), self.cluster.roster());
        }
        self.advance(1);
    }

    /// Lets time pass, and resets each link whose hold time runs out meanwhile.
    fn advance(&mut self, ms: u64) {
        let (end, hold_ms) = (self.now.plus_ms(ms), self.cluster.roster().timing.hold_ms);
        for (node, peer) in pairs() {
            let expiry = self.link(node, peer).incoming.map(|(_, time)| time.plus_ms(hold_ms));
            if let Some(expiry) = expiry.filter(|&expiry| expiry <= end) {
                self.now = self.now.max(expiry);
                self.reset(node, peer, ResetReason::Silent);
            }
        }
        self.now = end;
        self.take_held_batches(ms);
    }

    fn settle(&mut self) {
        for hop in 0..=MAX_HOPS {
            nodes().for_each(|node| {
                if self.node(node).engine.has_pending() {
                    self.flush(node);
                }
            });
            let is_due = |&(from, to): &(NodeId, NodeId)| {
                let link = self.nodes[from.index()].links.get(&to).filter(|link| !link.is_cut);
                link.is_some_and(|it| {
                    it.owes_ack || it.outgoing.as_ref().is_some_and(|(_, queue)| !queue.is_empty())
                })
            };
            let due: Vec<_> = pairs().filter(is_due).collect();
            if due.is_empty() || hop == MAX_HOPS {
                return;
            }
            let batches: Vec<_> =
                due.into_iter().map(|(from, to)| (to, self.sign(from, to))).collect();
            self.advance(HOP_MS);
            batches.into_iter().for_each(|(to, batch)| self.arrive(to, batch));
        }
    }

    fn flush(&mut self, node: NodeId) {
        for peer in self.node(node).engine.pending_peers() {
            if self.link(node, peer).outgoing.is_none() {
                self.open(node, peer);
            }
        }
        self.log(node, Entry::Flush);
        self.step(node, &Step::Flush);
    }

    pub fn open(&mut self, node: NodeId, peer: NodeId) {
        let session = self.log(node, Entry::Open { peer });
        self.node(node).engine.reopen(peer, session);
        let link = self.link(node, peer);
        (link.outgoing, link.is_cut) =
            (Some((Cursor { session, until: session }, Vec::new())), false);
    }

    fn deliver(&mut self, from: NodeId, to: NodeId) {
        if !self.link(from, to).is_cut {
            let batch = self.sign(from, to);
            self.arrive(to, batch);
        }
    }

    fn arrive(&mut self, to: NodeId, batch: Batch) {
        if to == LIAR { self.liar_accepts(batch) } else { self.accept(to, batch) }
    }

    /// Signs for all that has been sent to a peer since the last batch.
    fn sign(&mut self, from: NodeId, to: NodeId) -> Batch {
        let (time, position) = (self.now, self.node(from).packer.next_position());
        let link = self.link(from, to);
        let (received, acknowledges) =
            (link.incoming.map(|(it, _)| it), std::mem::take(&mut link.owes_ack));
        let mut messages = Vec::new();
        let span = link.outgoing.as_mut().map(|(cursor, queue)| {
            messages = std::mem::take(queue);
            (cursor.session, std::mem::replace(&mut cursor.until, position))
        });
        let mut commitment = Commitment { to, time, position, sent: None, received };
        if from == LIAR {
            self.edit_batch(&mut commitment, &mut messages, acknowledges);
        }
        let (count, hash) = (messages.len() as u32, Message::hash_all(&messages));
        commitment.sent =
            span.map(|(session, from)| Span { session, from, until: position, count, hash });
        let batch = Batch { commitment: self.node(from).signer.sign(commitment), messages };
        self.wire.saw(from, to, &batch);
        batch
    }
}

fn pairs() -> impl Iterator<Item = (NodeId, NodeId)> {
    nodes().flat_map(|from| nodes().map(move |to| (from, to))).filter(|(from, to)| from != to)
}
