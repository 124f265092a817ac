//! Logs that an input is gone, and sits on the effect until something else can take the blame.
//!
//! It cuts a link, for one, and drops the routes over it only when their origin withdraws them. Its
//! index is true throughout.

use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event};

use super::hide_better::displaced;
use super::story::{Plot, Run, Story};

#[derive(Default)]
pub(super) struct LateStep {
    /// The removals that its engine is yet to hear of.
    withheld: Vec<(Position, Event)>,
}

impl Story for LateStep {
    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        self.withheld.retain(|(_, removal)| removal.tuple.key() != event.tuple.key());
        let is_withheld = event.cause == Cause::Input
            && !event.present
            && plot.concerns(&event.tuple)
            && displaced(plot, engine, at, event).iter().any(|held| !held.tuple.is_outgoing());
        if is_withheld {
            plot.told_at(at, &event.tuple);
            self.withheld.push((at, event.clone()));
        }
        is_withheld
    }

    /// Once nothing rests on an input any more, it goes without a trace.
    fn edit(&mut self, plot: &mut Plot, engine: &mut Engine, run: &mut Run) {
        self.withheld.retain(|(at, removal)| {
            let is_needed = !run.is_flush() || !displaced(plot, engine, *at, removal).is_empty();
            if !is_needed {
                engine.restore(*at, removal);
            }
            is_needed
        });
    }
}
