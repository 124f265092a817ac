//! Records that follow from an effect and would have come without it, where the values between only passed.
//! Trials have no such values.

use inquest_lookups::{Period, RACE_MS, TrailFinding, TrailQuery, is_appearance};
use inquest_rules::Cause;
use itertools::Itertools;

use super::Place;
use crate::graph::Graph;

impl Graph<'_> {
    /// Whether a removal follows from one that another change made first, and ends a tuple that only came
    /// in the race with that.
    pub(super) fn ends_what_a_rival_gave(&mut self, at: usize, removal: Place) -> Option<bool> {
        let first = self.place_of(self.first_of_triggers(at)?)?;
        let (time, began) = (self.step_at(at)?.record.time, self.undoable_root()?.1.time);
        (time < began || self.trails.onward.inevitable.contains(&first)).then_some(())?;
        let Cause::Rule { replaces, .. } = self.ground(removal).ok()?.entry.event()?.cause else {
            return None;
        };
        let old = self.ground((removal.0, replaces?)).ok()?;
        let (event, raced) = (old.entry.event()?, time.min(began).minus_ms(RACE_MS));
        if old.time < raced || is_appearance(event) {
            return Some(old.time >= raced);
        }
        let keys = self.cluster.latest_program().pattern_of_key(event.tuple.key())?;
        let since = raced.max(self.question.scope.cutoff());
        let query = TrailQuery::Courses(Box::new((keys, Period { since, until: since })));
        let held = self.trail_query(removal.0, query, Some(at))?;
        Some(matches!(held, TrailFinding::Courses(it) if it.values().all(|it| it.first.is_none())))
    }

    /// Whether the vertex is the only fallback for a value that another change ended, and a removal needed
    /// no more than that end.
    pub(super) fn ends_with_the_old_value(&mut self, at: usize, removal: Place) -> Option<bool> {
        let (vertex, step) = (&self.vertices[at], self.step_at(at).filter(|it| it.is_flip)?);
        let (event, program) =
            (step.record.entry.event()?, self.cluster.program(step.roster_version)?);
        let Cause::Rule { trigger, support, .. } = &event.cause else { return None };
        let is_only_fallback = !support.contains(trigger)
            && vertex.trigger.is_none()
            && vertex.runner_up.is_none()
            && !self.trails.behind.contains_key(&at)
            && program.table(event.tuple.table())?.selects();
        is_only_fallback.then_some(())?;
        let removed = self.ground(removal).ok()?.entry.event()?;
        Some(!program.may_hinder(&program.pattern_of_key(removed.tuple.key())?, &event.tuple))
    }

    /// Whether the vertex receives a send that also carries a change from before the root, to the same key.
    /// The value between them, which was never sent, may have had the same effects.
    pub(super) fn skips_a_value(&mut self, at: usize) -> Option<bool> {
        let ((node, root), send) = (self.undoable_root()?, self.vertices[at].trigger?);
        let step = self.step_at(send).filter(|_| self.vertices[send].id.node() == node)?;
        let sent = &step.record.entry.event()?.tuple;
        let may_skip = sent.is_outgoing()
            && step.before.is_some()
            && step.record.time <= root.time.plus_ms(RACE_MS)
            && self.cluster.program(step.roster_version)?.needs_trials(sent.table());
        let query = may_skip.then_some(TrailQuery::Carried(step.record.position))?;
        let carried = self.trail_query(node, query, Some(at))?;
        let TrailFinding::Records(carried) = carried else { return None };
        let earlier = carried.iter().rev().duplicates_by(|it| it.entry.key().map(|it| it.0));
        Some(earlier.into_iter().any(|it| it.position < root.position))
    }
}
