//! Records and statements in words.

use inquest_log::{Commitment, Entry, Message, Read, Record};
use inquest_roster::{NodeId, Position, Signed};
use inquest_rules::{Cause, Program, Tuple};

use crate::{Cluster, View};

/// How many positions a sentence lists before it says how many more there are.
const MAX_LISTED: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Words<'a> {
    cluster: &'a Cluster,
    /// The rules whose sentences it uses.
    program: &'a Program,
}

impl<'a> Words<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, program: cluster.latest_program() }
    }

    /// With the sentences of the rules that a record was logged under, so that new rules reword no
    /// fault. A block can name a version that does not exist.
    pub fn at(view: &View<'a>, position: Position) -> Read<Self> {
        let (cluster, version) = (view.cluster, view.log.block_at(position)?.roster_version);
        Ok(Self { cluster, program: cluster.program(version).unwrap_or(cluster.latest_program()) })
    }

    pub fn node(self, node: NodeId) -> String {
        self.cluster.roster().name(node)
    }

    /// Tables keep their numbers through upgrades, so the latest program can show any tuple.
    pub fn tuple(self, tuple: &Tuple) -> String {
        self.cluster.latest_program().show(tuple, self.cluster.roster())
    }

    /// The tuple in the program's own sentence, if it has one.
    pub fn sentence(self, tuple: &Tuple) -> String {
        let sentence = self.program.sentence(tuple, self.cluster.roster());
        sentence.map_or_else(|| self.tuple(tuple), |sentence| format!("\"{sentence}\""))
    }

    /// The same, followed by the tuple, since a sentence may leave columns out.
    pub fn statement(self, tuple: &Tuple) -> String {
        match (self.sentence(tuple), self.tuple(tuple)) {
            (sentence, tuple) if sentence == tuple => tuple,
            (sentence, tuple) => format!("{sentence} ({tuple})"),
        }
    }

    /// What a node asserts with a record, to follow its name in a summary.
    pub fn assertion(self, entry: &Entry) -> String {
        match entry.event() {
            Some(event) if matches!(event.cause, Cause::Rule { .. }) => {
                self.said(&event.tuple, event.present)
            }
            _ => self.deed(entry),
        }
    }

    /// The same for a send or a derived tuple, or for the end of one.
    pub fn said(self, tuple: &Tuple, present: bool) -> String {
        match (present, tuple.is_outgoing()) {
            (true, true) => format!("told {} {}", self.node(tuple.peer()), self.statement(tuple)),
            (true, false) => format!("claimed {}", self.statement(tuple)),
            (false, true) => format!("withdrew {}", self.tuple(tuple)),
            (false, false) => format!("dropped {}", self.tuple(tuple)),
        }
    }

    pub fn key(self, key: &[u8]) -> String {
        match *key {
            [0, _, high, low] => {
                format!("its link with {}", self.node(NodeId(u16::from_be_bytes([high, low]))))
            }
            _ if key == Entry::AWAY_KEY => "its absences".to_owned(),
            _ => self.tuple(&Tuple::new(key, &[])),
        }
    }

    /// "record 12 (2027-01-04T03:12:07.412Z) derives route(...)".
    pub fn record(self, record: &Record) -> String {
        format!("record {} ({}) {}", record.position, record.time, self.deed(&record.entry))
    }

    /// "it cites record 9 (2027-01-04T03:12:07.101Z), which receives advert(...)".
    pub fn citation(self, cause: &Record) -> String {
        let deed = self.deed(&cause.entry);
        format!("it cites record {} ({}), which {deed}", cause.position, cause.time)
    }

    /// What a record does, as a verb phrase.
    pub fn deed(self, entry: &Entry) -> String {
        match entry {
            Entry::Event { event, .. } => {
                let verb = match (&event.cause, event.present, event.tuple.is_outgoing()) {
                    (Cause::Input, true, _) => "takes the input",
                    (Cause::Choice { .. }, true, _) => "chooses",
                    (Cause::Receive { .. }, true, _) => "receives",
                    (Cause::Receive { .. }, false, _) => "receives the withdrawal of",
                    (Cause::Rule { .. }, true, true) => "sends",
                    (Cause::Rule { .. }, false, true) => "withdraws",
                    (Cause::Rule { .. }, true, false) => "derives",
                    _ => "drops",
                };
                format!("{verb} {}", self.tuple(&event.tuple))
            }
            Entry::Batch(commitment) => format!("logs {}", self.commitment(commitment)),
            Entry::Ack(ack) => format!("logs an acknowledgement from {}", self.node(ack.signer)),
            Entry::Reset { peer, .. } => format!("ends the session from {}", self.node(*peer)),
            Entry::Open { peer } => format!("opens a session to {}", self.node(*peer)),
            Entry::Flush => "ends a tick".into(),
            Entry::Upgrade { roster_version } => format!("takes up roster {roster_version}"),
            Entry::Lost => "admits the loss of its log".into(),
            Entry::Away { since } => format!("says that it has not run since {since}"),
        }
    }

    pub fn commitment(self, commitment: &Signed<Commitment>) -> String {
        let Commitment { to, time, sent, .. } = commitment.body;
        let span = sent.map_or_else(String::new, |span| {
            let (count, from, until, session) = (span.count, span.from, span.until, span.session);
            format!(" for {count} messages at positions {from}..{until} of session {session}")
        });
        let is_former = self.cluster.key_was_replaced(commitment, self.cluster.roster().version);
        let key = if is_former { ", under a key that has since been replaced" } else { "" };
        format!(
            "{}'s commitment to {} of {time}{span}{key}",
            self.node(commitment.signer),
            self.node(to)
        )
    }

    /// A message from `sender` to `to`, as its sender's log would have it.
    pub fn message(self, message: &Message, to: NodeId) -> String {
        let verb = if message.present { "sends" } else { "withdraws" };
        format!("{verb} {}", self.tuple(&message.tuple.mirrored(to)))
    }
}

pub(super) fn positions(positions: &[Position]) -> String {
    let listed: Vec<_> = positions.iter().take(MAX_LISTED).map(Position::to_string).collect();
    match positions.len() {
        0 => "no record".into(),
        1 => format!("record {}", listed[0]),
        2..=MAX_LISTED => format!("records {}", listed.join(", ")),
        all => format!("records {} and {} more", listed.join(", "), all - MAX_LISTED),
    }
}
