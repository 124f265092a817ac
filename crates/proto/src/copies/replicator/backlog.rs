//! Tells when a node writes faster than its witnesses store.

use std::collections::VecDeque;

use inquest_store::SignedBlock;

use super::Replicator;

/// What a witness stores in a second, at the most.
const MAX_BYTES: usize = 32_000_000;

/// The number and size of each block that too few witnesses hold.
#[derive(Default)]
pub(super) struct Backlog {
    blocks: VecDeque<(u64, usize)>,
    bytes: usize,
    copied_bytes: u64,
}

impl Backlog {
    pub fn add(&mut self, block: &SignedBlock) {
        self.blocks.push_back((block.number(), block.packed_bytes()));
        self.bytes += block.packed_bytes();
    }

    /// Witnesses hold the first `blocks`.
    pub fn release(&mut self, blocks: u64) {
        while let Some((_, bytes)) = self.blocks.pop_front_if(|(number, _)| *number < blocks) {
            self.bytes -= bytes;
            self.copied_bytes += bytes as u64;
        }
    }

    /// How much has been released so far.
    pub fn copied_bytes(&self) -> u64 {
        self.copied_bytes
    }

    pub fn added_bytes(&self) -> u64 {
        self.copied_bytes + self.bytes as u64
    }
}

impl Replicator {
    /// Whether writing less would bring confirmations sooner. In a partition it would not.
    pub(crate) fn outruns_witnesses(&self) -> bool {
        self.backlog.bytes > MAX_BYTES && self.tally(|it| it.counts() || it.lags()) > 0
    }
}
