use inquest_roster::{Hash, Position, Statement, Time};
use serde::{Deserialize, Serialize};

/// A node's commitment to its whole log, up to the end of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub blocks: u64,
    /// The position of the next record.
    pub end: Position,
    /// Every later record is dated after this.
    pub closed: Time,
    /// The hash of the page that lists the peaks of the history tree.
    pub root: Hash,
    /// How many of the records are events. The node's own word.
    pub events: u64,
}

impl Statement for Head {
    const KIND: &'static str = "head";
}
