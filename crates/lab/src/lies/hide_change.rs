//! Keeps every other change of a derived tuple out of its index. Its records and sends are true.

use inquest_log::Record;
use inquest_rules::Cause;

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct HideChange {
    hid_the_last: bool,
}

impl Story for HideChange {
    fn indexes(&mut self, plot: &mut Plot, record: &Record) -> bool {
        let Some(event) = record.entry.event() else { return true };
        if !matches!(event.cause, Cause::Rule { .. })
            || event.tuple.is_outgoing()
            || !plot.concerns(&event.tuple)
        {
            return true;
        }
        self.hid_the_last = !self.hid_the_last;
        if self.hid_the_last {
            plot.told_at(record.position, &event.tuple);
        }
        !self.hid_the_last
    }
}
