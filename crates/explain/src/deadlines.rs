//! Where a trail ends at the tick of a clock, the cause is the renewal that stayed away.
//!
//! The renewal passes its test if the tick changes nothing with a higher number in that renewal. If it had come
//! less than twice, the tick is a second cause. A why-not also names the last tick if that came within 250 ms of
//! the deadline, since the clock may have been set just that once.

use std::cmp::Reverse;

use inquest_log::Record;
use inquest_lookups::{TrailFinding, TrailQuery};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Cause, Tuple};
use inquest_sealed::answer::WaitKind;
use inquest_sealed::{Follow, Subject};
use itertools::Itertools;

use crate::graph::Graph;
use crate::waits::Wait;

/// How many steps after a tick may only pass its time on.
const MAX_STEPS: usize = 6;

#[derive(Default)]
pub(crate) struct Deadlines {
    lapses: Vec<Lapse>,
    /// Each root cause that is a tick, with a lapse that its clock brought about.
    ticks: Vec<(usize, usize)>,
    /// The root causes that were no news: those ticks, and the renewals that did come.
    routine: Vec<usize>,
}

/// All are vertices.
struct Lapse {
    tick: usize,
    /// The step that the renewal would have prevented.
    step: usize,
    /// The last renewal.
    cause: usize,
    /// It was one of many.
    was_routine: bool,
}

impl<'w> Graph<'w> {
    /// Call this once all trails to causes have been followed.
    pub fn find_overdue(&mut self) {
        for trail in self.trails.from.values().cloned().collect_vec() {
            self.find_overdue_on(&trail);
        }
        if self.deadlines.lapses.is_empty() {
            return;
        }
        for at in self.root_causes(&self.cause_paths()) {
            let Some(key) = self.given_key(at) else { continue };
            let lapses = self.deadlines.lapses.iter();
            // It set off a step of its own, which no renewal was due to prevent.
            let is_clock = lapses.clone().any(|it| self.given_key(it.tick).as_ref() == Some(&key));
            if is_clock
                && lapses.clone().all(|it| it.tick != at)
                && self.ends_a_trail_from_a_burst(at)
            {
                continue;
            }
            let ended =
                lapses.clone().positions(|it| self.given_key(it.tick).as_ref() == Some(&key));
            let ended = ended.collect_vec();
            // A holder that comes back after its lapse is news.
            let is_like = |it: &Lapse| {
                self.given_key(it.cause).is_some_and(|own| {
                    own.1.table() == key.1.table()
                        && (own != key || self.place_of(at) < self.place_of(it.cause))
                })
            };
            let is_no_news = lapses.clone().all(|it| it.cause != at)
                && (ended.iter().any(|&it| self.deadlines.lapses[it].was_routine)
                    || lapses.clone().any(is_like));
            if (is_no_news || !ended.is_empty()) && self.is_routine(at) {
                self.deadlines.ticks.extend(ended.into_iter().map(|lapse| (at, lapse)));
                self.deadlines.routine.extend(is_no_news.then_some(at));
            }
        }
    }

    fn ends_a_trail_from_a_burst(&self, at: usize) -> bool {
        let mut ends = self.trails.burst_ends.iter().flatten();
        ends.any(|end| self.trails.from.get(end).is_some_and(|it| it.last() == Some(&at)))
    }

    fn find_overdue_on(&mut self, trail: &[usize]) -> Option<()> {
        let tick = *trail.last().filter(|_| self.first_doubt(trail).is_none())?;
        let can_lapse = |&[at, by]: &[usize; 2]| {
            self.vertices[at].id.node() == self.vertices[by].id.node()
                && self.step_at(at).is_some_and(|it| it.rule.is_some())
                && self.step_at(by).is_some_and(|it| {
                    let event = it.record.entry.event();
                    !it.is_in_loop(self.cluster)
                        && event.is_some_and(|it| it.present && !it.tuple.value().is_empty())
                })
                && self.compares(at)
        };
        let steps = trail.array_windows().rev().take(MAX_STEPS).copied().filter(can_lapse);
        let steps = steps.collect_vec();
        (!steps.is_empty() && self.is_routine(tick)).then_some(())?;
        let (step, overdue) = steps.into_iter().find_map(|[at, by]| {
            let ((node, position), (_, by)) = self.place_of(at).zip(self.place_of(by))?;
            match self.trail_query(node, TrailQuery::Overdue(position, by), Some(at))? {
                TrailFinding::Overdue(all) if !all.is_empty() => Some((at, all)),
                _ => None,
            }
        })?;
        for renewal in overdue {
            let Some(start) = self.add_behind(step, &renewal.last) else { continue };
            self.follow_further(start);
            let trail = &self.trails.from[&start];
            let cause = self.direct_cause(trail).filter(|_| self.first_doubt(trail).is_none());
            let Some(cause) = cause else { continue };
            if self.given_key(cause) == self.given_key(tick) || !self.carries(cause, &renewal.last)
            {
                self.trails.replaced.push(start);
            } else if self.deadlines.lapses.iter().all(|it| (it.step, it.cause) != (step, cause)) {
                let was_routine = renewal.was_routine;
                self.deadlines.lapses.push(Lapse { tick, step, cause, was_routine });
                self.vertices[cause].tested = true;
                self.wait_for_lapse(tick, step, cause);
            }
        }
        Some(())
    }

