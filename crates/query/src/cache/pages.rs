//! The pages that an asker has read lately.
//!
//! A question reads ten thousand small pages, and a miss of the processor's cache costs about as much as
//! decoding one. So pages are kept packed and evicted in lists, and each log has a small index of its own.
//!
//! A decoded page takes about ten times its bytes. So the index keeps one only when a question reads it from here,
//! and not when a reply brings it.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use inquest_find::{Lent, PageList, Place};
use inquest_log::{Hashed, PageId, PageRef};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::index::Index;

/// Few, so that the cache has few shards, and each takes the largest list.
const EXPECTED_LISTS: usize = 1 << 9;
/// About the memory that a page takes beside its bytes.
const ENTRY_BYTES: usize = 192;

/// One value for each byte, made when it is first needed.
type ByByte<T> = Box<[OnceLock<T>; 256]>;

pub(super) struct PageCache {
    /// By address.
    lists: Cache<usize, Arc<Indexed>, ByMemory>,
    /// By the two bytes of a node's number, which takes no lock.
    indexes: ByByte<ByByte<Arc<Mutex<Index>>>>,
    decoded: Mutex<Decoded>,
    max_decoded_bytes: usize,
}

/// The pages that may be decoded, each with its weight, in the order in which they are aged.
#[derive(Default)]
struct Decoded {
    pages: VecDeque<(NodeId, PageId, usize)>,
    bytes: usize,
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
    pub fn new(max_bytes: u64, max_decoded_bytes: usize) -> Self {
        let lists = Cache::with_weighter(EXPECTED_LISTS, max_bytes, ByMemory);
        Self { lists, indexes: by_byte(), decoded: Mutex::default(), max_decoded_bytes }
    }

    pub fn lend(&self, log: NodeId, reference: &PageRef) -> Option<Lent> {
        let place = match self.index(log).lock().lend(reference) {
            Ok(lent) => return Some(lent),
            Err(place) => place?,
        };
        let lent = Lent::at(place);
        if self.index(log).lock().keep_decoded(&lent) {
            self.count_decoded((log, reference.id, lent.weight));
        }
        Some(lent)
    }

    /// Ages the others until it fits.
    fn count_decoded(&self, page: (NodeId, PageId, usize)) {
        let mut staying = Some(page);
        loop {
            let oldest = self.decoded.lock().rotate(staying, self.max_decoded_bytes);
            let Some((log, id, _)) = oldest else { return };
            staying = oldest.filter(|_| self.index(log).lock().age(id));
        }
    }

    pub fn places(&self, log: NodeId, pages: &[Hashed]) -> Vec<Option<Place>> {
        let index = self.index(log).lock();
        pages.iter().map(|page| index.place(&page.reference())).collect()
    }

    fn index(&self, log: NodeId) -> &Arc<Mutex<Index>> {
        let [high, low] = log.0.to_be_bytes().map(usize::from);
        self.indexes[high].get_or_init(by_byte)[low].get_or_init(Arc::default)
    }

    pub fn latest_ids(&self, log: NodeId, most: usize) -> Vec<PageId> {
        let mut index = self.index(log).lock();
        let ids = index.ids();
        ids[ids.len().saturating_sub(most)..].to_vec()
    }

    pub fn keep(&self, log: NodeId, pages: Arc<PageList>) {
        let index = self.index(log).clone();
        index.lock().add(&pages);
        let bytes = pages.iter().map(|page| (page.packed().bytes.len() + ENTRY_BYTES) as u64).sum();
        self.lists.insert(Arc::as_ptr(&pages).addr(), Arc::new(Indexed { pages, index, bytes }));
    }

    /// Puts off its eviction.
    pub fn note_use(&self, pages: *const PageList) {
        self.lists.get(&pages.addr());
    }
}

fn by_byte<T>() -> ByByte<T> {
    Box::new([const { OnceLock::new() }; 256])
}

impl Decoded {
    /// Adds a page, and takes out the oldest if they are then too many.
    fn rotate(
        &mut self,
        page: Option<(NodeId, PageId, usize)>,
        max_bytes: usize,
    ) -> Option<(NodeId, PageId, usize)> {
        self.bytes += page.map_or(0, |it| it.2);
        self.pages.extend(page);
        self.pages.pop_front_if(|_| self.bytes > max_bytes).inspect(|it| self.bytes -= it.2)
    }
}

