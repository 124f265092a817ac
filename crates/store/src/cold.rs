//! The cold form of a block: what opened each of its steps, in place of its records and index.
//!
//! The rules and the packer are deterministic, so a snapshot and the inputs since give the same pages
//! again. A *span* is a block with a snapshot, which stays whole, and the blocks up to the next.
//!
//! | always | so |
//! |---|---|
//! | A block goes cold only after its cold form has given its signed head again. | A liar's pages stay as they are. |
//! | A cold block needs only the earlier blocks of its span, and they are in the same file. | Files expire on their own. |
//! | A rebuilt block is given out only if it has its signed head. | A bug here can lose a copy, and never changes one. |
//!
//! A cold block has the frame of any other. The pages that can be rebuilt are empty, and one more
//! part follows the last: the number of the first block after the snapshot, and then the [`inputs`].

mod inputs;
mod rebuilder;
mod workshop;

use bytes::Bytes;
use inquest_check::Cluster;
use inquest_log::wire::{Input, Put};
use inquest_log::{Log, Packed, PageId, PageSet};
use inquest_roster::{NodeId, Position};

use crate::SignedBlock;
use inputs::Model;
pub(crate) use rebuilder::Rebuilder;
pub(crate) use workshop::Workshop;

/// Blocks that end more records than this after their snapshot stay whole, since a question may wait
/// for all of them to be rebuilt.
const MAX_SPAN_RECORDS: Position = 1 << 22;

/// A block as its frame has it, whole or cold.
pub(crate) struct Stored(pub SignedBlock);

impl Stored {
    pub fn is_cold(&self) -> bool {
        self.0.pages.iter().any(is_left_out)
    }

    /// Of a cold block: the first block after its snapshot, and its inputs.
    pub fn recipe(&self) -> Option<(u64, &[u8])> {
        let mut last = Input(&self.0.pages.last().filter(|_| self.is_cold())?.bytes);
        Some((last.varint()?, last.0))
    }
}

pub(crate) fn is_left_out(page: &Packed) -> bool {
    page.bytes.is_empty()
}

/// Makes the cold form of a span's blocks, in order.
pub(crate) struct Cooler {
    first: u64,
    start: Position,
    model: Model,
    /// It sees only what a later reader will.
    proof: Rebuilder,
    content_bytes: usize,
    max_bytes: usize,
}

impl Cooler {
    /// For the blocks after `snapshot`, or from the start of the log. It takes about `max_bytes` of memory
    /// at most.
    pub fn after(
        snapshot: Option<&SignedBlock>,
        (cluster, owner): (&Cluster, NodeId),
        max_bytes: usize,
    ) -> Option<Self> {
        let proof = Rebuilder::after(snapshot, (cluster, owner), Some(max_bytes))?;
        let (head, model) = (proof.head(), proof.model().clone());
        Some(Self {
            first: head.blocks,
            start: head.end,
            model,
            proof,
            content_bytes: 0,
            max_bytes,
        })
    }

    /// None if the block has to stay whole, and then so has the rest of the span.
    pub fn cool(
        &mut self,
        block: &SignedBlock,
        pages: &PageSet,
        cluster: &Cluster,
    ) -> Option<Stored> {
        // The packer's index holds the span, whatever the rules have kept of it.
        self.content_bytes += block.content_bytes();
        let fits = block.head().end.checked_sub(self.start)? <= MAX_SPAN_RECORDS
            && self.content_bytes <= self.max_bytes;
        (fits && block.label.previous == self.proof.head()).then_some(())?;
        let (log, mut cold) = (Log::new(block.head(), pages), Stored(block.clone()));
        if block.label.previous.end < block.head().end {
            let (kept, mut recipe) = (log.summary_pages().ok()?, Vec::new());
            recipe.varint(self.first);
            self.model.encode(&inputs::read(&log, self.max_bytes / 4)?, &mut recipe)?;
            let left_out = cold.0.pages.iter_mut().filter(|page| !kept.contains(&page.id));
            left_out.for_each(|page| page.bytes = Bytes::new());
            let id = PageId::new(block.number(), block.pages.len().try_into().ok()?);
            cold.0.pages.push(Packed { id, bytes: recipe.into() });
        }
        self.proof.next(&cold, cluster).map(|_| cold)
    }
}
