//! The record that a receive names as its send.
//!
//! A walk goes on into the sender's log only if that record is the message, so a liar cannot lead
//! it along a chain that has nothing to do with the answer.

use inquest_log::{Message, Read, Record};
use inquest_roster::{NodeId, Time};
use inquest_sealed::View;
use inquest_sealed::view::message_out;
use serde::{Deserialize, Serialize};

use super::LogQuery;

/// A message as its receiver logged it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Received {
    pub receiver: NodeId,
    pub message: Message,
}

#[derive(Debug)]
pub struct Source {
    pub time: Time,
    pub is_the_send: bool,
}

impl Received {
    /// The query that finds its send, and the log to run that on.
    pub(crate) fn source(receiver: NodeId, message: Message) -> (NodeId, LogQuery) {
        (message.tuple.peer(), LogQuery::Source(Box::new(Self { receiver, message })))
    }

    /// Whether its sender's log has it by the `time` of its receive.
    pub(super) fn was_sent_in(&self, view: &View, time: Time) -> Read<bool> {
        let (head, position) = (&view.head.body, self.message.sent_at);
        if position >= head.end && head.closed >= time {
            return Ok(false);
        }
        let send = view.cause(position)?;
        Ok(self.was_sent_by(&send) && send.time <= time)
    }

    /// Whether a record of its sender is its send.
    pub fn was_sent_by(&self, send: &Record) -> bool {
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
