//! Where a walk tells what it has read, while it goes on.

use inquest_check::{Proof, Task};
use inquest_log::Hashed;
use inquest_roster::NodeId;

/// It is called between a walk's jobs, so it must not take long.
pub trait Outlet: Send + Sync {
    /// `blank` has the question and the seal.
    fn begin(&self, blank: Proof);

    /// All the pages of a log that the proof has so far, and the tasks that are newly finished.
    fn put(&self, log: NodeId, pages: Vec<Hashed>, tasks: Vec<Task>);
}
