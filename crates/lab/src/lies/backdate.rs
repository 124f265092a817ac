//! Dates records into time that it has already closed.

use inquest_log::Record;

use super::story::{Plot, Story};

/// How far before the last block's close.
const BACKDATED_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Backdate;

impl Story for Backdate {
    fn record(&mut self, plot: &mut Plot, record: &mut Record) {
        if let Some(event) = record.entry.event().filter(|event| plot.concerns(&event.tuple)) {
            plot.told_at(record.position, &event.tuple);
            record.time = plot.closed.minus_ms(BACKDATED_MS);
        }
    }
}
