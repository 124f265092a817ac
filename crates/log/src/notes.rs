//! A node's notes: its inputs, its resets and whom it has sent to, apart from the rest of its log.
//!
//! They are a chain of small pages. A block has one only if a note or the roster version changed,
//! or if it has a snapshot, and every header names the latest. So does the node's row of the seal.
//! Whoever holds the chain therefore learns from the seal alone that nothing has changed.
//!
//! ```text
//! row ─▶ changes ─▶ changes ─▶ checkpoint ─▶ changes ─▶ …      and links that skip 8, 64, … pages
//! ```

mod audit;
mod book;
mod chain;
pub mod fleet;
mod page;
mod proof;
mod shelf;
#[cfg(test)]
mod tests;
mod writer;
mod wrong;

use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{TableId, Tuple};
use serde::{Deserialize, Serialize};

pub use self::audit::NotesAudit;
pub use self::book::{Book, List};
pub use self::chain::{Period, pages_for};
pub use self::page::{Body, NotesPage};
pub use self::proof::{NotesProof, SealedNotes, SealedRow, report_bytes};
pub use self::shelf::NoteShelf;
pub use self::writer::Plan;
pub(crate) use self::writer::Writer;
pub use self::wrong::Misnoted;
use crate::{Key, LinkKey, ResetReason};

/// What one record of a log adds to the notes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Note {
    /// `tuple` is the key alone unless `present`. `before` is what it replaced or removed.
    Input { tuple: Tuple, present: bool, before: Option<Tuple> },
    /// The session from `peer` ended, and took beliefs with it.
    Reset { peer: NodeId, reason: ResetReason },
    /// The first batch from `peer` after such a reset.
    Opened { peer: NodeId },
}

/// A note, with the position and date of its record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dated {
    pub position: Position,
    pub time: Time,
    pub what: Note,
}

/// A set of tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tables(u128);

impl Note {
    /// The key under which the index files its record.
    pub fn key(&self) -> Key {
        match *self {
            Self::Input { ref tuple, .. } => Key::from_slice(tuple.key()),
            Self::Reset { peer, .. } | Self::Opened { peer } => LinkKey::Incoming.of(peer),
        }
    }

    pub fn is_standing_input(&self) -> bool {
        matches!(self, Self::Input { present: true, .. })
    }
}

impl Tables {
    const ALL: Self = Self(u128::MAX);

    #[inline]
    pub fn has(self, table: TableId) -> bool {
        self.0 >> (table.0 % 128) & 1 == 1
    }

    #[inline]
    fn add(&mut self, table: TableId) {
        self.0 |= 1 << (table.0 % 128);
    }

    fn iter(self) -> impl Iterator<Item = TableId> {
        (0..128).map(TableId).filter(move |&table| self.has(table))
    }
}

impl FromIterator<TableId> for Tables {
    fn from_iter<I: IntoIterator<Item = TableId>>(tables: I) -> Self {
        let mut set = Self::default();
        tables.into_iter().for_each(|table| set.add(table));
        set
    }
}
