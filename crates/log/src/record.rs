//! What a log is a sequence of.

use inquest_roster::{NodeId, Position, Signed, Time};
use inquest_rules::{Cause, Event};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Commitment;

/// What the index files a record under: a tuple's key, or a [`LinkKey`].
pub type Key = SmallVec<[u8; 24]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub position: Position,
    pub time: Time,
    /// The position of the last record, this one included, that [opens a step](Entry::opens_step).
    pub step: Position,
    pub entry: Entry,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Event {
        event: Event,
        note: Option<Box<Note>>,
    },
    /// A peer's commitment to a span. The span's receives follow, each as a step of its own,
    /// before any other step.
    Batch(Box<Signed<Commitment>>),
    /// A peer's commitment, kept for its acknowledgement alone.
    Ack(Box<Signed<Commitment>>),
    /// Ends the session from `peer`. The retraction of each of its beliefs follows, in key order,
    /// and then their effects, all as one step.
    Reset {
        peer: NodeId,
        reason: ResetReason,
    },
    /// Starts a session to `peer`. The next flush sends everything that stands for that peer.
    Open {
        peer: NodeId,
    },
    /// Ends a tick. Every pending send follows, as one step.
    Flush,
    /// From here on the rules are those of this roster version. Their effects follow, as one step.
    Upgrade {
        roster_version: u32,
    },
    /// No copy of the log before this point could be found. The state starts empty again.
    Lost,
    /// The node was not running from `since` until this record's date. See [`Absence`](crate::Absence).
    Away {
        since: Time,
    },
}

/// Who gave an input or made a choice, and why. It plays no part in the rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub who: String,
    pub why: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ResetReason {
    /// The peer's last commitment grew older than the hold time.
    Silent,
    /// The peer opened a new session.
    Reopened,
    /// This node restarted.
    Restarted,
    /// The roster no longer lists the peer as active.
    Excluded,
    /// This node was away, and the peer did not renew the session at its return.
    Away,
}

/// The index keys of link records, which live in table 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkKey {
    /// [`Entry::Batch`], which is live, and [`Entry::Reset`], which is not.
    Incoming = 0,
    /// [`Entry::Ack`].
    Acks = 1,
    /// [`Entry::Open`].
    Outgoing = 2,
}

impl LinkKey {
    pub fn of(self, peer: NodeId) -> Key {
        let [high, low] = peer.0.to_be_bytes();
        Key::from_slice(&[0, self as u8, high, low])
    }

    /// The prefix that this kind of key has for every peer.
    pub fn prefix(self) -> Key {
        Key::from_slice(&[0, self as u8])
    }
}

impl Entry {
    /// The index key of [`Entry::Away`], beside those of the [`LinkKey`]s.
    pub const AWAY_KEY: [u8; 2] = [0, 3];

    pub fn event(&self) -> Option<&Event> {
        match self {
            Self::Event { event, .. } => Some(event),
            _ => None,
        }
    }

    /// Whether the record comes from outside the rules. All others are effects of the last such.
    pub fn opens_step(&self) -> bool {
        !self.event().is_some_and(|e| matches!(e.cause, Cause::Rule { .. } | Cause::Reset { .. }))
    }

    /// The key that the index files this under, and whether the key is live afterwards.
    pub fn key(&self) -> Option<(Key, bool)> {
        match self {
            Self::Event { event, .. } => Some((Key::from_slice(event.tuple.key()), event.present)),
            Self::Batch(commitment) => Some((LinkKey::Incoming.of(commitment.signer), true)),
            Self::Reset { peer, .. } => Some((LinkKey::Incoming.of(*peer), false)),
            Self::Ack(commitment) => Some((LinkKey::Acks.of(commitment.signer), true)),
            Self::Open { peer } => Some((LinkKey::Outgoing.of(*peer), true)),
            Self::Away { .. } => Some((Key::from_slice(&Self::AWAY_KEY), true)),
            Self::Flush | Self::Upgrade { .. } | Self::Lost => None,
        }
    }
}
