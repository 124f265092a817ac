//! Commits to a different history toward each peer. Its own log is clean, so no witness sees it.

use std::collections::BTreeMap;

use inquest_check::AttestedFact;
use inquest_log::Message;
use inquest_net::Request;
use inquest_node::Reply;
use inquest_proto::Invention;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Engine, Tuple};

use super::cover::MAX_REMEMBERED;
use super::forgery::{alter_attestations, altered, standing_messages};
use super::story::{Plot, Span, Story};

#[derive(Default)]
pub(super) struct Equivocate {
    /// Sends that stood when the lie began, and that a peer has yet to hear otherwise.
    retold: Option<Vec<Tuple>>,
    /// What it told in place of the send at each position.
    versions: BTreeMap<Position, Tuple>,
}

impl Story for Equivocate {
    fn invent(&mut self, plot: &mut Plot, engine: &mut Engine) -> Vec<Invention> {
        if self.retold.is_some() {
            return Vec::new();
        }
        let sends = self.retold.insert(standing_messages(plot, engine, true));
        // Each flush is a position in the span that a message can claim.
        sends
            .iter()
            .flat_map(|send| [Invention::Flush, Invention::Span { to: send.peer() }])
            .collect()
    }

    /// Its word is what each peer heard.
    fn reply(&mut self, plot: &mut Plot, _: &Request, reply: &mut Reply) {
        alter_attestations(plot, reply, |_, _, fact| {
            let AttestedFact::Told(told) = fact else { return };
            for message in
                told.settled.iter_mut().chain(told.later.iter_mut().map(|it| &mut it.message))
            {
                if let Some(version) = self.versions.get(&message.sent_at) {
                    message.tuple = version.clone();
                }
            }
        });
    }

    fn messages(&mut self, plot: &mut Plot, to: NodeId, span: &Span, messages: &mut Vec<Message>) {
        let me = plot.me();
        let first_free = messages.last().map_or(span.start + 1, |last| last.sent_at + 1);
        let mut free = first_free..span.end;
        let retold = self.retold.iter_mut().flat_map(|sends| {
            let due = sends.extract_if(.., |send| send.peer() == to).take(free.clone().count());
            let message = |(send, sent_at): (Tuple, _)| Message {
                tuple: send.mirrored(me),
                present: true,
                sent_at,
            };
            due.zip(&mut free).map(message).collect::<Vec<_>>()
        });
        messages.extend(retold);
        for message in messages.iter_mut().filter(|message| message.present) {
            let sent = message.tuple.mirrored(to);
            let other = altered(plot.program(), &message.tuple, 1 + u64::from(to.0 % 3));
            if let Some(other) = other.filter(|_| plot.concerns(&sent)) {
                self.versions.insert(message.sent_at, other.clone());
                if self.versions.len() > MAX_REMEMBERED {
                    self.versions.pop_first();
                }
                message.tuple = other;
                plot.told_at(message.sent_at, &sent);
            }
        }
    }
}
