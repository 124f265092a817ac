//! Recorder, links, witness and recovery as state machines.

mod auditor;
pub use auditor::Auditor;
