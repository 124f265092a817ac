//! What walks share.

use std::sync::Arc;

use inquest_check::{Attestation, Task};
use inquest_log::{Page, PageId};
use inquest_roster::{Hash, NodeId, Signed};

/// Pages and statements that outlive one walk. The verifier checks them like any others.
pub trait Cache: Send + Sync {
    fn page(&self, log: NodeId, id: PageId) -> Option<Arc<Page>>;

    fn keep_page(&self, log: NodeId, page: Arc<Page>);

    /// False if it was asked the same lately.
    fn is_new(&self, what: Hash) -> bool;

    /// What the owner of the log with this root attested when it was given the task.
    fn attestation(&self, root: Hash, task: &Task) -> Option<Arc<Signed<Attestation>>>;

    fn keep_attestation(&self, tasks: Vec<Task>, attestation: &Signed<Attestation>);
}
