//! The rule language and its incremental engine. `docs/rules.md` describes the language.
//!
//! A [`Program`] is parsed once. An [`Engine`] runs it bottom-up and emits [`Event`]s. A checker
//! runs it top-down on somebody else's state, with [`Program::evaluate`], [`Program::follows`] and
//! [`Program::obstacles`]. The two directions share plans, and the tests compare them on random
//! programs, because a disagreement between them would convict a correct node. A [`Model`] runs the
//! same plans for a whole fleet, to tell what other inputs would have given.

mod bgp;
mod bridges;
mod compile;
mod components;
mod engine;
mod equated;
mod evaluate;
mod event;
pub mod explain;
mod expr;
mod follows;
mod model;
mod obstacles;
mod pattern;
mod plan;
mod program;
mod reads;
mod rule;
mod shortfall;
mod solve;
pub mod syntax;
mod table;
mod text;
mod tuple;
mod value;
mod warnings;

pub use bgp::{Community, MAX_WORDS};
pub use bridges::Bridges;
pub use engine::{Budget, Engine, PREFETCHED_KEYS, Refused};
pub use evaluate::Facts;
pub use event::{Cause, Derivation, Event, MAX_GROUP_ROWS, MAX_SUPPORT, RuleId, Support};
pub use follows::Misstep;
pub use ipnet::IpNet;
pub use model::{
    Bounds, Candidate, Changed, Checkpoint, KeySet, Leeway, Model, Order, Pin, Recall, Selections,
    Settled, Slice, Unsettled,
};
pub use obstacles::{Needs, Obstacle, Way};
pub use pattern::{Layout, Pattern, Patterns};
pub use program::{Invalid, Program};
pub use shortfall::Shortfall;
pub use syntax::ParseError;
pub use table::{Column, Kind, Observed, Table};
pub use text::{Columns, find_node, has_alias, unpasted};
pub use tuple::{MAX_KEY_BYTES, MAX_TUPLE_BYTES, TableId, Tuple};
pub use value::{Type, Value};

/// Path-vector routing.
pub const ROUTING: &str = include_str!("../../../programs/routing.rules");
/// What `inquest tap bgp` sees of a real router.
pub const BGP: &str = include_str!("../../../programs/bgp.rules");
/// Routing and jobs in one program.
pub const STANDARD: &str = concat!(
    include_str!("../../../programs/routing.rules"),
    include_str!("../../../programs/jobs.rules")
);
