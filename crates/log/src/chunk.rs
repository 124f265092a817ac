//! Chunks: the leaves that hold records.

use inquest_roster::Position;

use crate::Record;
use crate::page::Kind;
use crate::row::{put_body, read_body};
use crate::tree::{Extent, Separator};
use crate::wire::{Input, Put};

const MAX_RECORDS: usize = 512;
const FULL_BYTES: usize = 16 << 10;

#[derive(Clone, Debug)]
pub(crate) struct ChunkWriter {
    kind: Kind,
    first: Separator,
    count: usize,
    previous: Position,
    bytes: Vec<u8>,
}

impl ChunkWriter {
    pub fn new(kind: Kind) -> Self {
        Self { kind, first: Separator::default(), count: 0, previous: 0, bytes: Vec::new() }
    }

    /// `open_step` is the step of the record before this one.
    pub fn push(&mut self, record: &Record, open_step: Position) {
        if self.count == 0 {
            self.first = Separator::of_record(record, open_step);
            self.previous = 0;
        }
        self.bytes.delta(record.position, self.previous);
        self.bytes.sized(record.entry.event().map_or(&[], |event| event.tuple.key()));
        put_body(record, &mut self.bytes);
        self.previous = record.position;
        self.count += 1;
    }

    pub fn is_full(&self) -> bool {
        self.count >= MAX_RECORDS || self.bytes.len() >= FULL_BYTES
    }

    /// The content of the chunk so far, if there is any.
    pub fn take(&mut self) -> Option<(Separator, Vec<u8>)> {
        let count = std::mem::take(&mut self.count);
        (count > 0).then(|| {
            let mut content = vec![self.kind as u8];
            content.varint(count as u64);
            content.varint(self.first.step);
            content.append(&mut self.bytes);
            (self.first.clone(), content)
        })
    }
}

pub(crate) fn decode(kind: Kind, mut input: Input, mut sink: impl FnMut(Record)) -> Option<Extent> {
    let count = input.number().filter(|count| (1..=MAX_RECORDS).contains(count))?;
    let mut step = input.varint()?;
    let (mut first, mut previous) = (None, 0);
    for _ in 0..count {
        let (position, key) = (input.delta(previous)?, input.sized()?);
        let mut record = read_body(position, key, &mut input)?;
        if key.len() > 65535 || first.is_some() && position <= previous {
            return None;
        }
        first.get_or_insert_with(|| Separator::of_record(&record, step));
        if kind == Kind::Records {
            step = if record.entry.opens_step() { position } else { step };
            record.step = step;
        }
        previous = position;
        sink(record);
    }
    input.is_empty().then_some(Extent::of_chunk(first?, previous, step, count))
}
