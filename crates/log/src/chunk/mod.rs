//! Chunks: the leaves that hold records, in columns.
//!
//! Most of a record repeats an earlier one: a route has the prefix of its advert, and a send the
//! bytes of its route. So each record names an earlier one of the chunk as its *model*, and has a
//! [`Shape`] that says which of its fields are predicted, and how. Only the rest is spelled out.
//! A chunk has few distinct shapes, so a shape costs one byte before compression.

mod decoded;
mod read;
mod write;

use std::mem::take;
use std::ops::Range;

use inquest_roster::{Position, Time};

use crate::Record;
use crate::page::Kind;
use crate::wire::Input;

pub(crate) use decoded::Chunk;
pub(crate) use read::decode;
pub(crate) use write::ChunkWriter;

/// How many records we write in a chunk, and how many we read.
const FULL_RECORDS: usize = 64;
const MAX_RECORDS: usize = 1024;
const MAX_SHAPES: usize = 255;
/// A chunk takes no more records once its tuples add up to this.
const FULL_TUPLE_BYTES: usize = 64 << 10;

/// A record's pointers have slots: trigger, replaces, and the first three of its support.
const SLOTS: usize = 5;
const TRIGGER: usize = 0;
const REPLACES: usize = 1;
const SUPPORT: usize = 2;
const SHORT_SUPPORT: usize = SLOTS - SUPPORT;

/// The content of a chunk after `edit`, if it is a chunk and that changes it.
pub(crate) fn rewritten(content: &[u8], edit: impl FnOnce(&mut Vec<Record>)) -> Option<Vec<u8>> {
    let (&first, rest) = content.split_first()?;
    let kind = [Kind::Records, Kind::Copies].into_iter().find(|&kind| first == kind as u8)?;
    let mut records = Vec::new();
    decode(kind, Input(rest))?.0.append_to(&mut records);
    let mut edited = records.clone();
    edit(&mut edited);
    let mut writer = ChunkWriter::new(kind);
    edited.iter().for_each(|record| writer.push(record, record.step));
    let content = writer.take().map_or_else(|| vec![first], |(_, content)| content.to_vec());
    (edited != records).then_some(content)
}

/// A chunk's columns, in order.
#[derive(Clone, Debug, Default)]
struct Columns<C> {
    shapes: C,
    models: C,
    /// Lengths, and the rarer numbers.
    lengths: C,
    pointers: C,
    new_shapes: C,
    stems: C,
    values: C,
    /// Notes, and the entries that are not events.
    others: C,
}

/// Bits 0 to 5 are the record's tag. Then come the flags below, and three fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Shape(u64);

impl Shape {
    const NEW_TIME: u64 = 1 << 6;
    /// The step is not the one that the records before it give. Only in a snapshot's copies.
    const OWN_STEP: u64 = 1 << 7;
    /// The stem is spelled out, and the model is the record before.
    const NEW_STEM: u64 = 1 << 16;
    /// The model is not as far back as the last one was.
    const NEW_DISTANCE: u64 = 1 << 17;
    const HAS_VALUE: u64 = 1 << 18;
    const HAS_PEER: u64 = 1 << 19;
    const NEW_PEER: u64 = 1 << 20;
    const NEW_VALUE: u64 = 1 << 21;
    /// The support goes on after its slots.
    const LONG_SUPPORT: u64 = 1 << 39;
    /// A receive has no pointers, so this shares a bit with their modes.
    const NEW_SENT_AT: u64 = 1 << 24;
    const EMPTY_KEY: u64 = 1 << 56;

    const SPACE_SHIFT: u32 = 8;
    /// How many slots the support fills.
    const COUNT_SHIFT: u32 = 22;
    const MODES_SHIFT: u32 = 24;
    const RULE_SHIFT: u32 = 40;

    fn has(self, flag: u64) -> bool {
        self.0 & flag != 0
    }

    fn kind(self) -> u8 {
        self.0 as u8 & crate::codec::tag::KIND
    }

    fn supports(self) -> usize {
        (self.0 >> Self::COUNT_SHIFT) as usize & 3
    }

    fn space(self) -> u8 {
        (self.0 >> Self::SPACE_SHIFT) as u8
    }

    fn mode_shift(slot: usize) -> u32 {
        Self::MODES_SHIFT + 3 * slot as u32
    }
}

/// How a pointer is coded. Modes below `CACHED` are the guesses of [`Context::guesses`].
mod mode {
    /// One byte names a place in the cache.
    pub const CACHED: u64 = 5;
    pub const FROM_POSITION: u64 = 6;
    pub const FROM_MODEL: u64 = 7;
}

/// What later records can be predicted from.
#[derive(Clone, Debug, Default)]
struct Seen {
    position: Position,
    space: u8,
    /// The key without its space and peer, and the value, in [`Context::bytes`].
    stem: Range<usize>,
    value: Range<usize>,
    pointers: [Position; SLOTS],
}

/// The state that the writer and the reader of a chunk keep in step.
#[derive(Clone, Debug)]
struct Context {
    /// A blank, and then the events so far.
    seen: Vec<Seen>,
    bytes: Vec<u8>,
    tuple_bytes: usize,
    shapes: Vec<Shape>,
    /// The last event in each space.
    siblings: [u16; 256],
    /// Pointers of the support that were spelled out, by their lowest bits.
    cache: [Position; 64],
    position: Position,
    time: Time,
    step: Position,
    distance: usize,
    peer: [u8; 2],
    sent_at: Position,
}

impl Context {
    fn new() -> Self {
        Self {
            seen: Vec::new(),
            bytes: Vec::new(),
            tuple_bytes: 0,
            shapes: Vec::new(),
            siblings: [0; 256],
            cache: [0; 64],
            position: 0,
            time: Time(0),
            step: 0,
            distance: 1,
            peer: [0; 2],
            sent_at: 0,
        }
    }

    /// Begins a chunk, in the memory of the last.
    fn start(&mut self, position: Position, time: Time, step: Position) {
        let (mut seen, mut bytes, mut shapes) =
            (take(&mut self.seen), take(&mut self.bytes), take(&mut self.shapes));
        seen.clear();
        seen.push(Seen::default());
        bytes.clear();
        bytes.shrink_to(FULL_TUPLE_BYTES);
        shapes.clear();
        *self = Self { seen, bytes, shapes, position, time, step, ..Self::new() };
    }

    #[inline]
    fn guesses(
        &self,
        model: &Seen,
        event: &Seen,
        slot: usize,
    ) -> [Position; mode::CACHED as usize] {
        let sibling = &self.seen[usize::from(self.siblings[usize::from(event.space)])];
        let (previous, trigger) = (event.position.wrapping_sub(1), event.pointers[TRIGGER]);
        [trigger, previous, model.position, model.pointers[slot], sibling.pointers[slot]]
    }

    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    fn remember_pointer(&mut self, slot: usize, pointer: Position) {
        if slot >= SUPPORT {
            self.cache[pointer as usize % 64] = pointer;
        }
    }

    fn remember(&mut self, event: Seen) {
        self.tuple_bytes += event.stem.len() + event.value.len();
        self.siblings[usize::from(event.space)] = self.seen.len() as u16;
        self.seen.push(event);
    }
}
