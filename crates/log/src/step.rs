//! Runs a logged step again.

use std::sync::Arc;

use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Engine, Event, Program};

use crate::Entry;

impl Entry {
    /// Adds to `out` the events of the step that this opens `at` a position of `node`'s log, in a block
    /// under `program`. A step that the engine refuses has none.
    #[inline]
    pub fn run(
        &self,
        engine: &mut Engine,
        (node, program): (NodeId, &Arc<Program>),
        at: Position,
        out: &mut Vec<Event>,
    ) {
        match self {
            Self::Event { event: event @ Event { tuple, present, cause }, .. } => match *cause {
                Cause::Input if program.is_kept_choice(event) => {
                    drop(engine.keep_choice(at, tuple.clone(), out))
                }
                Cause::Input => drop(engine.input(at, tuple.clone(), *present, out)),
                Cause::Choice { .. } => drop(engine.choose(at, tuple.clone(), *present, out)),
                Cause::Receive { sent_at } => {
                    engine.receive(at, tuple.clone(), *present, sent_at, out);
                }
                Cause::Rule { .. } | Cause::Reset { .. } => {}
            },
            Self::Reset { peer, .. } => engine.reset(at + 1, *peer, at, out),
            Self::Open { peer } => engine.reopen(*peer, at),
            Self::Flush => engine.flush(at + 1, out),
            Self::Upgrade { .. } => engine.upgrade(at + 1, program.clone(), at, out),
            Self::Lost => *engine = Engine::new(program.clone(), node),
            Self::Batch(_) | Self::Ack(_) | Self::Away { .. } => {}
        }
    }
}
