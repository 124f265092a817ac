//! Checks that a log's receives are what its peers signed, and that they expire in time.

use std::collections::BTreeMap;

use inquest_check::{Claim, View};
use inquest_log::{
    Absence, Absences, BlockInfo, Commitment, Cursor, Entry, Key, Message, Record, Span,
};
use inquest_roster::{Format, NodeId, Position, Signed, Time};
use inquest_rules::{Cause, Engine, Facts, Kind};

use super::Prover;

const MAX_UNVERIFIED: usize = 1_024;

#[derive(Default)]
pub(super) struct Links {
    /// For each open session, how far it is logged and the time of its last commitment.
    sessions: BTreeMap<NodeId, (Cursor, Time)>,
    /// Commitments wait here to be verified together, which is much cheaper than each alone.
    unverified: Vec<(Position, Signed<Commitment>)>,
    hold_ms: u64,
    /// Of the block that is being read.
    roster_version: u32,
    absences: Absences,
    /// Whether they count under that version.
    heeds_absences: bool,
    /// No peer whose beliefs stand runs out before this.
    first_expiry: Time,
    /// The batch whose receives are being logged.
    batch: Option<(Position, NodeId, Span)>,
    messages: Vec<Message>,
    message_bytes: usize,
}

impl Links {
    /// Takes a record as it is.
    pub fn restore(&mut self, record: &Record) {
        match &record.entry {
            Entry::Batch(commitment) => {
                let Some(Span { session, until, .. }) = commitment.body.sent else { return };
                let time = commitment.body.time;
                self.sessions.insert(commitment.signer, (Cursor { session, until }, time));
                self.first_expiry = self.first_expiry.min(time.plus_ms(self.hold_ms));
            }
            Entry::Reset { peer, .. } => drop(self.sessions.remove(peer)),
            Entry::Lost => (self.sessions, self.absences) = Default::default(),
            &Entry::Away { since } => {
                self.absences = self.absences.and(Absence { since, until: record.time });
                self.first_expiry = Time(0);
            }
            _ => {}
        }
    }

    /// Roughly the bytes of memory that a log can make this hold.
    pub fn weight(&self) -> usize {
        self.message_bytes
    }

    pub fn start_block(&mut self, view: &View, block: &BlockInfo) {
        self.hold_ms = view.cluster.longest_hold_ms(block.roster_version);
        (self.first_expiry, self.roster_version) = (Time(0), block.roster_version);
        self.heeds_absences = view.cluster.rosters().has_format(self.roster_version, Format::Third);
    }

    /// Takes the record that opens a step.
    pub fn step(&mut self, opener: &Record, prover: &mut Prover) {
        let position = opener.position;
        if let Some(event) = opener.entry.event()
            && let Cause::Receive { sent_at } = event.cause
        {
            match self.batch {
                Some((_, _, span)) if self.messages.len() < span.count as usize => {
                    let (tuple, present) = (event.tuple.clone(), event.present);
                    self.message_bytes +=
                        size_of::<Message>() + tuple.key().len() + tuple.value().len();
                    self.messages.push(Message { tuple, present, sent_at });
                }
                _ => prover.try_claims([Claim::Unbatched { position }]),
            }
            return;
        }
        self.end_batch(prover);
        if let Entry::Batch(commitment) = &opener.entry {
            let genuine = commitment.body.to == prover.view.node()
                && commitment.body.time <= opener.time
                && commitment.roster_version <= self.roster_version;
            let Some(span) = commitment.body.sent.filter(|_| genuine) else {
                prover.try_claims([Claim::BadBatch { position }]);
                self.batch = commitment.body.sent.map(|span| (position, commitment.signer, span));
                return self.restore(opener);
            };
            self.unverified.push((position, (**commitment).clone()));
            if self.unverified.len() >= MAX_UNVERIFIED {
                self.verify(prover);
            }
            let continues = match self.sessions.get(&commitment.signer) {
                Some((cursor, _)) => *cursor == Cursor { session: span.session, until: span.from },
                None => span.from == span.session,
            };
            if !continues {
                prover.try_claims([Claim::BrokenChain { position }]);
            }
            self.batch = Some((position, commitment.signer, span));
        }
        self.restore(opener);
    }

    pub fn end_block(&mut self, prover: &mut Prover) {
        self.end_batch(prover);
        self.verify(prover);
    }

    fn verify(&mut self, prover: &mut Prover) {
        let rosters = prover.view.cluster.rosters();
        if Signed::verify_all(self.unverified.iter().map(|(_, it)| it), rosters).is_err() {
            for &(position, _) in self.unverified.iter().filter(|it| it.1.verify(rosters).is_err())
            {
                prover.try_claims([Claim::BadBatch { position }]);
            }
        }
        self.unverified.clear();
    }

    fn end_batch(&mut self, prover: &mut Prover) {
        let Some((position, peer, span)) = self.batch.take() else { return };
        let whole = self.messages.len() == span.count as usize
            && Message::all_within(&self.messages, peer, &span)
            && Message::hash_all(&self.messages) == span.hash;
        if !whole {
            prover.try_claims([Claim::BadBatch { position }]);
        }
        self.messages.clear();
        self.message_bytes = 0;
    }

    /// Looks for beliefs that stand before `before` although the log has reached `time`.
    pub fn check_holds(
        &mut self,
        time: Time,
        before: Position,
        engine: &mut Engine,
        prover: &mut Prover,
    ) {
        if time <= self.first_expiry {
            return;
        }
        self.first_expiry = Time(u64::MAX);
        let absences = if self.heeds_absences { self.absences } else { Absences::default() };
        for (&peer, &(_, committed)) in &self.sessions {
            let expiry = absences.expiry(committed, self.hold_ms);
            if expiry >= time {
                self.first_expiry = self.first_expiry.min(expiry);
            } else if engine.has_beliefs(peer) {
                let belief = std::iter::once_with(|| a_belief(engine, peer)).flatten();
                prover.try_claims(belief.map(|key| Claim::Overheld { key, before }));
            }
        }
    }
}

pub(super) fn a_belief(engine: &mut Engine, peer: NodeId) -> Option<Key> {
    let program = engine.program().clone();
    let mut messages = program.tables().iter().filter(|table| table.kind == Kind::Message);
    messages.find_map(|table| {
        let Ok(beliefs) = engine.matching(&program.pattern(table.id, &[]).ok()?.with_peer(peer));
        beliefs.first().map(|(_, tuple)| Key::from_slice(tuple.key()))
    })
}
