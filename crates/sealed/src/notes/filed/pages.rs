//! The pages of the notaries' log that an asker has, and how it gets more.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_log::notes::fleet::{FleetRequest, Lookup};
use inquest_log::{Packed, Page, PageId, PageRef, Pages, Read, Touched, Unread};
use inquest_roster::Hash;
use parking_lot::RwLock;

use crate::Cluster;

/// The most that is unpacked of one reply or proof.
const MAX_OFFERED_BYTES: usize = 256 << 20;

/// Pages by hash. Past its limit, the first to come are the first to go.
#[derive(Debug)]
pub struct FleetPages {
    most_bytes: usize,
    held: RwLock<Held>,
}

#[derive(Debug, Default)]
struct Held {
    by_hash: HashMap<Hash, Arc<Page>>,
    order: VecDeque<PageRef>,
    bytes: usize,
}

/// Gets the pages of some lookups, from sources that need not be believed. It keeps them all, even if
/// they outgrow the cluster's shelf.
pub struct FleetFetch {
    /// Those that may still lack a page.
    lookups: Vec<Lookup>,
    pub got: FleetPages,
    /// Whether some reply has brought nothing. The shelf may have other pages under the same ids.
    is_stuck: bool,
}

/// The first source that has a page gives it.
pub struct Either<'a>(pub &'a dyn Pages, pub &'a dyn Pages);

impl FleetPages {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, held: RwLock::default() }
    }

    /// Leaves out those that do not unpack.
    pub fn unpack(pages: &[Packed]) -> Self {
        let (all, mut left) = (Self::default(), MAX_OFFERED_BYTES);
        let fits =
            |it: &&Packed| left.checked_sub(it.content_bytes()).map(|rest| left = rest).is_some();
        all.extend(
            pages.iter().take_while(fits).filter_map(|it| Page::unpack(it).ok().map(Arc::new)),
        );
        all
    }

    /// Gives how many were new.
    pub fn extend(&self, pages: impl IntoIterator<Item = Arc<Page>>) -> usize {
        let Held { by_hash, order, bytes } = &mut *self.held.write();
        let known = order.len();
        for page in pages {
            by_hash.entry(page.hash()).or_insert_with(|| {
                order.push_back(page.reference());
                *bytes += page.weight();
                page
            });
        }
        let new = order.len() - known;
        while let Some(first) = order.pop_front_if(|_| *bytes > self.most_bytes) {
            *bytes -= by_hash.remove(&first.hash).map_or(0, |it| it.weight());
        }
        new
    }

    /// In the order in which they came.
    pub fn all(&self) -> Vec<Arc<Page>> {
        let held = self.held.read();
        held.order.iter().map(|it| held.by_hash[&it.hash].clone()).collect()
    }

    pub fn has_all(&self, pages: &[Arc<Page>]) -> bool {
        let held = self.held.read();
        pages.iter().all(|it| held.by_hash.contains_key(&it.hash()))
    }

    fn ids(&self) -> Vec<PageId> {
        self.held.read().order.iter().map(|it| it.id).collect()
    }
}

/// It has no limit.
impl Default for FleetPages {
    fn default() -> Self {
        Self::new(usize::MAX)
    }
}

impl Pages for FleetPages {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.held.read().by_hash.get(&reference.hash).cloned().ok_or(Unread::Missing(*reference))
    }
}

impl Pages for Either<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0.page(reference).or_else(|_| self.1.page(reference))
    }
}

impl FleetFetch {
    pub fn new(cluster: &Cluster, lookups: Vec<Lookup>) -> Self {
        let mut fetch = Self { lookups, got: FleetPages::default(), is_stuck: false };
        fetch.take_from(cluster.fleet_pages());
        fetch
    }

    /// None once it lacks nothing.
    pub fn request(&self, cluster: &Cluster) -> Option<FleetRequest> {
        self.lookups.first()?;
        let shelved = (!self.is_stuck).then(|| cluster.fleet_pages().ids()).into_iter().flatten();
        Some(FleetRequest::new(self.lookups.clone(), shelved.chain(self.got.ids())))
    }

    /// Takes the pages of a reply that its lookups lead to. They also go on the cluster's shelf. False if
    /// none is new.
    pub fn accept(&mut self, cluster: &Cluster, reply: &[Packed]) -> bool {
        let (shelf, offered) = (cluster.fleet_pages(), FleetPages::unpack(reply));
        let (pages, new) = self.take_from(&Either(shelf, &offered));
        shelf.extend(pages);
        self.is_stuck |= new == 0;
        new > 0
    }

    /// Asks one source for as long as that helps.
    pub fn complete(
        &mut self,
        cluster: &Cluster,
        mut ask: impl FnMut(&FleetRequest) -> Vec<Packed>,
    ) {
        while let Some(request) = self.request(cluster) {
            let was_stuck = self.is_stuck;
            if !self.accept(cluster, &ask(&request)) && was_stuck {
                return;
            }
        }
    }

    /// Gives the pages that it has passed, and how many of those are new.
    fn take_from(&mut self, source: &dyn Pages) -> (Vec<Arc<Page>>, usize) {
        let touched = Touched::new(Either(&self.got, source));
        self.lookups.retain(|it| matches!(it.touch(&touched), Err(Unread::Missing(_))));
        let pages = touched.pages();
        let new = self.got.extend(pages.iter().cloned());
        (pages, new)
    }
}
