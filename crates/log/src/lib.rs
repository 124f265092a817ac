//! A node's log as a tree of hashed pages, without I/O.

mod commitment;
mod head;
mod record;

pub use commitment::{Batch, Commitment, Cursor, Hint, Message, Span};
pub use head::Head;
pub use record::{Entry, Key, LinkKey, Note, Record, ResetReason};
mod api;
pub use api::*;
