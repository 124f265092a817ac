//! What failed to happen before a deadline is named beside the tick that passed it.

use inquest_check::answer::{Kind, Outcome, Vertex};
use inquest_roster::Time;
use itertools::Itertools;

use super::{Cause, Hearing, Mistake, forbid, require, time};
use crate::case::Verb;
use crate::cures::Cures;
use crate::facts::{Edit, Pattern};
use crate::past::combinations;
use crate::syntax::{Row, Value};

impl Hearing<'_> {
    /// Checks each such cause, and puts the routine changes that it stands for in its place.
    pub(super) fn with_ticks(mut self) -> Result<Self, Mistake> {
        let (past, verb) = (self.past, self.question.verb);
        let mut said = self.answer.vertices.iter().filter_map(noted_deadline);
        let made_up = said.find(|&it| self.ticks_at(it).is_empty());
        forbid("has a deadline at which no clock ticked", made_up.map(|it| it.to_string()))?;
        // The causes of an absence must stand, so a later tick speaks for an earlier one.
        let is_absent = verb == Verb::WhyNot && self.answer.outcome != Some(Outcome::Happened);
        for at in (0..self.causes.len()).filter(|_| is_absent) {
            let tick = self.causes[at].change.filter(|_| self.causes[at].vertex.ran_out.is_none());
            let tick = tick.filter(|&it| self.passed_a_deadline(it));
            if let Some(tick) = tick {
                self.causes[at].change = past.last_of(&past.changes[tick].key);
            }
        }
        let counts =
            |at: usize| verb != Verb::WhyNot || past.last_of(&past.changes[at].key) == Some(at);
        for cause in self.causes.extract_if(.., |it| it.vertex.ran_out.is_some()).collect_vec() {
            let ran_out = time(cause.vertex.ran_out.as_deref().expect("it has run out"));
            let round = past.round(past.last_by(ran_out).expect("a tick is a change"));
            let is_tick = |it: usize| self.has_risen_twice(it) && self.would_matter(&cause, it + 1);
            require(round.clone().any(is_tick), "names a renewal that was not due", cause.show())?;
            let is_clock = |it: usize, at: usize| past.changes[it].key == past.changes[at].key;
            let span = past.episode(round.start).start.min(self.window.start)..past.end();
            for at in
                span.clone().filter(|&it| self.has_risen_twice(it) && counts(it)).collect_vec()
            {
                let vertex = self.answer.vertices.iter().find(|it| it.id == past.changes[at].id);
                let is_new = !self.named().contains(&at)
                    && (at < round.end
                        || self.question.has_window
                            && !round
                                .clone()
                                .any(|it| is_clock(it, at) && self.named().contains(&it)));
                if let Some(vertex) =
                    vertex.filter(|_| is_new && past.bears_on(at, &span, &self.question.pattern))
                {
                    self.causes.push(Cause { vertex, change: Some(at) });
                }
            }
            // It may be a cause in its own right too, as when it began the spell that ran out.
            let is_own = |it: usize| {
                !self.named().contains(&it)
                    && counts(it)
                    && past.bears_on(it, &span, &self.question.pattern)
            };
            if cause.change.is_some_and(|it| span.contains(&it) && is_own(it)) {
                self.causes.push(cause);
            }
        }
        Ok(self)
    }

    /// For `why-not`: checks each cause that is named for a deadline, and puts the clock in its place.
    pub(super) fn with_clocks(mut self) -> Result<Self, Mistake> {
        let (past, vertices) = (self.past, &self.answer.vertices);
        for absence in vertices.iter().filter(|it| it.kind == Kind::Absent) {
            let Some((missed, ticks)) = self.deadline_of(absence) else { continue };
            for tick in ticks {
                let mattered = |it: &Cause| {
                    it.change.is_some_and(|at| self.mattered_before(at, tick, &missed))
                };
                let Some(vertex) = self.causes.iter().find(|it| mattered(it)).map(|it| it.vertex)
                else {
                    continue;
                };
                let is_named = |at: usize| {
                    let causes = &self.answer.root_causes;
                    let mut named = past.changes.iter().filter(|it| causes.contains(&it.id));
                    named.any(|it| it.key == past.changes[at].key)
                };
                let omitted = self.alone_in_the_way(tick, &missed).find(|&it| !is_named(it));
                let omitted = omitted.map(|it| past.show(it));
                forbid("omits what alone was in the way at the deadline", omitted)?;
                let is_only_past = |it: &Cause| mattered(it) && !self.has_a_cure(it);
                let past_ones =
                    self.causes.iter().filter(|it| is_only_past(it)).map(|it| it.change);
                let (past_ones, clock) =
                    (past_ones.collect_vec(), past.last_of(&past.changes[tick].key));
                self.causes.retain(|it| !past_ones.contains(&it.change));
                if self.causes.iter().all(|it| it.change != clock) {
                    self.causes.insert(0, Cause { vertex, change: clock });
                }
            }
        }
        Ok(self)
    }

    /// Whether the rules allowed an absent choice until the very tick at which its time is said to have run out.
    pub(super) fn was_allowed_in_time(&self, absence: &Vertex) -> bool {
        self.deadline_of(absence).is_some_and(|(missed, ticks)| {
            let allows = |moment| self.past.allows_a_match(&self.past.at(moment), &missed);
            ticks.into_iter().any(|tick| allows(tick) && !allows(tick + 1))
        })
    }

    /// The changes with any one of which undone the rules would have given or allowed a tuple just before a `tick`.
    fn alone_in_the_way(&self, tick: usize, missed: &Pattern) -> impl Iterator<Item = usize> {
        let (past, clock) = (self.past, &self.past.changes[tick].key);
        let stands = move |edit: Option<Edit>| {
            let fleet = past.with(tick, &edit);
            !fleet.select(missed).is_empty() || past.allows_a_match(&fleet, missed)
        };
        let last_of_each = (0..tick).rev().unique_by(|&it| &past.changes[it].key);
        last_of_each.filter(move |&it| {
            past.changes[it].key != *clock
                && stands(Some(past.changes[it].undone()))
                && !stands(None)
        })
    }

    /// The tuple whose time is said to have run out, and the ticks of that time. None if it has stood since.
    fn deadline_of(&self, absence: &Vertex) -> Option<(Pattern, Vec<usize>)> {
        let ran_out = noted_deadline(absence)?;
        let missed = Pattern::parse(&absence.node, &absence.tuple)?;
        let logged = self.played.logged(&missed).into_iter().filter(|it| it.0 > ran_out);
        logged.filter_map(|it| it.1).all(|it| !missed.matches(&it)).then_some(())?;
        Some((missed, self.ticks_at(ran_out)))
    }

    fn ticks_at(&self, time: Time) -> Vec<usize> {
        let past = self.past;
        let is_tick = |&at: &usize| {
            past.changes[at].time == time
                && past.last_of(&past.changes[at].key).is_some_and(|it| self.has_risen_twice(it))
        };
        (0..past.end()).filter(is_tick).collect()
    }

    /// Whether a change decides, with the clock as it was just before a `tick`, if the rules give or allow a tuple. With
    /// the tick made, they must not.
    fn mattered_before(&self, change: usize, tick: usize, missed: &Pattern) -> bool {
        let (past, clock) = (self.past, &self.past.changes[tick]);
        let stands = |edits: &[Edit]| {
            let fleet = past.with(past.end(), edits);
            !fleet.select(missed).is_empty() || past.allows_a_match(&fleet, missed)
        };
        let (own, span) = (&past.changes[change], change.min(tick)..past.end());
        let reach = past.reach([missed.clone()]);
        let others =
            past.keys(&span).filter(|&it| *it != own.key && *it != clock.key && reach.has(it));
        own.key != clock.key
            && combinations(others.map(|it| past.values(&span, it)).collect()).any(|others| {
                let with = |own: Edit, clock: Edit| stands(&[&others[..], &[own, clock]].concat());
                // What came after the tick was lacking then, and anything else was in the way.
                let is_late = change >= past.round(tick).start;
                let cures = |cure: Edit, fault: Edit| {
                    with(cure.clone(), clock.undone())
                        && !with(fault, clock.undone())
                        && !with(cure, clock.done())
                };
                is_late && cures(own.done(), own.undone())
                    || change < tick && cures(own.undone(), own.done())
            })
    }

    /// Whether the asked tuple went with a tick, or some tuple's time is said to have run out with it.
    fn passed_a_deadline(&self, tick: usize) -> bool {
        let (round, time) = (self.past.round(tick), self.past.changes[tick].time);
        let has_ended = self.value_at(round.start).is_some() && self.value_at(round.end).is_none();
        let mut noted = self.answer.vertices.iter().filter_map(noted_deadline);
        self.has_risen_twice(tick) && (has_ended || noted.contains(&time))
    }

    /// Whether a tested cause has risen again and again, and the tested causes have no cure but by taking that back.
    pub(super) fn needs_a_clock_turned_back(&self, is_to_stand: bool) -> bool {
        let tested = self.causes.iter().filter(|it| !it.vertex.is_untested());
        let clock = |cause: &Cause| cause.change.filter(|&it| self.has_risen_twice(it));
        let others = tested.clone().flat_map(|cause| {
            let now = clock(cause).map(|it| &self.past.changes[it].after);
            self.remedies(cause).into_iter().filter(move |edit| now.is_none_or(|it| edit.1 > *it))
        });
        let is_cured = |fleet: &_| self.value(fleet).is_some() == is_to_stand;
        tested.clone().any(|it| clock(it).is_some())
            && !Cures::new(self.past, &self.question.pattern, is_cured)
                .is_among(&others.collect_vec())
    }

    fn has_risen_twice(&self, change: usize) -> bool {
        let changes = &self.past.changes;
        let own = changes[..=change].iter().rev().filter(|it| it.key == changes[change].key);
        own.take_while(|it| it.before.is_some() && it.before < it.after).nth(1).is_some()
    }

    /// Whether something that bears on the question would have been otherwise at a moment, had a cause been renewed.
    fn would_matter(&self, cause: &Cause, moment: usize) -> bool {
        let (past, Some(at)) = (self.past, cause.change) else { return false };
        let (key, Some(row)) = past.changes[at].done() else { return false };
        let Some((&Value::Int(number), rest)) = row.split_last() else { return false };
        // Tuples that only pass the number on differ in their values, and not in their keys.
        let reach = past.reach([self.question.pattern.clone()]);
        let counts = |key: &_| cause.vertex.is_untested() || reach.has(key);
        // The tuple may have had other obstacles too. A cure only says which to lift, and others have gone since.
        let mut lifted = self.edits_of_cures().collect_vec();
        let later = self.named().filter(|&it| it >= moment && !self.has_risen_twice(it));
        for cure in &mut lifted {
            cure.splice(..0, later.clone().map(|it| past.changes[it].done()));
            cure.retain(|it| it.0 != key);
        }
        let choices = self.named().map(|it| &past.changes[it]).filter(|it| past.is_choice(&it.key));
        let choices = choices.flat_map(|it| [it.done(), it.undone()]).collect_vec();
        let held = |edit: Edit| {
            let fleet = past.with(moment, [&edit]);
            (
                past.model.results(&fleet).into_keys().filter(counts).sorted().collect_vec(),
                self.value(&fleet),
                lifted
                    .iter()
                    .map(|it| self.value(&past.with(moment, it.iter().chain([&edit]))))
                    .collect_vec(),
                choices.iter().map(|it| past.allows(&fleet, it)).collect_vec(),
            )
        };
        let renewed =
            |by| Some(Row::from_iter(rest.iter().cloned().chain([Value::Int(number + by)])));
        (1..=64).any(|by| held((key.clone(), renewed(by))) != held(past.changes[at].done()))
    }
}

pub(super) fn noted_deadline(absence: &Vertex) -> Option<Time> {
    let (_, rest) = absence.note.as_ref()?.split_once("its time ran out at ")?;
    Some(time(rest.split([',', ';']).next()?))
}
