//! Records one by one as compact bytes: the form that they have in memory and in the journal.

use std::cmp::Ordering;

use inquest_roster::{Position, Time, decode, encode};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};

use crate::wire::{Input, Put};
use crate::{Damaged, Entry, Record};

/// Records for the journal, uncompressed.
pub fn encode_records(records: &[Record]) -> Vec<u8> {
    let mut out = Vec::with_capacity(records.len() * 48);
    let mut previous = 0;
    for record in records {
        out.delta(record.position, previous);
        out.sized(record.entry.event().map_or(&[], |event| event.tuple.key()));
        put_body(record, &mut out);
        previous = record.position;
    }
    out
}

/// The inverse of [`encode_records`].
pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>, Damaged> {
    let (mut input, mut records) = (Input(bytes), Vec::<Record>::new());
    while !input.is_empty() {
        let previous = records.last().map_or(0, |record| record.position);
        let (position, key) = input.delta(previous).zip(input.sized()).ok_or(Damaged)?;
        records.push(read_body(position, key, &mut input).ok_or(Damaged)?);
    }
    Ok(records)
}

/// A list of keys with positions, each perhaps with a payload, in two allocations.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rows {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    position: Position,
    start: usize,
    length: u32,
    key_length: u16,
    live: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    pub position: Position,
    pub live: bool,
    /// The key, then the payload.
    bytes: &'a [u8],
}

impl<'a> Row<'a> {
    pub fn payload(&self) -> &'a [u8] {
        &self.bytes[self.key.len()..]
    }

    /// The record's time, if the payload came from [`put_body`].
    pub fn time(&self) -> Time {
        Time(Input(&self.payload()[1..]).varint().expect("we wrote this row"))
    }

    /// The record, if the payload came from [`put_body`].
    pub fn record(&self) -> Record {
        read_body(self.position, self.key, &mut Input(self.payload())).expect("we wrote this row")
    }
}

impl Rows {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), slots: Vec::with_capacity(rows) }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn weight(&self) -> usize {
        self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>()
    }

    pub fn byte_len(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn at(&self, index: usize) -> Row<'_> {
        self.row(&self.slots[index])
    }

    pub fn get(&self, index: usize) -> Option<Row<'_>> {
        self.slots.get(index).map(|slot| self.row(slot))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Row<'_>> + Clone {
        self.slots.iter().map(|slot| self.row(slot))
    }

    pub fn live_by_position(&self) -> impl Iterator<Item = Row<'_>> {
        let mut live: Vec<Slot> = self.slots.iter().filter(|slot| slot.live).copied().collect();
        live.sort_unstable_by_key(|slot| slot.position);
        live.into_iter().map(|slot| self.row(&slot))
    }

    /// How many rows at the front satisfy `test`, which the later ones all fail.
    pub fn partition_point(&self, test: impl Fn(Row) -> bool) -> usize {
        self.slots.partition_point(|slot| test(self.row(slot)))
    }

    /// Keys are at most 65,535 bytes long, as in a tuple.
    #[inline]
    pub fn push(
        &mut self,
        key: &[u8],
        position: Position,
        live: bool,
        payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        payload(&mut self.bytes);
        let (length, key_length) = ((self.bytes.len() - start) as u32, key.len() as u16);
        self.slots.push(Slot { position, start, length, key_length, live });
    }

    #[inline]
    pub fn push_row(&mut self, row: Row) {
        let Row { key, position, live, bytes } = row;
        let (length, key_length) = (bytes.len() as u32, key.len() as u16);
        self.slots.push(Slot { position, start: self.bytes.len(), length, key_length, live });
        self.bytes.extend_from_slice(bytes);
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.slots.shrink_to_fit();
    }

    /// Sorts by key, keeping the order of the rows of one key.
    pub fn sort_by_key(&mut self) {
        // Integers sort several times faster than slices: 12 bytes of key, then the row's index.
        let mut order: Vec<u128> = (self.iter().zip(0u32..))
            .map(|(row, index)| leading_bytes(row.key) >> 32 << 32 | u128::from(index))
            .collect();
        order.sort_unstable();
        let slot = |entry: &u128| self.slots[*entry as u32 as usize];
        for tied in order.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|tied| tied.len() > 1) {
            tied.sort_by_key(|entry| self.row(&slot(entry)).key);
        }
        self.slots = order.iter().map(slot).collect();
    }

    /// The last row of each key, from rows sorted by key.
    pub fn last_of_each_key(&self) -> Self {
        let mut last = Self::with_capacity(self.len(), self.bytes.len());
        for same in self.slots.chunk_by(|a, b| self.row(a).key == self.row(b).key) {
            last.push_row(self.row(&same[same.len() - 1]));
        }
        last
    }

    /// Merges two lists that are sorted by key. Where both have a key, `newer` wins.
    pub fn overlaid(&self, newer: &Self) -> Self {
        let bytes = self.bytes.len() + newer.bytes.len();
        let mut merged = Self::with_capacity(self.len() + newer.len(), bytes);
        let (mut old_index, mut new_index) = (0, 0);
        while let (Some(old), Some(new)) = (self.get(old_index), newer.get(new_index)) {
            let order = old.key.cmp(new.key);
            merged.push_row(if order == Ordering::Less { old } else { new });
            old_index += usize::from(order.is_le());
            new_index += usize::from(order.is_ge());
        }
        let rest = self.iter().skip(old_index).chain(newer.iter().skip(new_index));
        rest.for_each(|row| merged.push_row(row));
        merged.shrink_to_fit();
        merged
    }

    #[inline]
    fn row(&self, slot: &Slot) -> Row<'_> {
        let bytes = &self.bytes[slot.start..][..slot.length as usize];
        let key = &bytes[..usize::from(slot.key_length)];
        Row { key, position: slot.position, live: slot.live, bytes }
    }
}

