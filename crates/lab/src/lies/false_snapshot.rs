//! Commits to a state that its log does not give.
//!
//! It keeps withdrawals out of its index and snapshots and goes on using what they withdraw, so a
//! replay that starts from one of its snapshots is clean.

use inquest_log::Record;
use inquest_roster::Position;
use inquest_rules::{Engine, Event};

use super::hide_withdrawal::HideWithdrawal;
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct FalseSnapshot {
    withdrawals: HideWithdrawal,
    begun: bool,
}

impl Story for FalseSnapshot {
    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        self.withdrawals.ignores(plot, engine, at, event)
    }

    /// A withdrawal may never come, so it also hides the first change of any kind.
    fn indexes(&mut self, plot: &mut Plot, record: &Record) -> bool {
        if !self.withdrawals.indexes(plot, record) {
            self.begun = true;
            return false;
        }
        let first = record.entry.event().filter(|event| !self.begun && plot.concerns(&event.tuple));
        if let Some(event) = first {
            self.begun = true;
            plot.told_at(record.position, &event.tuple);
        }
        first.is_none()
    }
}
