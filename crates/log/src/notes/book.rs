//! What a page lists: the changes of its block, or all notes as of its end.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Position, Time};
use inquest_rules::TableId;
use serde::{Deserialize, Serialize};

use super::{Dated, Tables};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// By position.
    pub notes: Vec<Dated>,
    /// By receiver: the message tables in which something may stand for it. It only grows between
    /// checkpoints.
    pub sent: Vec<(NodeId, Tables)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Book {
    /// The tables that are noted. Each has a time, up to which its removals and resets may be missing.
    pub tables: BTreeMap<TableId, Time>,
    /// The last note of each key.
    pub list: List,
}

impl List {
    pub(crate) fn has_sent(&self, peer: NodeId, table: TableId) -> bool {
        let place = self.sent.binary_search_by_key(&peer, |&(peer, _)| peer);
        place.is_ok_and(|at| self.sent[at].1.has(table))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.notes.is_empty() && self.sent.is_empty()
    }

    pub(super) fn is_in_order(&self) -> bool {
        self.notes.is_sorted_by(|a, b| a.position < b.position)
            && self.sent.is_sorted_by(|a, b| a.0 < b.0)
    }
}

/// The note at a position, in a list that is in order.
pub(super) fn at(notes: &[Dated], position: Position) -> Option<&Dated> {
    notes.binary_search_by_key(&position, |note| note.position).ok().map(|at| &notes[at])
}

impl Book {
    /// The last note under a key.
    pub(crate) fn last(&self, key: &[u8]) -> Option<&Dated> {
        self.list.notes.iter().rfind(|note| *note.what.key() == *key)
    }
}
