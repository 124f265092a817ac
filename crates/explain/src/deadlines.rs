//! Where a result came with the tick of a clock, the renewals that stayed away are causes too.
//!
//! Which input is a clock is a guess. So the tick stays a cause, and the guess only decides which comes first.

mod unnoticed;

use std::cmp::Reverse;

use inquest_log::Record;
use inquest_lookups::{
    Overdue, Pace, Premises, QUIET_MS, RACE_MS, TrailFinding, TrailQuery, WhyNotFinding,
    WhyNotQuery,
};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Tuple};
use inquest_sealed::Follow;
use inquest_sealed::answer::WaitKind;
use itertools::Itertools;

use crate::graph::Graph;
use crate::waits::Wait;

/// How many steps after a tick may only pass its time on.
const MAX_STEPS: usize = 6;

#[derive(Default)]
pub(crate) struct Deadlines<'w> {
    pub lapses: Vec<Lapse<'w>>,
    /// Each root cause that is a tick, with a lapse that its clock brought about.
    ticks: Vec<(usize, usize)>,
    /// The renewals of others that did come, as steadily as ever.
    routine: Vec<usize>,
}

pub(crate) struct Lapse<'w> {
    /// The vertex of the tick, if that is on a trail.
    pub tick: Option<usize>,
    /// The vertex of what the renewal would have changed.
    step: usize,
    /// The vertex of the last renewal.
    pub cause: usize,
    pub overdue: &'w Overdue,
}

impl<'w> Graph<'w> {
    /// Call this once all trails to causes have been followed.
    pub fn find_overdue(&mut self) {
        for trail in self.trails.from.values().cloned().collect_vec() {
            self.find_overdue_on(&trail);
        }
        self.find_unnoticed();
        if self.is_about_an_absence() {
            return self.nominate_lapses();
        }
        let causes = self.deadlines.lapses.first().map(|_| self.root_causes(&self.cause_paths()));
        for at in causes.unwrap_or_default() {
            let Some(key) = self.given_key(at) else { continue };
            let lapses = self.deadlines.lapses.iter();
            let is_clock =
                |it: &Lapse| it.tick.and_then(|it| self.given_key(it)) == Some(key.clone());
            let ended = lapses.clone().positions(is_clock).collect_vec();
            // A holder that comes back after its lapse is news.
            let is_like = |it: &Lapse| {
                self.given_key(it.cause).filter(|_| it.overdue.is_likely).is_some_and(|own| {
                    own.1.table() == key.1.table()
                        && (own != key || self.place_of(at) < self.place_of(it.cause))
                })
            };
            let leases = lapses.clone().filter(|it| is_like(it)).map(|it| it.overdue);
            let lease_ms = leases.map(|it| it.tick.time.ms_since(it.last.time)).min();
            let lease_ms = lease_ms.filter(|_| lapses.clone().all(|it| it.cause != at));
            // It may have set off a step of its own, which no renewal was due to prevent.
            let is_apart =
                lapses.clone().all(|it| it.tick != Some(at)) && self.ends_a_trail_from_a_burst(at);
            if !ended.is_empty() && !is_apart && self.is_routine(at) {
                self.deadlines.ticks.extend(ended.into_iter().map(|lapse| (at, lapse)));
            } else if let Some(lease_ms) = lease_ms.filter(|_| !is_apart)
                && self.is_steady(at)
                && self.had_a_lease(at, lease_ms) == Some(true)
            {
                self.deadlines.routine.push(at);
            }
        }
    }

    /// Whether the key of a renewal had another that was still good when the period began. If not, its holder has only come since.
    fn had_a_lease(&mut self, at: usize, lease_ms: u64) -> Option<bool> {
        let (scope, (node, key)) = (self.question.scope, self.given_key(at)?);
        let burst = self.record_at(self.root?)?.time.minus_ms(QUIET_MS);
        let start = if scope.is_instant() { burst } else { scope.from.min(burst) };
        let query =
            WhyNotQuery::LeftPremises(Box::new(self.rules.pattern_of_key(key.key())?), start);
        let WhyNotFinding::LeftPremises(Premises::Given { changes, .. }, _) =
            self.why_not_query(node, query, Some(at))?
        else {
            return None;
        };
        Some(changes.iter().any(|it| it.now.is_some() && start.ms_since(it.time) < lease_ms))
    }

