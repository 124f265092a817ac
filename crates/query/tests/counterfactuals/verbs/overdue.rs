//! A renewal that stayed away may stand in for the tick that passed its deadline.

use itertools::Itertools;

use super::{Cause, Hearing, Mistake, require, time};
use crate::facts::Edit;
use crate::syntax::{Row, Value};

impl Hearing<'_> {
    /// Checks each such cause, and puts the routine changes that it stands for in its place.
    pub(super) fn with_ticks(mut self) -> Result<Self, Mistake> {
        let past = self.past;
        for cause in self.causes.extract_if(.., |it| it.vertex.ran_out.is_some()).collect_vec() {
            let ran_out = cause.vertex.ran_out.as_deref().and_then(|it| past.last_by(time(it)));
            let round = past.round(ran_out.expect("a tick is a change"));
            let is_tick = |it: usize| self.has_risen_twice(it) && self.would_matter(&cause, it + 1);
            require(round.clone().any(is_tick), "names a renewal that was not due", cause.show())?;
            let span = past.episode(round.start).start.min(self.window.start)..past.end();
            for at in span.clone().filter(|&it| self.has_risen_twice(it)).collect_vec() {
                let vertex = self.answer.vertices.iter().find(|it| it.id == past.changes[at].id);
                let is_new =
                    !self.named().contains(&at) && (at < round.end || self.question.has_window);
                if let Some(vertex) =
                    vertex.filter(|_| is_new && past.bears_on(at, &span, &self.question.pattern))
                {
                    self.causes.push(Cause { vertex, change: Some(at) });
                }
            }
            // It may be a cause in its own right too, as when it began the spell that ran out.
            let is_own = |it: usize| {
                !self.named().contains(&it) && past.bears_on(it, &span, &self.question.pattern)
            };
            if cause.change.is_some_and(|it| span.contains(&it) && is_own(it)) {
                self.causes.push(cause);
            }
        }
        Ok(self)
    }

    fn has_risen_twice(&self, change: usize) -> bool {
        let changes = &self.past.changes;
        let own = changes[..=change].iter().rev().filter(|it| it.key == changes[change].key);
        own.take_while(|it| it.before.is_some() && it.before < it.after).nth(1).is_some()
    }

    /// Whether something that bears on the question would have been otherwise at a moment, had a cause been renewed.
    fn would_matter(&self, cause: &Cause, moment: usize) -> bool {
        let (past, Some(at)) = (self.past, cause.change) else { return false };
        let (key, Some(row)) = past.changes[at].done() else { return false };
        let Some((&Value::Int(number), rest)) = row.split_last() else { return false };
        // Tuples that only pass the number on differ in their values, and not in their keys.
        let reach = past.reach([self.question.pattern.clone()]);
        let counts = |key: &_| cause.vertex.is_untested() || reach.has(key);
        let held = |edit: Edit| {
            let fleet = past.with(moment, [&edit]);
            (
                past.model.results(&fleet).into_keys().filter(counts).sorted().collect_vec(),
                self.value(&fleet),
            )
        };
        let renewed =
            |by| Some(Row::from_iter(rest.iter().cloned().chain([Value::Int(number + by)])));
        (1..=64).any(|by| held((key.clone(), renewed(by))) != held(past.changes[at].done()))
    }
}
