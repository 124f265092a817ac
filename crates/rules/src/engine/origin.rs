//! The rule and support of a derived row.
//!
//! ```text
//! cells = head, position, values, room for a support
//! head  = peer, rule, length of the support | its number among the long ones + `LONG`
//! ```

use inquest_roster::Position;

use super::fact::copy;
use super::word::Word;
use crate::RuleId;

/// No row has room for more records than this.
pub(super) const MAX_ROOM: usize = 6;
const LONG: u32 = 1 << 31;

#[derive(Clone, Copy)]
pub(super) struct Origin<'a> {
    pub rule: RuleId,
    pub support: &'a [Position],
}

/// The supports that do not fit in their rows.
#[derive(Default)]
pub(super) struct LongSupports {
    supports: Vec<Box<[Position]>>,
    free: Vec<u32>,
}

impl LongSupports {
    #[inline]
    pub fn read<'a>(&'a self, head: Word, room: &'a [Position]) -> Origin<'a> {
        let support = match head as u32 {
            len @ ..LONG => &room[..len as usize],
            long => &self.supports[(long - LONG) as usize],
        };
        Origin { rule: RuleId((head >> 32) as u16), support }
    }

    /// Keeps the support, and returns the row's head.
    #[inline]
    pub fn write(&mut self, peer: u16, origin: Origin, room: &mut [Position]) -> Word {
        let support = if origin.support.len() <= room.len() {
            copy(room, origin.support);
            origin.support.len() as u32
        } else {
            LONG + self.keep(origin.support)
        };
        Word::from(peer) << 48 | Word::from(origin.rule.0) << 32 | Word::from(support)
    }

    /// For the head of a row that goes. It does nothing for one that is not derived.
    #[inline]
    pub fn forget(&mut self, head: Word) {
        if let Some(number) = (head as u32).checked_sub(LONG) {
            self.supports[number as usize] = Box::default();
            self.free.push(number);
        }
    }

    #[cold]
    fn keep(&mut self, support: &[Position]) -> u32 {
        let number = self.free.pop().unwrap_or_else(|| {
            self.supports.push(Box::default());
            self.supports.len() as u32 - 1
        });
        self.supports[number as usize] = support.into();
        number
    }
}
