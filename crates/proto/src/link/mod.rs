//! Both ends of a node's links: what to sign and send, and what to accept.
//!
//! The transport may drop, duplicate and reorder. A receiver takes only the span that continues
//! its cursor, and answers any other with [`LinkMessage::Holding`]. A sender repeats messages only
//! when told so; its timers send empty spans, so a slow receiver is never sent anything twice.

mod receiver;
mod sender;
mod session;
mod window;

use inquest_log::{Batch, Commitment, Cursor};
use inquest_roster::{Incarnation, Position, Signed, Time, Timing};
use serde::{Deserialize, Serialize};

pub(crate) use receiver::{Fit, Reach, Receiver, check_batch};
pub(crate) use sender::{MAX_STALL_HOLDS, Sender, Strain};
pub(crate) use session::Cut;

/// The most messages in one span.
pub const MAX_BATCH_MESSAGES: usize = 2_048;
/// A span ends with the message that takes its tuples past this size.
pub const MAX_BATCH_BYTES: usize = 256 << 10;
/// The most messages on their way to one peer.
pub const WINDOW_MESSAGES: usize = 4 * MAX_BATCH_MESSAGES;
/// The most renewals in one message, and that a receiver keeps for one link.
pub(crate) const MAX_RENEWALS: usize = 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkMessage {
    /// Messages, a heartbeat or an acknowledgement.
    Batch(Box<Envelope>),
    /// "Are you there?" Sent to a peer whose session was given up, and answered by `Holding`.
    Knock { serial: u64 },
    /// "What you sent as `serial` did not fit. This is what I hold." It needs no signature,
    /// because it only makes the sender repeat itself or open a new session.
    Holding { serial: u64, held: Option<Cursor> },
    /// "I was away, and have nothing from you that is dated `after` this." Answered by `Renewal`.
    Renew { held: Cursor, after: Time },
    /// Empty spans at one cursor, by date. The receiver logs one in place of a `Silent` reset.
    Renewal(Vec<Signed<Commitment>>),
    /// "I have restarted, and can go on with your session." Answered by `Resumable`.
    Resume { predecessor: Predecessor, incarnation: Incarnation },
    /// Where that incarnation may go on from, if it may.
    Resumable { incarnation: Incarnation, held: Option<Cursor> },
    /// "You have filled most of my state. With more than `messages` standing, I or a node `hops`
    /// further on must cut a link."
    Allowance { messages: u64, hops: u8 },
    /// As `Renew`, from a node whose log is still under this version and can take nothing under a later one.
    RenewUnder { held: Cursor, after: Time, roster_version: u32 },
    /// "I am about to stop, and hold this." Answered by a `Renewal` that is dated ahead.
    RenewAhead { held: Cursor },
}

/// The incarnation before a restart, and how much of its log the node still has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub incarnation: Incarnation,
    pub end: Position,
}

/// A batch, with advice that is not signed because nothing is proved by it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub batch: Batch,
    /// Counts what the sender has sent on this link, so that it can tell a stale `Holding`.
    pub serial: u64,
    /// Whether the sender holds messages that it cannot drop until they are acknowledged.
    pub wants_ack: bool,
    /// Whether more messages wait for that, so that it should not wait for a span to carry it.
    pub is_blocked: bool,
    /// How many peers send to the sender.
    pub fan_in: u16,
    /// How long the receiver's batches wait for the sender's clock to reach their time.
    pub parks_ms: u16,
}

/// How often a quiet link carries an empty span.
pub(crate) fn heartbeat_ms(timing: &Timing) -> u64 {
    (timing.hold_ms / 6).max(1)
}

/// How far apart renewals are dated. The first may follow a heartbeat that is a little old.
pub(crate) fn renewal_step_ms(timing: &Timing) -> u64 {
    heartbeat_ms(timing).saturating_mul(4)
}
