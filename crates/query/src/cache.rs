//! The pages that an asker keeps between questions.

use std::sync::Arc;

use inquest_find::PageCache;
use inquest_log::{Page, PageId};
use inquest_roster::NodeId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

const CAPACITY_BYTES: u64 = 1 << 30;
const EXPECTED_PAGES: usize = 1 << 16;

pub(crate) struct Pages(Cache<(NodeId, PageId), Arc<Page>, ByMemory>);

#[derive(Clone)]
struct ByMemory;

impl Weighter<(NodeId, PageId), Arc<Page>> for ByMemory {
    fn weight(&self, _: &(NodeId, PageId), page: &Arc<Page>) -> u64 {
        page.weight() as u64
    }
}

impl Default for Pages {
    fn default() -> Self {
        Self(Cache::with_weighter(EXPECTED_PAGES, CAPACITY_BYTES, ByMemory))
    }
}

impl PageCache for Pages {
    fn get(&self, log: NodeId, id: PageId) -> Option<Arc<Page>> {
        self.0.get(&(log, id))
    }

    fn insert(&self, log: NodeId, page: Arc<Page>) {
        self.0.insert((log, page.id()), page);
    }
}
