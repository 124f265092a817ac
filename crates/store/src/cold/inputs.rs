//! What opens each step of a block, in compressed columns. Cold blocks are kept for weeks, so these
//! bytes must decode in every later release.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use inquest_log::wire::{Input, Put};
use inquest_log::{Commitment, Cursor, Entry, Key, Log, MAX_CONTENT_BYTES, Message, Span};
use inquest_roster::{Hash, Incarnation, NodeId, Signature, Signed, Time, decode, encode};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};

const ZSTD_LEVEL: i32 = 6;

const TAGS: usize = 0;
const TIMES: usize = 1;
const SPACES: usize = 2;
const STEMS: usize = 3;
const NEW_STEMS: usize = 4;
const VALUES: usize = 5;
const SENT_AT: usize = 6;
const FIELDS: usize = 7;
const SIGNATURES: usize = 8;
const OTHER: usize = 9;
const COLUMNS: usize = 10;

/// The low three bits of a tag give the kind of step, and the high two the [form](value) of an event's value.
mod tag {
    pub const KIND: u8 = 7;
    pub const INPUT: u8 = 0;
    pub const CHOICE: u8 = 1;
    pub const RECEIVE: u8 = 2;
    pub const BATCH: u8 = 3;
    pub const ACK: u8 = 4;
    pub const FLUSH: u8 = 5;
    pub const OTHER: u8 = 6;
    pub const NEW_TIME: u8 = 8;
    pub const PRESENT: u8 = 16;
    pub const NOTE: u8 = 32;
    pub const SENT: u8 = 16;
    pub const RECEIVED: u8 = 32;
}

mod value {
    pub const FORM: u8 = 192;
    pub const EMPTY: u8 = 0;
    /// As the key's last value, or the one before that.
    pub const LAST: u8 = 64;
    pub const EARLIER: u8 = 128;
    pub const NEW: u8 = 192;
}

/// A choice's grounds are not kept, since the engine finds them again.
pub(super) type Opener = (Time, Entry);

/// What the span has had so far. Encoding a block changes it just as decoding does.
#[derive(Clone, Default)]
pub(super) struct Model {
    /// Keys without their table and peer.
    stems: IndexSet<Key, RandomState>,
    /// The last two of each key, by its stem, space and peer.
    values: HashMap<(u32, u8, u16), [Key; 2]>,
    /// The numbers of each peer's last commitment.
    commitments: HashMap<u16, Numbers>,
    stem: usize,
    time: u64,
    /// Of the batch whose messages these are.
    peer: u16,
    sent_at: u64,
    bytes: usize,
}

type Numbers = [u64; 10];
type Written = [Vec<u8>; COLUMNS];
type Unread<'a> = [Input<'a>; COLUMNS];

/// Those of the log's last block. None if they take more than about `max_bytes` of memory.
pub(super) fn read(log: &Log, mut max_bytes: usize) -> Option<Vec<Opener>> {
    let block = log.block(log.head().blocks.checked_sub(1)?).ok()?;
    let mut openers = Vec::new();
    for record in log.records(block.positions) {
        let record = record.ok()?;
        if record.entry.opens_step() {
            let bytes =
                record.entry.event().map_or(size_of::<Signed<Commitment>>(), Event::logged_bytes);
            max_bytes = max_bytes.checked_sub(size_of::<Opener>() + bytes)?;
            openers.push((record.time, record.entry));
        }
    }
    Some(openers)
}

