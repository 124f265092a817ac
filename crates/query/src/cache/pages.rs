//! The pages that an asker has read lately, packed.
//!
//! A question reads ten thousand small pages, and a miss of the processor's cache costs about as much as
//! decoding one. So pages are kept and evicted in lists, and each log has a small index of its own.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use inquest_find::PageList;
use inquest_log::{Hashed, PageId};
use inquest_roster::NodeId;
use parking_lot::{Mutex, RwLock};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// Few, so that the cache has few shards, and each takes the largest list.
const EXPECTED_LISTS: usize = 1 << 9;
/// About the memory that a page takes beside its bytes.
const ENTRY_BYTES: usize = 192;

/// For each id, the latest list that has it, and the place there.
type Index = Mutex<HashMap<PageId, (Weak<PageList>, usize)>>;

pub(super) struct PageCache {
    /// By address.
    lists: Cache<usize, Arc<Indexed>, ByMemory>,
    indexes: RwLock<HashMap<NodeId, Arc<Index>>>,
}

/// A list that leaves its index when it is evicted.
struct Indexed {
    pages: Arc<PageList>,
    index: Arc<Index>,
    bytes: u64,
}

#[derive(Clone)]
struct ByMemory;

impl PageCache {
    pub fn new(max_bytes: u64) -> Self {
        let lists = Cache::with_weighter(EXPECTED_LISTS, max_bytes, ByMemory);
        Self { lists, indexes: RwLock::default() }
    }

    pub fn get(&self, log: NodeId, id: PageId) -> Option<Hashed> {
        let indexes = self.indexes.read();
        let index = indexes.get(&log)?.lock();
        let (list, place) = index.get(&id)?;
        Some(list.upgrade()?[*place].clone())
    }

    pub fn keep(&self, log: NodeId, pages: Arc<PageList>) {
        let known = self.indexes.read().get(&log).cloned();
        let index = known.unwrap_or_else(|| self.indexes.write().entry(log).or_default().clone());
        let entry =
            |(place, page): (_, &Hashed)| (page.packed().id, (Arc::downgrade(&pages), place));
        index.lock().extend(pages.iter().enumerate().map(entry));
        let bytes = pages.iter().map(|page| (page.packed().bytes.len() + ENTRY_BYTES) as u64).sum();
        self.lists.insert(Arc::as_ptr(&pages).addr(), Arc::new(Indexed { pages, index, bytes }));
    }

    /// Puts off its eviction.
    pub fn note_use(&self, pages: &Weak<PageList>) {
        self.lists.get(&pages.as_ptr().addr());
    }
}

impl Drop for Indexed {
    fn drop(&mut self) {
        let index = &mut *self.index.lock();
        for id in self.pages.iter().map(|page| page.packed().id) {
            if index.get(&id).is_some_and(|(list, _)| list.as_ptr() == Arc::as_ptr(&self.pages)) {
                index.remove(&id);
            }
        }
        if index.len() <= index.capacity() / 4 {
            index.shrink_to_fit();
        }
    }
}

impl Weighter<usize, Arc<Indexed>> for ByMemory {
    fn weight(&self, _: &usize, list: &Arc<Indexed>) -> u64 {
        list.bytes
    }
}

#[cfg(test)]
mod tests {
    use inquest_log::{Packed, Page};

    use super::*;

    #[test]
    fn evicted_pages_leave_the_index() {
        let (cache, log) = (PageCache::new(1_000 * (ENTRY_BYTES as u64 + 2)), NodeId(7));
        let id = |block| PageId::new(block, 0);
        for block in 0..10_000 {
            let page = Page::unpack(&Packed::new(id(block), &[4])).unwrap();
            cache.keep(log, vec![Hashed::of(&page)].into());
            assert_eq!(cache.get(log, id(block)).unwrap().reference(), page.reference());
            assert!(cache.get(NodeId(8), id(block)).is_none());
        }
        assert!(cache.indexes.read()[&log].lock().len() <= 1_000);
    }
}
