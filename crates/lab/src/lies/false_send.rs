//! Sends messages that no rule produces. It logs them, with the causes of true ones where it can.

use inquest_proto::Invention;
use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event, RuleId, Support, Tuple};

use super::forgery::{message, peers, standing_messages, tempting};
use super::story::{Plot, Run, Story};

#[derive(Default)]
pub(super) struct FalseSend {
    begun: bool,
    /// What the next flush sends on top of what is due.
    extra: Vec<Tuple>,
}

impl Story for FalseSend {
    /// Starts with what already stands, or else with something made up.
    fn invent(&mut self, plot: &mut Plot, engine: &mut Engine) -> Vec<Invention> {
        if self.begun {
            return Vec::new();
        }
        let standing = standing_messages(plot, engine, true);
        let mut extra: Vec<_> = standing.iter().filter_map(|s| tempting(plot, s)).collect();
        if extra.is_empty() || !plot.aim.is_about_anything() {
            let made_up = message(plot, plot.me());
            let sends = peers(plot, engine)
                .into_iter()
                .filter_map(|to| Some(made_up.as_ref()?.mirrored(to)));
            let fresh: Vec<_> = sends.filter(|send| engine.get(send.key()).is_none()).collect();
            extra.extend(fresh);
        }
        self.begun = !extra.is_empty();
        let spans = extra.iter().map(|send| Invention::Span { to: send.peer() });
        let inventions = spans.chain(self.begun.then_some(Invention::Flush)).collect();
        self.extra = extra;
        inventions
    }

    fn edit(&mut self, plot: &mut Plot, engine: &mut Engine, run: &mut Run) {
        if !run.is_flush() {
            return;
        }
        for (position, event) in (run.at..).zip(run.events.iter_mut()) {
            let other = tempting(plot, &event.tuple);
            match other.filter(|_| event.present && plot.concerns(&event.tuple)) {
                Some(other) if other.key() == event.tuple.key() => {
                    event.tuple = other;
                    plot.told_at(position, &event.tuple);
                }
                Some(other) => self.extra.push(other),
                None => keep_false(plot, position, event),
            }
        }
        // A message to a peer without a session would be logged and never leave.
        let opened = |send: &mut Tuple| engine.has_sends(send.peer()) || run.events.is_empty();
        let due: Vec<_> = self.extra.extract_if(.., opened).collect();
        for tuple in due {
            let position = run.at + run.events.len() as u64;
            let event = Event { cause: pretext(plot, engine, &tuple, run), tuple, present: true };
            engine.restore(position, &event);
            plot.told_at(position, &event.tuple);
            run.events.push(event);
        }
        engine.restore_flush();
    }
}

/// The true news of an output would replace the false one, so it goes out without grounds too.
fn keep_false(plot: &mut Plot, position: Position, event: &mut Event) {
    let is_output = plot.program().table(event.tuple.table()).is_some_and(|t| t.name == "stored");
    if let Cause::Rule { support, .. } = &mut event.cause
        && is_output
        && event.present
        && plot.concerns(&event.tuple)
    {
        support.truncate(1);
        plot.told_at(position, &event.tuple);
    }
}

/// The cause of the true message under that key, if there is one.
fn pretext(plot: &Plot, engine: &mut Engine, tuple: &Tuple, run: &Run) -> Cause {
    let (program, replaces) = (plot.program(), engine.get(tuple.key()).map(|(at, _)| at));
    let candidates = program
        .pattern_of_key(tuple.key())
        .and_then(|pattern| program.evaluate(plot.me(), &pattern, engine).ok());
    let (rule, support) = match candidates.into_iter().flatten().next() {
        Some(true_one) => (true_one.rule, true_one.support),
        None => (RuleId(0), Support::new()),
    };
    let trigger = support.iter().copied().max().unwrap_or(run.at - 1);
    Cause::Rule { rule, trigger, support, replaces }
}
