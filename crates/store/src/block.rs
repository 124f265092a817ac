//! The unit that is stored and copied.

use inquest_log::{Block, BlockInfo, Head, Packed, PageSet};
use inquest_roster::{NodeId, Rosters, Signed};
use serde::{Deserialize, Serialize};

/// The most that a stored block may take.
pub const MAX_BLOCK_BYTES: usize = 1 << 30;

/// A block under its owner's signature. One from a peer means nothing until both are checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedBlock {
    pub label: Label,
    pub pages: Vec<Packed>,
}

/// Where a block belongs in its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The head that ends with this block.
    pub head: Signed<Head>,
    /// The head that this block extends.
    pub previous: Head,
}

impl Label {
    pub fn number(&self) -> u64 {
        self.head.body.blocks.saturating_sub(1)
    }
}

impl SignedBlock {
    pub fn number(&self) -> u64 {
        self.label.number()
    }

    pub fn head(&self) -> &Head {
        &self.label.head.body
    }

    pub fn packed_bytes(&self) -> usize {
        self.pages.iter().map(|page| page.bytes.len()).sum()
    }

    pub fn content_bytes(&self) -> usize {
        self.pages.iter().map(Packed::content_bytes).sum()
    }

    pub fn is_signed_by(&self, rosters: &Rosters, owner: NodeId) -> bool {
        self.label.head.signer == owner && self.label.head.verify(rosters).is_ok()
    }

    /// What the header says, if the pages are exactly those of the label's block.
    pub fn outline(&self) -> Option<BlockInfo> {
        self.outline_from(&self.page_set())
    }

    /// As [`SignedBlock::outline`], leaving the [`SignedBlock::page_set`] unpacked.
    pub fn outline_from(&self, pages: &PageSet) -> Option<BlockInfo> {
        let block = Block { number: self.number(), head: *self.head(), pages: self.pages.clone() };
        let outline = block.outline_from(pages).ok();
        outline.filter(|outline| outline.previous == self.label.previous).map(|o| o.info)
    }

    pub fn page_set(&self) -> PageSet {
        self.pages.iter().cloned().collect()
    }
}
