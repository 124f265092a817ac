//! Commits to a different history toward each peer. Its own log is clean, so no witness sees it.

use inquest_log::Message;
use inquest_proto::Invention;
use inquest_roster::NodeId;
use inquest_rules::{Engine, Tuple};

use super::forgery::{altered, standing_messages};
use super::story::{Plot, Span, Story};

#[derive(Default)]
pub(super) struct Equivocate {
    /// Sends that stood when the lie began, and that a peer has yet to hear otherwise.
    retold: Option<Vec<Tuple>>,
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
                message.tuple = other;
                plot.told_at(message.sent_at, &sent);
            }
        }
    }
}
