//! Liars that log some events, and keep them from their engine.

use std::marker::PhantomData;

use inquest_roster::Position;
use inquest_rules::{Engine, Event};

use super::story::{Plot, Story};

/// The events that a liar logs, and keeps from its engine.
pub(super) trait BlindSpot: Send {
    fn ignores(plot: &mut Plot, engine: &mut Engine, at: Position, event: &Event) -> bool;
}

#[derive(Default)]
pub(super) struct Cover<B>(PhantomData<B>);

impl<B: BlindSpot> Story for Cover<B> {
    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        B::ignores(plot, engine, at, event)
    }
}
