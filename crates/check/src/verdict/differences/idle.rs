//! The vertices of `effects` that cite the input, although it makes no difference to their keys.
//!
//! Another change set them off, or they came and went while the news was on its way. They are
//! followed and checked like all others, and left out at the end unless they lead to an effect.

use foldhash::HashSet;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Event, Tuple};
use itertools::Itertools;

use super::dependents::BESIDE_A_GAP;
use crate::queries::{Finding, QUIET_MS, SETTLED_MS};
use crate::verdict::graph::{Graph, Id, Trust};
use crate::{LogQuery, Task};

/// A key at a node.
pub(in crate::verdict) type At = (NodeId, Tuple);

impl<'w> Graph<'w> {
    /// The keys of the vertices that may be idle and, if there are any, those of the receives.
    pub(super) fn doubtful_keys(&self) -> [Vec<At>; 2] {
        let doubtful = self.leading_nowhere(self.may_be_idle(&self.spells(), |_| false));
        let receives = (0..self.vertices.len()).filter(|&at| self.is_receive(at));
        let receives = if doubtful.is_empty() { Vec::new() } else { receives.collect() };
        [doubtful, receives]
            .map(|it| it.iter().filter_map(|&at| self.key_at(at)).unique().collect())
    }

    /// Call this once trials have found the keys that are `unmoved`.
    pub(super) fn find_idle(&mut self) {
        if self.gaps.iter().any(|gap| gap.retry()) {
            let brief = (0..self.vertices.len()).filter(|&at| self.may_be_in_spell(at)).collect();
            for at in self.leading_nowhere(self.may_be_idle(&brief, |_| false)) {
                self.vertices[at].trust.lower_to(Trust::listed(BESIDE_A_GAP));
            }
        } else if !self.trails.unmoved.is_empty() {
            let is_unmoved =
                |at| self.key_at(at).is_some_and(|it| self.trails.unmoved.contains(&it));
            // The trials may have held such a message as it came, and so cannot see past it.
            let is_held = |at| self.is_receive(at) && self.is_set_off_by_root(at) && is_unmoved(at);
            let mut idle = self.may_be_idle(&self.spells(), is_held);
            idle.retain(|&at| is_unmoved(at));
            self.trails.idle = idle;
        }
    }

    /// The vertices that an answer leaves out, in order. It keeps those that a gap or a fault is about.
    pub fn left_out(&self) -> Vec<usize> {
        let under = self.gaps.iter().map(|gap| gap.under);
        let under: HashSet<_> = under.chain(self.faults.iter().map(|it| it.2)).flatten().collect();
        let is_plain = |at: &usize| {
            !under.contains(at) && !matches!(self.vertices[*at].trust, Trust::Faulty(_))
        };
        self.leading_nowhere(self.trails.idle.iter().copied().filter(is_plain).collect())
    }

    /// Those in the time that trials cover which are `brief`, or which another change set off and
    /// still stand. One that has gone may have rested on a passing message, which trials lack. Nor do
    /// they tell what depends on a choice, on what came first, or on a vertex that `is_opaque`.
    fn may_be_idle(&self, brief: &HashSet<usize>, is_opaque: impl Fn(usize) -> bool) -> Vec<usize> {
        let Some((root, since)) = self.root.zip(self.tried_since()) else { return Vec::new() };
        let all = (0..self.vertices.len()).filter(|&at| at != root);
        let is_opaque = |&at: &usize| {
            self.is_choice(at) || self.trails.behind.contains_key(&at) || is_opaque(at)
        };
        let mut is_beyond = vec![false; self.vertices.len()];
        let mut queue = all.clone().filter(is_opaque).collect_vec();
        while let Some(at) = queue.pop() {
            if !std::mem::replace(&mut is_beyond[at], true) {
                queue.extend(&self.vertices[at].next);
            }
        }
        let is_tried = |at| self.time_at(at).is_some_and(|it| it <= since.plus_ms(QUIET_MS));
        all.filter(|&at| !is_beyond[at] && is_tried(at))
            .filter(|&at| {
                brief.contains(&at)
                    || self.vertices[at].live != Some(false) && !self.is_set_off_by_root(at)
            })
            .collect()
    }

    /// Those of `idle` that lead to no other vertex. The values of a key stay or go together.
    fn leading_nowhere(&self, mut idle: Vec<usize>) -> Vec<usize> {
        if idle.is_empty() {
            return idle;
        }
        let mut needs = vec![Vec::new(); self.vertices.len()];
        for (at, vertex) in self.vertices.iter().enumerate() {
            vertex.next.iter().for_each(|&next| needs[next].push(at));
            needs[at].extend(self.trails.behind.get(&at));
            if let Some(earlier) = self.replaced_by(at) {
                needs[at].push(earlier);
                needs[earlier].push(at);
            }
        }
        let mut is_kept = vec![true; needs.len()];
        idle.iter().for_each(|&at| is_kept[at] = false);
        let mut queue = is_kept.iter().positions(|&it| it).collect_vec();
        while let Some(at) = queue.pop() {
            queue
                .extend(needs[at].iter().filter(|&&it| !std::mem::replace(&mut is_kept[it], true)));
        }
        idle.retain(|&at| !is_kept[at]);
        idle
    }

    /// The values of the derived keys that had none, and had none again before they could settle,
    /// all by the news of the input.
    fn spells(&self) -> HashSet<usize> {
        let spell = |last: usize| {
            self.derivation(last).filter(|(event, _)| !event.present)?;
            let since = self.time_at(last)?.minus_ms(SETTLED_MS);
            let values = std::iter::successors(Some(last), |&at| self.replaced_by(at));
            let values = values.take_while(|&at| self.time_at(at) > Some(since)).collect_vec();
            let (first, replaces) = self.derivation(*values.last()?)?;
            let is_own = values.iter().all(|&at| self.is_set_off_by_root(at));
            (first.present && replaces.is_none() && is_own).then_some(values)
        };
        (0..self.vertices.len()).filter_map(spell).flatten().collect()
    }

    /// Whether its own log leaves that open. The rest of its spell may lie behind a gap.
    fn may_be_in_spell(&self, at: usize) -> bool {
        let (Some((_, replaces)), &Id::Record(node, position)) =
            (self.derivation(at), &self.vertices[at].id)
        else {
            return false;
        };
        match self.peek(node, &Task::Query(LogQuery::Effects { position })) {
            Some(Finding::Effects(it)) => !it.live && (replaces.is_none() || it.replaces_news),
            _ => true,
        }
    }

    /// The change of a derived tuple, with the record that it replaces.
    fn derivation(&self, at: usize) -> Option<(&'w Event, Option<Position>)> {
        let event = self.step_at(at)?.record.entry.event()?;
        let Cause::Rule { replaces, .. } = event.cause else { return None };
        Some((event, replaces)).filter(|_| !event.tuple.is_outgoing())
    }

    fn replaced_by(&self, at: usize) -> Option<usize> {
        let (node, position) = self.place_of(at)?;
        self.index_of(&Id::Record(node, self.derivation(at)?.1.filter(|&it| it < position)?))
    }

    fn is_receive(&self, at: usize) -> bool {
        let event = self.step_at(at).and_then(|it| it.record.entry.event());
        event.is_some_and(|it| matches!(it.cause, Cause::Receive { .. }))
    }

    fn key_at(&self, at: usize) -> Option<At> {
        let event = self.step_at(at)?.record.entry.event()?;
        Some((self.vertices[at].id.node(), event.tuple.key_only()))
    }

    fn time_at(&self, at: usize) -> Option<Time> {
        Some(self.step_at(at)?.record.time)
    }
}
