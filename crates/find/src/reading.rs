//! The pages that one request reads at a node.
//!
//! Each is taken from the node's store once. The pieces of a bundle are cut out here, and live only as long as the
//! request. So the store's cache has bundles alone, which take a third of the memory of their decoded pieces.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use foldhash::HashMap;
use inquest_log::{Hashed, Page, PageId, PageRef, Pages, Parcel, Read, Unread};
use parking_lot::Mutex;

use crate::MAX_REPLY_BYTES;

/// The memory in which a request holds on to pages that it reads and does not send.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// And to so many bundles at a time, beside those.
const MAX_BUNDLES: usize = 256;
/// Asking whether to go on costs more than a visit to a page that is at hand.
const VISITS_PER_LOOK: u32 = 32;
const USUAL_PAGES: usize = 128;
const USUAL_PAGE_BYTES: usize = 512;
/// With its last page, a reply still fits in a message.
const MAX_GROWN_BYTES: usize = 3 * MAX_REPLY_BYTES;

pub(crate) struct Reading<'a> {
    store: &'a dyn Pages,
    /// The pages that the asker has, in order.
    have: &'a [PageId],
    /// Is given the bytes that are to be sent.
    is_enough: &'a (dyn Fn(usize) -> bool + Sync),
    bytes: AtomicUsize,
    /// From then on every read fails.
    is_over: AtomicBool,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    /// Each with whether the asker has it or will get it.
    pages: HashMap<PageRef, (Arc<Page>, bool)>,
    bundles: HashMap<PageId, Arc<Page>>,
    to_send: Vec<Hashed>,
    unsent_bytes: usize,
    visits: u32,
}

/// One way to read, which says whether those pages are to be sent.
struct Source<'a>(&'a Reading<'a>, bool);

impl<'a> Reading<'a> {
    pub fn new(
        store: &'a dyn Pages,
        have: &'a [PageId],
        is_enough: &'a (dyn Fn(usize) -> bool + Sync),
    ) -> Self {
        let pages = HashMap::with_capacity_and_hasher(USUAL_PAGES, <_>::default());
        let held = Held { pages, to_send: Vec::with_capacity(USUAL_PAGES), ..Held::default() };
        Self { store, have, is_enough, bytes: 0.into(), is_over: false.into(), held: held.into() }
    }

    /// What is read through this is sent, unless the asker has it.
    pub fn sent(&self) -> impl Pages {
        Source(self, true)
    }

    pub fn aside(&self) -> impl Pages {
        Source(self, false)
    }

    /// Of the pages that are to be sent.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn ids_to_send(&self) -> Vec<PageId> {
        self.held.lock().to_send.iter().map(|page| page.packed().id).collect()
    }

    pub fn parcel(&self) -> Parcel {
        Parcel::from_iter(&self.held.lock().to_send)
    }

    fn page(&self, reference: &PageRef, is_needed: bool) -> Read<Arc<Page>> {
        let mut held = self.held.lock();
        let is_due = held.visits.is_multiple_of(VISITS_PER_LOOK);
        held.visits = held.visits.wrapping_add(1);
        let known = held.pages.get(reference).cloned();
        let bundle = (known.is_none() && reference.id.piece > 0)
            .then(|| held.bundles.get(&reference.id.stored()).cloned())
            .flatten();
        drop(held);
        if self.is_over(is_due || known.is_none() && bundle.is_none()) {
            return Err(Unread::Missing(*reference));
        }
        let page = match known {
            Some((page, is_provided)) if is_provided || !is_needed => return Ok(page),
            Some((page, _)) => page,
            None => {
                let piece = bundle.and_then(|bundle| bundle.piece(reference.id.piece));
                let piece = piece.filter(|piece| piece.hash() == reference.hash);
                piece.map_or_else(|| self.store.page(reference), |piece| Ok(piece.into()))?
            }
        };
        self.hold(&page, is_needed);
        Ok(page)
    }

    fn is_over(&self, looks: bool) -> bool {
        let bytes = self.bytes();
        if bytes > self.most_bytes() || looks && (self.is_enough)(bytes) {
            self.is_over.store(true, Relaxed);
        }
        self.is_over.load(Relaxed)
    }

    /// A task that outlasts a reply starts again, and passes the pages that the asker has by then. So replies grow with those.
    fn most_bytes(&self) -> usize {
        (self.have.len() * USUAL_PAGE_BYTES).clamp(MAX_REPLY_BYTES, MAX_GROWN_BYTES)
    }

    fn hold(&self, page: &Arc<Page>, is_needed: bool) {
        let is_sent = is_needed && self.have.binary_search(&page.id()).is_err();
        let bytes = if is_sent { page.packed().bytes.len() } else { page.weight() };
        let held = &mut *self.held.lock();
        if page.is_bundle() {
            if held.bundles.len() == MAX_BUNDLES {
                held.bundles.clear();
            }
            held.bundles.insert(page.id(), page.clone());
        }
        if !is_sent && held.unsent_bytes > MAX_UNSENT_BYTES {
            return;
        }
        // Another core may have read it meanwhile.
        let (_, is_provided) = held.pages.entry(page.reference()).or_insert((page.clone(), false));
        if !is_sent {
            held.unsent_bytes += bytes;
        } else if !*is_provided {
            self.bytes.fetch_add(bytes, Relaxed);
            held.to_send.push(Hashed::of(page));
        }
        *is_provided |= is_needed;
    }
}

impl Pages for Source<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0.page(reference, self.1)
    }
}
