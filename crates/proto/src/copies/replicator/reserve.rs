//! Blocks that only this node has, kept in memory in case its disk damages one.

use std::collections::VecDeque;

use inquest_store::SignedBlock;

use super::Replicator;
use crate::Tuning;

pub(super) struct Reserve {
    blocks: VecDeque<SignedBlock>,
    bytes: usize,
    max_bytes: usize,
}

impl Default for Reserve {
    fn default() -> Self {
        Self { blocks: VecDeque::new(), bytes: 0, max_bytes: Tuning::default().reserve_bytes }
    }
}

impl Reserve {
    pub fn keep(&mut self, block: &SignedBlock) {
        if self.bytes + block.packed_bytes() <= self.max_bytes {
            self.bytes += block.packed_bytes();
            self.blocks.push_back(block.clone());
        }
    }

    fn has(&self, number: u64) -> bool {
        self.blocks.iter().any(|block| block.number() == number)
    }

    /// Witnesses hold the first `blocks`.
    pub fn release(&mut self, blocks: u64) {
        while let Some(block) = self.blocks.pop_front_if(|block| block.number() < blocks) {
            self.bytes -= block.packed_bytes();
        }
    }
}

impl Replicator {
    /// Forgets the blocks in memory, and keeps at most this much from now on.
    pub fn reset_reserve(&mut self, max_bytes: usize) {
        self.reserve = Reserve { max_bytes, ..Reserve::default() };
    }

    /// A block that the disk has damaged before it was copied, once witnesses are in reach again.
    /// Nothing after it can be rebuilt, so the node must start over from what can.
    pub fn broken_at(&self) -> Option<u64> {
        let copied = self.copied.as_ref().map_or(0, |copied| copied.head.body.blocks);
        let is_uncopied = |&number: &u64| number >= copied.max(self.sealed.blocks);
        let is_heard = self
            .candidates
            .iter()
            .any(|candidate| (copied + 1..u64::MAX).contains(&candidate.claimed_from()));
        self.store.last_damaged().filter(|it| is_uncopied(it) && is_heard && !self.reserve.has(*it))
    }

    /// The first block that a witness must hold for its copy to count. Repairs what it can from memory.
    pub(super) fn needed_from(&mut self) -> u64 {
        for block in self.reserve.blocks.iter().rev() {
            if self.store.last_damaged() == Some(block.number())
                && let Err(error) = self.store.fill(std::slice::from_ref(block))
            {
                tracing::error!("{error}");
            }
        }
        self.base
    }
}
