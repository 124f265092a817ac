//! A chunk as it is in memory. A question reads one or two records of most chunks, so each is kept
//! as its fields, and put together only when it is read.

use std::ops::Range;

use inquest_roster::{Position, Signed, Time};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};

use super::{REPLACES, SLOTS, Shape, TRIGGER};
use crate::codec::tag;
use crate::{Commitment, Entry, Placed, Record};

/// Its records ascend by position, and there is at least one.
#[derive(Debug)]
pub(crate) struct Chunk {
    pub(super) rows: Vec<Row>,
    /// The stems and values.
    pub(super) bytes: Vec<u8>,
    pub(super) boxed_bytes: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Row {
    pub position: Position,
    pub time: Time,
    pub step: Position,
    pub entry: Kept,
}

#[derive(Clone, Debug)]
pub(super) enum Kept {
    Fields(Fields),
    Batch(Box<Signed<Commitment>>),
    Ack(Box<Signed<Commitment>>),
    Flush,
    /// Any other entry, or an event with a note or a long support.
    Whole(Box<Entry>),
}

/// An event whose shape has one of the kinds of event.
#[derive(Clone, Debug)]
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
        Some(self.row(position)?.clone().into_record(&self.bytes))
    }

    pub fn placed(&self, position: Position) -> Option<Placed> {
        self.row(position).map(|&Row { time, step, .. }| Placed { time, step })
    }

    pub fn flushes(&self) -> impl Iterator<Item = Position> {
        self.rows.iter().filter(|row| matches!(row.entry, Kept::Flush)).map(|row| row.position)
    }

    fn row(&self, position: Position) -> Option<&Row> {
        // Outside a snapshot positions are dense, so the first guess is right.
        let guess = usize::try_from(position.checked_sub(self.first_position())?).ok()?;
        let is_it = |row: &&Row| row.position == position;
        let search = || self.rows.get(self.rows.partition_point(|row| row.position < position));
        self.rows.get(guess).filter(is_it).or_else(|| search().filter(is_it))
    }

    /// Appends all its records, each put together where it will stay.
    pub fn append_to(self, records: &mut Vec<Record>) {
        records.reserve(self.rows.len());
        for row in self.rows {
            let Row { position, time, step, entry: Kept::Fields(ref fields) } = row else {
                records.push(row.into_record(&self.bytes));
                continue;
            };
            let entry = Entry::Event { event: fields.without_tuple(), note: None };
            let record = records.push_mut(Record { position, time, step, entry });
            if let Entry::Event { event, .. } = &mut record.entry {
                fields.write_tuple(&self.bytes, &mut event.tuple);
            }
        }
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

impl Row {
    #[inline]
    fn into_record(self, bytes: &[u8]) -> Record {
        let entry = match self.entry {
            Kept::Fields(fields) => Entry::Event { event: fields.event(bytes), note: None },
            Kept::Batch(commitment) => Entry::Batch(commitment),
            Kept::Ack(commitment) => Entry::Ack(commitment),
            Kept::Flush => Entry::Flush,
            Kept::Whole(entry) => *entry,
        };
        Record { position: self.position, time: self.time, step: self.step, entry }
    }
}

impl From<Entry> for Kept {
    fn from(entry: Entry) -> Self {
        match entry {
            Entry::Batch(commitment) => Self::Batch(commitment),
            Entry::Ack(commitment) => Self::Ack(commitment),
            Entry::Flush => Self::Flush,
            other => Self::Whole(Box::new(other)),
        }
    }
}

impl Kept {
    pub fn boxed_bytes(&self) -> usize {
        const WHOLE_BYTES: usize = 384;
        match self {
            Self::Whole(entry) => WHOLE_BYTES + heap_bytes(entry),
            Self::Batch(_) | Self::Ack(_) => size_of::<Signed<Commitment>>(),
            Self::Fields(_) | Self::Flush => 0,
        }
    }

    pub fn opens_step(&self) -> bool {
        match self {
            Self::Fields(fields) => !matches!(fields.shape.kind(), tag::RULE | tag::RESET),
            Self::Batch(_) | Self::Ack(_) | Self::Flush => true,
            Self::Whole(entry) => entry.opens_step(),
        }
    }
}

impl Fields {
    #[inline]
    pub fn event(&self, bytes: &[u8]) -> Event {
        let mut event = self.without_tuple();
        self.write_tuple(bytes, &mut event.tuple);
        event
    }

    #[inline(always)]
    fn write_tuple(&self, bytes: &[u8], tuple: &mut Tuple) {
        let Self { shape, peer, stem, value, .. } = self;
        let part = |range: &Range<u32>| &bytes[range.start as usize..range.end as usize];
        if shape.has(Shape::EMPTY_KEY) {
            tuple.overwrite([], part(value));
        } else if shape.has(Shape::HAS_PEER) {
            tuple.overwrite([&[shape.space()], part(stem), peer], part(value));
        } else {
            tuple.overwrite([&[shape.space()], part(stem)], part(value));
        }
    }

    #[inline(always)]
    fn without_tuple(&self) -> Event {
        let Self { shape, pointers, .. } = self;
        let [_, _, supports @ ..] = *pointers;
        let rule = RuleId((shape.0 >> Shape::RULE_SHIFT) as u16);
        let support = || Support::from_buf_and_len(supports, shape.supports());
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
        Event { tuple: Tuple::EMPTY, present, cause }
    }
}

fn heap_bytes(entry: &Entry) -> usize {
    let Entry::Event { event, note } = entry else { return 0 };
    let note = note.as_ref().map_or(0, |note| note.who.len() + note.why.len());
    let support = match &event.cause {
        Cause::Rule { support, .. } | Cause::Choice { support, .. } => size_of_val(&support[..]),
        _ => 0,
    };
    event.tuple.key().len() + event.tuple.value().len() + support + note
}
