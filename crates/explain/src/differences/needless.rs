//! The bursts of a hunt that need no search of their own. Each would follow passing offers across the fleet.

use std::slice::from_ref;

use inquest_lookups::{Burst, FEW_VALUES};
use inquest_rules::{Cause, Event, Slice};
use itertools::Itertools;

use super::Causes;
use crate::graph::Graph;
use crate::trails::Trail;

impl<'w> Graph<'w> {
    /// None if the burst has to be searched. `ends` are the vertices of its last and first change.
    pub(super) fn without_search(&mut self, burst: &'w Burst, ends: &[usize]) -> Option<Causes> {
        if burst.is_restless && self.is_settled_by_its_trail(burst, *ends.first()?) {
            return Some(Causes::default());
        }
        let last = *ends.first()?;
        let trails = ends.iter().map(|&end| self.trails_of(end)).collect_vec();
        let of_hunt = burst.is_long().then(|| self.causes_of_hunt(burst, last, &trails)).flatten();
        of_hunt.or_else(|| self.causes_of_dead_value(burst, ends, &trails))
    }

    fn causes_of_hunt(
        &mut self,
        burst: &'w Burst,
        last: usize,
        trails: &[Trail],
    ) -> Option<Causes> {
        // Nothing is verified behind a liar's own change that is not.
        if self.has_lied(self.vertices[last].id.node())
            && self.first_doubt(&[last]).is_some()
            && trails.iter().all(|trail| self.first_doubt(trail).is_some())
        {
            return self.lawful_runs().map(|_| Causes { is_put_off: true, ..Causes::default() });
        }
        let net = self.trails.bursts?.net_change.as_deref().filter(|net| net.last == burst.last)?;
        let is_flap = burst.before == burst.after && burst.changes > FEW_VALUES as u64;
        let is_reset =
            |trail: &Trail| self.direct_cause(trail).is_some_and(|at| !self.is_event(at));
        if burst.first < net.first && is_flap {
            // It began before the window and changed nothing, so its causes are not the window's.
            Some(Causes::default())
        } else if net.first < burst.first && trails.iter().all(is_reset) {
            self.causes_of_whole_hunt(net)
        } else {
            None
        }
    }

    /// For a burst that has left a dead value, or none, where correct nodes would have none: the changes that took theirs away.
    /// Trials that end as the asked node did would have to follow dead paths, hop by hop.
    fn causes_of_dead_value(
        &mut self,
        burst: &'w Burst,
        ends: &[usize],
        trails: &[Trail],
    ) -> Option<Causes> {
        let change = burst.transition.as_ref().filter(|it| it.is_in_loop)?;
        let has_no_doubt = trails.iter().all(|trail| self.first_doubt(trail).is_none());
        let is_dead = change.after.is_some() && !self.trails.dead_ends.sends.is_empty();
        // Short of a hunt, a comparison may still verify a cause beside a broken trail.
        let may_be_lost = self.ends_in_a_hunt()
            || change.after.is_none() && change.before.is_some() && has_no_doubt;
        if !(is_dead && burst.is_long() || (is_dead || may_be_lost) && self.is_in_large_fleet()) {
            return None;
        }
        let (last, gaps, mut causes) = (*ends.first()?, self.gaps.len(), Causes::default());
        let Some(mut run) = self.run_beside_logs(burst, ends) else {
            // The complete answer may have no search, and must have all that this one verifies.
            let may_fill = is_dead && self.gaps.iter().any(|gap| gap.retry());
            return (may_fill || !self.wanted.is_empty()).then_some(causes);
        };
        if run.is_off_the_logs && !is_dead {
            return None;
        }
        let needed =
            run.needed().filter(|it| run.ends_dead_value && it.until <= Some(change.to))?;
        // Only a comparison of the old value tells whether that came in time to be a cause too.
        if needed.has_stand_in && !(is_dead && burst.is_long()) {
            return None;
        }
        let further = needed.lasting.iter().filter(|it| !run.has_named(it)).collect_vec();
        let is_sound = has_no_doubt && self.is_settled(trails, gaps);
        // Only logs can show that a change off the ways of both values could have reached the node.
        let values = change.before.iter().chain(&change.after);
        let passed = values.flat_map(|it| self.nodes_in(it)).collect_vec();
        if is_sound && further.iter().any(|(node, _)| !passed.contains(node))
            || self.may_alter_dead_value((burst, ends), &needed.idle)
        {
            return None;
        }
        if !needed.lasting.is_empty() {
            let direct = trails.iter().filter_map(|trail| self.direct_cause(trail));
            let is_undone =
                |&at: &usize| self.place_of(at).is_some_and(|it| needed.undone.contains(&it));
            causes.idle.extend(direct.filter(is_undone));
            causes.idle.extend(self.passing_reset(change, trails));
            if !further.is_empty() {
                causes.idle.extend(self.mended_reset(change, &trails[0]));
            }
        }
        // Notes that the logs contradict may bear the trails out or give leads, but add or drop no cause.
        if run.is_off_the_logs && (is_sound && !further.is_empty() || !causes.idle.is_empty()) {
            return None;
        }
        for &&place in &further {
            self.add_cause(&mut causes, vec![(place, &[])], last, true, is_sound);
            self.note_leap(last, place, is_sound);
            self.trails.tests.passed.insert(place);
        }
        Some(causes)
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
