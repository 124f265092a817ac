//! Acknowledges a batch at once, and logs it as if it had arrived some hundred milliseconds later.
//!
//! Its log is that of a slow network. Only the acknowledgements that its senders hold say otherwise.

use std::collections::VecDeque;

use inquest_log::{Batch, Entry, Record};
use inquest_proto::Invention;
use inquest_roster::Time;
use inquest_rules::Engine;

use super::story::{Plot, Story};

const DELAY_MS: u64 = 300;

#[derive(Default)]
pub(super) struct DelayAcked {
    /// Each with the time at which it is due.
    held: VecDeque<(Time, Batch)>,
    /// Whether the next record is the commitment of a batch that it holds back.
    has_just_held: bool,
}

impl Story for DelayAcked {
    fn accept(&mut self, plot: &mut Plot, batch: &mut Batch) {
        let sender = batch.commitment.signer;
        let concerned = batch.messages.iter().find(|message| plot.concerns(&message.tuple));
        concerned.inspect(|message| plot.told_at(plot.position, &message.tuple));
        let is_behind_another = self.held.iter().any(|(_, held)| held.commitment.signer == sender);
        if concerned.is_some() || is_behind_another {
            self.held.push_back((plot.time.plus_ms(DELAY_MS), batch.clone()));
            batch.messages.clear();
            self.has_just_held = true;
        }
    }

    fn record(&mut self, _: &mut Plot, record: &mut Record) {
        match &record.entry {
            Entry::Batch(commitment) if std::mem::take(&mut self.has_just_held) => {
                record.entry = Entry::Ack(commitment.clone());
            }
            Entry::Reset { peer, .. } => self.held.retain(|(_, it)| it.commitment.signer != *peer),
            _ => {}
        }
    }

    fn invent(&mut self, plot: &mut Plot, _: &mut Engine) -> Vec<Invention> {
        let due = self.held.partition_point(|(due, _)| *due <= plot.time);
        self.held.drain(..due).map(|(_, batch)| Invention::Batch(Box::new(batch))).collect()
    }
}
