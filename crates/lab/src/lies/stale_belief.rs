//! Logs a withdrawal, and goes on using the message that it withdraws.

use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event};

use super::cover::{BlindSpot, Cover};
use super::story::Plot;

pub(super) type StaleBelief = Cover<Withdrawals>;

#[derive(Default)]
pub(super) struct Withdrawals;

impl BlindSpot for Withdrawals {
    fn ignores(plot: &mut Plot, engine: &mut Engine, at: Position, event: &Event) -> bool {
        let stale = matches!(event.cause, Cause::Receive { .. })
            && !event.present
            && plot.concerns(&event.tuple)
            && engine.get(event.tuple.key()).is_some();
        if stale && !super::hide_better::displaced(plot, engine, at, event).is_empty() {
            plot.told_at(at, &event.tuple);
            return true;
        }
        false
    }
}
