//! Blocks that only this node has, kept in memory in case its disk damages one.

use std::collections::VecDeque;

use inquest_roster::Time;
use inquest_store::SignedBlock;

use super::Replicator;

/// About a minute of the standard load.
const MAX_RESERVE_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Reserve {
    blocks: VecDeque<SignedBlock>,
    bytes: usize,
    /// The last block that was given up, and when the log's last block had closed at that moment.
    given_up: Option<(u64, Time)>,
}

impl Reserve {
    pub fn keep(&mut self, block: &SignedBlock) {
        if self.bytes + block.packed_bytes() <= MAX_RESERVE_BYTES {
            self.bytes += block.packed_bytes();
            self.blocks.push_back(block.clone());
        }
    }

    /// Witnesses hold the first `blocks`.
    pub fn release(&mut self, blocks: u64) {
        while let Some(block) = self.blocks.pop_front_if(|block| block.number() < blocks) {
            self.bytes -= block.packed_bytes();
        }
    }
}

impl Replicator {
    /// Forgets the blocks in memory, as if there had been no room. For tests, which cannot fill it.
    pub fn drop_reserve(&mut self) {
        self.reserve.release(u64::MAX);
    }

    /// Writes up to this time must not be confirmed: one may be in a block that nobody has.
    pub fn in_doubt_until(&self) -> Option<Time> {
        self.reserve.given_up.map(|(_, closed)| closed)
    }

    /// The first block that a witness must hold. A damaged one that cannot be mended from memory may
    /// be nowhere else, and must not stall the log for good.
    pub(super) fn needed_from(&mut self) -> u64 {
        for block in self.reserve.blocks.iter().rev() {
            if self.store.last_damaged() == Some(block.number())
                && let Err(error) = self.store.fill(std::slice::from_ref(block))
            {
                tracing::error!("{error}");
            }
        }
        let Some(damaged) = self.store.last_damaged() else { return self.base };
        let is_copied = self.copied.as_ref().is_some_and(|it| damaged < it.head.body.blocks);
        let is_news = self.reserve.given_up.is_none_or(|(known, _)| known < damaged);
        if damaged + 1 >= self.first && !is_copied && is_news {
            self.reserve.given_up = Some((damaged, self.head.closed));
        }
        self.base.max(damaged + 1)
    }
}
