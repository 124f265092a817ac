//! A chunk as it is in memory. A question reads one or two records of most chunks, so each is kept
//! as its fields, and put together only when it is read.

use std::ops::Range;

use inquest_roster::short::Short;
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};

use super::{REPLACES, SLOTS, SUPPORT, Shape, TRIGGER};
use crate::codec::tag;
use crate::{Entry, Record};

/// Its records ascend by position, and there is at least one.
#[derive(Debug)]
pub(crate) struct Chunk {
    pub(super) rows: Vec<Row>,
    /// The stems and values.
    pub(super) bytes: Vec<u8>,
    pub(super) boxed_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Row {
    pub position: Position,
    pub time: Time,
    pub step: Position,
    pub entry: Kept,
}

#[derive(Debug)]
pub(super) enum Kept {
    Fields(Fields),
    /// No event, or one with a note or a long support.
    Whole(Box<Entry>),
}

/// An event whose shape has one of the kinds of event.
#[derive(Debug)]
pub(super) struct Fields {
    pub shape: Shape,
    pub peer: [u8; 2],
    pub stem: Range<u32>,
    pub value: Range<u32>,
    /// A receive has the position of its send in the first.
    pub pointers: [Position; SLOTS],
}

impl Chunk {
    pub fn first_position(&self) -> Position {
        self.rows[0].position
    }

    pub fn record(&self, position: Position) -> Option<Record> {
        // Outside a snapshot positions are dense, so the first guess is right.
        let guess = usize::try_from(position.checked_sub(self.first_position())?).ok()?;
        let is_it = |row: &&Row| row.position == position;
        let search = || self.rows.get(self.rows.partition_point(|row| row.position < position));
        let row = self.rows.get(guess).filter(is_it).or_else(|| search().filter(is_it))?;
        let entry = match &row.entry {
            Kept::Fields(fields) => Entry::Event { event: fields.event(&self.bytes), note: None },
            Kept::Whole(entry) => (**entry).clone(),
        };
        Some(Record { position, time: row.time, step: row.step, entry })
    }

    pub fn into_records(self) -> impl Iterator<Item = Record> {
        self.rows.into_iter().map(move |Row { position, time, step, entry }| {
            let entry = match entry {
                Kept::Fields(it) => Entry::Event { event: it.event(&self.bytes), note: None },
                Kept::Whole(entry) => *entry,
            };
            Record { position, time, step, entry }
        })
    }

    /// The position of the first record that is dated after `time`.
    pub fn first_after(&self, time: Time) -> Option<Position> {
        self.rows.iter().find(|row| row.time > time).map(|row| row.position)
    }

    /// About the bytes of memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes.capacity() + self.rows.capacity() * size_of::<Row>() + self.boxed_bytes
    }
}

impl Kept {
    pub fn boxed_bytes(&self) -> usize {
        const WHOLE_BYTES: usize = 384;
        match self {
            Self::Whole(entry) => WHOLE_BYTES + entry.event().map_or(0, heap_bytes),
            Self::Fields(_) => 0,
        }
    }

    pub fn opens_step(&self) -> bool {
        match self {
            Self::Fields(fields) => !matches!(fields.shape.kind(), tag::RULE | tag::RESET),
            Self::Whole(entry) => entry.opens_step(),
        }
    }
}

impl Fields {
    #[inline]
    pub fn event(&self, bytes: &[u8]) -> Event {
        let Self { shape, peer, stem, value, pointers } = self;
        let part = |range: &Range<u32>| &bytes[range.start as usize..range.end as usize];
        let mut key = Short::new();
        if !shape.has(Shape::EMPTY_KEY) {
            key = Short::joined(&[shape.space()], part(stem));
            if shape.has(Shape::HAS_PEER) {
                key.append(peer);
            }
        }
        let rule = RuleId((shape.0 >> Shape::RULE_SHIFT) as u16);
        let support = || Support::from_slice(&pointers[SUPPORT..SUPPORT + shape.supports()]);
        let cause = match shape.kind() {
            tag::INPUT => Cause::Input,
            tag::CHOICE => Cause::Choice { rule, support: support() },
            tag::RECEIVE => Cause::Receive { sent_at: pointers[0] },
            tag::RESET => Cause::Reset { reset: pointers[TRIGGER] },
            _ => {
                let replaces = shape.has(tag::REPLACES.into()).then_some(pointers[REPLACES]);
                Cause::Rule { rule, trigger: pointers[TRIGGER], replaces, support: support() }
            }
        };
        let present = shape.has(tag::PRESENT.into());
        Event { tuple: Tuple::new(&key, part(value)), present, cause }
    }
}

fn heap_bytes(event: &Event) -> usize {
    let support = match &event.cause {
        Cause::Rule { support, .. } | Cause::Choice { support, .. } => size_of_val(&support[..]),
        _ => 0,
    };
    event.tuple.key().len() + event.tuple.value().len() + support
}
