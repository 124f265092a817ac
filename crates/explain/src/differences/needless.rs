//! The bursts of a hunt that need no search of their own. Each would follow passing offers across the fleet.

use std::slice::from_ref;

use inquest_lookups::{Burst, FEW_VALUES};
use inquest_proof::Trust;
use inquest_rules::{Cause, Event, Slice};
use itertools::Itertools;

use super::Causes;
use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// None if the burst has to be searched. `ends` are the vertices of its last and first change.
    pub(super) fn without_search(&mut self, burst: &'w Burst, ends: &[usize]) -> Option<Causes> {
        if burst.is_restless && self.is_settled_by_its_trail(burst, *ends.first()?) {
            return Some(Causes::default());
        }
        let last = *ends.first().filter(|_| burst.is_long())?;
        let trails = ends.iter().map(|&end| self.trails_of(end)).collect_vec();
        // Nothing is verified behind a liar's own change that is not.
        if self.has_lied(self.vertices[last].id.node())
            && self.first_doubt(&[last]).is_some()
            && trails.iter().all(|trail| self.first_doubt(trail).is_some())
        {
            return self.lawful_runs().map(|_| Causes { is_put_off: true, ..Causes::default() });
        }
        if self.is_kept_after_its_cause(burst, ends, &trails) {
            return Some(Causes::default());
        }
        let net = self.trails.bursts?.net_change.as_deref().filter(|net| net.last == burst.last)?;
        let is_flap = burst.before == burst.after && burst.changes > FEW_VALUES as u64;
        let is_reset =
            |trail: &Vec<usize>| self.direct_cause(trail).is_some_and(|at| !self.is_event(at));
        if burst.first < net.first && is_flap {
            // It began before the window and changed nothing, so its causes are not the window's.
            Some(Causes::default())
        } else if net.first < burst.first && trails.iter().all(is_reset) {
            self.causes_of_whole_hunt(net)
        } else {
            None
        }
    }

    /// Whether a hunt has left a dead value that a liar keeps, and the one input on its `trails` would have left
    /// none. Trials that end as the asked node did would have to follow the liar's dead paths, hop by hop.
    fn is_kept_after_its_cause(
        &mut self,
        burst: &'w Burst,
        ends: &[usize],
        trails: &[Vec<usize>],
    ) -> bool {
        let cause = trails.iter().map(|trail| self.direct_cause(trail)).all_equal_value();
        let is_kept = !self.trails.dead_ends.is_empty()
            && self.upstream().values().any(|it| matches!(it, Trust::Faulty(_)));
        is_kept
            && matches!(cause, Ok(Some(at)) if self.is_event(at))
            && trails.iter().all(|trail| self.first_doubt(trail).is_none())
            && match self.lawful_run(burst, ends) {
                Some(mut run) => run.ends_with_none && run.is_explained_by(&[]),
                None => !self.wanted.is_empty() || self.gaps.iter().any(|gap| gap.retry()),
            }
    }

    /// For a burst that never rested. What lasted is left to the net change. If nothing did, it is enough
    /// that its `last` change came from an input that is there for its key alone.
    fn is_settled_by_its_trail(&self, burst: &Burst, last: usize) -> bool {
        let net = self.trails.bursts.and_then(|it| it.net_change.as_deref());
        let cause = self.direct_cause(&self.trails_of(last)).and_then(|at| self.step_at(at));
        let is_its_own = |Event { tuple, .. }: &Event| {
            let slice = Slice::new(&[self.rules], from_ref(&burst.span.keys));
            slice.given().iter().any(|it| !it.is_whole_table() && it.matches_key(tuple.key()))
        };
        let input =
            cause.and_then(|it| it.record.entry.event()).filter(|it| it.cause == Cause::Input);
        net.is_some_and(|net| net.last == burst.last)
            || burst.before == burst.after && input.is_some_and(is_its_own)
    }

    /// Runs the searches that were put off. False if there were none.
    pub fn search_after_all(&mut self) -> bool {
        let bursts = self.trails.bursts.into_iter().flat_map(|it| it.explained()).collect_vec();
        let due = self.trails.others.iter().positions(|it| it.is_put_off).collect_vec();
        for &index in &due {
            let (change, ends) = (&bursts[index].transition, self.trails.burst_ends[index].clone());
            let causes = change.as_ref().and_then(|change| self.other_causes(change, &ends));
            self.trails.others[index] = causes.unwrap_or_default();
        }
        !due.is_empty()
    }

    /// A stalled link stops a hunt halfway, and its reset starts a second burst. That one also has the
    /// cause of the `net` change, if the fleet's inputs show that it takes no other.
    fn causes_of_whole_hunt(&mut self, net: &'w Burst) -> Option<Causes> {
        // The complete answer may have no search, and must have all that this one verifies.
        let may_fill = |graph: &Self| graph.gaps.iter().any(|gap| gap.retry());
        self.sole_cause_of_hunt(net)
            .map(|way| Causes { ways: vec![way], ..Causes::default() })
            .or_else(|| may_fill(self).then(Causes::default))
    }

    fn sole_cause_of_hunt(&mut self, net: &'w Burst) -> Option<Vec<usize>> {
        let ends = self.trails.burst_ends.last().filter(|_| self.ends_in_a_hunt())?.clone();
        let way = self.trails_of(*ends.get(1)?);
        let is_input =
            self.direct_cause(&way).is_some_and(|at| self.is_event(at) && way.last() == Some(&at));
        (is_input
            && self.first_doubt(&way).is_none()
            && self.lawful_run(net, &ends)?.is_explained_by(&[]))
        .then_some(way)
    }
}
