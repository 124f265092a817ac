//! The time before a trail began, in which something was ready and was held up.
//!
//! What is held up is a choice, or a tuple that shares a value with the asked key, such as its prefix or
//! job. A fallback is not, unless the question names it, nor is a value that only comes back.
//! A hold begins once all other conditions
//! were ready, and ends with a removal or a new value. One that was lifted to no effect counts from its
//! start.

use inquest_log::Record;
use inquest_lookups::{
    Awaited, Ban, Hold, HoldQuery, Period, RACE_MS, Step, TrailFinding, TrailQuery, is_appearance,
    is_better,
};
use inquest_roster::Time;
use inquest_rules::Cause;
use inquest_sealed::answer::WaitKind;
use inquest_sealed::view::message_in;
use itertools::Itertools;

use super::Wait;
use crate::graph::Graph;
use crate::trails::Trail;

const HELD_BY_ANOTHER: &str = "the hold was lifted for a while, but something else was in the way; the time up to then is left out";

struct Held<'w> {
    ready: &'w Record,
    /// What it waited for before an earlier effect is no part of this wait.
    had_effect: bool,
    /// Latest first.
    waits: Vec<Wait<'w>>,
    hold: Option<&'w Hold>,
}

impl<'w> Graph<'w> {
    /// Adds the waits of what a trail's cause set free, and gives the vertex that had been ready. `above`
    /// leads from the root to the step that this trail had made ready, and is left at the one that it set free.
    pub(super) fn wait_behind(
        &mut self,
        above: &mut Trail,
        trail: &[usize],
        waits: &mut Vec<Wait<'w>>,
    ) -> Option<usize> {
        let (cause, scope) = (*trail.last()?, self.question.scope);
        let (node, to) = (self.vertices[cause].id.node(), self.step_at(cause)?.record.time);
        let (known, mut is_lifted) = (above.len(), false);
        above.extend(trail);
        let steps = above.iter().copied().enumerate().skip(known.saturating_sub(1));
        let held = steps.rev().filter_map(|(index, vertex)| {
            let peer = Some(self.vertices[vertex].id.node()).filter(|&place| place != node);
            let (kind, from, is_self_reported, work) = (WaitKind::Held, to, true, None);
            let wait = Wait { node, peer, kind, from, to, vertex, is_self_reported, work };
            let is_own = index >= known;
            let was_blocked = is_lifted || is_own && self.was_unblocked(vertex);
            is_lifted = self.lifts_a_block(vertex, was_blocked) == Some(true);
            if let Some(held) = is_own.then(|| self.refused(wait, &above[..index])).flatten() {
                return Some((index, held));
            }
            if let Some(held) = self.behind_laggard(wait, &above[..index], is_own) {
                return Some((index, held));
            }
            let held = match self.is_choice(vertex) {
                true => is_own.then(|| self.banned(wait)).flatten(),
                // Every tuple needs some input that came last. Only a window says that this one was awaited.
                false if is_own && !scope.is_instant() => {
                    return Some((index, self.blocked(wait)?));
                }
                false => None,
            };
            Some((index, held.or_else(|| was_blocked.then(|| self.blocked(wait))?)?))
        });
        // All steps are asked about at once.
        let Some((mut index, mut held)) = held.collect_vec().into_iter().next() else {
            self.admit_last_input(trail, to);
            return None;
        };
        if held.had_effect {
            self.count_earlier_holds(&above[..=index], &mut held);
        }
        let mut since = held.waits.last()?.from;
        if let Some((later, hold)) = self.last_ready(&above[..=index], since, to) {
            (index, since) = (later, hold.since);
            (held.ready, held.had_effect, held.hold) = (&hold.ready, false, Some(hold));
        }
        if let Some(Hold { limits, .. }) = held.hold {
            self.trails.limits.extend(limits.iter().cloned());
            self.trails.has_more_waits |= !limits.is_empty();
            held.had_effect |= !limits.is_empty();
            (to.ms_since(since) >= RACE_MS).then_some(())?;
        }
        let opened = if scope.is_instant() { Time(0) } else { scope.from };
        let is_cut = since < opened;
        if is_cut {
            self.note_hold_before_window(since);
        }
        let from = since.max(opened);
        let clipped = |it: Wait<'w>| Wait { from: it.from.max(from), to: it.to.min(to), ..it };
        waits.extend(held.waits.into_iter().map(clipped));
        above.truncate(index + 1);
        let ready = match held.hold.is_some_and(|it| it.was_replaced) {
            true => self
                .add_behind(above[index], held.ready)
                .inspect(|&it| self.trails.replaced.push(it)),
            false => self.add_condition(above[index], held.ready),
        };
        ready.filter(|_| !is_cut && !held.had_effect)
    }

