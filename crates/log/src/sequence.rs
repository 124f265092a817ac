//! The sequence of a [filed](crate::filed) block: for each position its date, its step, and the number of the leaf
//! that has its record. The few records without a key are in the sequence itself.

use inquest_roster::{Position, Time, encode};

use crate::codec::decode_other;
use crate::page::Kind;
use crate::tree::{Extent, Rises, Separator, Top};
use crate::wire::{Input, Put, unzigzag, zigzag};
use crate::writer::{PageWriter, TreeWriter};
use crate::{Entry, Record};

/// In place of a leaf's number, for a record without a key.
pub(crate) const UNFILED: u32 = 0;
pub(crate) const COLUMNS: usize = 3;
/// How many positions we write in a leaf, and how many we read.
const FULL_POSITIONS: usize = 256;
const MAX_POSITIONS: usize = 1024;
const OPENS_STEP: u64 = 1;
const NEW_TIME: u64 = 2;

/// A leaf of the sequence. It has at least one position.
#[derive(Debug)]
pub(crate) struct Sequence {
    pub first: Position,
    /// The step that is open before that.
    open_step: Position,
    slots: Vec<Slot>,
    times: Vec<Time>,
    /// Each with its position.
    unfiled: Vec<(Position, Entry)>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    leaf: u32,
    /// One more than the place in this leaf at which its step opens, or 0.
    step: u16,
    time: u16,
}

/// What the sequence says of one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    pub time: Time,
    pub step: Position,
}

impl Sequence {
    pub fn decode(mut input: Input) -> Option<(Self, Extent)> {
        let (first, time) = (input.varint()?, Time(input.varint()?));
        let open_step = input.delta(first)?;
        let [mut codes, mut times, mut others] = input.columns()?;
        let slots = Vec::with_capacity(codes.0.len().min(FULL_POSITIONS));
        let mut all = Self { first, open_step, slots, times: vec![time], unfiled: Vec::new() };
        let (mut last, mut rises) = (Slot { leaf: UNFILED, step: 0, time: 0 }, Rises::new());
        rises.push((first, time));
        while !codes.is_empty() && all.slots.len() < MAX_POSITIONS {
            let (code, place) = (codes.varint()?, all.slots.len());
            let position = first.checked_add(place as u64 + 1)? - 1;
            last.leaf = unzigzag(code >> 2, last.leaf.into()).try_into().ok()?;
            if code & OPENS_STEP != 0 {
                last.step = place as u16 + 1;
            }
            if code & NEW_TIME != 0 {
                let time = Time(times.delta(all.times[usize::from(last.time)].0)?);
                rises.extend((time > rises[rises.len() - 1].1).then_some((position, time)));
                all.times.push(time);
                last.time += 1;
            }
            if last.leaf == UNFILED {
                let entry = decode_other(others.sized()?)?;
                (entry.key().is_none() && code & OPENS_STEP != 0).then_some(())?;
                all.unfiled.push((position, entry));
            }
            all.slots.push(last);
        }
        (all.slots.first()?.time == 0).then_some(())?;
        let (count, most) = (all.slots.len(), first + all.slots.len() as u64 - 1);
        let first = Separator { position: first, time, step: open_step, ..Separator::default() };
        let extent = Extent::of_chunk(first, most, all.at(most)?.0.step, count, rises);
        [codes, times, others].iter().all(Input::is_empty).then_some((all, extent))
    }

    /// With the number of the leaf that has the record.
    #[inline]
    pub fn at(&self, position: Position) -> Option<(Placed, u32)> {
        let slot = self.slots.get(usize::try_from(position.checked_sub(self.first)?).ok()?)?;
        let step = slot.step.checked_sub(1).map_or(self.open_step, |at| self.first + u64::from(at));
        Some((Placed { time: self.times[usize::from(slot.time)], step }, slot.leaf))
    }

    /// For a position that it has.
    #[inline]
    pub fn opens_step(&self, position: Position) -> bool {
        let place = (position - self.first) as usize;
        usize::from(self.slots[place].step) == place + 1
    }

    /// For a position that it has as [`UNFILED`].
    pub fn unfiled_record(&self, position: Position) -> Record {
        let entry = self.unfiled[self.unfiled.partition_point(|it| it.0 < position)].1.clone();
        let time = self.times[usize::from(self.slots[(position - self.first) as usize].time)];
        Record { position, time, step: position, entry }
    }

    pub fn end(&self) -> Position {
        self.first + self.slots.len() as u64
    }

    /// The first position that is dated after `time`.
    pub fn first_after(&self, time: Time) -> Option<Position> {
        let is_later = |slot: &Slot| self.times[usize::from(slot.time)] > time;
        self.slots.iter().position(is_later).map(|place| self.first + place as u64)
    }

    pub fn flushes(&self) -> impl Iterator<Item = Position> {
        self.unfiled.iter().filter(|it| matches!(it.1, Entry::Flush)).map(|it| it.0)
    }

    pub fn weight(&self) -> usize {
        self.slots.capacity() * size_of::<Slot>()
            + size_of_val(&self.times[..])
            + size_of_val(&self.unfiled[..])
    }
}

/// The sequence of a block's `records`, of which there is at least one. They lie in those `leaves`.
pub(crate) fn write(records: &[Record], leaves: &[u32], out: &mut PageWriter) -> Top {
    let (mut tree, mut content) = (TreeWriter::default(), Vec::new());
    let (mut columns, mut step) = (<[Vec<u8>; COLUMNS]>::default(), records[0].position);
    for (records, leaves) in records.chunks(FULL_POSITIONS).zip(leaves.chunks(FULL_POSITIONS)) {
        let ([codes, times, others], first) =
            (&mut columns, Separator::of_record(&records[0], step));
        let (mut last_leaf, mut time) = (UNFILED, first.time);
        for (record, &leaf) in records.iter().zip(leaves) {
            let mut code = zigzag(leaf.into(), last_leaf.into()) << 2;
            code |= if record.entry.opens_step() { OPENS_STEP } else { 0 };
            if record.time != time {
                code |= NEW_TIME;
                times.delta(record.time.0, time.0);
            }
            if leaf == UNFILED {
                others.sized(&encode(&record.entry));
            }
            codes.varint(code);
            (last_leaf, time, step) = (leaf, record.time, record.step);
        }
        content.clear();
        content.push(Kind::Sequence as u8);
        content.varint(first.position);
        content.varint(first.time.0);
        content.delta(first.step, first.position);
        for column in &mut columns {
            content.sized(column);
            column.clear();
        }
        tree.push(first, 0, &content, out);
    }
    tree.finish(out).expect("the block has a record")
}