    /// Whether a cause gave a renewal its number, and did not merely let it pass, as a new link does.
    fn carries(&mut self, cause: usize, renewal: &Record) -> bool {
        let table = |record: &Record| Some(record.entry.event()?.tuple.table());
        let Some((own, renewed)) = self.record_at(cause).and_then(table).zip(table(renewal)) else {
            return false;
        };
        let columns = self.rules.table(renewed).into_iter().flat_map(|it| &it.columns);
        let mut sources = columns
            .positions(|it| !it.is_key)
            .flat_map(|at| self.rules.equated_with((renewed, at)));
        own == renewed || sources.any(|it| it.0 == own) || self.is_routine(cause)
    }

    /// Whether the table of a vertex has a rule in which a number can make a difference. Routes have none.
    fn compares(&self, at: usize) -> bool {
        let step = self.step_at(at);
        let rules = step
            .and_then(|it| self.cluster.program(it.roster_version).zip(it.record.entry.event()));
        rules.is_some_and(|(program, event)| program.needs_trials(event.tuple.table()))
    }

    /// Whether a vertex is an input that has risen again and again.
    pub fn is_routine(&mut self, at: usize) -> bool {
        let place = self.place_of(at).filter(|_| self.given_key(at).is_some());
        let has_value = self
            .record_at(at)
            .and_then(|it| it.entry.event())
            .is_some_and(|it| it.present && !it.tuple.value().is_empty());
        let pace = place.filter(|_| has_value).and_then(|(node, position)| {
            self.trail_query(node, TrailQuery::Pace(position), Some(at))
        });
        matches!(pace, Some(TrailFinding::Pace(pace)) if pace.is_routine())
    }

    /// The time from the last renewal until it ran out is that of whoever gave it.
    fn wait_for_lapse(&mut self, tick: usize, step: usize, cause: usize) -> Option<()> {
        let scope = self.question.scope;
        let is_first = self.deadlines.lapses.iter().all(|it| it.tick != tick || it.cause == cause);
        (self.question.follow() == Follow::Triggers && is_first).then_some(())?;
        let [node, place] = [cause, step].map(|at| self.vertices[at].id.node());
        let (since, to) = (self.record_at(cause)?.time, self.record_at(tick)?.time);
        let (peer, waits) = (Some(place).filter(|&it| it != node), &mut self.trails.waits);
        // The tick freed nothing that had been due before the last renewal.
        if waits.iter().any(|it| it.kind == WaitKind::Held && it.to == to) {
            waits.retain(|it| it.to > to || it.kind == WaitKind::Choice);
        }
        let to = waits.iter().map(|it| it.from).fold(to, Time::min);
        let from = if scope.is_instant() { since } else { since.max(scope.from) };
        let (kind, is_self_reported, work) = (WaitKind::Held, true, None);
        let wait = Wait { node, peer, kind, from, to, vertex: step, is_self_reported, work };
        waits.extend((from < to).then_some(wait));
        waits.sort_by_key(|it| Reverse(it.to.ms_since(it.from)));
        if since < from {
            self.note_hold_before_window(since);
        }
        Some(())
    }

    /// Puts the last renewals in the place of the ticks among some root causes.
    pub fn with_overdue(&self, causes: Vec<usize>) -> Vec<usize> {
        let Deadlines { lapses, ticks, routine } = &self.deadlines;
        let overdue = |at: usize| {
            let own = ticks.iter().filter(move |it| it.0 == at).map(|it| &lapses[it.1]);
            own.filter(|it| self.first_doubt(&[it.step, it.cause]).is_none()).map(|it| it.cause)
        };
        if causes.iter().all(|&at| overdue(at).next().is_none()) {
            return causes;
        }
        let kept = |at| (!routine.contains(&at)).then_some(at);
        let all = causes.into_iter().flat_map(|at| overdue(at).chain(kept(at))).unique();
        // Any ground of a block would lift it, but only this one failed.
        let is_why_not = matches!(self.question.subject, Subject::WhyNot { .. });
        all.sorted_by_key(|&at| is_why_not && self.ran_out(at).is_none()).collect()
    }

    /// For a last renewal, when it ran out.
    pub fn ran_out(&self, at: usize) -> Option<Time> {
        let lapse = self.deadlines.lapses.iter().find(|it| it.cause == at)?;
        Some(self.record_at(lapse.step)?.time)
    }

    fn given_key(&self, at: usize) -> Option<(NodeId, Tuple)> {
        let event = self.record_at(at)?.entry.event()?;
        let is_given = matches!(event.cause, Cause::Input | Cause::Choice { .. });
        is_given.then(|| (self.vertices[at].id.node(), event.tuple.key_only()))
    }

    fn record_at(&self, at: usize) -> Option<&'w Record> {
        self.step_at(at).map(|step| &step.record)
    }
}
