//! Originates enough prefixes to fill the part of a state that a checker might follow, and hides
//! the withdrawals of those that come after them in key order.

use std::net::Ipv4Addr;

use inquest_log::Record;
use inquest_proto::Invention;
use inquest_roster::Position;
use inquest_rules::{Engine, Event, IpNet, Value};

use super::hide_withdrawal::HideWithdrawal;
use super::story::{Plot, Story};

/// As many as there are prefixes of 6 bits, which sort before any that is in use.
const DECOYS: u8 = 64;

#[derive(Default)]
pub(super) struct BuryLie {
    begun: bool,
    withdrawals: HideWithdrawal,
}

impl Story for BuryLie {
    fn invent(&mut self, plot: &mut Plot, _: &mut Engine) -> Vec<Invention> {
        let (program, count) = (plot.program(), if self.begun { 0 } else { DECOYS });
        self.begun = true;
        let decoy = |index: u8| {
            let prefix = IpNet::new(Ipv4Addr::new(index << 2, 0, 0, 0).into(), 6).ok()?;
            let table = program.table_named("originate")?.id;
            let tuple = program.tuple(table, &[Value::Prefix(prefix)]).ok()?;
            Some(Invention::Write { tuple, present: true })
        };
        (0..count).filter_map(decoy).collect()
    }

    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        self.withdrawals.ignores(plot, engine, at, event)
    }

    fn indexes(&mut self, plot: &mut Plot, record: &Record) -> bool {
        self.withdrawals.indexes(plot, record)
    }
}
