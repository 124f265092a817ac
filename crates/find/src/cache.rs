//! What walks share.

use std::sync::Arc;

use inquest_check::{Basis, Certified, Finished, Task};
use inquest_log::{Hashed, Page, PageId, PageRef};
use inquest_roster::{Hash, NodeId};

use crate::{Place, Places};

/// Pages of one log that were first read together. They are cached and evicted as one.
pub type PageList = Vec<Hashed>;

/// Pages, statements and findings that outlive one walk. The verifier takes only those that fit.
pub trait Cache: Send + Sync {
    fn page(&self, log: NodeId, reference: &PageRef) -> Option<Lent>;

    fn keep_pages(&self, log: NodeId, pages: Arc<PageList>);

    /// Where it has each of these very pages, if anywhere.
    fn places(&self, _log: NodeId, pages: &[Hashed]) -> Vec<Option<Place>> {
        vec![None; pages.len()]
    }

    /// Puts off the eviction of a list that it has.
    fn note_use(&self, _pages: &Arc<PageList>) {}

    /// The ids of up to so many of a log's pages, the highest, in order.
    fn latest_ids(&self, _log: NodeId, _most: usize) -> Vec<PageId> {
        Vec::new()
    }

    /// False if it was asked the same lately.
    fn is_new(&self, what: Hash) -> bool;

    /// What is known of a task on some `basis`.
    fn get(&self, basis: Basis, task: &Task) -> Option<Kept>;

    /// `bytes` is about the memory that this takes.
    fn keep(&self, basis: Basis, task: Task, kept: Kept, bytes: usize);
}

/// A cached page. Other walks may be reading it too.
pub struct Lent {
    pub page: Arc<Page>,
    /// See [`Page::weight`].
    pub weight: usize,
    pub place: Place,
}

#[derive(Clone)]
pub struct Kept {
    pub finished: Arc<Finished>,
    /// The pages that a proof needs for it, and perhaps a few more. It is of no use once they are gone.
    pub pages: Arc<Places>,
}

/// A cache without the blocks that a seal lists as lost. An asker that had read some of them would
/// answer otherwise than one that had not.
pub(crate) struct Surviving(pub Arc<dyn Cache>, pub Certified);

impl Lent {
    /// Decodes the page at a place.
    pub fn at(place: Place) -> Self {
        let page = Arc::new(place.0[place.1 as usize].unpack());
        Self { weight: page.weight(), page, place }
    }
}

impl Cache for Surviving {
    fn page(&self, log: NodeId, reference: &PageRef) -> Option<Lent> {
        let is_lost = self.1.row(log)?.lost.iter().any(|loss| loss.took(reference.id.block));
        if is_lost { None } else { self.0.page(log, reference) }
    }

    fn keep_pages(&self, log: NodeId, pages: Arc<PageList>) {
        self.0.keep_pages(log, pages);
    }

    fn places(&self, log: NodeId, pages: &[Hashed]) -> Vec<Option<Place>> {
        self.0.places(log, pages)
    }

    fn note_use(&self, pages: &Arc<PageList>) {
        self.0.note_use(pages);
    }

    fn latest_ids(&self, log: NodeId, most: usize) -> Vec<PageId> {
        self.0.latest_ids(log, most)
    }

    fn is_new(&self, what: Hash) -> bool {
        self.0.is_new(what)
    }

    fn get(&self, basis: Basis, task: &Task) -> Option<Kept> {
        self.0.get(basis, task)
    }

    fn keep(&self, basis: Basis, task: Task, kept: Kept, bytes: usize) {
        self.0.keep(basis, task, kept, bytes);
    }
}
