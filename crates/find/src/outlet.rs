//! Where a walk tells what it has read, while it goes on.

use inquest_check::{Proof, Task};
use inquest_log::Hashed;
use inquest_roster::NodeId;

/// It is called between a walk's jobs, so it must not take long.
pub trait Outlet: Send + Sync {
    /// `blank` has the question and the seal.
    fn begin(&self, blank: Proof);

    /// The tasks on a log that are newly finished, and their pages. Some of those may have come before.
    fn put(&self, log: NodeId, pages: Vec<Hashed>, tasks: Vec<Task>);

    /// The walk has turned out large. It goes on for long, and puts nothing more.
    fn end(&self) {}
}
