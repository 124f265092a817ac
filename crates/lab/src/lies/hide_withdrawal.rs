//! Keeps withdrawals out of its index, and goes on using what they withdraw.
//!
//! If the sender then loses such a withdrawal with its disk, neither index has it. The simulator
//! sees to that.

use inquest_log::Record;
use inquest_roster::Position;
use inquest_rules::{Engine, Event};

use super::cover::BlindSpot;
use super::stale_belief::Withdrawals;
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct HideWithdrawal {
    latest: Option<Position>,
}

impl Story for HideWithdrawal {
    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        self.latest = Withdrawals::ignores(plot, engine, at, event).then_some(at);
        self.latest.is_some()
    }

    fn indexes(&mut self, _: &mut Plot, record: &Record) -> bool {
        self.latest != Some(record.position)
    }
}
