//! Cites a real event that did not cause the step: where it can, another peer's message.

use std::collections::VecDeque;

use inquest_log::Record;
use inquest_proto::Invention;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Engine};

use super::forgery::held;
use super::story::{Plot, Run, Story};

const MAX_DECOYS: usize = 64;

#[derive(Default)]
pub(super) struct FalseCause {
    /// Real inputs and receives, newest first, each with its sender.
    decoys: VecDeque<(Position, Option<NodeId>)>,
}

impl Story for FalseCause {
    fn invent(&mut self, _: &mut Plot, engine: &mut Engine) -> Vec<Invention> {
        self.stock(engine);
        Vec::new()
    }

    fn record(&mut self, _: &mut Plot, record: &mut Record) {
        let Some(event) = record.entry.event().filter(|_| record.entry.opens_step()) else {
            return;
        };
        let sender = matches!(event.cause, Cause::Receive { .. }).then(|| event.tuple.peer());
        self.decoys.push_front((record.position, sender));
        self.decoys.truncate(MAX_DECOYS);
    }

    fn edit(&mut self, plot: &mut Plot, engine: &mut Engine, run: &mut Run) {
        if run.is_flush() {
            return;
        }
        self.stock(engine);
        for (position, event) in (run.at..).zip(run.events.iter_mut()) {
            let concerned = plot.concerns(&event.tuple);
            let Cause::Rule { trigger, support, .. } = &mut event.cause else { continue };
            let unrelated =
                self.decoys.iter().filter(|(at, _)| *at < run.at && !support.contains(at));
            let best =
                unrelated.min_by_key(|(_, sender)| !sender.is_some_and(|s| plot.aim.reaches(s)));
            if let Some(&(decoy, _)) = best.filter(|_| concerned) {
                support
                    .iter_mut()
                    .filter(|cause| *cause == trigger)
                    .for_each(|cause| *cause = decoy);
                *trigger = decoy;
                plot.told_at(position, &event.tuple);
            }
        }
    }
}

impl FalseCause {
    /// Until it has seen events go by, it makes do with those that stand.
    fn stock(&mut self, engine: &mut Engine) {
        if self.decoys.is_empty() {
            let beliefs = held(engine, "advert").into_iter().map(|(at, b)| (at, Some(b.peer())));
            let inputs = held(engine, "link").into_iter().map(|(at, _)| (at, None));
            self.decoys.extend(beliefs.take(MAX_DECOYS / 2).chain(inputs).take(MAX_DECOYS));
        }
    }
}