/// The first 16 bytes as a big-endian number, padded with zeros.
#[inline]
fn leading_bytes(key: &[u8]) -> u128 {
    let mut padded = [0; 16];
    let length = key.len().min(16);
    padded[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(padded)
}

/// The low three bits of a record's tag give its kind, and the others are flags.
pub(crate) mod tag {
    pub const KIND: u8 = 7;
    pub const INPUT: u8 = 0;
    pub const CHOICE: u8 = 1;
    pub const RECEIVE: u8 = 2;
    pub const RESET: u8 = 3;
    pub const RULE: u8 = 4;
    pub const NO_EVENT: u8 = 5;
    pub const PRESENT: u8 = 8;
    pub const REPLACES: u8 = 16;
    pub const NOTE: u8 = 32;
}

pub(crate) fn tag_of(entry: &Entry) -> u8 {
    let Entry::Event { event, note } = entry else { return tag::NO_EVENT };
    let kind = match event.cause {
        Cause::Input => tag::INPUT,
        Cause::Choice { .. } => tag::CHOICE,
        Cause::Receive { .. } => tag::RECEIVE,
        Cause::Reset { .. } => tag::RESET,
        Cause::Rule { replaces: None, .. } => tag::RULE,
        Cause::Rule { replaces: Some(_), .. } => tag::RULE | tag::REPLACES,
    };
    kind | (u8::from(event.present) * tag::PRESENT) | (u8::from(note.is_some()) * tag::NOTE)
}

/// Everything but the record's position and its tuple's key.
pub(crate) fn put_body(record: &Record, out: &mut Vec<u8>) {
    let at = record.position;
    out.push(tag_of(&record.entry));
    out.varint(record.time.0);
    out.delta(record.step, at);
    let Entry::Event { event, note } = &record.entry else {
        return out.sized(&encode(&record.entry));
    };
    out.sized(event.tuple.value());
    match &event.cause {
        Cause::Input => {}
        Cause::Choice { rule, support } => put_grounds(*rule, support, at, out),
        Cause::Receive { sent_at } => out.varint(*sent_at),
        Cause::Reset { reset } => out.delta(*reset, at),
        Cause::Rule { rule, trigger, support, replaces } => {
            put_grounds(*rule, support, at, out);
            out.delta(*trigger, at);
            replaces.iter().for_each(|&replaced| out.delta(replaced, at));
        }
    }
    note.iter().for_each(|note| out.sized(&encode(note)));
}

fn put_grounds(rule: RuleId, support: &Support, at: Position, out: &mut Vec<u8>) {
    out.varint(rule.0.into());
    out.varint(support.len() as u64);
    support.iter().for_each(|&cause| out.delta(cause, at));
}

pub(crate) fn read_body(position: Position, key: &[u8], input: &mut Input) -> Option<Record> {
    let (tag, time, step) = (input.byte()?, Time(input.varint()?), input.delta(position)?);
    if tag == tag::NO_EVENT {
        return Some(Record { position, time, step, entry: decode_other(input.sized()?)? });
    }
    let tuple = Tuple::new(key, input.sized()?);
    let cause = match tag & tag::KIND {
        tag::INPUT => Cause::Input,
        tag::CHOICE => {
            let (rule, support) = read_grounds(position, input)?;
            Cause::Choice { rule, support }
        }
        tag::RECEIVE => Cause::Receive { sent_at: input.varint()? },
        tag::RESET => Cause::Reset { reset: input.delta(position)? },
        tag::RULE => {
            let (rule, support) = read_grounds(position, input)?;
            let trigger = input.delta(position)?;
            let replaces =
                if tag & tag::REPLACES != 0 { Some(input.delta(position)?) } else { None };
            Cause::Rule { rule, trigger, support, replaces }
        }
        _ => return None,
    };
    let note = if tag & tag::NOTE != 0 { Some(decode(input.sized()?).ok()?) } else { None };
    let event = Event { tuple, present: tag & tag::PRESENT != 0, cause };
    Some(Record { position, time, step, entry: Entry::Event { event, note } })
}

/// An entry that is not an event.
pub(crate) fn decode_other(bytes: &[u8]) -> Option<Entry> {
    decode(bytes).ok().filter(|entry: &Entry| entry.event().is_none())
}

fn read_grounds(at: Position, input: &mut Input) -> Option<(RuleId, Support)> {
    let (rule, mut support) = (RuleId(input.number()?), Support::new());
    for _ in 0..input.varint()? {
        support.push(input.delta(at)?);
    }
    Some((rule, support))
}
