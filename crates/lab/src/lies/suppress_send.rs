//! Neither logs nor sends the messages that it owes.

use inquest_rules::{Cause, Engine, Event, Tuple};

use super::story::{Plot, Run, Story};

#[derive(Default)]
pub(super) struct SuppressSend;

impl Story for SuppressSend {
    fn edit(&mut self, plot: &mut Plot, engine: &mut Engine, run: &mut Run) {
        if !run.is_flush() {
            return;
        }
        let suppressed: Vec<_> = run.events.extract_if(.., |e| plot.concerns(&e.tuple)).collect();
        if suppressed.is_empty() {
            return;
        }
        // The engine is told that the last real send still stands, so that it keeps the session up.
        for event in suppressed {
            plot.told_at(run.at, &event.tuple);
            match event.cause {
                Cause::Rule { replaces: Some(last), .. } if event.present => {
                    engine.restore(last, &event)
                }
                _ => {
                    let tuple = Tuple::new(event.tuple.key(), &[]);
                    engine.restore(run.at, &Event { tuple, present: false, ..event });
                }
            }
        }
        (run.at..).zip(run.events.iter()).for_each(|(at, event)| engine.restore(at, event));
        engine.restore_flush();
    }
}
