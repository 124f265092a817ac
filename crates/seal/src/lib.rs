//! The notary: agreement on one table of every node's head.
//!
//! Every node runs a [`Reporter`] and a [`Notary`]; the notary sleeps unless the roster gives it a
//! seat. Both are state machines without I/O. Call `tick` once at the start, and whenever
//! `next_deadline` has passed. Deadlines are on the steady clock.

mod api;
mod message;

pub use api::*;
pub use message::{Holding, Item, Message, Proposal, Quorum, Report, Standing};
