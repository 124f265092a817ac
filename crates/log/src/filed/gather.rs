//! Finds the records of a filed block in order of position, once all its leaves are in memory.
//!
//! Neighbours in time lie in leaves all over the block, so the cost is that of cache misses.

use std::hint::black_box;
use std::ops::Range;

use inquest_roster::Position;

use super::Filed;
use super::reader::MISPLACED;
use crate::Read;
use crate::sequence::Sequence;
use crate::tree::Separator;

pub(crate) struct Gather<'a> {
    leaves: &'a [(Filed, Option<Separator>)],
    start: Position,
    /// For each position from `start` on, a guess at its row in its leaf.
    rows: Vec<u8>,
}

impl<'a> Gather<'a> {
    pub fn new(leaves: &'a [(Filed, Option<Separator>)], start: Position) -> Self {
        // Few records have no key, and so no row.
        let mut rows = vec![0; 2 * leaves.iter().map(|(leaf, _)| leaf.rows.len()).sum::<usize>()];
        for (leaf, _) in leaves {
            for (position, row) in leaf.rows.positions().zip(0..=u8::MAX) {
                if let Some(place) = rows.get_mut(position.wrapping_sub(start) as usize) {
                    *place = row;
                }
            }
        }
        Self { leaves, start, rows }
    }

    /// Brings these records into the processor's cache. Nothing here waits for another's miss.
    pub fn prefetch(&self, sequence: &Sequence, positions: Range<Position>) {
        let guesses = positions.filter_map(|position| {
            let number = sequence.at(position)?.1.checked_sub(1)?;
            Some((&self.leaves.get(number as usize)?.0, self.guess(position)))
        });
        black_box(guesses.clone().fold(0, |sum, (leaf, row)| sum ^ leaf.touch_fields(row)));
        black_box(guesses.fold(0, |sum, (leaf, row)| sum ^ leaf.touch_bytes(row)));
    }

    /// The leaf and row of the record at one of the sequence's positions. None if it is not filed.
    #[inline]
    pub fn find(&self, sequence: &Sequence, position: Position) -> Read<Option<(&Filed, usize)>> {
        let Some((placed, number @ 1..)) = sequence.at(position) else { return Ok(None) };
        let ((leaf, _), guess) =
            (self.leaves.get(number as usize - 1).ok_or(MISPLACED)?, self.guess(position));
        let is_right = leaf.rows.position(guess) == Some(position)
            && leaf.placed(guess) == (placed, sequence.opens_step(position));
        Ok(Some((leaf, if is_right { guess } else { sequence.place_in(leaf, position)? })))
    }

    #[inline]
    fn guess(&self, position: Position) -> usize {
        self.rows.get(position.wrapping_sub(self.start) as usize).map_or(0, |&row| row.into())
    }
}
