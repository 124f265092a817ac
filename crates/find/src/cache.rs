//! What walks share.

use std::sync::{Arc, Weak};

use inquest_check::{Basis, Finished, Task};
use inquest_log::{Hashed, PageId};
use inquest_roster::{Hash, NodeId};

/// Pages of one log that were read together. They are cached and evicted as one.
pub type PageList = Vec<Hashed>;

/// Pages, statements and findings that outlive one walk. The verifier takes only those that fit.
pub trait Cache: Send + Sync {
    fn page(&self, log: NodeId, id: PageId) -> Option<Hashed>;

    fn keep_pages(&self, log: NodeId, pages: Arc<PageList>);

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
    pub pages: Weak<PageList>,
}
