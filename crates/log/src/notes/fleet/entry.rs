//! What the log says, as readers see it and as leaves hold it.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_roster::short::{Short, shared_prefix};
use inquest_roster::{NodeId, Position, Time, decode, encode};
use inquest_rules::{TableId, Tuple};
use serde::{Deserialize, Serialize};

use crate::Key;
use crate::notes::{Dated, Note, Tables};
use crate::wire::{Input, Put};

/// The first byte of a topic.
const LAG: u8 = 0;
const SESSION: u8 = 1;
const PLAN: u8 = 2;
const VERSION: u8 = 3;
const SENT: u8 = 4;
const INPUT: u8 = 5;

/// The flags of an entry in a leaf. What an entry does not spell out is as in the one before.
const NEW_TOPIC: u8 = 1;
const NEW_NODE: u8 = 2;
const NEW_BYTES: u8 = 4;
const DATED: u8 = 8;
/// Its date is not the time from which it holds.
const RESTATED: u8 = 16;

const PRESENT: u8 = 1;
const HAS_BEFORE: u8 = 2;
/// About what an entry takes in a leaf, beside its topic and value.
const OVERHEAD_BYTES: usize = 6;

/// A part of the log, over all nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    Lags,
    /// Resets, and their ends.
    Sessions,
    Plans,
    Versions,
    /// Who has sent to this node.
    Sent(NodeId),
    /// The inputs whose keys start with these bytes.
    Inputs(Key),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filed {
    /// It takes the place of the node's last entry that has the same.
    pub topic: Short,
    pub node: NodeId,
    /// From when it holds.
    pub at: Time,
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    Note(Dated),
    /// The tables in which something may stand for a receiver.
    Sent(NodeId, Tables),
    /// The tables that are noted, as in [`Book`](crate::notes::Book).
    Plan(Arc<BTreeMap<TableId, Time>>),
    /// The roster version of the node's blocks.
    Version(u32),
    /// See [`Lag`](super::Lag).
    Lag {
        is_frozen: bool,
    },
    CaughtUp,
    /// The node's notes no longer have an old removal, reset or receiver.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub topic: Short,
    pub node: NodeId,
    pub at: Time,
    pub value: Value,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Value {
    /// Of a note's record.
    pub dated: Option<(Position, Time)>,
    /// Empty if nothing stands afterwards.
    bytes: Short,
}

/// What one node says about a topic.
pub(super) type Said = (Short, Value);

impl Topic {
    pub(super) fn prefix(&self) -> Short {
        match self {
            Self::Lags => Short::joined(&[LAG], &[]),
            Self::Sessions => Short::joined(&[SESSION], &[]),
            Self::Plans => Short::joined(&[PLAN], &[]),
            Self::Versions => Short::joined(&[VERSION], &[]),
            Self::Sent(receiver) => Short::joined(&[SENT], &receiver.0.to_be_bytes()),
            Self::Inputs(key) => Short::joined(&[INPUT], key),
        }
    }

    /// The entry of a topic that has one for each node.
    pub(super) fn with(&self, value: &impl Serialize) -> Said {
        (self.prefix(), Value { dated: None, bytes: encode(value)[..].into() })
    }
}

impl Filed {
    /// The note, if it was made at this time. Any other only says what stands once a lag has ended.
    pub fn change(&self) -> Option<&Dated> {
        match &self.fact {
            Fact::Note(note) if note.time == self.at => Some(note),
            _ => None,
        }
    }
}

impl Value {
    pub fn stands(&self) -> bool {
        !self.bytes.is_empty()
    }

    pub fn tables(&self) -> Option<Tables> {
        decode(&self.bytes).ok()
    }
}

pub(super) fn said_by(note: &Dated) -> Said {
    let session = |peer: &NodeId| Short::joined(&[SESSION], &peer.0.to_be_bytes());
    let (topic, bytes) = match &note.what {
        Note::Input { tuple, present, before } => {
            let flags = u8::from(*present) * PRESENT + u8::from(before.is_some()) * HAS_BEFORE;
            let mut bytes = vec![flags];
            before.iter().for_each(|before| bytes.sized(before.value()));
            (Short::joined(&[INPUT], tuple.key()), Short::joined(&bytes, tuple.value()))
        }
        Note::Reset { peer, reason } => (session(peer), encode(reason)[..].into()),
        Note::Opened { peer } => (session(peer), Short::default()),
    };
    (topic, Value { dated: Some((note.position, note.time)), bytes })
}

/// What a topic and its value count for against limits.
pub(super) fn cost(topic: &[u8], value: &Value) -> usize {
    topic.len() + value.bytes.len() + OVERHEAD_BYTES
}

impl Entry {
    pub fn is_beside(&self, other: &Self) -> bool {
        self.node == other.node && self.topic == other.topic
    }

    /// None unless it is about an input.
    pub fn input_key(&self) -> Option<&[u8]> {
        self.topic.strip_prefix(&[INPUT])
    }

    pub fn is_lag(&self) -> bool {
        self.topic[..] == [LAG]
    }

    /// `last` is the entry before it, with what that gave.
    pub fn filed(&self, last: Option<(&Self, &Filed)>) -> Option<Filed> {
        let Self { ref topic, node, at, value: Value { dated, ref bytes } } = *self;
        let note = |what| dated.map(|(position, time)| Fact::Note(Dated { position, time, what }));
        let fact = match (&topic[..], &bytes[..]) {
            (&[SESSION, high, low], []) if dated.is_some() => {
                note(Note::Opened { peer: NodeId(u16::from_be_bytes([high, low])) })?
            }
            ([LAG], []) => Fact::CaughtUp,
            (_, []) => Fact::Gone,
            ([LAG], _) => Fact::Lag { is_frozen: decode(bytes).ok()? },
            (&[SESSION, high, low], _) => {
                let peer = NodeId(u16::from_be_bytes([high, low]));
                note(Note::Reset { peer, reason: decode(bytes).ok()? })?
            }
            ([PLAN], _) => match last.filter(|it| it.0.topic == *topic && it.0.value == self.value)
            {
                Some((_, same)) => same.fact.clone(),
                None => Fact::Plan(decode(bytes).ok().map(Arc::new)?),
            },
            ([VERSION], _) => Fact::Version(decode(bytes).ok()?),
            (&[SENT, high, low], _) => {
                Fact::Sent(NodeId(u16::from_be_bytes([high, low])), self.value.tables()?)
            }
            ([INPUT, key @ ..], [flags, rest @ ..]) => {
                let mut rest = Input(rest);
                let before = match flags & HAS_BEFORE {
                    0 => None,
                    _ => Some(Tuple::new(key, rest.sized()?)),
                };
                let (tuple, present) = (Tuple::new(key, rest.0), flags & PRESENT != 0);
                note(Note::Input { tuple, present, before })?
            }
            _ => return None,
        };
        Some(Filed { topic: topic.clone(), node, at, fact })
    }
}

/// Writes or reads the entries of one leaf in turn.
pub(super) struct Coder {
    last: Entry,
    position: Position,
}

impl Coder {
    pub fn new() -> Self {
        let (topic, at, value) = Default::default();
        Self { last: Entry { topic, node: NodeId(0), at, value }, position: 0 }
    }

    pub fn write(&mut self, entry: &Entry, out: &mut Vec<u8>) {
        let (Entry { topic, node, at, value }, last) = (entry, &self.last);
        let flags = u8::from(*topic != last.topic) * NEW_TOPIC
            + u8::from(*node != last.node) * NEW_NODE
            + u8::from(value.bytes != last.value.bytes) * NEW_BYTES
            + value.dated.map_or(0, |(_, time)| DATED + u8::from(time != *at) * RESTATED);
        out.push(flags);
        if flags & NEW_TOPIC != 0 {
            let shared = shared_prefix(topic, &last.topic);
            out.varint(shared as u64);
            out.sized(&topic[shared..]);
        }
        if flags & NEW_NODE != 0 {
            out.delta(node.0.into(), last.node.0.into());
        }
        out.delta(at.0, last.at.0);
        if let Some((position, time)) = value.dated {
            out.delta(position, std::mem::replace(&mut self.position, position));
            if time != *at {
                out.delta(time.0, at.0);
            }
        }
        if flags & NEW_BYTES != 0 {
            out.sized(&value.bytes);
        }
        self.last.clone_from(entry);
    }

    pub fn read(&mut self, input: &mut Input) -> Option<&Entry> {
        let (flags, last) = (input.byte()?, &mut self.last);
        if flags & NEW_TOPIC != 0 {
            let shared: usize = input.number()?;
            last.topic = Short::joined(last.topic.get(..shared)?, input.sized()?);
        }
        if flags & NEW_NODE != 0 {
            last.node = NodeId(input.delta(last.node.0.into())?.try_into().ok()?);
        }
        last.at = Time(input.delta(last.at.0)?);
        last.value.dated = None;
        if flags & DATED != 0 {
            self.position = input.delta(self.position)?;
            let time = if flags & RESTATED != 0 { Time(input.delta(last.at.0)?) } else { last.at };
            last.value.dated = Some((self.position, time));
        }
        if flags & NEW_BYTES != 0 {
            last.value.bytes = input.sized()?.into();
        }
        Some(last)
    }
}

/// By topic and node. The entries of one topic and node stay in their order, which is that of time.
pub(super) fn sort(entries: &mut [Entry]) {
    entries.sort_by(|one, other| (&one.topic, one.node).cmp(&(&other.topic, other.node)));
}

/// Of sorted entries, those that stand at `time`.
pub(super) fn standing(entries: &[Entry], time: Time) -> impl Iterator<Item = &Entry> {
    let last = entries.chunk_by(Entry::is_beside);
    last.filter_map(move |all| all.iter().rfind(|it| it.at <= time)).filter(|it| it.value.stands())
}
