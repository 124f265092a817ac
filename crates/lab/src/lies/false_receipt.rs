//! Logs messages that a correct peer never sent, and acts on them.

use inquest_log::{Batch, Message};
use inquest_proto::Invention;
use inquest_rules::{Engine, Tuple};

use super::forgery::{message, peers, standing_messages, tempting};
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct FalseReceipt {
    begun: bool,
}

impl Story for FalseReceipt {
    /// Starts with what it already believes, or else with something made up.
    fn invent(&mut self, plot: &mut Plot, engine: &mut Engine) -> Vec<Invention> {
        if self.begun {
            return Vec::new();
        }
        let beliefs = standing_messages(plot, engine, false);
        let mut forged: Vec<_> = beliefs.iter().filter_map(|b| tempting(plot, b)).collect();
        if forged.is_empty() {
            forged.extend(peers(plot, engine).first().and_then(|&peer| message(plot, peer)));
        }
        self.begun = !forged.is_empty();
        let receive = |tuple: Tuple| {
            plot.told_at(plot.position, &tuple);
            Invention::Receive(Message { tuple, present: true, sent_at: 1 })
        };
        forged.into_iter().map(receive).collect()
    }

    /// From then on it changes real batches, which leaves the peer's real signature over them.
    fn accept(&mut self, plot: &mut Plot, batch: &mut Batch) {
        for message in batch.messages.iter_mut().filter(|message| message.present) {
            let other = tempting(plot, &message.tuple);
            if let Some(other) = other.filter(|_| plot.concerns(&message.tuple)) {
                message.tuple = other;
                plot.told_at(plot.position, &message.tuple);
            }
        }
    }
}