impl Model {
    /// Roughly the bytes of memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes + 64 * self.stems.len() + 128 * self.values.len()
    }

    /// Takes an entry of the snapshot.
    pub fn learn(&mut self, entry: &Entry) {
        let event = entry.event().filter(|_| entry.opens_step());
        if let Some((event, (space, stem, peer))) = event.and_then(|it| Some((it, parts(it)?))) {
            let (stem, _) = self.number(stem);
            self.note_value((stem as u32, space, peer), event.tuple.value());
        }
    }

    /// Steps that no correct node logs may decode as others.
    pub fn encode(&mut self, openers: &[Opener], out: &mut Vec<u8>) -> Option<()> {
        let mut columns = Written::default();
        for (time, entry) in openers {
            let is_new = time.0 != self.time;
            if is_new {
                columns[TIMES].delta(time.0, std::mem::replace(&mut self.time, time.0));
            }
            let tag = match entry {
                Entry::Event { event, note } => {
                    note.iter().for_each(|note| columns[OTHER].sized(&encode(note)));
                    self.put_event(event, &mut columns)? | flag(note.is_some(), tag::NOTE)
                }
                Entry::Batch(signed) => self.put_commitment(tag::BATCH, signed, &mut columns),
                Entry::Ack(signed) => self.put_commitment(tag::ACK, signed, &mut columns),
                Entry::Flush => tag::FLUSH,
                other => {
                    columns[OTHER].sized(&encode(other));
                    tag::OTHER
                }
            };
            columns[TAGS].push(tag | flag(is_new, tag::NEW_TIME));
        }
        let mut zstd = zstd::bulk::Compressor::new(ZSTD_LEVEL).ok()?;
        for column in columns {
            let frame = zstd.compress(&column).ok()?;
            out.varint(column.len() as u64);
            out.sized(if frame.len() < column.len() { &frame } else { &column });
        }
        Some(())
    }

    pub fn decode(&mut self, bytes: &[u8]) -> Option<Vec<Opener>> {
        let (mut input, mut columns) = (Input(bytes), Written::default());
        let mut zstd = zstd::bulk::Decompressor::new().ok()?;
        for column in &mut columns {
            let (length, stored) = (input.number::<usize>()?, input.sized()?);
            *column = match length == stored.len() {
                true => stored.to_vec(),
                false => zstd.decompress(stored, length.min(MAX_CONTENT_BYTES)).ok()?,
            };
        }
        let mut openers = Vec::with_capacity(columns[TAGS].len());
        let columns = &mut columns.each_ref().map(|column| Input(column));
        while let Some(tag) = columns[TAGS].byte() {
            if tag & tag::NEW_TIME != 0 {
                self.time = columns[TIMES].delta(self.time)?;
            }
            let entry = match tag & tag::KIND {
                tag::BATCH => Entry::Batch(self.commitment(tag, columns)?),
                tag::ACK => Entry::Ack(self.commitment(tag, columns)?),
                tag::FLUSH => Entry::Flush,
                tag::OTHER => decode(columns[OTHER].sized()?).ok()?,
                _ if tag & tag::NOTE == 0 => {
                    Entry::Event { event: self.event(tag, columns)?, note: None }
                }
                _ => {
                    let note = Some(decode(columns[OTHER].sized()?).ok()?);
                    Entry::Event { event: self.event(tag, columns)?, note }
                }
            };
            openers.push((Time(self.time), entry));
        }
        hash_batches(&mut openers);
        Some(openers)
    }

    fn put_event(&mut self, event: &Event, columns: &mut Written) -> Option<u8> {
        let (space, stem, peer) = parts(event)?;
        let kind = match event.cause {
            Cause::Receive { sent_at } => {
                columns[SENT_AT].delta(sent_at, std::mem::replace(&mut self.sent_at, sent_at));
                tag::RECEIVE
            }
            Cause::Choice { .. } => tag::CHOICE,
            _ => tag::INPUT,
        };
        columns[SPACES].push(space);
        let (number, is_new) = self.number(stem);
        if is_new {
            columns[NEW_STEMS].sized(stem);
        }
        let follows = number == std::mem::replace(&mut self.stem, number) + 1;
        columns[STEMS].varint(if is_new {
            0
        } else if follows {
            1
        } else {
            number as u64 + 2
        });
        let form = self.note_value((number as u32, space, peer), event.tuple.value());
        if form == value::NEW {
            columns[VALUES].sized(event.tuple.value());
        }
        Some(kind | form | flag(event.present, tag::PRESENT))
    }

    fn event(&mut self, tag: u8, columns: &mut Unread) -> Option<Event> {
        let space = columns[SPACES].byte()?;
        self.stem = match columns[STEMS].number::<usize>()? {
            0 => self.number(columns[NEW_STEMS].sized()?).0,
            1 => self.stem + 1,
            code => code - 2,
        };
        let mut key = Key::from_slice(&[space]);
        key.extend_from_slice(self.stems.get_index(self.stem)?);
        let (cause, peer) = match tag & tag::KIND {
            tag::RECEIVE => {
                key.extend_from_slice(&self.peer.to_be_bytes());
                self.sent_at = columns[SENT_AT].delta(self.sent_at)?;
                (Cause::Receive { sent_at: self.sent_at }, self.peer)
            }
            tag::CHOICE => (Cause::Choice { rule: RuleId(0), support: Support::new() }, 0),
            _ => (Cause::Input, 0),
        };
        let id = (self.stem as u32, space, peer);
        let tuple = match tag & value::FORM {
            value::EMPTY => Tuple::new(&key, &[]),
            value::NEW => Tuple::new(&key, columns[VALUES].sized()?),
            form => Tuple::new(&key, &self.values.get(&id)?[usize::from(form == value::EARLIER)]),
        };
        self.note_value(id, tuple.value());
        Some(Event { tuple, present: tag & tag::PRESENT != 0, cause })
    }

    /// The number of a stem, and whether it is new.
    fn number(&mut self, stem: &[u8]) -> (usize, bool) {
        if let Some(number) = self.stems.get_index_of(stem) {
            return (number, false);
        }
        self.bytes += stem.len();
        self.stems.insert_full(Key::from_slice(stem))
    }

    /// Gives the value's form.
    fn note_value(&mut self, key: (u32, u8, u16), new: &[u8]) -> u8 {
        if new.is_empty() {
            return value::EMPTY;
        }
        let [last, earlier] = self.values.entry(key).or_default();
        if **last == *new {
            return value::LAST;
        }
        std::mem::swap(last, earlier);
        if **last == *new {
            return value::EARLIER;
        }
        self.bytes = self.bytes + new.len() - last.len();
        *last = Key::from_slice(new);
        value::NEW
    }

    fn put_commitment(
        &mut self,
        kind: u8,
        signed: &Signed<Commitment>,
        columns: &mut Written,
    ) -> u8 {
        let Signed { signer, roster_version, incarnation, body, signature } = signed;
        let Commitment { to, time, position, sent, received } = body;
        let tag = kind | flag(sent.is_some(), tag::SENT) | flag(received.is_some(), tag::RECEIVED);
        let own = [(*roster_version).into(), u64::from_le_bytes(incarnation.0), time.0, *position];
        let span = sent.iter().flat_map(|it| [it.session, it.from, it.until, it.count.into()]);
        let cursor = received.iter().flat_map(|it| [it.session, it.until]);
        let mut numbers = own.into_iter().chain(span).chain(cursor);
        columns[FIELDS].varint(signer.0.into());
        columns[FIELDS].varint(to.0.into());
        self.numbers(signer.0, tag, |guess| {
            numbers.next().inspect(|&it| columns[FIELDS].delta(it, guess))
        });
        columns[SIGNATURES].extend(signature.as_bytes());
        columns[SIGNATURES]
            .extend(sent.iter().filter(|_| kind == tag::ACK).flat_map(|it| it.hash.0));
        tag
    }

    /// A batch still lacks the hash of its messages.
    fn commitment(&mut self, tag: u8, columns: &mut Unread) -> Option<Box<Signed<Commitment>>> {
        let (signer, to) = (NodeId(columns[FIELDS].number()?), NodeId(columns[FIELDS].number()?));
        let [version, incarnation, time, position, session, from, until, count, acked, acked_until] =
            self.numbers(signer.0, tag, |guess| columns[FIELDS].delta(guess))?;
        let signature = Signature::from_bytes(columns[SIGNATURES].take(size_of::<Signature>())?)?;
        let span = Span { session, from, until, count: count as u32, hash: Hash::default() };
        let mut sent = (tag & tag::SENT != 0).then_some(span);
        if let Some(span) = sent.as_mut().filter(|_| tag & tag::KIND == tag::ACK) {
            span.hash = Hash(columns[SIGNATURES].take(size_of::<Hash>())?.try_into().ok()?);
        }
        let received =
            (tag & tag::RECEIVED != 0).then_some(Cursor { session: acked, until: acked_until });
        let body = Commitment { to, time: Time(time), position, sent, received };
        let (roster_version, incarnation) =
            (version as u32, Incarnation(incarnation.to_le_bytes()));
        Some(Box::new(Signed { signer, roster_version, incarnation, body, signature }))
    }

    /// Goes through the numbers that a commitment with this tag has. `actual` is given a guess at each.
    fn numbers(
        &mut self,
        signer: u16,
        tag: u8,
        mut actual: impl FnMut(u64) -> Option<u64>,
    ) -> Option<Numbers> {
        let numbers = self.commitments.entry(signer).or_default();
        let [version, incarnation, time, position, session, from, until, count, acked, acked_until] =
            numbers;
        (*version, *incarnation) = (actual(*version)?, actual(*incarnation)?);
        (*time, *position) = (actual(self.time)?, actual(*position)?);
        if tag & tag::SENT != 0 {
            (*session, *from) = (actual(*session)?, actual(*until)?);
            (*until, *count) = (actual(*position)?, actual(0)?);
        }
        if tag & tag::RECEIVED != 0 {
            (*acked, *acked_until) = (actual(*acked)?, actual(*acked_until)?);
        }
        (self.peer, self.sent_at) = (signer, *until);
        Some(*numbers)
    }
}

/// The space, stem and sender of an event's key.
fn parts(event: &Event) -> Option<(u8, &[u8], u16)> {
    let (&space, rest) = event.tuple.key().split_first()?;
    let Cause::Receive { .. } = event.cause else { return Some((space, rest, 0)) };
    rest.split_last_chunk().map(|(stem, &peer)| (space, stem, u16::from_be_bytes(peer)))
}

fn flag(is_set: bool, bit: u8) -> u8 {
    u8::from(is_set) * bit
}

fn hash_batches(mut openers: &mut [Opener]) {
    let message = |(_, entry): &Opener| match entry.event()? {
        &Event { ref tuple, present, cause: Cause::Receive { sent_at } } => {
            Some(Message { tuple: tuple.clone(), present, sent_at })
        }
        _ => None,
    };
    while let Some((_, entry)) = openers.split_off_first_mut() {
        if let Entry::Batch(batch) = entry
            && let Some(span) = &mut batch.body.sent
        {
            span.hash = Message::hash_all(&Vec::from_iter(openers.iter().map_while(message)));
        }
    }
}

#[cfg(test)]
mod tests;
