//! Tells the operator of a block that no witness can take, or can be given.

use inquest_log::MAX_CONTENT_BYTES;
use inquest_store::SignedBlock;

use super::Replicator;

impl Replicator {
    /// Why nothing more can be confirmed, whatever the witnesses in reach do.
    pub fn obstacle(&self) -> Option<String> {
        let is_needed = |&number: &u64| number >= self.base && self.copies() < self.wanted();
        let damaged = self.store.last_damaged().filter(is_needed);
        let text = damaged.map(|it| format!("block {it} is damaged, and no copy is in reach"));
        self.oversize.clone().or(text)
    }

    /// In place of [`MAX_COPIED_BYTES`](super::MAX_COPIED_BYTES), which is too much for a test.
    pub fn limit_blocks(&mut self, bytes: usize) {
        self.block_limit = bytes;
    }

    pub(super) fn weigh(&mut self, block: &SignedBlock) {
        self.backlog.add(block);
        let sizes = [
            ("packed", block.packed_bytes(), self.block_limit),
            ("unpacked", block.content_bytes(), MAX_CONTENT_BYTES),
        ];
        for (form, bytes, limit) in sizes {
            if self.oversize.is_some() || bytes < limit / 2 {
                continue;
            }
            let number = block.number();
            let text = format!(
                "block {number} has {bytes} bytes {form}, and witnesses take {limit} at most"
            );
            if bytes > limit {
                tracing::error!("this node can confirm and seal nothing more: {text}");
                self.oversize = Some(text);
            } else {
                tracing::warn!("this node's state is close to the limit: {text}");
            }
        }
    }
}
