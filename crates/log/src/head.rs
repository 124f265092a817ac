use inquest_roster::{Hash, Position, Statement, Time};
use serde::{Deserialize, Serialize};

use crate::{PageId, PageRef};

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

impl Head {
    /// The head of a log without blocks.
    pub const EMPTY: Self =
        Self { blocks: 0, end: 0, closed: Time(0), root: Hash([0; 32]), events: 0 };

    /// The page at which every descent starts. None if there are no blocks.
    pub fn root_page(&self) -> Option<PageRef> {
        let block = self.blocks.checked_sub(1)?;
        Some(PageRef { id: PageId::new(block, 0), hash: self.root })
    }
}

impl Statement for Head {
    const KIND: &'static str = "head";
}
