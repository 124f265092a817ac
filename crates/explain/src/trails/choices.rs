//! Where a trail goes on from a choice: to what allowed it, and to what was wrong with the one before.

use inquest_log::Record;
use inquest_lookups::{Occasion, TrailFinding, TrailQuery};
use inquest_roster::Position;
use inquest_rules::Cause;
use inquest_sealed::Subject;
use itertools::Itertools;

use crate::graph::Graph;

/// An earlier choice for the same key, by its node's own word.
#[derive(Clone, Copy)]
pub(crate) struct Attempt<'w> {
    pub made: &'w Record,
    /// The record that replaced or dropped it.
    pub ended: &'w Record,
    /// See [`Occasion::lapse`].
    pub lapse: Option<&'w Record>,
}

impl<'w> Graph<'w> {
    /// Whether a vertex makes or drops a choice whose occasion counts. A why-not asks what stands in
    /// the way, and a choice does that whatever led to it.
    pub fn is_choice(&self, at: usize) -> bool {
        let step = self.step_at(at).filter(|step| !step.standing && !step.is_baseless());
        let event = step.and_then(|step| step.record.entry.event());
        event.is_some_and(|event| matches!(event.cause, Cause::Choice { .. }))
            && !matches!(self.question.subject, Subject::WhyNot { .. } | Subject::WhyStill { .. })
    }

    pub fn occasion(&mut self, choice: usize) -> Option<&'w Occasion> {
        self.occasion_at(self.step_at(choice)?.record.position, choice)
    }

    /// The last thing that an application can have acted on.
    pub fn trigger_of_choice(&mut self, at: usize) -> Option<usize> {
        let (wanted, cited) = (self.wanted.len(), self.vertices[at].trigger);
        let Some(occasion) = self.occasion(at) else {
            // That is mostly right, and then all choices on the trail are asked about at once.
            return cited.filter(|_| self.wanted.len() > wanted);
        };
        let Some(trigger) = occasion.trigger() else {
            if self.can_change(at) {
                self.vertices[at].trigger = None;
            }
            return None;
        };
        let next = self.expanded(self.vertices[at].id.node(), trigger.position, at)?;
        if Some(next) != cited && !self.set_trigger(at, next) {
            self.trails.behind.entry(next).or_insert(at);
        }
        Some(next)
    }

    /// Adds a trail for all else that led to the choices on a trail.
    pub fn follow_branches(&mut self, start: usize) {
        let mut starts = vec![start];
        while let Some(trail) = starts.pop().and_then(|at| self.trails.from.get(&at).cloned()) {
            for at in trail.into_iter().filter(|&at| self.is_choice(at)).collect_vec() {
                for record in self.occasion(at).into_iter().flat_map(Occasion::beside_trigger) {
                    starts.extend(self.add_branch(at, record));
                }
            }
        }
    }

    /// Adds a trail from a record that led to a choice. Gives its start, if it is new.
    pub fn add_branch(&mut self, choice: usize, from: &Record) -> Option<usize> {
        self.add_behind(choice, from).filter(|&start| self.add_trail(start))
    }

    /// The vertex of an earlier record of the same log that bears on a vertex, and is none of its causes.
    pub fn add_behind(&mut self, at: usize, record: &Record) -> Option<usize> {
        let added = self.expanded(self.vertices[at].id.node(), record.position, at)?;
        self.trails.behind.entry(added).or_insert(at);
        self.trails.unshown.entry(at).or_default().push(added);
        Some(added)
    }

    /// The last few choices that the key of one had before it, oldest first.
    pub fn attempts(&mut self, choice: usize) -> Vec<Attempt<'w>> {
        let last = self.step_at(choice).map(|step| &step.record);
        let ends = self.earlier(choice).iter().chain(last).tuple_windows::<(_, _)>();
        ends.filter(|(made, _)| made.entry.event().is_some_and(|event| event.present))
            .map(|(made, ended)| {
                let occasion = self.occasion_at(ended.position, choice);
                Attempt { made, ended, lapse: occasion.and_then(|it| it.lapse.as_ref()) }
            })
            .collect()
    }

    fn occasion_at(&mut self, position: Position, under: usize) -> Option<&'w Occasion> {
        let (node, query) = (self.vertices[under].id.node(), TrailQuery::Occasion(position));
        let TrailFinding::Occasion(occasion) = self.trail_query(node, query, Some(under))? else {
            return None;
        };
        self.trails.limits.extend(occasion.limits.iter().cloned());
        self.trails.has_more_waits |=
            !occasion.limits.is_empty() && matches!(self.question.subject, Subject::WhyLate { .. });
        Some(occasion)
    }
}
