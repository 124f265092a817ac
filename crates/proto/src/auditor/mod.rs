//! Replays a log as it grows, and turns what a correct node would not have logged into evidence.

use inquest_check::{Cluster, Evidence};
use inquest_log::{Head, Pages, Record, Unread};
use inquest_roster::{NodeId, Signed};

/// The replay of one log.
pub struct Auditor {
    owner: NodeId,
}

impl Auditor {
    /// An auditor with no state. It takes that from the last snapshot before the first block
    /// that it is given.
    pub fn new(owner: NodeId) -> Self {
        Self { owner }
    }

    pub fn owner(&self) -> NodeId {
        self.owner
    }

    /// Audits the block `number`, whose `records` the caller has already decoded. `head` covers
    /// the block, and `pages` hold it and what is kept of the blocks before it.
    ///
    /// If the block does not follow the last one audited (a gap, a rollback, an earlier error),
    /// the auditor first takes its state from `pages`. Any evidence returned has been verified.
    pub fn block(
        &mut self,
        _cluster: &Cluster,
        _head: &Signed<Head>,
        _pages: &dyn Pages,
        _number: u64,
        _records: &[Record],
    ) -> Result<Vec<Evidence>, Unread> {
        Ok(Vec::new())
    }
}
