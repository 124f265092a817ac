//! The whole fleet's inputs and resets over a period, as each node has noted its own.

mod by_node;
mod chains;
mod fetch;
mod filed;
mod flat;
mod index;
mod own;
mod pairs;
mod relay;
mod selection;
mod unreturned;

use inquest_log::Unread;
pub use inquest_log::notes::Note;
pub use inquest_log::notes::fleet::Lookup;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;
use serde::{Deserialize, Serialize};

pub use self::by_node::ByNode;
pub use self::chains::{Chain, Chains, Span};
pub use self::fetch::{NotesReply, NotesRequest, Wanted};
pub use self::filed::{Either, FleetFetch, FleetPages, Guesses, Reading, Sought, Source};
pub(crate) use self::flat::Flat;
pub use self::index::mirror_image;
pub use self::own::{in_own_pages, misnoted, omits_receiver};
pub use self::relay::{LeftOut, Received};

/// It costs each change after `from` and up to `to`, and one for each key before that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NotesQuery {
    /// Of input tables. Values are left aside, and an address stands for every prefix that covers it.
    pub keys: Vec<Pattern>,
    /// Removals and resets up to this time are left out.
    pub since: Time,
    pub from: Time,
    pub to: Time,
}

/// Each note is its node's own word.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FleetNotes {
    /// By node and position: the last note of each key that stands at `from`, or was removed after
    /// `since`, and each reset after `since` of a session that has not been opened again by `from`.
    pub earlier: ByNode,
    /// All after `from` and up to `to`, by time, node and position.
    pub changes: Vec<Noted>,
    /// By node: whose notes are missing, or end early.
    pub unknown: Vec<(NodeId, Unknown)>,
    /// Set if some log was not searched for removals and resets up to this time.
    pub unsearched: Option<Time>,
    /// Whether they are compared with records only where a log on the trail contradicts them. It takes the
    /// notaries' log: before that, a liar could name some notes in its row and others in its headers.
    pub is_own_word: bool,
    /// For each node whose records have taken the place of its notes, a position at which they differ.
    pub misnoted: Vec<(NodeId, Position)>,
    index: index::Index,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Noted {
    pub node: NodeId,
    /// Of the record in that node's log.
    pub position: Position,
    pub time: Time,
    pub what: Note,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unknown {
    /// Its log is sealed only up to `end`. Its notes are listed as far as that, unless it is
    /// before both `since` and the lookback.
    Unsealed {
        end: Time,
    },
    /// Its log has lost a part of the period.
    Lost,
    Unread(Unread),
}

impl NotesQuery {
    /// The same, of a log that ends at `end`.
    pub fn until(&self, end: Time) -> Self {
        let [since, from, to] = [self.since, self.from, self.to].map(|time| time.min(end));
        Self { keys: self.keys.clone(), since, from, to }
    }

    /// Without values and addresses.
    pub fn plain_keys(&self) -> impl Iterator<Item = Pattern> {
        self.keys.iter().flat_map(|keys| keys.keys_only().covering())
    }
}
