//! The cached pages that questions come back to, decoded.
//!
//! Questions about one incident read mostly the same pages. A decoded page takes about ten times its bytes, so it
//! gets here only when a question reads it from the cache, and not when a reply brings it.

use std::sync::{Arc, Weak};

use inquest_find::{Lent, PageList, Place};
use inquest_log::{Page, PageId, PageRef};
use inquest_roster::NodeId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// About what a decoded page takes.
const USUAL_BYTES: u64 = 2 << 10;

pub(super) struct Decoded(Cache<(NodeId, PageId), Kept, ByMemory>);

/// It is of no use once its list has been evicted.
#[derive(Clone)]
struct Kept {
    page: Arc<Page>,
    weight: usize,
    list: Weak<PageList>,
    at: u32,
}

#[derive(Clone)]
struct ByMemory;

impl Decoded {
    pub fn new(max_bytes: u64) -> Self {
        Self(Cache::with_weighter((max_bytes / USUAL_BYTES) as usize, max_bytes, ByMemory))
    }

    /// `find` gives the place of the page among those that are cached packed.
    pub fn lend(
        &self,
        log: NodeId,
        reference: &PageRef,
        find: impl FnOnce() -> Option<Place>,
    ) -> Option<Lent> {
        let key = (log, reference.id);
        if let Some(Kept { page, weight, list, at }) = self.0.get(&key)
            && page.hash() == reference.hash
            && let Some(list) = list.upgrade()
        {
            return Some(Lent { page, weight, place: (list, at) });
        }
        let lent = Lent::at(find()?);
        let (list, at) = (Arc::downgrade(&lent.place.0), lent.place.1);
        self.0.insert(key, Kept { page: lent.page.clone(), weight: lent.weight, list, at });
        Some(lent)
    }
}

impl<K> Weighter<K, Kept> for ByMemory {
    fn weight(&self, _: &K, kept: &Kept) -> u64 {
        (size_of::<(K, Kept)>() + kept.weight) as u64
    }
}

#[cfg(test)]
mod tests {
    use inquest_log::{Hashed, Packed};

    use super::*;

    #[test]
    fn a_page_is_decoded_once_and_passes_for_no_other() {
        let (decoded, log) = (Decoded::new(64 << 20), NodeId(7));
        let page = |byte| Page::unpack(&Packed::new(PageId::new(1, 0), &[4, byte])).unwrap();
        let (list, reference) = (Arc::new(vec![Hashed::of(&page(0))]), page(0).reference());
        let first = decoded.lend(log, &reference, || Some((list.clone(), 0))).unwrap().page;
        assert!(Arc::ptr_eq(&first, &decoded.lend(log, &reference, || None).unwrap().page));
        assert!(decoded.lend(log, &page(1).reference(), || None).is_none());
        assert!(decoded.lend(NodeId(8), &reference, || None).is_none());
        drop(list);
        assert!(decoded.lend(log, &reference, || None).is_none());
    }
}
