//! Logs a withdrawal, and goes on using the message that it withdraws.

use inquest_log::Record;
use inquest_net::Request;
use inquest_node::Reply;
use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event};

use super::cover::Cover;
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct StaleBelief(Cover);

impl Story for StaleBelief {
    fn record(&mut self, _: &mut Plot, record: &mut Record) {
        self.0.note(record);
    }

    fn reply(&mut self, plot: &mut Plot, _: &Request, reply: &mut Reply) {
        self.0.reword(plot, reply);
    }

    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        let stale = matches!(event.cause, Cause::Receive { .. })
            && !event.present
            && plot.concerns(&event.tuple)
            && engine.get(event.tuple.key()).is_some();
        if stale && !super::hide_better::displaced(plot, engine, at, event).is_empty() {
            plot.told_at(at, &event.tuple);
            self.0.ignore(engine, at, event);
            return true;
        }
        false
    }
}