impl Drop for Indexed {
    fn drop(&mut self) {
        self.index.lock().remove(&self.pages);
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
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn page(block: u64, byte: u8) -> Page {
        Page::unpack(&Packed::new(PageId::new(block, 0), &[4, byte])).unwrap()
    }

    #[test]
    fn a_page_has_a_place_only_if_the_cache_has_that_very_page() {
        let (cache, log) = (PageCache::new(1 << 20, 0), NodeId(7));
        let page = |(block, byte)| Hashed::of(&page(block, byte));
        cache.keep(log, Vec::from([(1, 0), (2, 0)].map(page)).into());
        let places = cache.places(log, &[(2, 0), (1, 9), (3, 0)].map(page));
        assert!(places.iter().map(|it| it.as_ref().map(|it| it.1)).eq([Some(1), None, None]));
    }

    #[test]
    fn evicted_pages_leave_the_index() {
        let (cache, log) = (PageCache::new(1_000 * (ENTRY_BYTES as u64 + 2), 0), NodeId(7));
        let id = |block| PageId::new(block, 0);
        let page_at = |id| Page::unpack(&Packed::new(id, &[4])).unwrap();
        for block in 0..10_000 {
            let page = page_at(id(block));
            cache.keep(log, vec![Hashed::of(&page)].into());
            assert!(cache.lend(log, &page.reference()).is_some());
            assert!(cache.lend(NodeId(8), &page.reference()).is_none());
            assert!(block % 100 > 2 || cache.latest_ids(log, 1) == [id(block)]);
        }
        let ids = cache.latest_ids(log, usize::MAX);
        assert!(ids.len() <= 1_000 && ids.is_sorted());
        assert!(ids.iter().all(|&id| cache.lend(log, &page_at(id).reference()).is_some()));
    }

    #[test]
    fn ids_are_listed_however_often_they_have_come_and_gone() {
        let (mut index, mut lists) = (Index::default(), Vec::<Arc<PageList>>::new());
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..3_000 {
            if rng.random_bool(0.5) || lists.is_empty() {
                let pages = (0..5).map(|_| Hashed::of(&page(rng.random_range(0..60), 0)));
                index.add(lists.push_mut(Vec::from_iter(pages).into()));
            } else {
                index.remove(&lists.swap_remove(rng.random_range(0..lists.len())));
            }
            let all = (0..60).map(|block| page(block, 0).reference());
            let held = Vec::from_iter(all.filter(|it| index.place(it).is_some()).map(|it| it.id));
            assert!(rng.random_bool(0.9) || index.ids() == held);
        }
    }

    #[test]
    fn a_page_is_decoded_once_and_passes_for_no_other() {
        let (cache, log) = (PageCache::new(1 << 20, 1 << 20), NodeId(7));
        let lend = |log, byte| cache.lend(log, &page(1, byte).reference()).map(|it| it.page);
        cache.keep(log, vec![Hashed::of(&page(1, 0))].into());
        assert!(Arc::ptr_eq(&lend(log, 0).unwrap(), &lend(log, 0).unwrap()));
        assert!(lend(log, 1).is_none() && lend(NodeId(8), 0).is_none());
        cache.keep(log, vec![Hashed::of(&page(1, 1))].into());
        assert!(lend(log, 0).is_none() && lend(log, 1).is_some());
    }

    #[test]
    fn decoded_pages_keep_to_their_limit_and_those_in_use_stay() {
        let (cache, log) = (PageCache::new(1 << 30, 100 * page(0, 0).weight()), NodeId(7));
        let lend = |block| cache.lend(log, &page(block, 0).reference()).unwrap().page;
        cache.keep(log, Vec::from_iter((0..1_000).map(|it| Hashed::of(&page(it, 0)))).into());
        let (busy, mut all) = (lend(0), Vec::new());
        for block in 1..1_000 {
            all.push(Arc::downgrade(&lend(block)));
            assert!(Arc::ptr_eq(&busy, &lend(0)));
        }
        assert!((50..100).contains(&all.iter().filter(|it| it.strong_count() > 0).count()));
    }
}
