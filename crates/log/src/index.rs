//! The last version of every key, in memory, in the shape that merged runs and snapshots need.
//!
//! Blocks that have records are counted from the last snapshot. Block 8 of them carries a merged
//! run over 8, block 64 over 64, and so on. In memory the runs merge as a binary counter carries.

use std::mem::take;
use std::ops::Range;

use inquest_roster::{Position, Time};

use crate::directory::recent::{Gathered, Recent};
use crate::filing::filed;
use crate::header::Digest;
use crate::rows::{Row, Rows};
use crate::tape::Tape;
use crate::{Entry, Log, Read, Record, Unread};

/// A snapshot comes after at most this many blocks with records.
pub(crate) const MAX_AGE: u64 = 4096;
/// A lookup passes at most 7 runs on each of 4 levels, part of a block, and a snapshot.
pub(crate) const MAX_RUNS: usize = 32;

/// Writes what is kept with a live key.
pub(crate) type Payload = fn(&Record, &mut Vec<u8>);

#[derive(Clone, Debug)]
pub(crate) struct Index {
    payload: Payload,
    pub origin: Position,
    /// The end of the last snapshot, or `origin`.
    pub epoch: Position,
    /// The number of blocks with records since `epoch`, and when the first of them closed.
    pub age: u64,
    pub since: Time,
    /// The live keys at `epoch`.
    base: Tape,
    /// Oldest first.
    layers: Vec<Layer>,
    open: Rows,
    pub recent: Recent,
}

#[derive(Clone, Debug)]
struct Layer {
    from: Position,
    blocks: u64,
    rows: Tape,
}

impl Index {
    pub fn new(payload: Payload) -> Self {
        let (base, layers, open, recent) = Default::default();
        Self { payload, origin: 0, epoch: 0, age: 0, since: Time(0), base, layers, open, recent }
    }

    /// The index of `log` at `end`, which is the end of a block. Hands on each record it reads.
    pub fn resume(
        payload: Payload,
        log: &Log,
        end: Position,
        mut each: impl FnMut(Record) -> Read<()>,
    ) -> Read<Self> {
        let mut index = Self::at_snapshot(payload, log, end, usize::MAX, &mut each)?;
        let mut next = index.epoch;
        while next < end {
            let located = log.locate(next)?;
            let block = &located.info;
            for record in log.records(block.positions.clone()) {
                let record = record?;
                index.push(&record);
                each(record)?;
            }
            index.close(block.positions.clone(), block.closed);
            if let Digest::Merged { from, .. } = located.digest {
                index.recent.merged_from(from);
            }
            next = block.positions.end;
        }
        Ok(index)
    }

    /// The index at the last snapshot before `end`, whose records it shows to `each`.
    pub fn at_snapshot(
        payload: Payload,
        log: &Log,
        end: Position,
        max_bytes: usize,
        mut each: impl FnMut(Record) -> Read<()>,
    ) -> Read<Self> {
        let snapshot = log.snapshot_before(end)?;
        let origin = snapshot.block.map_or(snapshot.end, |block| block.origin);
        let mut index = Self { origin, epoch: snapshot.end, ..Self::new(payload) };
        for record in snapshot.records {
            let record = record?;
            index.push(&record);
            if index.open.weight() > max_bytes {
                return Err(Unread::TooLarge);
            }
            each(record)?;
        }
        index.open.sort_by_key();
        index.base = take(&mut index.open).lasts().collect();
        Ok(index)
    }

    /// Call with the first record of each block, before `push`.
    pub fn begin(&mut self, first: &Record) {
        if first.entry == Entry::Lost {
            let (origin, epoch) = (first.position, first.position);
            *self = Self { origin, epoch, ..Self::new(self.payload) };
        }
    }

    pub fn push(&mut self, record: &Record) {
        let mut file = |key: &[u8], live: bool| {
            self.open.push(&filed(key), record.position, live, |out| {
                if live {
                    (self.payload)(record, out);
                }
            });
        };
        if let Some(event) = record.entry.event() {
            file(event.tuple.key(), event.present);
        } else if let Some((key, live)) = record.entry.key() {
            file(&key, live);
        }
    }

