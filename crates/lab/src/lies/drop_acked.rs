//! Acknowledges messages, and does not log them.

use inquest_log::Batch;

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct DropAcked;

impl Story for DropAcked {
    fn accept(&mut self, plot: &mut Plot, batch: &mut Batch) {
        let dropped = batch.messages.extract_if(.., |message| plot.concerns(&message.tuple));
        for message in dropped.collect::<Vec<_>>() {
            plot.told_at(plot.position, &message.tuple);
        }
    }
}
