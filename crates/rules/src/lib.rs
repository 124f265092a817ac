//! The rule language and its incremental engine.

mod event;
mod tuple;

pub use event::{Cause, Event, RuleId, Support};
pub use tuple::{MAX_KEY_BYTES, MAX_TUPLE_BYTES, TableId, Tuple};
