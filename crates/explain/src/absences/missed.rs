//! Where only a clock keeps a tuple away, the cause is what did so until the deadline passed.

use foldhash::HashSet;
use inquest_lookups::{Missed, RACE_MS, TrailFinding, TrailQuery};
use inquest_proof::Id;
use inquest_sealed::answer::Outcome;
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::Reason;
use crate::graph::Graph;

const DEADLINES: Cap = Cap::new(8, "only {} of the conditions that fail were taken for deadlines");

impl<'w> Graph<'w> {
    /// Call this once the reasons have been found.
    pub(super) fn look_behind_deadlines(&mut self) -> Option<()> {
        let reasons = self.why_not.reasons.iter().map(|it| it.2).collect_vec();
        self.why_not
            .refusals
            .first()
            .filter(|_| !self.is_about_staying() && !self.is_recursive())?;
        let ticks = reasons.into_iter().filter(|&at| self.is_routine(at)).collect_vec();
        ticks.first()?;
        let refused = self.why_not.refusals.iter().map(|it| it.0).unique();
        let (first, mut found, mut passed) = (self.vertices.len(), Vec::new(), None);
        let refused = DEADLINES.take(refused, self.cluster, &mut self.trails.limits);
        let (mut due, mut seen) =
            (refused.into_iter().map(|at| (at, None)).collect_vec(), HashSet::default());
        while let Some((at, tick)) = due.pop() {
            let asked = Box::new((self.pattern_of(at)?.clone(), self.question.scope.to, tick));
            let node = self.vertices[at].id.node();
            let found_here = self.trail_query(node, TrailQuery::Missed(asked), Some(at));
            let Some(TrailFinding::Missed(Some(missed))) = found_here.filter(|_| seen.insert(at))
            else {
                continue;
            };
            if missed.had_stood {
                let above = self.vertices[..first].iter().positions(|it| {
                    matches!(it.id, Id::Absent(own, _) if own == node) && it.next.contains(&at)
                });
                due.extend(above.map(|at| (at, Some(missed.tick.position))));
            } else {
                found.extend(self.reasons_for_missing(at, missed));
                passed = Some(passed.unwrap_or(missed.tick.time).min(missed.tick.time));
            }
        }
        self.note_tentative(first);
        found.iter().for_each(|it| self.vertices[it.2].tested = true);
        let passed = passed?.plus_ms(RACE_MS);
        // Unless the clock has gone on since, it may have been set just that once.
        let is_tick =
            |at| ticks.contains(&at) && self.step_at(at).is_some_and(|it| it.record.time > passed);
        found.extend(self.why_not.reasons.iter().filter(|it| !is_tick(it.2)));
        found.first()?;
        self.why_not.reasons = found.into_iter().unique_by(|it| it.2).collect();
        Some(())
    }

    fn reasons_for_missing(
        &mut self,
        at: usize,
        missed: &'w Missed,
    ) -> Vec<(Reason, Outcome, usize)> {
        let mut found = Vec::from_iter(missed.was_allowed.then_some((
            Reason::NotChosen,
            Outcome::NotChosen,
            at,
        )));
        let mut note = format!("its time ran out at {}", missed.tick.time);
        note += if missed.was_allowed { ", and until then the rules allowed it" } else { "" };
        for record in &missed.reasons {
            let first = self.vertices.len();
            let Some(start) = self.cause(at, record.position) else { continue };
            self.expand_from(first);
            let trail = self.trail_from(start);
            let cause = self.direct_cause(&trail).or(trail.last().copied());
            found.extend(cause.map(|cause| (Reason::Blocked, Outcome::Filtered, cause)));
            if let Some(event) = record.entry.event() {
                let tuple = self.cluster.latest_program().show(&event.tuple, self.cluster.roster());
                note += &match record.position > missed.tick.position {
                    true => format!(", before {tuple} came"),
                    false => format!(", while {tuple} was in the way"),
                };
            }
        }
        self.vertices[at].add_note(note);
        found
    }
}
