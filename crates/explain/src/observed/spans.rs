//! What a feed saw in a span. The changes of a long burst have nearly the same spans, and share one read.

use foldhash::HashSet;
use inquest_lookups::{Finding, LogQuery, Observation, ObservedQuery, Seen};
use inquest_roster::{NodeId, Time};
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use super::account::PATIENCE_MS;
use super::reading::NodeObservation;
use super::{Inquiry, LONGEST_BURST_MS};

/// Fewer changes than this have reads of their own, which are far shorter.
const MANY_CHANGES: usize = 64;
/// A read tells only so many runs of a feed apart, so with more holes than this a part may have others.
const FEW_HOLES: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Span<'w> {
    pub seen: &'w Seen,
    /// Set if that is a read of a longer time.
    part: Option<(Time, Time)>,
}

impl<'w> Span<'w> {
    pub fn whole(seen: &'w Seen) -> Self {
        Self { seen, part: None }
    }

    /// See [`Seen::observations`].
    pub fn observations(self) -> Vec<&'w Observation> {
        let all = self.seen.observations.iter();
        let Some((from, to)) = self.part else { return all.collect() };
        let mut keys = HashSet::default();
        let earlier = all.clone().rev().filter(|it| it.stamp.seen < from);
        let last = earlier.dedup_by(|a, b| a.tuple.key() == b.tuple.key());
        let stood = last.filter(|it| keys.insert(it.tuple.key()) && it.present);
        let mut found = stood.collect_vec();
        found.reverse();
        found.extend(all.filter(|it| (from..=to).contains(&it.stamp.seen)));
        found
    }
}

impl<'w> Inquiry<'_, 'w> {
    /// For a search that explains each of some `changes`, which are in order.
    pub fn sharing_reads<T>(
        &mut self,
        changes: &[NodeObservation],
        search: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let rules = self.program.explanations().iter();
        let reach_ms = rules.map(|it| it.within_ms).fold(LONGEST_BURST_MS, u64::max) + PATIENCE_MS;
        let ends = changes.first().zip(changes.last()).filter(|_| changes.len() >= MANY_CHANGES);
        self.shared = ends.map(|(first, last)| {
            (first.it.seen().minus_ms(reach_ms), last.it.seen().plus_ms(AFTER_MS))
        });
        let found = search(self);
        self.shared = None;
        found
    }

    /// The shared read, if a span is part of that and it is sound throughout. Within, None if it is yet to come.
    pub fn shared_read(
        &mut self,
        node: NodeId,
        (from, to): (Time, Time),
        query: impl FnOnce(Time, Time) -> ObservedQuery,
    ) -> Option<Option<Span<'w>>> {
        let cutoff = self.scope.cutoff();
        let (start, end) = self.shared.filter(|it| it.0.max(cutoff) <= from && to <= it.1)?;
        let (query, wanted) = (Box::new(query(start, end)), self.graph.wanted.len());
        let (found, gaps) =
            self.quietly(|it| it.graph.query(node, LogQuery::Observed(query), None));
        let Some(Finding::Observed(seen)) = found else {
            return (self.graph.wanted.len() > wanted).then_some(None);
        };
        let is_sound = gaps.is_empty()
            && !(seen.is_cut || seen.is_ungiven)
            && seen.holes.len() <= FEW_HOLES
            && seen.behind.is_none()
            && seen.offence.is_none();
        is_sound.then_some(Some(Span { seen, part: Some((from, to)) }))
    }
}
