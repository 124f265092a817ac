//! Logs a better offer, and keeps to the worse one.

use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event, Facts, Pattern, Tuple};

use super::cover::{BlindSpot, Cover};
use super::story::Plot;

pub(super) type HideBetter = Cover<BetterOffers>;

#[derive(Default)]
pub(super) struct BetterOffers;

impl BlindSpot for BetterOffers {
    fn ignores(plot: &mut Plot, engine: &mut Engine, at: Position, event: &Event) -> bool {
        let received = matches!(event.cause, Cause::Receive { .. });
        if !event.present || received && !plot.concerns(&event.tuple) {
            return false;
        }
        // Jobs select nothing. There, the better news is that a task's output exists.
        let is_output =
            plot.program().table(event.tuple.table()).is_some_and(|t| t.name == "stored");
        let own = engine.get(event.tuple.key()).map(|(position, _)| position);
        let outranks = |held: &Held| {
            plot.concerns(&held.tuple) && held.yields_to.contains(&at) && !held.rests_on(own)
        };
        let hidden = is_output || displaced(plot, engine, at, event).iter().any(outranks);
        if hidden {
            plot.told_at(at, &event.tuple);
        }
        hidden
    }
}

/// A derived tuple or a send that an event would do away with.
pub(super) struct Held {
    pub tuple: Tuple,
    support: Vec<Position>,
    /// The support of what would take its place.
    yields_to: Vec<Position>,
}

impl Held {
    fn rests_on(&self, position: Option<Position>) -> bool {
        position.is_some_and(|position| self.support.contains(&position))
    }
}

/// What the engine holds now, and would not if it took `event`. The engine stays as it is.
pub(super) fn displaced(
    plot: &Plot,
    engine: &mut Engine,
    at: Position,
    event: &Event,
) -> Vec<Held> {
    let (program, me) = (plot.program(), plot.me());
    let before = engine.get(event.tuple.key()).map(|(_, tuple)| Event {
        tuple,
        present: true,
        ..event.clone()
    });
    let mut patterns = program.affected(me, event);
    patterns.extend(before.iter().flat_map(|before| program.affected(me, before)));
    let mut displaced = Vec::new();
    for pattern in patterns {
        let now = program.evaluate(me, &pattern, engine).unwrap_or_default();
        let then =
            program.evaluate(me, &pattern, &mut With { engine, at, event }).unwrap_or_default();
        for winner in now.chunk_by(|a, b| a.tuple.key() == b.tuple.key()).map(|all| &all[0]) {
            let first = then.partition_point(|next| next.tuple.key() < winner.tuple.key());
            let next = then.get(first).filter(|next| next.tuple.key() == winner.tuple.key());
            if next != Some(winner) {
                let yields_to = next.map(|next| next.support.to_vec()).unwrap_or_default();
                displaced.push(Held {
                    tuple: winner.tuple.clone(),
                    support: winner.support.to_vec(),
                    yields_to,
                });
            }
        }
    }
    displaced
}

/// The engine's facts, with one more event.
struct With<'a> {
    engine: &'a mut Engine,
    at: Position,
    event: &'a Event,
}

impl Facts for With<'_> {
    type Error = std::convert::Infallible;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Self::Error> {
        let Event { tuple, present, .. } = self.event;
        let mut facts = self.engine.matching(pattern)?;
        facts.retain(|(_, fact)| fact.key() != tuple.key());
        if *present && pattern.matches(tuple) {
            let place = facts.partition_point(|(_, fact)| fact.key() < tuple.key());
            facts.insert(place, (self.at, tuple.clone()));
        }
        Ok(facts)
    }
}
