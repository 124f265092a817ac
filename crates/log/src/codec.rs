//! Records one by one as compact bytes: the form that they have in memory and in the journal.

use inquest_roster::{Position, Time, decode, encode};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};

use crate::wire::{Input, Put};
use crate::{Damaged, Entry, Record};

/// Records as the journal holds them, uncompressed.
#[derive(Clone, Debug, Default)]
pub struct Encoded {
    bytes: Vec<u8>,
    previous: Position,
    records: usize,
}

impl Encoded {
    pub fn push(&mut self, record: &Record) {
        self.bytes.delta(record.position, self.previous);
        self.bytes.sized(record.entry.event().map_or(&[], |event| event.tuple.key()));
        put_body(record, &mut self.bytes);
        (self.previous, self.records) = (record.position, self.records + 1);
    }

    pub fn extend(&mut self, later: &Self) {
        let mut rest = Input(&later.bytes);
        if let Some(first) = rest.delta(0) {
            self.bytes.delta(first, self.previous);
            self.bytes.extend_from_slice(rest.0);
            (self.previous, self.records) = (later.previous, self.records + later.records);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Record> {
        records_in(&self.bytes).map(|record| record.expect("we wrote this record"))
    }

    /// The number of records.
    pub fn len(&self) -> usize {
        self.records
    }

    pub fn is_empty(&self) -> bool {
        self.records == 0
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Also gives back the memory that one huge step took.
    pub fn clear(&mut self) {
        const KEPT_BYTES: usize = 1 << 20;
        let kept = (3 * self.bytes.len()).clamp(KEPT_BYTES, 4 * KEPT_BYTES);
        self.bytes.clear();
        self.bytes.shrink_to(kept);
        (self.previous, self.records) = (0, 0);
    }
}

pub fn encode_records(records: &[Record]) -> Vec<u8> {
    let mut encoded = Encoded::default();
    records.iter().for_each(|record| encoded.push(record));
    encoded.bytes
}

/// The inverse of [`encode_records`].
pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>, Damaged> {
    records_in(bytes).collect::<Option<_>>().ok_or(Damaged)
}

/// Of no use after the first None.
fn records_in(bytes: &[u8]) -> impl Iterator<Item = Option<Record>> {
    let (mut input, mut position) = (Input(bytes), 0);
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| {
            position = input.delta(position)?;
            read_body(position, input.sized()?, &mut input)
        })
    })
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
