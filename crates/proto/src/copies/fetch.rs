//! Both ends of a [`Fetch`].

use inquest_roster::Rosters;
use inquest_store::{LogStore, SignedBlock};

use super::Fetch;

/// A reply ends with the block that takes it past this size.
const REPLY_BYTES: usize = 1 << 20;
const MAX_REPLY_BLOCKS: usize = 256;

impl Fetch {
    /// What a store has to give.
    pub(super) fn answer(&self, store: &LogStore) -> Vec<SignedBlock> {
        let (mut blocks, mut bytes, mut wanted) = (Vec::new(), 0, self.head);
        while wanted.blocks > self.down_to && bytes < REPLY_BYTES && blocks.len() < MAX_REPLY_BLOCKS
        {
            let Some(block) = store.block_of(&wanted) else { break };
            bytes += block.packed_bytes();
            wanted = block.label.previous;
            blocks.push(block);
        }
        blocks
    }

    /// The label of the last block that a store has before the one that is asked for.
    pub(super) fn next_best(&self, store: &LogStore) -> Option<SignedBlock> {
        let label = store.label(store.last_before(self.head.blocks.checked_sub(1)?)?)?;
        Some(SignedBlock { label, pages: Vec::new() })
    }

    /// The blocks of a reply, up to the first that is not what was asked for or fails `check`.
    pub(crate) fn verified<T>(
        self,
        rosters: &Rosters,
        blocks: Vec<SignedBlock>,
        mut check: impl FnMut(&SignedBlock) -> Option<T>,
    ) -> impl Iterator<Item = (SignedBlock, T)> {
        blocks.into_iter().take(MAX_REPLY_BLOCKS).scan(self.head, move |wanted, block| {
            let head = block.head();
            let asked_for = (head.root, head.blocks) == (wanted.root, wanted.blocks);
            if !asked_for || head.blocks <= self.down_to || !block.is_signed_by(rosters, self.owner)
            {
                return None;
            }
            *wanted = block.label.previous;
            check(&block).map(|content| (block, content))
        })
    }
}
