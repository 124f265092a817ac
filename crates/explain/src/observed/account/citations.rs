//! The feed's own word on what led to a change.

use inquest_log::Key;
use inquest_roster::{NodeId, Position};
use inquest_rules::Pattern;
use inquest_sealed::answer::Basis;
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use super::{Attribution, PROMPT_MS};
use crate::observed::Inquiry;
use crate::observed::reading::NodeObservation;

/// A cited key, with its last change by the time of the citation.
struct Cited<'w> {
    node: NodeId,
    keys: Pattern,
    last: Option<NodeObservation<'w>>,
}

impl<'w> Inquiry<'_, 'w> {
    /// The latest of the cited changes set it off. If a feed may have missed one, that is unknown.
    pub(super) fn cited(
        &mut self,
        change: NodeObservation<'w>,
        barred: &[NodeObservation],
        under: usize,
    ) -> Attribution<'w> {
        let (earlier_gaps, at) = (self.graph.gaps.len(), change.it.seen());
        let cites = change.it.stamp.cites.iter();
        let mut all = cites.filter_map(|it| self.look_up_cited(change, it, under)).collect_vec();
        let others = all.iter().filter_map(|it| it.last).filter(|it| !it.has_key_of(&change));
        let nearest_ms = others.map(|it| at.ms_since(it.it.seen())).min();
        let mut doubtful = Vec::new();
        for cited in &mut all {
            let late = self.reported_late(change, cited, nearest_ms, under);
            let Some(late) = late.filter(|it| !it.is_among(barred)) else { continue };
            if cited.last.replace(late).is_some_and(|it| !self.was_cited_before(change, it)) {
                doubtful.push(late);
            }
        }
        let mut grounds = all.iter().filter_map(|it| it.last).collect_vec();
        let lacking = all.iter().filter(|it| it.last.is_none());
        lacking.for_each(|it| {
            self.rely_on([], (it.node, std::slice::from_ref(&it.keys)), at, Some(under))
        });
        self.rely_on(grounds.clone(), (change.node, &[]), at, Some(under));
        if self.graph.gaps.len() > earlier_gaps {
            return Attribution::of(Basis::Unknown);
        }
        grounds.retain(|it| !it.is_among(barred));
        let trigger = grounds.iter().copied().max_by_key(NodeObservation::order);
        let is_guess = trigger.is_some_and(|it| it.is_among(&doubtful));
        let basis = if trigger.is_some() { Basis::Cited } else { Basis::Unexplained };
        Attribution { grounds, trigger, is_guess, is_needed: !is_guess, ..Attribution::of(basis) }
    }

    fn look_up_cited(
        &mut self,
        change: NodeObservation,
        (node, key): &(NodeId, Key),
        under: usize,
    ) -> Option<Cited<'w>> {
        let (node, keys) = (*node, self.program.pattern_of_key(key)?);
        let before = if node == change.node { change.it.position } else { Position::MAX };
        let by = (change.it.seen(), before);
        let last = self.without_doubts(|this| this.last_before(node, &keys, by, Some(under)).pop());
        Some(Cited { node, keys, last })
    }

    /// A change of the cited key that was seen after the citation, and nearer to it than any before.
    /// A feed knows the order of its own changes, so it can be late only with a key's first.
    fn reported_late(
        &mut self,
        change: NodeObservation<'w>,
        Cited { node, keys, last }: &Cited<'w>,
        nearest_ms: Option<u64>,
        under: usize,
    ) -> Option<NodeObservation<'w>> {
        let feeds =
            [keys.table(), change.it.tuple.table()].map(|it| self.lease_of(it).map(|it| it.id));
        let is_own = *node == change.node && feeds[0] == feeds[1];
        if is_own && (last.is_some() || keys.matches_key(change.it.tuple.key())) {
            return None;
        }
        let (at, reach_ms) = (change.it.seen(), nearest_ms.filter(|_| last.is_some()));
        let span = (at, at.plus_ms(reach_ms.unwrap_or(AFTER_MS).min(AFTER_MS)));
        let later = self.without_doubts(|this| this.changes(*node, keys, span, at, Some(under)));
        later.into_iter().find(|it| last.is_none_or(|last| last.it.position < it.it.position))
    }

    /// Whether the key's previous change, long ago, had the same citation and could mean only `cited`.
    fn was_cited_before(&mut self, change: NodeObservation<'w>, cited: NodeObservation) -> bool {
        self.previous(change).is_some_and(|NodeObservation { it: previous, .. }| {
            let mut cites = previous.stamp.cites.iter();
            cites.any(|(node, key)| *node == cited.node && key[..] == *cited.it.tuple.key())
                && cited.it.seen() <= previous.seen().plus_ms(PROMPT_MS)
                && change.it.seen().ms_since(previous.seen()) > AFTER_MS
        })
    }
}
