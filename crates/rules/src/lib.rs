//! The rule language and its incremental engine.

mod api;
mod event;
mod tuple;

pub use api::*;
pub use event::{Cause, Event, RuleId, Support};
pub use ipnet::IpNet;
pub use tuple::{MAX_KEY_BYTES, MAX_TUPLE_BYTES, TableId, Tuple};

/// Path-vector routing.
pub const ROUTING: &str = include_str!("../../../programs/routing.rules");
/// Batch jobs.
pub const JOBS: &str = include_str!("../../../programs/jobs.rules");
/// Routing and jobs in one program.
pub const STANDARD: &str = concat!(
    include_str!("../../../programs/routing.rules"),
    include_str!("../../../programs/jobs.rules")
);
