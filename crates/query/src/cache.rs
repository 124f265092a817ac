//! What an asker keeps between questions.

mod index;
mod pages;

use std::sync::Arc;

use inquest_check::{Basis, Task};
use inquest_find::{Kept, Lent, PageList, Place};
use inquest_log::{Hashed, PageId, PageRef};
use inquest_roster::{Hash, NodeId};
use quick_cache::sync::Cache;
use quick_cache::{Equivalent, Weighter};

use self::pages::PageCache;

const PAGE_BYTES: u64 = 1 << 30;
const DECODED_BYTES: usize = 256 << 20;
const FINDING_BYTES: u64 = 512 << 20;
const EXPECTED_ITEMS: usize = 1 << 16;

/// Pages and findings, up to a fixed size.
pub struct Shared {
    pages: PageCache,
    /// With their weights.
    findings: Cache<(Basis, Task), (Kept, usize), ByMemory>,
    seen: Cache<Hash, ()>,
}

#[derive(Clone)]
struct ByMemory;

/// A key that need not be cloned to look it up.
#[derive(Hash)]
struct Borrowed<'a>(Basis, &'a Task);

impl Equivalent<(Basis, Task)> for Borrowed<'_> {
    fn equivalent(&self, (basis, task): &(Basis, Task)) -> bool {
        (self.0, self.1) == (*basis, task)
    }
}

impl<K> Weighter<K, (Kept, usize)> for ByMemory {
    fn weight(&self, _: &K, (_, bytes): &(Kept, usize)) -> u64 {
        *bytes as u64
    }
}

impl Default for Shared {
    fn default() -> Self {
        Self {
            pages: PageCache::new(PAGE_BYTES, DECODED_BYTES),
            findings: Cache::with_weighter(EXPECTED_ITEMS, FINDING_BYTES, ByMemory),
            seen: Cache::new(EXPECTED_ITEMS),
        }
    }
}

impl inquest_find::Cache for Shared {
    fn page(&self, log: NodeId, reference: &PageRef) -> Option<Lent> {
        self.pages.lend(log, reference)
    }

    fn keep_pages(&self, log: NodeId, pages: Arc<PageList>) {
        self.pages.keep(log, pages);
    }

    fn places(&self, log: NodeId, pages: &[Hashed]) -> Vec<Option<Place>> {
        self.pages.places(log, pages)
    }

    fn note_use(&self, pages: &Arc<PageList>) {
        self.pages.note_use(Arc::as_ptr(pages));
    }

    fn latest_ids(&self, log: NodeId, most: usize) -> Vec<PageId> {
        self.pages.latest_ids(log, most)
    }

    fn is_new(&self, what: Hash) -> bool {
        self.seen.get(&what).is_none().then(|| self.seen.insert(what, ())).is_some()
    }

    fn get(&self, basis: Basis, task: &Task) -> Option<Kept> {
        let (kept, _) = self.findings.get(&Borrowed(basis, task))?;
        kept.pages.lists().for_each(|list| self.pages.note_use(list.as_ptr()));
        Some(kept)
    }

    fn keep(&self, basis: Basis, task: Task, kept: Kept, bytes: usize) {
        self.findings.insert((basis, task), (kept, bytes));
    }
}
