//! What one end of a link signs for the other.
//!
//! A session is one direction of a link. It is named by the position of the sender's
//! [`Entry::Open`](crate::Entry::Open), and carries every send to that peer from there on, so
//! positions in the sender's log serve as sequence numbers.

use inquest_roster::{Hash, NodeId, Position, Signed, Statement, Time};
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};

/// A sender gives a session up when a message has waited this many hold times. Heartbeats keep older
/// beliefs standing until then.
pub const MAX_LAG_HOLDS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    pub to: NodeId,
    pub time: Time,
    /// The end of the signer's durable log.
    pub position: Position,
    /// "These are all my sends to you in this span." A bare acknowledgement has none.
    pub sent: Option<Span>,
    /// "At `position`, my last link record for your session is a batch that ends here."
    pub received: Option<Cursor>,
}

impl Commitment {
    /// An empty span at a cursor, which only renews its session's hold time.
    pub fn renewal(to: NodeId, time: Time, Cursor { session, until }: Cursor) -> Self {
        let sent = Span { session, from: until, until, count: 0, hash: Message::hash_all(&[]) };
        Self { to, time, position: until, sent: Some(sent), received: None }
    }

    /// Whether it leaves out something that an `earlier` one acknowledged.
    pub fn retracts(&self, earlier: &Self) -> bool {
        earlier.received.is_some_and(|was| {
            self.received.is_none_or(|it| it.session != was.session || it.until < was.until)
        })
    }
}

impl Statement for Commitment {
    const KIND: &'static str = "commitment";
}

/// The sends of one session at positions `from..until` of the sender's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub session: Position,
    /// The previous span's `until`, or `session` in the first.
    pub from: Position,
    pub until: Position,
    pub count: u32,
    /// [`Message::hash_all`] of the `count` messages.
    pub hash: Hash,
}

/// How much of a session a receiver has logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    pub session: Position,
    pub until: Position,
}

/// A send as it travels: the tuple is in the receiver's form.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    pub tuple: Tuple,
    pub present: bool,
    pub sent_at: Position,
}

impl Message {
    /// Whether the messages are from `sender`, and lie in the span in ascending order.
    pub fn all_within(messages: &[Self], sender: NodeId, span: &Span) -> bool {
        let fits =
            |it: &Self| it.tuple.peer() == sender && (span.from..span.until).contains(&it.sent_at);
        messages.iter().all(fits) && messages.is_sorted_by(|one, next| one.sent_at < next.sent_at)
    }

    pub fn hash_all(messages: &[Self]) -> Hash {
        Hash::of("messages", &inquest_roster::encode_about(messages, 32 * messages.len() + 8))
    }
}

/// A signed commitment with the messages that it covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub commitment: Signed<Commitment>,
    pub messages: Vec<Message>,
}
