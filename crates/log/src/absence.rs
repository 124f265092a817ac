//! What an [`Entry::Away`] allows, and what it rules out.

use inquest_roster::Time;

use crate::{Entry, Record};

/// A node dates no commitment more than this many hold times after its last durable record or block.
/// That leaves room for heartbeats that are signed ahead.
pub const MAX_UNLOGGED_HOLDS: u64 = 3;

/// A span in which a node says that it was not running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Absence {
    pub since: Time,
    pub until: Time,
}

/// A log's last two absences, which are all that count for a belief. A correct node needs two if it
/// is stopped again just after its return. With no limit, a liar could keep a belief for ever.
#[derive(Clone, Copy, Debug, Default)]
pub struct Absences([Option<Absence>; 2]);

impl Absence {
    pub fn of(record: &Record) -> Option<Self> {
        let Entry::Away { since } = record.entry else { return None };
        Some(Self { since, until: record.time })
    }

    /// A hold time that had not run out when the node went away starts again at its return.
    pub fn extend(self, expiry: Time, hold_ms: u64) -> Time {
        if self.since <= expiry { expiry.max(self.until.plus_ms(hold_ms)) } else { expiry }
    }

    /// Whether a node that was really away can have given no commitment this date.
    pub fn rules_out(self, date: Time, hold_ms: u64) -> bool {
        date.ms_since(self.since) > hold_ms.saturating_mul(MAX_UNLOGGED_HOLDS) && date < self.until
    }
}

impl Absences {
    pub fn and(self, next: Absence) -> Self {
        Self([self.last(), Some(next)])
    }

    pub fn last(self) -> Option<Absence> {
        self.0[1]
    }

    /// Oldest first.
    pub fn iter(self) -> impl Iterator<Item = Absence> {
        self.0.into_iter().flatten()
    }

    /// The latest time at which beliefs may stand on a commitment of this date.
    pub fn expiry(self, committed: Time, hold_ms: u64) -> Time {
        self.iter().fold(committed.plus_ms(hold_ms), |expiry, it| it.extend(expiry, hold_ms))
    }
}
