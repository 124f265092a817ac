//! Has the old blocks of a copy compacted, on another thread. The owner keeps its log whole, so
//! questions wait for a rebuild only if it is gone.

use std::sync::Arc;

use inquest_log::{Head, Log, Pages, Read};
use inquest_roster::Format;
use inquest_store::LogStore;

use super::Context;

/// A copy's blocks stay whole until its tail is this much later.
pub const WHOLE_MS: u64 = 86_400_000;
/// A file is compacted once, when all its blocks are old enough. Only if that takes this much longer,
/// as across an outage, is a part of it compacted.
const PART_MS: u64 = WHOLE_MS / 4;
const REVIEW_MS: u64 = 600_000;

#[derive(Default)]
pub(super) struct Compactor {
    /// The job ends once this is gone, and holds the only weak pointer to it.
    life: Arc<()>,
    /// Roughly where the copy began and ended at the last review, and when that was.
    reviewed: Option<([u64; 2], u64, u64)>,
}

impl Compactor {
    pub fn is_running(&self) -> bool {
        Arc::weak_count(&self.life) > 0
    }

    /// Call it about once a second.
    pub fn step(&mut self, store: &LogStore, context: &Context) {
        // An owner of release 0.3.0 would challenge its witnesses for pages that are left out.
        if self.is_running() || context.cluster.rosters().format() < Format::Third {
            return;
        }
        let Some(tail) = store.head().map(|tail| tail.body) else { return };
        let extent = (
            [store.whole_from(), store.first().unwrap_or(0)]
                .map(|it| it.div_ceil(store.file_blocks())),
            tail.closed.0 / REVIEW_MS,
            context.now.0 / REVIEW_MS,
        );
        if self.reviewed.replace(extent) == Some(extent) {
            return;
        }
        let before = |age_ms| snapshot_aged(&tail, &store.in_passing(), age_ms).unwrap_or(0);
        let in_whole_files = before(WHOLE_MS) / store.file_blocks() * store.file_blocks();
        store.set_cold_before(in_whole_files.max(before(WHOLE_MS + PART_MS)));
        if store.may_compact() {
            let (store, life) = (store.clone(), Arc::downgrade(&self.life));
            let (log, max_bytes) =
                (context.cluster.roster().name(store.owner()), context.tuning.replay_bytes / 2);
            (context.tuning.background)(Box::new(move || {
                // The disk's last room is for the node's own log.
                let may_go_on = || life.strong_count() > 0 && store.has_room();
                if let Err(error) = store.compact(max_bytes, may_go_on) {
                    tracing::warn!(%log, "cannot compact old blocks just now: {error}");
                }
            }));
        }
    }
}

/// The last block with a snapshot that is so much older than `tail`. A restart needs none before it.
fn snapshot_aged(tail: &Head, pages: &dyn Pages, age_ms: u64) -> Read<u64> {
    let log = Log::new(tail, pages);
    let young = log.block_by_time(tail.closed.minus_ms(age_ms))?;
    Ok(log.snapshot_before(young.positions.start)?.block.map_or(0, |it| it.number))
}
