//! The time that a choice took: its application's, or that of the attempts before it.

use inquest_lookups::MAX_EARLIER;
use inquest_roster::Time;

use super::{Leg, Wait};
use crate::graph::Graph;
use crate::trails::Attempt;

impl<'w> Graph<'w> {
    /// Adds the waits that a choice ended, and gives the vertex at which they began.
    pub(super) fn wait_for_choice(&mut self, at: usize, leg: &mut Leg<'w>) -> Option<usize> {
        let (trigger, mut attempts) = (self.trigger_of_choice(at), self.attempts(at));
        let Some(occasion) = self.occasion(at) else { return trigger };
        let allowed = occasion.allowed_by();
        attempts.retain(|it| allowed.is_some_and(|allowed| allowed.position < it.made.position));
        let mut wait = self.wait_between(trigger?, at)?;
        let Some((first, allowed)) = attempts.first().zip(allowed).filter(|_| !leg.is_over) else {
            leg.add(wait);
            return trigger;
        };
        self.trails.retries.push((at, attempts.clone()));
        let earlier = self.earlier(at);
        let is_cut = earlier.len() == MAX_EARLIER && allowed.position < earlier[0].position;
        // If an attempt worked, nothing waited before its result was lost again.
        let worked = if is_cut { allowed.time } else { first.made.time };
        let lost = self.stood_until().filter(|&lost| worked < lost);
        let before_loss = attempts.partition_point(|it| Some(it.made.time) < lost);
        let worked = attempts.drain(..before_loss).next_back();
        let loss = worked.and_then(|it| it.lapse);
        let Some(first) = attempts.first() else {
            if occasion.lapse.is_none() {
                wait.from = lost?.min(wait.to);
            }
            leg.add(wait);
            leg.is_over = occasion.lapse.is_none();
            return trigger;
        };
        wait.from = loss.map(|it| it.time).or(lost).unwrap_or(allowed.time);
        if is_cut && worked.is_none() {
            let limit = "only the last attempts are listed, and the time of any before them counts as the chooser's";
            self.trails.limits.insert(limit.to_owned());
        }
        let input = self.last_input_of_retry(&leg.trail, first.made.time);
        let began = input.and_then(|it| self.step_at(it)).map_or(Time(0), |it| it.record.time);
        let mut add = |wait: Wait<'w>| leg.add(Wait { from: wait.from.max(began), ..wait });
        for Attempt { made, ended, lapse } in attempts {
            let named = self.nodes_in(&made.entry.event()?.tuple);
            let node = named.into_iter().find(|&node| node != wait.node).unwrap_or(wait.node);
            let (from, to) = (made.time, lapse.unwrap_or(ended).time);
            add(Wait { to: from, ..wait });
            add(Wait { node, peer: Some(wait.node), from, to, ..wait });
            wait.from = to;
            if let Some(start) = lapse.and_then(|lapse| self.add_branch(at, lapse)) {
                self.follow_branches(start);
            }
        }
        add(wait);
        if input.is_none() && lost.is_some() {
            if let Some(start) = loss.and_then(|it| self.add_branch(at, it)) {
                self.follow_branches(start);
            }
            leg.is_over = true;
            return trigger;
        }
        input.or_else(|| self.add_condition(at, allowed))
    }

    /// When the root's key last had a value before it.
    pub(super) fn stood_until(&mut self) -> Option<Time> {
        let root = self.root?;
        let (record, last) = (&self.step_at(root)?.record, self.earlier(root).last()?);
        Some(if last.entry.event()?.present { record.time } else { last.time })
    }
}
