//! One step back along a trail that an answer does not show.
//!
//! As with [grounds](super::grounds), each record is compared with those that it cites and each receive with its
//! send. Nothing is replayed, so the peers of the nodes on the way are not read.

use inquest_log::Read;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Cause;
use inquest_sealed::view::message_in;
use inquest_sealed::{Claim, Scope, View};

use super::{TrailQuery, Trigger};
use crate::queries::Received;

/// What set a record off.
#[derive(Debug)]
pub enum Onset {
    /// An earlier record of the same log. With the time of the later one.
    Record(Position, Time),
    /// A send, with its sender and the time of its receive.
    Send(NodeId, Box<Received>, Time),
    /// It is its node's own word, went with a reset, or is older than the lookback.
    Nothing,
    /// It does not follow from what it cites.
    Baseless,
}

impl Onset {
    pub(super) fn read(view: &View, scope: &Scope, position: Position) -> Read<Self> {
        if position < view.floor {
            return Ok(Self::Nothing);
        } else if (Claim::DoesNotFollow { position }).holds(view)? {
            return Ok(Self::Baseless);
        }
        let record = view.log.record(position)?;
        if let Some(message) = message_in(&record) {
            let (sender, receiver) = (message.tuple.peer(), view.node());
            return Ok(Self::Send(sender, Box::new(Received { receiver, message }), record.time));
        }
        let is_derived =
            record.entry.event().is_some_and(|it| matches!(it.cause, Cause::Rule { .. }));
        let next = if is_derived { Trigger::read(view, scope, position)?.next } else { None };
        Ok(next
            .filter(|&it| it < position)
            .map_or(Self::Nothing, |it| Self::Record(it, record.time)))
    }

    /// The query that goes on from a record of `node`.
    pub fn next(&self, node: NodeId) -> Option<(NodeId, TrailQuery)> {
        match *self {
            Self::Record(position, _) => Some((node, TrailQuery::Onset(position))),
            Self::Send(sender, ref received, time) => {
                Some((sender, TrailQuery::HasSent(received.clone(), time)))
            }
            Self::Nothing | Self::Baseless => None,
        }
    }
}
