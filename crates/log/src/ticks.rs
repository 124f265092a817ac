//! How far a block had got at each of its node's ticks.
//!
//! A commitment says that its signer's log had reached some position by its date, and every account of
//! a link checks two of those. With the ticks in the header, that takes no page of records.
//!
//! Like a separator, a tick is a promise to which each chunk is held when it is read. So a reader of a
//! block with a false tick either finds it malformed, or sees what it would if the records had that date.

use inquest_roster::{Position, Time};
use serde::{Deserialize, Serialize};

use crate::header::Located;
use crate::wire::{Input, Put};
use crate::{Entry, Record};

/// Any later ticks of a block promise nothing.
const MAX_TICKS: usize = 64;
/// A block with no more dates than this lists them all, and any other those of its flushes.
const FEW_DATES: usize = 24;

/// A position, and a time that no record of the block before that position is dated after.
type Tick = (Position, Time);

/// For each tick, what it adds to the position and to the time of the last, or of the block's start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ticks(bytes::Bytes);

/// The ticks of a block whose place in its log is known.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dates {
    start: Tick,
    ticks: Ticks,
}

/// Follows the records of an open block.
#[derive(Clone, Debug, Default)]
pub(crate) struct TickWriter {
    /// Each with whether it has a flush.
    ticks: Vec<(Tick, bool)>,
}

impl Located {
    pub fn dates(&self) -> Dates {
        let ticks = self.supplement.as_ref().map(|it| it.ticks.clone()).unwrap_or_default();
        Dates { start: (self.info.positions.start, self.info.opened), ticks }
    }
}

impl Dates {
    /// The latest date that the record at `position`, or an earlier one of the block, may have.
    pub fn latest(&self, position: Position) -> Option<Time> {
        let (mut input, (mut end, mut time)) = (Input(&self.ticks.0), self.start);
        for _ in 0..MAX_TICKS {
            end = end.checked_add(input.varint()?)?;
            time = Time(time.0.checked_add(input.varint()?)?);
            if position < end {
                return Some(time);
            }
        }
        None
    }
}

impl TickWriter {
    #[inline]
    pub fn push(&mut self, record: &Record) {
        let (end, is_flush) = (record.position + 1, matches!(record.entry, Entry::Flush));
        match self.ticks.last_mut() {
            Some((last, has_flush)) if record.time <= last.1 => {
                (last.0, *has_flush) = (end, *has_flush || is_flush);
            }
            _ => self.ticks.push(((end, record.time), is_flush)),
        }
    }

    /// Ends the block, given its first position and when it opened.
    pub fn close(&mut self, mut last: Tick) -> Ticks {
        let (are_few, mut bytes) = (self.ticks.len() <= FEW_DATES, Vec::new());
        let listed = self.ticks.drain(..).filter(|&(_, has_flush)| has_flush || are_few);
        for ((end, time), _) in listed.take(MAX_TICKS) {
            bytes.varint(end - last.0);
            bytes.varint(time.0.saturating_sub(last.1.0));
            last = (end, time.max(last.1));
        }
        Ticks(bytes.into())
    }
}
