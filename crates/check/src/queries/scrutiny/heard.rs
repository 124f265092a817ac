//! What a scrutiny leaves for the verdict.

use inquest_log::Message;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;

use super::differences;
use crate::{Claim, Link, LogQuery, Received, Rigour, Window};

#[derive(Debug, Default)]
pub(crate) struct Scrutinised {
    /// A claim that holds against this node.
    pub offence: Option<Box<Claim>>,
    /// The state contradicts the rules, though no claim proves it.
    pub doubtful: bool,
    pub heard: Vec<Heard>,
}

/// What a node believed of one peer, for some keys, at one position.
#[derive(Debug)]
pub(crate) struct Heard {
    pub peer: NodeId,
    pub pattern: Pattern,
    pub before: Position,
    pub time: Time,
    pub rigour: Rigour,
    /// Read only for a thorough look.
    pub link: Option<Link>,
    /// In key order.
    pub beliefs: Vec<Message>,
    /// Where the oldest of these beliefs that the step rests on was logged.
    pub relied_on: Option<Position>,
    /// No session was open, so the peer need not be heard, unless it holds an acknowledgement.
    pub is_optional: bool,
    pub(super) is_sole_cause: bool,
}

impl Scrutinised {
    pub fn follow_ups(&self, node: NodeId) -> impl Iterator<Item = (NodeId, LogQuery)> {
        self.heard.iter().map(move |heard| match heard.sole_cause() {
            Some(belief) => Received::source(node, belief.clone()),
            None => (heard.peer, heard.question(node)),
        })
    }
}

impl Heard {
    /// The belief, if a step read just that one key and rests on it. Its send is a vertex anyway,
    /// and usually shows by itself that it stood.
    pub fn sole_cause(&self) -> Option<&Message> {
        self.beliefs.first().filter(|_| self.is_sole_cause)
    }

    /// The send that the node believes, if it is just one.
    pub fn believed(&self) -> Option<Position> {
        if let [only] = &self.beliefs[..] { Some(only.sent_at) } else { None }
    }

    /// What to ask the peer, about what it told `node`.
    pub fn question(&self, node: NodeId) -> LogQuery {
        let (pattern, before, time) = (self.pattern.mirrored(node), self.before, self.time);
        if self.rigour == Rigour::Thorough {
            let cursor = self.link.as_ref().map(|link| link.cursor);
            return LogQuery::Sent { pattern: Box::new(pattern), cursor, time };
        }
        let window = Box::new(Window { pattern, before, time, believed: self.believed() });
        LogQuery::Told { window, proven: self.relied_on.is_some() }
    }

    /// The keys on which the beliefs are not the peer's `sent`.
    pub fn disagreements<'a>(&'a self, sent: &'a [Message]) -> impl Iterator<Item = &'a [u8]> {
        differences(self.beliefs.iter(), sent.iter(), |message| message.tuple.key())
    }
}