    pub fn note_hold_before_window(&mut self, since: Time) {
        let limit =
            format!("it was held up from {since} on; start the window before that to count it all");
        self.trails.limits.insert(limit);
        self.trails.has_more_waits = true;
    }

    pub fn note_last_input(&mut self, since: Time) {
        self.trails.limits.insert(format!(
            "all else was ready from {since} on; if its last input was due, start a window before that to count the wait"
        ));
        self.trails.has_more_waits = true;
    }

    /// Without a window, nothing says whether the input that came last was awaited. So where nothing else took
    /// time, the answer must not say that nothing did.
    fn admit_last_input(&mut self, trail: &[usize], to: Time) -> Option<()> {
        let is_prompt = self.step_at(self.root?)?.record.time.ms_since(to) < RACE_MS;
        (is_prompt && self.question.scope.is_instant()).then_some(())?;
        let holds = trail.iter().filter_map(|&at| {
            self.step_at(at).filter(|it| !it.is_in_loop(self.cluster) && !self.is_choice(at))?;
            self.hold(at, to, true, TrailQuery::Hold)
        });
        let since = holds.map(|it| it.since).max()?;
        (self.had_arrived_until() < Some(since)).then_some(())?;
        self.note_last_input(since);
        Some(())
    }

    /// For a step to a worse value, which all other candidates had reached before. The steps `above` it say how far
    /// it had to get. Unless it `is_own`, the trail only made it ready.
    fn behind_laggard(
        &mut self,
        wait: Wait<'w>,
        above: &[usize],
        is_own: bool,
    ) -> Option<Held<'w>> {
        let step =
            self.step_at(wait.vertex).filter(|it| it.is_flip && !it.is_in_loop(self.cluster))?;
        let (new, program) =
            (&step.record.entry.event()?.tuple, self.cluster.program(step.roster_version)?);
        let selects = program.table(new.table())?.selects() && !self.is_choice(wait.vertex);
        (selects && is_better(program, step.before.as_ref()?, new)).then_some(())?;
        let (node, position) = self.place_of(wait.vertex)?;
        let result = above.last().and_then(|&at| self.step_at(at)).filter(|it| {
            let event = it.record.entry.event();
            event.is_some_and(|it| matches!(it.cause, Cause::Rule { .. }) && is_appearance(it))
        });
        let names_value = self.question.subject.about().1.is_some_and(|it| it.keys_only() != *it);
        let awaited = match result {
            Some(step) => Awaited::Result(step.record.position),
            None if names_value && is_own && self.was_unblocked(wait.vertex) => Awaited::Turn,
            None if !names_value && self.step_at(self.root?)?.is_flip => Awaited::AnyStep,
            None => Awaited::NewValue,
        };
        let found = self.trail_query(
            node,
            TrailQuery::Laggard(position, wait.to, awaited),
            Some(wait.vertex),
        )?;
        let TrailFinding::Hold(Some(hold)) = found else { return None };
        let waits = vec![Wait { from: hold.since, ..wait }];
        let is_late = self.had_arrived_until() < Some(hold.since);
        is_late.then_some(Held { ready: &hold.ready, had_effect: false, waits, hold: Some(hold) })
    }

    /// If the earlier effects of a trail's last step never reached the root, the wait began before them.
    fn count_earlier_holds(&mut self, trail: &[usize], held: &mut Held<'w>) -> Option<()> {
        let (ready, last) = (held.ready.time, *held.waits.first()?);
        let has_value =
            |it: &Record| it.time >= ready && it.entry.event().is_some_and(|it| it.present);
        let choice = trail.iter().copied().rfind(|&at| self.is_choice(at));
        if [trail[0]].into_iter().chain(choice).any(|at| self.earlier(at).iter().any(has_value)) {
            return None;
        }
        let (node, position) = self.place_of(choice.unwrap_or(last.vertex))?;
        let since = ready.max(self.question.scope.cutoff());
        let key = self.step_at(last.vertex)?.record.entry.event()?.tuple.key();
        let query = match choice {
            Some(_) => TrailQuery::Bans(position, since),
            None => {
                let keys = self.cluster.latest_program().pattern_of_key(key)?;
                TrailQuery::Courses(Box::new((
                    keys,
                    Period { since: since.minus_ms(1), until: last.to },
                )))
            }
        };
        match self.trail_query(node, query, Some(last.vertex))? {
            TrailFinding::Bans(bans, limits) => {
                self.trails.limits.extend(limits.iter().cloned());
                let bans = &bans[bans.partition_point(|ban| ban.since > last.to)..];
                held.waits = self.waits_between(bans, since, last, choice?)?;
            }
            TrailFinding::Courses(courses) => {
                let turns = courses.values().flat_map(|it| it.turns.array_windows());
                let mut spells = turns.filter(|[came, _]| came.tuple.is_some());
                let long = spells.rfind(|[came, went]| went.time.ms_since(came.time) >= RACE_MS);
                held.waits = vec![Wait { from: long.map_or(since, |[_, went]| went.time), ..last }];
                if long.is_some() {
                    self.trails.limits.insert(HELD_BY_ANOTHER.to_owned());
                    self.trails.has_more_waits = true;
                    return None;
                }
            }
            _ => return None,
        }
        held.had_effect = false;
        Some(())
    }

    /// Whether a vertex was set off by a change that it does not cite, such as the end of a filter.
    fn was_unblocked(&self, at: usize) -> bool {
        self.step_at(at).is_some_and(|step| {
            matches!(step.record.entry.event().map(|it| &it.cause), Some(Cause::Rule { support, .. })
                if step.trigger().is_some_and(|it| !support.contains(&it)))
        })
    }

    /// Whether a vertex ends a value that can have been in the way of the next step, or passes such an end on.
    /// A fallback does not, and a new choice starts afresh.
    fn lifts_a_block(&self, at: usize, was_blocked: bool) -> Option<bool> {
        let step = self.step_at(at)?;
        let (event, program) =
            (step.record.entry.event()?, self.cluster.program(step.roster_version)?);
        Some(match &step.before {
            _ if !event.present => true,
            Some(old) if self.was_unblocked(at) && program.table(old.table())?.selects() => {
                is_better(program, &event.tuple, old)
            }
            _ => step.is_flip || was_blocked && !self.is_choice(at),
        })
    }

    /// The step of a trail whose other conditions were the last to be ready, if that was after its last step was
    /// held up. What lies beyond a choice waits for its application. Under a loop, another way may have stood.
    fn last_ready(
        &mut self,
        trail: &[usize],
        since: Time,
        until: Time,
    ) -> Option<(usize, &'w Hold)> {
        let is_plain = |&(_, at): &(usize, usize)| {
            let step = self.step_at(at).filter(|_| !self.is_choice(at));
            step.is_some_and(|step| !step.is_in_loop(self.cluster))
        };
        let steps = trail.iter().copied().enumerate().rev().take_while(is_plain).skip(1);
        let steps = steps.collect_vec().into_iter();
        let holds = steps.filter_map(|(index, at)| {
            Some((index, self.hold(at, until, false, TrailQuery::Hold)?))
        });
        holds.filter(|it| it.1.since > since).max_by_key(|it| it.1.since)
    }

    /// For a choice whose requirements were met while something forbade it.
    fn banned(&mut self, last: Wait<'w>) -> Option<Held<'w>> {
        let occasion = self.occasion(last.vertex)?;
        let met = occasion.met.as_ref().filter(|met| met.time <= last.to)?;
        if occasion.trigger()?.position != occasion.bans.first()?.lifted_by.position {
            return None;
        }
        let waits = self.waits_between(&occasion.bans, met.time, last, last.vertex)?;
        Some(Held { ready: met, had_effect: false, waits, hold: None })
    }

    /// The times in which the rules forbade the choice at a vertex, and its application's between them.
    fn waits_between(
        &self,
        bans: &[Ban],
        since: Time,
        last: Wait<'w>,
        vertex: usize,
    ) -> Option<Vec<Wait<'w>>> {
        let (ban, earlier) = bans.split_first()?;
        let own = Wait { node: self.vertices[vertex].id.node(), peer: None, vertex, ..last };
        let blocked = Wait { node: self.vertices[last.vertex].id.node(), peer: None, ..last };
        let (mut waits, mut to) = (vec![Wait { from: ban.since, ..last }], ban.since);
        for ban in earlier {
            waits.push(Wait { kind: WaitKind::Choice, from: ban.lifted_by.time, to, ..own });
            waits.push(Wait { from: ban.since, to: ban.lifted_by.time, ..blocked });
            to = ban.since;
        }
        waits.push(Wait { kind: WaitKind::Choice, from: since, to, ..own });
        Some(waits)
    }

    fn blocked(&mut self, wait: Wait<'w>) -> Option<Held<'w>> {
        let hold @ &Hold { ref ready, had_effect, since, ref bans, .. } =
            self.hold(wait.vertex, wait.to, true, TrailQuery::Hold)?;
        let bans = &bans[bans.partition_point(|ban| ban.since > wait.to)..];
        let waits = self.waits_between(bans, since, wait, wait.vertex);
        let waits = waits.unwrap_or_else(|| vec![Wait { from: since, ..wait }]);
        // The value can be lost before the hold begins, as when a link goes down at its far end first.
        let is_late = self.had_arrived_until() < Some(ready.time);
        is_late.then_some(Held { ready, had_effect, waits, hold: Some(hold) })
    }

    /// For a step that replaced a value which had got no further than one of the steps `above` it.
    fn refused(&mut self, wait: Wait<'w>, above: &[usize]) -> Option<Held<'w>> {
        self.step_at(wait.vertex).filter(|it| it.is_flip && !self.was_unblocked(wait.vertex))?;
        let passes_on = |it: &Step| it.is_flip || message_in(&it.record).is_some();
        let &first = above
            .iter()
            .rfind(|&&at| self.is_choice(at) || !self.step_at(at).is_some_and(passes_on))?;
        self.step_at(first)?.record.entry.event().filter(|it| is_appearance(it))?;
        let hold = self.hold(wait.vertex, wait.to, true, TrailQuery::HoldOfValue)?;
        let has_waited = self.earlier(first).iter().all(|it| it.time < hold.since);
        let waits = vec![Wait { from: hold.since, ..wait }];
        (has_waited && self.had_arrived_until() < Some(hold.since)).then_some(Held {
            ready: &hold.ready,
            had_effect: false,
            waits,
            hold: Some(hold),
        })
    }

    fn hold(
        &mut self,
        at: usize,
        until: Time,
        needs_topic: bool,
        query: fn(Box<HoldQuery>) -> TrailQuery,
    ) -> Option<&'w Hold> {
        let position = self.step_at(at).filter(|step| step.rule.is_some())?.record.position;
        let topic = Some(self.step_at(self.root?)?.record.entry.key()?.0).filter(|_| needs_topic);
        let query = query(HoldQuery { position, until, topic }.into());
        match self.prover.trail_query(self.prover.vertices[at].id.node(), query, Some(at))? {
            TrailFinding::Hold(hold) => hold.as_deref(),
            _ => None,
        }
    }

    /// When the root's key last lost the very value that it gets. What comes back was not late, unless it had only
    /// stood within one write.
    pub(super) fn had_arrived_until(&mut self) -> Option<Time> {
        let event = self.step_at(self.root?)?.record.entry.event()?;
        let is_same = |record: &Record| {
            record.entry.event().is_some_and(|it| it.present && it.tuple == event.tuple)
        };
        let earlier = self.earlier(self.root?).array_windows();
        earlier
            .rev()
            .find(|[held, lost]| is_same(held) && held.time < lost.time)
            .map(|[_, lost]| lost.time)
    }
}
