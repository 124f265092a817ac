//! Now and then, logs a withdrawal that it was never sent, and takes it back a moment later.
//!
//! Before and after, it believes just what it should, so only a look inside a window can tell.

use std::collections::BTreeMap;

use inquest_log::{Message, Record};
use inquest_proto::Invention;
use inquest_roster::Time;
use inquest_rules::{Cause, Engine};
use rand::seq::IteratorRandom;

use super::story::{MAX_TOLD, Plot, Story};

const LASTS_MS: u64 = 300;
const PAUSE_MS: u64 = 700;

#[derive(Default)]
pub(super) struct FalseObstacle {
    /// The beliefs that it has seen arrive.
    beliefs: BTreeMap<Vec<u8>, Message>,
    /// The belief that it does without for now.
    denied: Option<Message>,
    next_move: Time,
}

impl Story for FalseObstacle {
    fn record(&mut self, plot: &mut Plot, record: &mut Record) {
        let Some(event) = record.entry.event() else { return };
        let key = event.tuple.key();
        let Cause::Receive { sent_at } = event.cause else { return };
        // The sender's own news of the key ends the pretence.
        self.denied.take_if(|denied| denied.tuple.key() == key && denied.sent_at != sent_at);
        if event.present && plot.concerns(&event.tuple) && self.beliefs.len() < MAX_TOLD {
            let message = Message { tuple: event.tuple.clone(), present: true, sent_at };
            self.beliefs.insert(key.to_vec(), message);
        }
    }

    fn invent(&mut self, plot: &mut Plot, engine: &mut Engine) -> Vec<Invention> {
        if plot.time < self.next_move {
            return Vec::new();
        }
        if let Some(belief) = self.denied.take() {
            self.next_move = plot.time.plus_ms(PAUSE_MS);
            return vec![Invention::Receive(belief)];
        }
        self.beliefs.retain(|key, _| engine.get(key).is_some());
        let Some(belief) = self.beliefs.values().choose(plot.rng) else { return Vec::new() };
        plot.told_at(plot.position, &belief.tuple);
        (self.denied, self.next_move) = (Some(belief.clone()), plot.time.plus_ms(LASTS_MS));
        let (tuple, sent_at) = (belief.tuple.key_only(), belief.sent_at);
        vec![Invention::Receive(Message { tuple, present: false, sent_at })]
    }
}
