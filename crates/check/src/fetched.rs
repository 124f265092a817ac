//! The pages of one log that an asker has been sent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use foldhash::HashMap;
use inquest_log::{Packed, Page, PageId, PageRef, Pages, Read, Unread};
use inquest_roster::{Hash, NodeId};
use rayon::prelude::*;

/// The most memory that the pages of one log may take once unpacked.
const MAX_WEIGHT: usize = 1 << 30;
const PARALLEL_PAGES: usize = 256;

/// Filed by hash, so junk from one source never hides a good page from another.
#[derive(Default)]
pub(crate) struct Fetched {
    pages: HashMap<Hash, Held>,
    weight: AtomicUsize,
    used_bytes: AtomicUsize,
}

struct Held {
    page: Arc<Page>,
    source: NodeId,
    /// A lookup has reached it from the sealed head, so it is genuine.
    used: AtomicBool,
}

impl Fetched {
    /// Returns the id and hash of each page that unpacked, in order.
    pub fn add(&mut self, source: NodeId, packed: &[Packed]) -> Vec<(PageId, Hash)> {
        let unpack = |packed| {
            let page = (!self.is_full()).then(|| Page::unpack(packed).ok())??;
            self.weight.fetch_add(page.weight(), Ordering::Relaxed);
            Some(Arc::new(page))
        };
        let pages: Vec<_> = if packed.len() < PARALLEL_PAGES {
            packed.iter().filter_map(unpack).collect()
        } else {
            packed.par_iter().filter_map(unpack).collect()
        };
        let listed = pages.iter().map(|page| (page.id(), page.hash())).collect();
        for page in pages {
            self.pages.entry(page.hash()).or_insert(Held { page, source, used: false.into() });
        }
        listed
    }

    /// Frees the room that a source took with pages that proved to be of no use.
    pub fn forget_unused(&mut self, source: NodeId) {
        self.pages.retain(|_, held| held.source != source || held.is_used());
        self.weight = self.pages.values().map(|held| held.page.weight()).sum::<usize>().into();
    }

    /// What `source` need not send: genuine pages, and those that it has sent already.
    pub fn known_to(&self, source: NodeId) -> Vec<PageId> {
        let known = self.pages.values().filter(|held| held.source == source || held.is_used());
        let mut ids: Vec<_> = known.map(|held| held.page.id()).collect();
        ids.sort_unstable();
        ids
    }

    /// The genuine pages, in order of id.
    pub fn used(&self) -> Vec<Packed> {
        let used = self.pages.values().filter(|held| held.is_used());
        let mut packed: Vec<_> = used.map(|held| held.page.packed().clone()).collect();
        packed.sort_unstable_by_key(|page| page.id);
        packed
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn len(&self) -> usize {
        self.pages.len()
    }

    fn is_full(&self) -> bool {
        self.weight.load(Ordering::Relaxed) > MAX_WEIGHT
    }
}

impl Held {
    fn is_used(&self) -> bool {
        self.used.load(Ordering::Relaxed)
    }
}

impl Pages for Fetched {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let held = self.pages.get(&reference.hash).ok_or(Unread::Missing(*reference))?;
        if !held.is_used() && !held.used.swap(true, Ordering::Relaxed) {
            self.used_bytes.fetch_add(held.page.packed().bytes.len(), Ordering::Relaxed);
        }
        Ok(held.page.clone())
    }
}
