//! The one rule for "verified": a node's word counts only for its own inputs and choices.
//!
//! Whatever else its log says is a claim. A step, a state and an interval are all claims about some
//! keys over a span of positions, and all are checked in the same way.
//!
//! | clause                                                                       | module                |
//! |------------------------------------------------------------------------------|-----------------------|
//! | 1. Its beliefs are each sender's sends, never behind what it acknowledged.   | [`told`], [`beliefs`] |
//! | 2. The rules give the keys' values at the start, and after every change.     | [`replay`]            |
//! | 3. A record is that difference, and its trigger is among those changes.      | [`difference`]        |
//! | 4. All claims of one answer agree on how far each link had got.              | [`cursors`]           |
//!
//! A [`cell`] is one claim about many steps of a block. `inquest_proof::confront` settles by signatures
//! the accounts that differ from their senders' logs.

mod acks;
mod beliefs;
mod cell;
mod cursors;
mod difference;
mod replay;
mod session;
mod timeline;
mod told;
mod versions;

pub use acks::{acked_by, first_ack};
pub use beliefs::{Beliefs, Doubts, Moment, UnknownSenders};
pub use cell::MAX_CELL_STEPS;
pub use cursors::Cursors;
pub use difference::{Replayed, is_claim};
pub use replay::Replay;
pub use session::{Session, held_early, last_reset, latest_acks};
pub(crate) use timeline::Listings;
pub use told::{InSession, Sends, Told, Window, earliest_send, is_quiet, message_under};
pub(crate) use told::{Later, Progress};
pub(crate) use versions::outdated;

/// How far back it is checked that a key had not changed, where no window says how far.
pub const UNCHANGED_MS: u64 = 600_000;
