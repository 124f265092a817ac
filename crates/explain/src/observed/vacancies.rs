//! What a `not` rests on: the times for which nothing matched.

use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use itertools::Itertools;

use super::reading::{NodeObservation, distance_ms};
use super::spans::Span;

/// An end is None if it lies outside the span that was read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Vacancy<'w> {
    /// The change that ended the last match.
    pub start: Option<NodeObservation<'w>>,
    /// The one that gave the next.
    pub end: Option<NodeObservation<'w>>,
}

impl<'w> Vacancy<'w> {
    /// Those of a span that begins at `from`, oldest first.
    pub fn all(node: NodeId, span: Span<'w>, pattern: &Pattern, from: Time) -> Vec<Self> {
        let (mut all, mut matches) = (vec![Self { start: None, end: None }], Vec::new());
        for it in span.observations().into_iter().sorted_by_key(|it| it.seen()) {
            let (was_vacant, change) = (matches.is_empty(), Some(NodeObservation { node, it }));
            matches.retain(|&key| key != it.tuple.key());
            matches.extend((it.present && pattern.matches(&it.tuple)).then(|| it.tuple.key()));
            match (was_vacant, matches.is_empty(), all.last_mut()) {
                (true, false, Some(last)) => last.end = change,
                (false, true, _) => all.push(Self { start: change, end: None }),
                _ => {}
            }
        }
        all.retain(|it| it.end.is_none_or(|end| end.it.seen() > from));
        all
    }

    pub fn distance_ms(&self, from: Time, to: Time) -> u64 {
        distance_ms(self.start, self.end, from, to)
    }
}
