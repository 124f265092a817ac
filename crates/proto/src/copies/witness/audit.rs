//! Feeds a copy's blocks to its [`Auditor`], in order, after they have been acknowledged.

use std::collections::VecDeque;

use inquest_log::Opened;
use inquest_roster::NodeId;
use inquest_store::LogStore;

use super::{Scene, intake};
use crate::Auditor;

/// Blocks kept decoded for the auditor. If it falls further behind, it reads them back.
const MAX_DECODED_BLOCKS: usize = 4;
/// How far the owner may get past a gap in the copy before the audit jumps over it.
const MAX_WAIT_BLOCKS: u64 = 256;

pub(super) struct Audit {
    auditor: Auditor,
    next: u64,
    decoded: VecDeque<Opened>,
}

impl Audit {
    /// Starts after `base`, whose snapshot gives the auditor its state.
    pub fn new(owner: NodeId, base: u64) -> Self {
        Self { auditor: Auditor::new(owner), next: after(base), decoded: VecDeque::new() }
    }

    /// `block` is the new tail, perhaps in place of some that were audited.
    pub fn appended(&mut self, block: Opened) {
        self.next = self.next.min(block.info.number);
        self.decoded.retain(|earlier| earlier.info.number < block.info.number);
        if self.decoded.len() < MAX_DECODED_BLOCKS {
            self.decoded.push_back(block);
        }
    }

    pub fn has_work(&self, store: &LogStore, base: u64) -> bool {
        self.due(store, base).is_some()
    }

    /// Audits one block.
    pub fn step(&mut self, store: &LogStore, base: u64, scene: &mut Scene) {
        let Some(number) = self.due(store, base) else { return };
        self.next = number + 1;
        self.decoded.retain(|block| block.info.number >= number);
        let decoded = self.decoded.pop_front_if(|block| block.info.number == number);
        let block =
            decoded.or_else(|| intake::open(&store.block(number)?, scene.cluster, scene.out));
        let (Some(block), Some(label)) = (block, store.label(number)) else { return };
        match self.auditor.block(scene.cluster, &label.head, store, &block) {
            Ok(found) => found.into_iter().for_each(|evidence| scene.accuse(evidence)),
            Err(error) => tracing::debug!(owner = store.owner().0, number, "cannot audit: {error}"),
        }
    }

    fn due(&self, store: &LogStore, base: u64) -> Option<u64> {
        let (whole_from, blocks) = (store.whole_from(), store.head()?.body.blocks);
        let stuck = self.next < whole_from && self.next.saturating_add(MAX_WAIT_BLOCKS) < base;
        let next = if stuck { after(base) } else { self.next };
        (whole_from <= base && (whole_from..blocks).contains(&next)).then_some(next)
    }
}

fn after(base: u64) -> u64 {
    if base == 0 { 0 } else { base.saturating_add(1) }
}
