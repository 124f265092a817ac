//! Covers for ignored messages: the liar's word gives the beliefs that it used, not those it logged.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use inquest_check::{Remark, Topic};
use inquest_log::{Message, Record};
use inquest_net::Request;
use inquest_node::Reply;
use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event, Tuple};

use super::forgery::reword;
use super::story::{Plot, Story};

/// How many messages a liar keeps its story straight about.
pub(super) const MAX_REMEMBERED: usize = 65_536;

/// The events that a liar logs, and keeps from its engine.
pub(super) trait BlindSpot: Send {
    fn ignores(plot: &mut Plot, engine: &mut Engine, at: Position, event: &Event) -> bool;
}

#[derive(Default)]
pub(super) struct Cover<B> {
    blind_spot: PhantomData<B>,
    /// The `sent_at` of the receive at each position.
    sent_at: BTreeMap<Position, Position>,
    /// By the position of the ignored receive.
    ignored: BTreeMap<Position, Ignored>,
    /// The keys whose last receive was ignored, with its position.
    open: BTreeMap<Vec<u8>, Position>,
}

struct Ignored {
    tuple: Tuple,
    /// The belief that it went on using.
    kept: Option<(Position, Message)>,
    /// The next record of the key.
    until: Position,
}

impl<B: BlindSpot> Story for Cover<B> {
    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        let ignores = B::ignores(plot, engine, at, event);
        if ignores
            && matches!(event.cause, Cause::Receive { .. })
            && self.ignored.len() < MAX_REMEMBERED
        {
            let kept = engine.get(event.tuple.key()).and_then(|(position, tuple)| {
                let sent_at = *self.sent_at.get(&position)?;
                Some((position, Message { tuple, present: true, sent_at }))
            });
            let tuple = event.tuple.clone();
            self.ignored.insert(at, Ignored { tuple, kept, until: Position::MAX });
        }
        ignores
    }

    fn record(&mut self, _: &mut Plot, record: &mut Record) {
        let Some(Event { tuple, cause, .. }) = record.entry.event() else { return };
        if let Cause::Receive { sent_at } = *cause {
            self.sent_at.insert(record.position, sent_at);
            if self.sent_at.len() > MAX_REMEMBERED {
                self.sent_at.pop_first();
            }
        }
        if let Some(ignored) =
            self.open.remove(tuple.key()).and_then(|at| self.ignored.get_mut(&at))
        {
            ignored.until = record.position;
        }
        if self.ignored.contains_key(&record.position) {
            self.open.insert(tuple.key().to_vec(), record.position);
        }
    }

    fn reply(&mut self, plot: &mut Plot, _: &Request, reply: &mut Reply) {
        reword(plot, reply, |_, topic, remark| {
            let (Topic::Beliefs { pattern, before }, Remark::Beliefs(beliefs)) = (topic, remark)
            else {
                return;
            };
            for (_, Ignored { tuple, kept, until }) in self.ignored.range(..*before) {
                if before <= until && pattern.matches_key(tuple.key()) {
                    beliefs.retain(|(_, belief)| belief.tuple.key() != tuple.key());
                    beliefs.extend(kept.clone());
                }
            }
        });
    }
}
