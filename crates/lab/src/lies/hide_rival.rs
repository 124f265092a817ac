//! Keeps a message out of its index and its state, if it would win a key in a table that declares
//! no `prefer`, and would change nothing else.
//!
//! The standard rules seldom give such a key two candidates, so the simulator adds a table that does.

use inquest_log::Record;
use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event};

use super::hide_better::displaced;
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct HideRival {
    latest: Option<Position>,
}

impl Story for HideRival {
    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        let is_new = matches!(event.cause, Cause::Receive { .. })
            && event.present
            && plot.concerns(&event.tuple)
            && engine.get(event.tuple.key()).is_none();
        let beaten = if is_new { displaced(plot, engine, at, event) } else { Vec::new() };
        let mut tables = beaten.iter().filter_map(|held| plot.program().table(held.tuple.table()));
        self.latest = (!beaten.is_empty() && tables.all(|table| !table.selects())).then_some(at);
        self.latest.inspect(|&at| plot.told_at(at, &event.tuple)).is_some()
    }

    fn indexes(&mut self, _: &mut Plot, record: &Record) -> bool {
        self.latest != Some(record.position)
    }
}
