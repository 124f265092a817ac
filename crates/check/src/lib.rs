//! All that a third party must trust: evidence, verdicts and answers.

pub mod seal;

pub use seal::{Certified, Row, Seal};
mod cluster;
mod view;

pub use cluster::{BadProgram, Cluster};
pub use view::{FactsAt, Link, View};

pub mod evidence;
pub use evidence::{Claim, Damaged, Evidence, Fault, FaultKind, Lookup, Served, Unproven};
