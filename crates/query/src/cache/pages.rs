//! The pages that an asker has read lately, packed.
//!
//! A question reads ten thousand small pages, and a miss of the processor's cache costs about as much as
//! decoding one. So pages are kept and evicted in lists, and each log has a small index of its own.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use inquest_find::{PageList, Place};
use inquest_log::{Hashed, PageId, PageRef};
use inquest_roster::NodeId;
use parking_lot::{Mutex, RwLock};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// Few, so that the cache has few shards, and each takes the largest list.
const EXPECTED_LISTS: usize = 1 << 9;
/// About the memory that a page takes beside its bytes.
const ENTRY_BYTES: usize = 192;

/// One log's pages.
#[derive(Default)]
struct Index {
    /// For each id, the latest list that has it, and the place there.
    places: HashMap<PageId, (Weak<PageList>, usize)>,
    /// The same ids, nearly in order, unless one has been evicted since they were last asked for.
    ids: Option<Vec<PageId>>,
}

pub(super) struct PageCache {
    /// By address.
    lists: Cache<usize, Arc<Indexed>, ByMemory>,
    indexes: RwLock<HashMap<NodeId, Arc<Mutex<Index>>>>,
}

/// A list that leaves its index when it is evicted.
struct Indexed {
    pages: Arc<PageList>,
    index: Arc<Mutex<Index>>,
    bytes: u64,
}

#[derive(Clone)]
struct ByMemory;

impl PageCache {
    pub fn new(max_bytes: u64) -> Self {
        let lists = Cache::with_weighter(EXPECTED_LISTS, max_bytes, ByMemory);
        Self { lists, indexes: RwLock::default() }
    }

    pub fn place(&self, log: NodeId, reference: &PageRef) -> Option<Place> {
        self.indexes.read().get(&log)?.lock().place(reference)
    }

    pub fn places(&self, log: NodeId, pages: &[Hashed]) -> Vec<Option<Place>> {
        let index = self.index(log);
        let index = index.lock();
        pages.iter().map(|page| index.place(&page.reference())).collect()
    }

    fn index(&self, log: NodeId) -> Arc<Mutex<Index>> {
        let known = self.indexes.read().get(&log).cloned();
        known.unwrap_or_else(|| self.indexes.write().entry(log).or_default().clone())
    }

    pub fn latest_ids(&self, log: NodeId, most: usize) -> Vec<PageId> {
        let index = self.index(log);
        let Index { places, ids } = &mut *index.lock();
        let ids = ids.get_or_insert_with(|| places.keys().copied().collect());
        ids.sort();
        ids[ids.len().saturating_sub(most)..].to_vec()
    }

    pub fn keep(&self, log: NodeId, pages: Arc<PageList>) {
        let index = self.index(log);
        index.lock().add(&pages);
        let bytes = pages.iter().map(|page| (page.packed().bytes.len() + ENTRY_BYTES) as u64).sum();
        self.lists.insert(Arc::as_ptr(&pages).addr(), Arc::new(Indexed { pages, index, bytes }));
    }

    /// Puts off its eviction.
    pub fn note_use(&self, pages: *const PageList) {
        self.lists.get(&pages.addr());
    }
}

impl Index {
    fn place(&self, reference: &PageRef) -> Option<Place> {
        let (list, at) = self.places.get(&reference.id)?;
        let list = list.upgrade().filter(|list| list[*at].reference() == *reference)?;
        Some((list, u32::try_from(*at).ok()?))
    }

    fn add(&mut self, pages: &Arc<PageList>) {
        for (place, id) in pages.iter().map(|page| page.packed().id).enumerate() {
            let is_new = self.places.insert(id, (Arc::downgrade(pages), place)).is_none();
            self.ids.iter_mut().filter(|_| is_new).for_each(|ids| ids.push(id));
        }
    }
}

impl Drop for Indexed {
    fn drop(&mut self) {
        let Index { places: index, ids } = &mut *self.index.lock();
        for id in self.pages.iter().map(|page| page.packed().id) {
            if index.get(&id).is_some_and(|(list, _)| list.as_ptr() == Arc::as_ptr(&self.pages)) {
                index.remove(&id);
                *ids = None;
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
    fn a_page_has_a_place_only_if_the_cache_has_that_very_page() {
        let (cache, log) = (PageCache::new(1 << 20), NodeId(7));
        let page = |(block, byte)| {
            Hashed::of(&Page::unpack(&Packed::new(PageId::new(block, 0), &[4, byte])).unwrap())
        };
        cache.keep(log, Vec::from([(1, 0), (2, 0)].map(page)).into());
        let places = cache.places(log, &[(2, 0), (1, 9), (3, 0)].map(page));
        assert!(places.iter().map(|it| it.as_ref().map(|it| it.1)).eq([Some(1), None, None]));
    }

    #[test]
    fn evicted_pages_leave_the_index() {
        let (cache, log) = (PageCache::new(1_000 * (ENTRY_BYTES as u64 + 2)), NodeId(7));
        let id = |block| PageId::new(block, 0);
        let page_at = |id| Page::unpack(&Packed::new(id, &[4])).unwrap();
        for block in 0..10_000 {
            let page = page_at(id(block));
            cache.keep(log, vec![Hashed::of(&page)].into());
            assert!(cache.place(log, &page.reference()).is_some());
            assert!(cache.place(NodeId(8), &page.reference()).is_none());
            assert!(block % 100 > 2 || cache.latest_ids(log, 1) == [id(block)]);
        }
        let ids = cache.latest_ids(log, usize::MAX);
        assert!(ids.len() <= 1_000 && ids.is_sorted());
        assert!(ids.iter().all(|&id| cache.place(log, &page_at(id).reference()).is_some()));
    }
}
