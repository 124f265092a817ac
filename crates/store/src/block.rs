//! The unit that is stored and copied.

use inquest_log::{Block, Head, Opened, Packed};
use inquest_roster::{NodeId, Rosters, Signed};
use serde::{Deserialize, Serialize};

/// The most that a stored block may take.
pub const MAX_BLOCK_BYTES: usize = 1 << 30;

/// A block under its owner's signature. One from a peer means nothing until it is verified.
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

    /// The content, if the pages are exactly those of the label's block. Checks no signature.
    pub fn open(&self) -> Option<Opened> {
        let block = Block { number: self.number(), head: *self.head(), pages: self.pages.clone() };
        block.open().ok().filter(|opened| opened.follows(&self.label.previous))
    }

    /// The content, if `owner` signed for exactly this block.
    pub fn verify(&self, rosters: &Rosters, owner: NodeId) -> Option<Opened> {
        let head = &self.label.head;
        (head.signer == owner && head.verify(rosters).is_ok()).then(|| self.open())?
    }
}