    /// A renewal would have prevented its step, so it has mattered if the tick that set that off has.
    pub fn pass_lapses(&mut self) {
        for &(at, lapse) in &self.deadlines.ticks {
            let Lapse { tick, cause, .. } = self.deadlines.lapses[lapse];
            let vertices = &mut self.prover.vertices;
            if tick.into_iter().chain([at]).any(|it| vertices[it].tested) {
                tick.into_iter().chain([cause]).for_each(|it| vertices[it].tested = true);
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
        for overdue in overdue {
            let Some(cause) = self.last_renewal(step, overdue) else { continue };
            if self.given_key(cause.1) == self.given_key(tick) {
                self.trails.replaced.push(cause.0);
            } else if self.deadlines.lapses.iter().all(|it| (it.step, it.cause) != (step, cause.1))
            {
                self.deadlines.lapses.push(Lapse {
                    tick: Some(tick),
                    step,
                    cause: cause.1,
                    overdue,
                });
                if overdue.is_likely {
                    self.wait_for_lapse(tick, step, cause.1);
                }
            }
        }
        Some(())
    }

    /// Adds the trail of what ran out behind a vertex. Gives its start, and the input that had renewed it.
    fn last_renewal(&mut self, under: usize, overdue: &Overdue) -> Option<(usize, usize)> {
        let start = self.add_behind(under, &overdue.last)?;
        self.follow_further(start);
        let trail = &self.trails.from[&start];
        let cause = self.direct_cause(trail).filter(|_| self.first_doubt(trail).is_none());
        self.trails.has_more_waits |= cause.is_none() && self.question.follow() == Follow::Triggers;
        let cause = cause?;
        let carries = self.carries(cause, &overdue.last);
        self.trails.replaced.extend((!carries).then_some(start));
        carries.then_some((start, cause))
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
        self.pace_of(at).is_some_and(Pace::is_routine)
    }

    /// Whether it has done so with the time, as a clock does.
    pub fn is_steady(&mut self, at: usize) -> bool {
        self.pace_of(at).is_some_and(Pace::is_steady)
    }

    fn pace_of(&mut self, at: usize) -> Option<&'w Pace> {
        let (node, position) = self.place_of(at).filter(|_| self.given_key(at).is_some())?;
        self.record_at(at)?
            .entry
            .event()
            .filter(|it| it.present && !it.tuple.value().is_empty())?;
        self.pace_at(node, position, at)
    }

    pub fn pace_at(&mut self, node: NodeId, position: Position, under: usize) -> Option<&'w Pace> {
        match self.trail_query(node, TrailQuery::Pace(position), Some(under))? {
            TrailFinding::Pace(pace) => Some(pace),
            _ => None,
        }
    }

    /// The time from the last renewal until it ran out is that of whoever gave it.
    fn wait_for_lapse(&mut self, tick: usize, step: usize, cause: usize) -> Option<()> {
        let scope = self.question.scope;
        let is_first =
            self.deadlines.lapses.iter().all(|it| it.tick != Some(tick) || it.cause == cause);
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

    /// Puts the last renewals beside the ticks among some root causes. Of a clock's ticks, the one that passed the
    /// deadline speaks for all. What came only after the result is then no cause of it.
    pub fn with_overdue(&self, causes: Vec<usize>) -> Vec<usize> {
        let Deadlines { lapses, ticks, routine } = &self.deadlines;
        let ended_by = |at: usize| {
            let own = ticks.iter().filter(move |it| it.0 == at).map(|it| &lapses[it.1]);
            own.filter(|it| self.first_doubt(&[it.step, it.cause]).is_none())
        };
        if causes.iter().all(|&at| ended_by(at).next().is_none()) {
            return causes;
        }
        let in_place_of = |at: usize| {
            let (likely, others): (Vec<_>, Vec<_>) =
                ended_by(at).partition(|it| it.overdue.is_likely);
            let own = (likely.is_empty() || !others.is_empty()).then_some(at);
            let first = likely.iter().map(|it| it.cause).chain(own);
            let rest =
                others.iter().map(|it| it.cause).chain(likely.iter().filter_map(|it| it.tick));
            first.chain(rest).collect_vec()
        };
        let time = |at: usize| self.record_at(at).map(|it| it.time);
        let end = self.root.and_then(time).map(|it| it.plus_ms(RACE_MS));
        let all = causes.into_iter().flat_map(in_place_of).unique();
        let is_tick = |at| lapses.iter().any(|it| it.tick == Some(at) && it.overdue.is_likely);
        let all =
            all.filter(|&at| !routine.contains(&at) && end.is_none_or(|it| time(at) <= Some(it)));
        all.sorted_by_key(|&at| is_tick(at)).collect()
    }

    /// For a last renewal, when it ran out.
    pub fn ran_out(&self, at: usize) -> Option<Time> {
        let lapse = self.deadlines.lapses.iter().find(|it| it.cause == at)?;
        let step = lapse.tick.and_then(|_| self.record_at(lapse.step));
        Some(step.unwrap_or(&lapse.overdue.tick).time)
    }

    /// What the key of an input or a choice held before its record.
    pub fn value_before(&mut self, at: usize) -> Option<&'w Tuple> {
        let event = self.earlier(at).last()?.entry.event()?;
        event.present.then_some(&event.tuple)
    }

    pub fn given_key(&self, at: usize) -> Option<(NodeId, Tuple)> {
        let event = self.record_at(at)?.entry.event()?;
        let is_given = matches!(event.cause, Cause::Input | Cause::Choice { .. });
        is_given.then(|| (self.vertices[at].id.node(), event.tuple.key_only()))
    }

    pub fn record_at(&self, at: usize) -> Option<&'w Record> {
        self.step_at(at).map(|step| &step.record)
    }
}
