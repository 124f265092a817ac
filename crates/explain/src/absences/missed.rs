//! Where a clock keeps a tuple away, so does what ran out, or was in the way until the deadline passed.
//!
//! These causes are only nominated. The test of the cures keeps those that pass.

use foldhash::HashSet;
use inquest_lookups::{Missed, RACE_MS, TrailFinding, TrailQuery, WhyNotFinding, WhyNotQuery};
use inquest_proof::Id;
use inquest_roster::{Position, Time};
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::answer::Outcome;
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::Reason;
use super::trials::Deadline;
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
        let refused = self.refused_absences();
        let (first, mut found, mut passed) = (self.vertices.len(), Vec::new(), Vec::new());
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
                let reasons = self.reasons_for_missing(at, missed);
                let causes = reasons.iter().map(|it| it.2).collect();
                let tick = self.add_tick(at, missed.tick.position);
                let time = tick.and_then(|it| self.record_at(it)).unwrap_or(&missed.tick).time;
                self.why_not.tests.deadlines.push(Deadline { at, time, causes });
                found.extend(reasons);
                passed.extend(tick);
            }
        }
        let last = passed.into_iter().max_by_key(|&it| self.record_at(it).map(|it| it.time));
        last.and_then(|it| self.put_in_place_of_later_ticks(it));
        let is_clock = ticks.into_iter().any(|it| self.is_steady(it));
        self.note_tentative(first);
        self.nominate(found, is_clock);
        Some(())
    }

    /// The vertices of the absences at which a condition fails.
    pub(crate) fn refused_absences(&self) -> Vec<usize> {
        self.why_not.refusals.iter().map(|it| it.0).unique().collect()
    }

    /// Adds the renewals that have run out, and have not come since. Call this once all trails have been followed.
    pub(crate) fn nominate_lapses(&mut self) {
        let lapses =
            self.deadlines.lapses.iter().map(|it| (it.cause, it.tick, it.overdue.is_likely));
        let (lapses, first) = (lapses.collect_vec(), self.vertices.len());
        let outcome = if self.ended().is_some() { Outcome::Withdrawn } else { Outcome::Filtered };
        let (mut likely, mut others) = (Vec::new(), Vec::new());
        for (cause, tick, is_likely) in
            lapses.into_iter().take_while(|_| !self.is_about_staying()).collect_vec()
        {
            let Some((node, position)) = self.place_of(cause) else { continue };
            let is_last = self.why_not_query(node, WhyNotQuery::IsLast(position), Some(cause));
            if matches!(is_last, Some(WhyNotFinding::IsLast(true))) {
                self.why_not.tests.nominees.extend(is_likely.then_some(cause));
                let list = if is_likely { &mut likely } else { &mut others };
                list.push((tick.is_none(), (Reason::Replaced, outcome, cause)));
            }
        }
        let ending =
            self.why_not.ending.and_then(|it| self.direct_cause(self.trails.from.get(&it)?));
        if let Some(tick) =
            ending.filter(|_| !self.is_about_staying() && self.why_not.tests.deadlines.is_empty())
        {
            self.put_in_place_of_later_ticks(tick);
        }
        self.expand_from(first);
        let reasons =
            |all: Vec<(bool, _)>| all.into_iter().sorted_by_key(|it| it.0).map(|it| it.1).collect();
        self.nominate(reasons(others), false);
        let missed = self.why_not.tests.deadlines.iter().flat_map(|it| &it.causes).collect_vec();
        let missed = self.why_not.reasons.iter().filter(|it| missed.contains(&&it.2));
        let likely = missed.copied().chain::<Vec<_>>(reasons(likely)).collect_vec();
        self.nominate(
            likely.into_iter().filter(|_| !self.deadlines.lapses.is_empty()).collect(),
            true,
        );
    }

    /// Whether the tuples of a vertex were kept away until a tick of this time. Nothing has then run out with it.
    pub(crate) fn has_missed(&self, at: usize, tick: Time) -> bool {
        let place =
            |at: usize| (self.vertices[at].id.node(), self.pattern_of(at).map(Pattern::table));
        let mut deadlines = self.why_not.tests.deadlines.iter();
        deadlines.any(|it| {
            place(it.at) == place(at) && (it.time..=it.time.plus_ms(RACE_MS)).contains(&tick)
        })
    }

    /// Adds some causes before the others, or after them.
    fn nominate(&mut self, found: Vec<(Reason, Outcome, usize)>, goes_first: bool) {
        let known = std::mem::take(&mut self.why_not.reasons);
        let new = found.iter().map(|it| it.2).filter(|&at| known.iter().all(|it| it.2 != at));
        self.why_not.tests.nominees.extend(new);
        let all = if goes_first { [found, known] } else { [known, found] };
        self.why_not.reasons = all.into_iter().flatten().unique_by(|it| it.2).collect();
    }

    /// The input behind a tick, which may have been derived or received.
    fn add_tick(&mut self, at: usize, position: Position) -> Option<usize> {
        let first = self.vertices.len();
        let start = self.cause(at, position)?;
        self.expand_from(first);
        let trail = self.trail_from(start);
        self.direct_cause(&trail)
    }

    /// Time has only gone on since the tick that passed a deadline, so the later ones add nothing.
    fn put_in_place_of_later_ticks(&mut self, tick: usize) -> Option<()> {
        let key = self.given_key(tick)?;
        let is_clock = |it: &(_, _, usize)| self.given_key(it.2).as_ref() == Some(&key);
        let place = self.why_not.reasons.iter().position(is_clock)?;
        let latest = self.why_not.reasons[place].2;
        let is_later = self.place_of(latest) > self.place_of(tick);
        if is_later
            && !self.names_the_subject(&key.1)
            && self.is_steady(latest)
            && self.is_routine(tick)
        {
            self.why_not.reasons[place].2 = tick;
        }
        Some(())
    }

    /// Whether a key names what was asked about. A number of the thing itself, such as its usage, is no clock.
    pub(super) fn names_the_subject(&self, key: &Tuple) -> bool {
        self.subject().into_iter().any(|it| self.rules.values(key).contains(&Some(it)))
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
