//! Blocks whose records are *filed*: they lie in the leaves of the block's own run, in order of key.
//!
//! A question is about one prefix or one job, whose records are spread over the whole block if they lie by
//! position. Filed, they share a leaf, and the lookup that finds a record has read it too. The block's
//! [sequence](crate::sequence) says which leaf has the record at each position.
//!
//! Each record that has a position is in the run, so none can be hidden there. But a liar's leaf can have a
//! *stray* record, whose position the sequence gives to another. The block is then malformed. So every record is
//! read through the sequence, and all reads show one ordinary log, whatever else the leaves have.
//!
//! This module is the leaf. Each record names an earlier one as its *model*, mostly one of the same step, and spells
//! out only what differs. `docs/formats.md` has the bytes.

pub(crate) mod gather;
pub(crate) mod open;
mod read;
pub(crate) mod reader;
mod write;

use std::ops::Range;

use inquest_roster::{Position, Time};

use crate::Entry;
use crate::codec::{tag, tag_of};
use crate::filing::{last_byte, space};

pub(crate) use read::{Filed, entries_of};
pub(crate) use write::rewritten;

/// The most records in a filed block. Reading one in order holds all its leaves in memory.
pub(crate) const MAX_BLOCK_RECORDS: u64 = 1 << 19;
/// The columns of a leaf, those of its entries included.
pub(crate) const COLUMNS: usize = 11;
/// Among the spaces of a filed leaf, if a session starts or ends in it. So a search for that passes over the other
/// commitments. Table 0 has no sends, whose bit this is.
pub(crate) const SESSIONS_BIT: u64 = 1 << 1;
/// The tag of such a record.
const TURNS_SESSION: u8 = tag::NO_EVENT | tag::REPLACES;
const MAX_RECORDS: usize = 128;
/// A leaf takes no more records once its values add up to this.
const FULL_VALUE_BYTES: usize = 64 << 10;

/// The columns that follow those of the entries, in order.
#[derive(Clone, Debug, Default)]
struct Columns<C> {
    forms: C,
    models: C,
    times: C,
    /// Steps, triggers and supports.
    causes: C,
    /// What records replace, and where messages were sent.
    distant: C,
    lengths: C,
    values: C,
    /// Notes, and the entries that are not events.
    others: C,
}

/// A record's *form* is its [tag], with these flags in the bits that the tag can spare.
mod form {
    /// An entry says whether its record is present.
    pub const SAME_TIME: u8 = super::tag::PRESENT;
    pub const SAME_STEP: u8 = 64;
    /// The same rule as its [peer in kind](super::Context::alike), and as many records in its support.
    pub const SAME_RULE: u8 = 128;
}

/// The two lowest bits of a pointer's code. The others are a number.
mod mode {
    pub const FROM_ALIKE: u64 = 0;
    pub const FROM_POSITION: u64 = 1;
    pub const ROW: u64 = 2;
    /// These two have no number.
    pub const TRIGGER: u64 = 3;
    pub const SPELLED_OUT: u64 = 7;
}

/// All of a record but its entry in the run.
#[derive(Clone, Debug, Default)]
struct Fields {
    tag: u8,
    space: u8,
    rule: u16,
    time: Time,
    step: Position,
    /// A receive has the position of its send here.
    trigger: Position,
    replaces: Position,
    /// In [`Context::supports`].
    support: Range<u32>,
    /// In [`Context::bytes`].
    value: Range<u32>,
    other: Range<u32>,
}

/// What the writer and the reader of a leaf keep in step.
#[derive(Clone, Debug)]
struct Context {
    /// A blank, and then the records so far.
    seen: Vec<Fields>,
    supports: Vec<Position>,
    bytes: Vec<u8>,
    value_bytes: usize,
    /// The last record in each space, and how far back the last model was that had to be named.
    siblings: [u8; 256],
    distance: usize,
    /// The last `sent_at` of each peer, by the lowest bits of its number.
    sent: [Position; 64],
}

impl Context {
    fn new(records: usize) -> Self {
        let mut seen = Vec::with_capacity(records + 1);
        seen.push(Fields::default());
        Self {
            seen,
            supports: Vec::with_capacity(2 * records),
            bytes: Vec::with_capacity(8 * records),
            value_bytes: 0,
            siblings: [0; 256],
            distance: 1,
            sent: [0; 64],
        }
    }

    /// The last record in the space of a filed key, or the blank.
    #[inline]
    fn sibling(&self, key: &[u8]) -> (u8, usize) {
        let space = space(key).unwrap_or(0);
        (space, self.siblings[usize::from(space)].into())
    }

    /// What a record's rule and pointers are coded against: its model if that is in the same space.
    #[inline]
    fn alike(&self, (space, sibling): (u8, usize), model: usize) -> Fields {
        self.seen[if self.seen[model].space == space { model } else { sibling }].clone()
    }

    #[inline]
    fn cited(&self, alike: &Fields, slot: usize) -> Position {
        part(&self.supports, &alike.support).get(slot).copied().unwrap_or(0)
    }

    #[inline]
    fn last_sent(&mut self, key: &[u8]) -> &mut Position {
        &mut self.sent[usize::from(last_byte(key)) % 64]
    }

    fn sessions_bit(&self) -> u64 {
        if self.seen.iter().any(|it| it.tag == TURNS_SESSION) { SESSIONS_BIT } else { 0 }
    }

    fn keep(&mut self, bytes: &[u8]) -> Range<u32> {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len() as u32
    }

    #[inline]
    fn remember(&mut self, fields: Fields) {
        self.value_bytes += fields.value.len();
        self.siblings[usize::from(fields.space)] = self.seen.len() as u8;
        self.seen.push(fields);
    }
}

#[inline]
fn part<'a, T>(all: &'a [T], range: &Range<u32>) -> &'a [T] {
    &all[range.start as usize..range.end as usize]
}

/// The tag of a filed record, without the bit that its entry has.
#[inline]
fn filed_tag(entry: &Entry) -> u8 {
    match entry {
        Entry::Reset { .. } => TURNS_SESSION,
        Entry::Batch(it) if it.body.sent.is_some_and(|it| it.from == it.session) => TURNS_SESSION,
        _ => tag_of(entry) & !tag::PRESENT,
    }
}

#[inline]
fn opens_step(tag: u8) -> bool {
    !matches!(tag & tag::KIND, tag::RULE | tag::RESET)
}
