//! Blocks that this node is asked for, and that its disk fails to read.
//!
//! The asker gives a block up once every keeper has said that it lacks it. An error may pass, so the
//! keeper stays silent instead. A bad sector does not pass, and must not keep the asker waiting for good.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};
use inquest_store::LogStore;

use crate::copies::Fetch;

/// A block that has given only errors for this long is lost.
const PATIENCE_MS: u64 = 600_000;
const MAX_BLOCKS: usize = 4_096;

/// The first and the last failed read of each.
#[derive(Default)]
pub(super) struct Unreadable(BTreeMap<(NodeId, u64), (Time, Time)>);

impl Unreadable {
    /// After a read that has found nothing: whether to tell the asker so.
    pub fn may_deny(&mut self, fetch: &Fetch, store: &LogStore, now: Time) -> bool {
        if fetch.head.blocks <= fetch.down_to {
            return true;
        }
        let key = (fetch.owner, fetch.head.blocks - 1);
        let is_other = store.label(key.1).is_some_and(|it| it.head.body.root != fetch.head.root);
        // It counts as missing once nobody could fill the hole below it.
        let has_searched = || store.is_complete() || store.last_before(key.1 + 1) != Some(key.1);
        if is_other || has_searched() && store.is_stranded(key.1) {
            return true;
        }
        if let Ok(block) = store.try_block(key.1) {
            self.0.remove(&key);
            return block.is_none_or(|block| block.head().root != fetch.head.root);
        }
        self.0.retain(|_, (_, last)| now.ms_since(*last) < PATIENCE_MS);
        let first = self.0.get(&key).map_or(now, |&(first, _)| first);
        if first != now || self.0.len() < MAX_BLOCKS {
            self.0.insert(key, (first, now));
        }
        now.ms_since(first) >= PATIENCE_MS
    }
}
