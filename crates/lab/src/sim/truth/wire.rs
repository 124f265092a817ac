//! What each node really signed for each peer, as it went out on the network.
//!
//! A sender's log may lose its end with a disk. This never does.

use std::collections::BTreeMap;

use inquest_log::{Batch, Commitment, Message, Span};
use inquest_roster::{Incarnation, NodeId, Position, Signed, Time};

#[derive(Default)]
pub struct Wire {
    /// By sender and receiver, oldest first.
    links: BTreeMap<(NodeId, NodeId), Vec<Session>>,
}

pub struct Session {
    /// The position of its `Open` record. After a lost disk, another session may have the same.
    pub start: Position,
    pub incarnation: Incarnation,
    /// Where this incarnation's spans start. Earlier messages are its predecessor's.
    pub first: Position,
    /// By `sent_at`, each with the date of the first commitment that covered it.
    pub messages: BTreeMap<Position, (Message, Time)>,
    /// The commitments, by their `until`, date and `from`.
    pub commitments: BTreeMap<(Position, Time, Position), Signed<Commitment>>,
}

impl Wire {
    pub fn saw(&mut self, from: NodeId, to: NodeId, Batch { commitment, messages }: &Batch) {
        let Some(span) = commitment.body.sent else { return };
        let (sessions, life) = (self.links.entry((from, to)).or_default(), commitment.incarnation);
        let is_known = |it: &Session| it.start == span.session && it.incarnation == life;
        let index = sessions.iter().rposition(is_known).unwrap_or_else(|| {
            let resumed = sessions.iter().rfind(|it| it.start == span.session);
            sessions.push(Session::new(&span, life, resumed));
            sessions.len() - 1
        });
        let (session, time) = (&mut sessions[index], commitment.body.time);
        // It starts over from the beginning if its receiver has reset the link.
        session.first = session.first.min(span.from);
        for message in messages {
            session.messages.entry(message.sent_at).or_insert_with(|| (message.clone(), time));
        }
        session.commitments.insert((span.until, time, span.from), commitment.clone());
    }

    pub fn sessions(&self, from: NodeId, to: NodeId) -> &[Session] {
        self.links.get(&(from, to)).map_or(&[], Vec::as_slice)
    }
}

impl Session {
    /// An incarnation that resumes a session takes over what came before its first span. What its
    /// predecessor sent after that never arrived, and may be lost.
    fn new(first: &Span, incarnation: Incarnation, resumed: Option<&Self>) -> Self {
        let messages = resumed.iter().flat_map(|it| it.messages.range(..first.from));
        let commitments = resumed.iter().flat_map(|it| &it.commitments);
        let commitments = commitments.filter(|((until, ..), _)| *until == first.from);
        Self {
            start: first.session,
            first: first.from,
            incarnation,
            messages: messages.map(|(&at, message)| (at, message.clone())).collect(),
            commitments: commitments.map(|(&key, signed)| (key, signed.clone())).collect(),
        }
    }

    pub fn has(&self, commitment: &Signed<Commitment>) -> bool {
        let Commitment { time, sent, .. } = commitment.body;
        let known = sent.and_then(|span| self.commitments.get(&(span.until, time, span.from)));
        known.is_some_and(|known| {
            known.body.sent == sent && known.incarnation == commitment.incarnation
        })
    }

    /// The end of the first batch that goes past `until`, if one is dated `by` then.
    pub fn next_batch(&self, until: Position, by: Time) -> Option<Position> {
        let mut ends = self.commitments.keys();
        ends.find(|&&(end, time, _)| end > until && time <= by).map(|&(end, ..)| end)
    }

    /// The date of the last commitment that a receiver can hold without any message from `until` on.
    /// A batch that it is in the middle of counts.
    pub fn vouched_at(&self, until: Position) -> Option<Time> {
        let next = self.messages.range(until..).next().map_or(Position::MAX, |(&at, _)| at);
        let is_held = |it: &&Signed<Commitment>| {
            it.body.sent.is_some_and(|span| span.until <= next || span.from < until)
        };
        self.commitments.values().filter(is_held).map(|it| it.body.time).max()
    }
}
