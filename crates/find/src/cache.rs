//! What walks share.

use std::sync::Arc;

use inquest_check::{Basis, Certified, Finished, Task};
use inquest_log::{Hashed, PageId};
use inquest_roster::{Hash, NodeId};

use crate::{Place, Places};

/// Pages of one log that were first read together. They are cached and evicted as one.
pub type PageList = Vec<Hashed>;

/// Pages, statements and findings that outlive one walk. The verifier takes only those that fit.
pub trait Cache: Send + Sync {
    fn page(&self, log: NodeId, id: PageId) -> Option<Hashed>;

    fn keep_pages(&self, log: NodeId, pages: Arc<PageList>);

    /// Where it has each of these very pages, if anywhere.
    fn places(&self, _log: NodeId, pages: &[Hashed]) -> Vec<Option<Place>> {
        vec![None; pages.len()]
    }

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

#[derive(Clone)]
pub struct Kept {
    pub finished: Arc<Finished>,
    /// The pages that a proof needs for it, and perhaps a few more. It is of no use once they are gone.
    pub pages: Arc<Places>,
}

/// A cache without the blocks that a seal lists as lost. An asker that had read some of them would
/// answer otherwise than one that had not.
pub(crate) struct Surviving(pub Arc<dyn Cache>, pub Certified);

impl Cache for Surviving {
    fn page(&self, log: NodeId, id: PageId) -> Option<Hashed> {
        let is_lost = self.1.row(log)?.lost.iter().any(|loss| loss.took(id.block));
        self.0.page(log, id).filter(|_| !is_lost)
    }

    fn keep_pages(&self, log: NodeId, pages: Arc<PageList>) {
        self.0.keep_pages(log, pages);
    }

    fn places(&self, log: NodeId, pages: &[Hashed]) -> Vec<Option<Place>> {
        self.0.places(log, pages)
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
