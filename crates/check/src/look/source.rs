//! The record that a receive names as its send, and the trail behind it.
//!
//! A walk goes on into the sender's log only if that record is the message, so a liar cannot lead
//! it along a chain that has nothing to do with the answer. In a long chain, it first follows the
//! pointers alone, which takes a fraction of the time a hop, and checks each log's part in one go.

use inquest_log::{Message, Read, Record};
use inquest_roster::{NodeId, Position, Time};
use serde::{Deserialize, Serialize};

use super::Look;
use super::step::causes_of;
use crate::view::{message_in, message_out};
use crate::{Claim, View};

/// The most records of one log that are followed ahead of their checks, for one message.
const MAX_AHEAD: usize = 64;

/// A message as its receiver logged it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Received {
    pub receiver: NodeId,
    pub message: Message,
}

#[derive(Debug)]
pub(crate) struct Source {
    pub time: Time,
    pub is_the_send: bool,
}

impl Received {
    /// The look that finds its send, and the log to run that on.
    pub(crate) fn source(receiver: NodeId, message: Message) -> (NodeId, Look) {
        (message.tuple.peer(), Look::Source(Box::new(Self { receiver, message })))
    }

    /// Whether a record of its sender is its send.
    pub(crate) fn was_sent_by(&self, send: &Record) -> bool {
        send.entry.event().is_some_and(|event| event.tuple.peer() == self.receiver)
            && message_out(self.message.tuple.peer(), send).as_ref() == Some(&self.message)
    }
}

impl Source {
    pub(super) fn read(view: &View, received: &Received) -> Read<Self> {
        let record = view.cause(received.message.sent_at)?;
        Ok(Self { time: record.time, is_the_send: received.was_sent_by(&record) })
    }
}

/// The messages that a send goes back to, by pointers alone.
pub(super) fn trail(view: &View, received: &Received) -> Read<Vec<Received>> {
    let mut behind = Vec::new();
    let mut reached: Vec<Position> = vec![received.message.sent_at];
    if !Source::read(view, received)?.is_the_send {
        return Ok(behind);
    }
    for next in 0..MAX_AHEAD {
        let Some(&position) = reached.get(next) else { break };
        if position < view.floor {
            continue;
        }
        let record = view.cause(position)?;
        if let Some(message) = message_in(&record) {
            behind.push(Received { receiver: view.node(), message });
        } else if !(Claim::DoesNotFollow { position }).holds(view)? {
            let mut causes = causes_of(&record);
            causes.retain(|cause| !reached.contains(cause));
            reached.extend(causes.into_iter().take(MAX_AHEAD));
        }
    }
    Ok(behind)
}