    /// Ends a block that has records, and gives its own run.
    pub fn close(&mut self, positions: Range<Position>, closed: Time) -> Rows {
        // The next block is likely to be of the same size, unless this one had a huge step.
        let next =
            Rows::with_capacity(self.open.len().min(1 << 16), self.open.byte_len().min(4 << 20));
        let mut own = std::mem::replace(&mut self.open, next);
        own.sort_by_key();
        let mut gathered = Gathered::new(positions.start);
        own.iter().for_each(|row| gathered.add(row));
        self.recent.push(gathered, positions.end);
        self.add_layer(positions.start, closed, own.lasts().collect());
        own
    }

    /// See [`Packer::forget`](crate::Packer::forget).
    pub fn forget(&mut self, position: Position) {
        for run in self.layers.iter_mut().map(|layer| &mut layer.rows).chain([&mut self.base]) {
            *run = run.iter().filter(|row| row.position != position).collect();
        }
    }

    /// Bytes of memory.
    pub fn weight(&self) -> usize {
        self.base.weight() + self.layers.iter().map(|layer| layer.rows.weight()).sum::<usize>()
    }

    /// The part of that which has come since the last snapshot.
    pub fn weight_since_epoch(&self) -> usize {
        self.weight() - self.base.weight()
    }

    /// The merged run of the block just closed, with the position that it starts from.
    pub fn merged(&self) -> Option<(Position, &Tape)> {
        self.layers.last().filter(|top| top.blocks > 1).map(|top| (top.from, &top.rows))
    }

    pub fn live_at_epoch(&self) -> usize {
        self.base.len()
    }

    /// At least as many rows as the next `close` will merge.
    pub fn rows_to_merge(&self) -> usize {
        let carried = self.age.max(1).trailing_zeros().max((self.age + 1).trailing_zeros());
        let reached = |blocks: &mut u64, layer: &Layer| {
            *blocks += layer.blocks;
            (*blocks <= 1 << carried).then_some(layer.rows.len())
        };
        self.layers.iter().rev().scan(0, reached).sum()
    }

    /// The live keys, and the tombstones since `epoch`.
    pub fn flattened(&self) -> Tape {
        flatten(self.base.clone(), self.layers.clone())
    }

    /// Shows each live key. Right after a snapshot, that takes no copy.
    pub fn each_live(&self, each: impl FnMut(Row)) {
        let merged = (!self.layers.is_empty()).then(|| self.flattened());
        merged.as_ref().unwrap_or(&self.base).iter().filter(|row| row.live).for_each(each);
    }

    /// Starts a new epoch at `end`, and lends the snapshot's run to `read`.
    pub fn snapshot<T>(&mut self, end: Position, read: impl FnOnce(&Tape) -> T) -> T {
        let run = flatten(take(&mut self.base), take(&mut self.layers));
        let result = read(&run);
        self.start_epoch(end, run);
        result
    }

    /// Starts a new epoch at `end`, with what [`Self::flattened`] gave.
    pub fn start_epoch(&mut self, end: Position, run: Tape) {
        self.layers.clear();
        self.recent = Recent::default();
        (self.epoch, self.age, self.base) = (end, 0, run.without_tombstones());
    }

    /// In place of `push` and `close`: takes the last row of each key in a block.
    pub fn add_layer(&mut self, from: Position, closed: Time, rows: Tape) {
        if self.age == 0 {
            self.since = closed;
        }
        self.age += 1;
        self.carry(u64::MAX);
        self.layers.push(Layer { from, blocks: 1, rows });
        self.carry(1 << (self.age.trailing_zeros() / 3 * 3));
    }

    /// Merges layers of equal length, until the newest covers `most` blocks.
    fn carry(&mut self, most: u64) {
        while let [.., older, newer] = &mut self.layers[..]
            && older.blocks == newer.blocks
            && newer.blocks < most
        {
            older.rows = take(&mut older.rows).overlaid(take(&mut newer.rows));
            older.blocks *= 2;
            self.layers.pop();
        }
    }
}

fn flatten(base: Tape, layers: Vec<Layer>) -> Tape {
    let newest_first = layers.into_iter().rev().map(|layer| layer.rows).chain([base]);
    newest_first.reduce(|newer, older| older.overlaid(newer)).unwrap_or_default()
}
