//! The head of the log, and the list of its closed segments.

use inquest_roster::{Hash, Time, encode};
use serde::{Deserialize, Serialize};

use super::VolumeRef;
use super::tree::{FANOUT, Part, Writer};
use crate::PageRef;

/// The page that a seal names.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Head {
    pub times: Times,
    pub snapshot: Option<PageRef>,
    /// The changes since the snapshot, in the order in which they came.
    pub runs: Vec<PageRef>,
    /// A list of [`Item`]s.
    pub contents: Option<PageRef>,
    /// The latest.
    pub volume: Option<VolumeRef>,
    /// The hash of what the builder knows of each node beside its entries.
    pub accounts: Hash,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Times {
    /// The log says nothing about earlier times.
    pub since: Time,
    /// That of the snapshot. All changes are later.
    pub start: Time,
    /// Set once the open segment is large enough.
    pub end: Option<Time>,
}

/// One closed segment, or several in a row. Lists of them are in the order of time.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Item {
    pub start: Time,
    pub end: Time,
    pub below: Below,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Below {
    Segment {
        snapshot: Option<PageRef>,
        changes: Option<PageRef>,
    },
    /// A list of items of the level below. Segments have level 0.
    List {
        level: u8,
        page: PageRef,
    },
}

/// Moves each full list of one level to a page of its own.
pub(super) fn append(items: &mut Vec<Item>, item: Item, out: &mut Writer) {
    items.push(item);
    while let Some(from) = items.len().checked_sub(FANOUT)
        && items[from].level() == items[items.len() - 1].level()
    {
        let full = items.split_off(from);
        let (level, page) =
            (full[0].level().saturating_add(1), out.put(Part::Contents, &encode(&full)));
        let below = Below::List { level, page };
        items.push(Item { start: full[0].start, end: full[FANOUT - 1].end, below });
    }
}

impl Item {
    fn level(&self) -> u8 {
        match self.below {
            Below::Segment { .. } => 0,
            Below::List { level, .. } => level,
        }
    }
}
