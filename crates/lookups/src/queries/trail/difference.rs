//! What makes a value differ from an earlier one, one key at a time.
//!
//! A record names one trigger, but several changes can meet in one tick, one burst or one fold. So
//! this runs the rules on the state before and after, and asks which changes bear on the value.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashSet;
use inquest_log::{Entry, Key, Read, Record};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Event, Pattern, Program, Tuple};
use inquest_sealed::history::all_versions;
use inquest_sealed::{Claim, Scope, View};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::what_if::{Held, Swap, WhatIf, changed, held, held_in, is_wanted, tuple_in, tuple_of};
use super::{PAUSE_MS, QUIET_MS, TrailQuery, history, is_exclusion, record_of};
use crate::LogQuery;

/// Changes this close together race one another, so either may be the one that sets a value off.
pub const RACE_MS: u64 = 250;
/// A value that stood for less is a step of a hunt, if its node went through more than so many.
pub const SETTLED_MS: u64 = 200;
pub const FEW_VALUES: usize = 64;
const FEW_RIVALS: usize = 2;

/// One half of the question why a key's value differs across a period.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Difference {
    pub position: Position,
    /// The columns of that record's tuple that matter. None if it has no tuple.
    pub wanted: Option<Pattern>,
    pub side: Side,
    pub period: Period,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    /// Why the record's value no longer holds at the end of the period.
    Ended,
    /// The same behind a reset, where a value may stand only because no news got through.
    CutOff,
    /// Why it holds, if it did not throughout the period.
    Began,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Period {
    pub since: Time,
    pub until: Time,
}

/// Empty if nothing differs.
#[derive(Debug, Default)]
pub struct Differed {
    /// The key's record that shows the difference.
    pub shown: Option<Position>,
    /// An input, a choice, a reset or a change of rules, with its time.
    pub cause: Option<(Position, Time)>,
    /// The cause only gave its key another value.
    pub is_alteration: bool,
    pub is_choice: bool,
    /// The cause is a new session, which only sends again what stood.
    pub is_resend: bool,
    /// The passing offers of a hunt were left out.
    pub is_sampled: bool,
    /// Its key rests on a loop, and the value needs more than a few changes.
    pub has_many_rivals: bool,
    pub next: Vec<(NodeId, Difference)>,
    /// The replays that check the states which it compared.
    pub checks: Vec<LogQuery>,
    /// What keeps it from going on.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug)]
pub enum Flaw {
    /// The record is not the send that a receive took it for.
    NotSent,
    /// This record does not follow from what it cites.
    Baseless(Position),
}

/// A key's way from one value to another, in a burst.
#[derive(Debug)]
pub struct Transition {
    /// None if it had no value before, or has that one again.
    pub old: Option<Difference>,
    pub new: Difference,
    pub keys: Pattern,
    pub before: Option<Tuple>,
    pub after: Option<Tuple>,
    /// The times of the first and the last change.
    pub from: Time,
    pub to: Time,
    /// Its two values are those at the window's ends, so any change in the window can be a cause.
    pub spans_window: bool,
    /// Its key rests on a loop, where the fleet's notes mostly make the comparison needless.
    pub is_in_loop: bool,
}

struct Comparison<'a> {
    view: &'a View<'a>,
    asked: &'a Difference,
    record: &'a Record,
    event: &'a Event,
    keys: Pattern,
    /// Where the period starts.
    start: Position,
}

impl Transition {
    pub(super) fn queries(&self) -> impl Iterator<Item = LogQuery> {
        // A value that went may have ended in a hunt.
        let old = self.old.iter().filter(|_| !self.is_in_loop || self.after.is_some());
        old.chain(Some(&self.new).filter(|_| !self.is_in_loop)).map(Difference::query)
    }

    pub(super) fn read(
        view: &View,
        scope: &Scope,
        first: Position,
        last: Position,
    ) -> Read<Option<Self>> {
        if first < view.floor {
            return Ok(None);
        }
        let (first, last) = (view.log.record(first)?, view.log.record(last)?);
        let Some(event) = last.entry.event() else { return Ok(None) };
        let period = Period {
            since: first.time.minus_ms(QUIET_MS).max(scope.cutoff()),
            // News takes a while to reach every node, and may keep a fallback from ever coming.
            until: last.time.plus_ms(PAUSE_MS).min(scope.to),
        };
        let about = |position, tuple: Option<_>, side| {
            let wanted = tuple.and_then(|tuple| view.cluster.latest_program().pattern_of(tuple));
            Difference { position, wanted, side, period }
        };
        let old = held(view, event.tuple.key(), first.position)?;
        let Some(keys) = view.cluster.latest_program().pattern_of_key(event.tuple.key()) else {
            return Ok(None);
        };
        let (before, after) = (tuple_of(&old).cloned(), tuple_in(&last).cloned());
        let old = old.as_ref().filter(|_| before != after);
        Ok(Some(Self {
            old: old.map(|(position, tuple)| about(*position, Some(tuple), Side::Ended)),
            new: about(last.position, tuple_in(&last), Side::Began),
            keys,
            before,
            after,
            from: first.time,
            to: last.time,
            spans_window: false,
            is_in_loop: view.program_at(last.position)?.is_recursive(event.tuple.table()),
        }))
    }
}

impl Difference {
    pub(super) fn query(&self) -> LogQuery {
        TrailQuery::Difference(Box::new(self.clone())).into()
    }

    pub(super) fn read(&self, view: &View) -> Read<Differed> {
        let Period { since, until } = self.period;
        let is_not_there = Ok(Differed { flaw: Some(Flaw::NotSent), ..Differed::default() });
        let record = match self.wanted.as_ref().and_then(Pattern::exact_key) {
            _ if self.position >= view.head.body.end && view.head.body.closed >= until => {
                return is_not_there;
            }
            _ if self.position >= view.floor => Some(view.log.record(self.position)?),
            // What had ended before the lookback may have expired.
            Some(key) if self.side != Side::Began => view.standing(key, view.floor)?,
            _ => None,
        };
        let Some(record) = &record else { return Ok(Differed::default()) };
        let key = |event: &Event| view.cluster.latest_program().pattern_of_key(event.tuple.key());
        let (Some(event), Some(keys)) = (record.entry.event(), record.entry.event().and_then(key))
        else {
            return is_not_there;
        };
        if !is_wanted(self.wanted.as_ref(), tuple_in(record)) || record.time > until {
            return if self.position < view.floor { Ok(Differed::default()) } else { is_not_there };
        }
        let closed = view.head.body.closed;
        let start =
            view.search_start(since.min(until).min(closed), until.min(closed))?.max(view.floor);
        let position = record.position;
        let comparison = Comparison { view, asked: self, record, event, keys, start };
        let found = if self.side == Side::Began { comparison.began() } else { comparison.ended() }?;
        let is_choice = found.cause.is_some() && matches!(event.cause, Cause::Choice { .. });
        let cause = found.cause.map(|(position, _)| view.cause(position)).transpose()?;
        let is_resend = cause.is_some_and(|cause| matches!(cause.entry, Entry::Open { .. }));
        let has_many_rivals = found.next.len() > FEW_RIVALS
            && view.program_at(position)?.is_recursive(event.tuple.table());
        Ok(Differed { is_choice, is_resend, has_many_rivals, ..found })
    }
}

impl Period {
    pub(super) fn positions(self, view: &View) -> Read<Range<Position>> {
        let end = view.position_after(self.until)?;
        Ok(view.search_start(self.since, self.until)?.max(view.floor).min(end)..end)
    }

    /// Whether the key of a record has another value at the end than at the start.
    pub(super) fn changes(self, view: &View, position: Position) -> Read<bool> {
        let Some((key, _)) = view.cause(position)?.entry.key() else { return Ok(true) };
        let start = view.search_start(self.since, self.until)?.max(view.floor);
        let [old, new] = [start, view.position_after(self.until)?].map(|at| held(view, &key, at));
        Ok(tuple_of(&old?) != tuple_of(&new?))
    }
}

impl Comparison<'_> {
    fn ended(&self) -> Read<Differed> {
        let (view, key, Period { since, until }) =
            (self.view, self.event.tuple.key(), self.asked.period);
        let end = view.position_after(until)?;
        if let Some(now) = view.standing(key, end)?.filter(|now| self.is_wanted(now)) {
            let next = if self.asked.side == Side::CutOff { self.grounds(&now)? } else { vec![] };
            return Ok(Differed { shown: Some(now.position), next, ..Differed::default() });
        }
        // The state at the start of the period is the nearer one, if the value still stood then.
        let stood = self.record.position < self.start
            && is_wanted(self.asked.wanted.as_ref(), tuple_of(&held(view, key, self.start)?));
        let from = if stood { self.start } else { self.record.position.max(view.floor) };
        let later = history(view, &self.keys, from..end)?;
        let last = later.chunk_by(|a, b| tuple_in(a) == tuple_in(b)).next_back();
        let Some([last, ..]) = last else { return Ok(Differed::default()) };
        let Some(event) = last.entry.event() else { return Ok(Differed::default()) };
        let mut found = Differed { shown: Some(last.position), ..Differed::default() };
        if matches!(self.event.cause, Cause::Input | Cause::Choice { .. }) {
            return Ok(Differed {
                cause: Some((last.position, last.time)),
                is_alteration: event.present,
                ..found
            });
        } else if let Some(flawed) = self.flawed(last.position)? {
            return Ok(flawed);
        }
        let at = |time| LogQuery::interval(&self.keys, time, time);
        let old =
            if stood { at(since) } else { LogQuery::Replay { position: self.record.position } };
        found.checks = vec![old, at(until)];
        match event.cause {
            Cause::Reset { reset } => {
                let reset = view.cause(reset)?;
                found.cause = Some((reset.position, reset.time));
                found
                    .next
                    .extend(self.send(self.record, Side::CutOff).filter(|_| !is_exclusion(&reset)));
            }
            Cause::Receive { .. } => found.next.extend(self.send(self.record, self.asked.side)),
            _ => {
                let ending = later.iter().skip_while(|it| self.is_wanted(it)).take(1);
                found.cause = self.upgrade_or_open(ending)?;
                found.next = self.enders(from, end)?;
            }
        }
        Ok(found)
    }

    /// The changes between two positions that end the derivation, or that outrank it.
    fn enders(&self, from: Position, end: Position) -> Read<Vec<(NodeId, Difference)>> {
        let program = self.view.program_at(end.saturating_sub(1))?;
        let wanted = self.asked.wanted.as_ref();
        // A send may stand for a moment after its grounds have gone.
        for from in [from, self.record.position.max(self.view.floor)].into_iter().dedup() {
            let Some((swaps, cited)) = changed(self.view, program, &self.keys, wanted, from, end)?
            else {
                continue;
            };
            let next = |Swap { actual, other, .. }: &Swap| match (actual, other) {
                (Some((at, _)), Some(_)) if !cited.contains(at) => {
                    self.about(program, other, actual, Side::Began)
                }
                (Some(_), _) => self.about(program, actual, other, self.asked.side),
                (None, _) => self.about(program, other, actual, Side::Began),
            };
            return Ok(swaps.iter().filter_map(next).collect());
        }
        Ok(Vec::new())
    }

    fn began(&self) -> Read<Differed> {
        let (view, position) = (self.view, self.record.position);
        if position < self.start {
            return Ok(Differed::default());
        } else if let Some(flawed) = self.flawed(position)? {
            return Ok(flawed);
        }
        let history = history(view, &self.keys, self.start..position + 1)?;
        let run =
            &history[history.iter().rposition(|it| !self.is_wanted(it)).map_or(0, |it| it + 1)..];
        let at_start = held(view, self.event.tuple.key(), self.start)?;
        let is_new = run.len() < history.len()
            || !is_wanted(self.asked.wanted.as_ref(), tuple_of(&at_start));
        let Some(first) = run.first() else { return Ok(Differed::default()) };
        let mut found = Differed { shown: Some(position), ..Differed::default() };
        match self.event.cause {
            // A value that was sent again on a new session is news to its receiver.
            Cause::Rule { .. } => {
                let may_begin =
                    if self.event.tuple.is_outgoing() { run } else { &run[..usize::from(is_new)] };
                found.cause = self.upgrade_or_open(may_begin.iter())?;
                for record in [self.record, first].into_iter().dedup() {
                    if is_new && found.next.is_empty() {
                        found.shown = Some(record.position);
                        (found.next, found.is_sampled) = self.needs(record)?;
                    }
                }
            }
            _ if !is_new => {}
            Cause::Input | Cause::Choice { .. } => {
                (found.shown, found.cause) =
                    (Some(first.position), Some((first.position, first.time)));
                found.is_alteration = held(view, self.event.tuple.key(), first.position)?.is_some();
            }
            Cause::Receive { .. } => found.next.extend(self.send(self.record, Side::Began)),
            Cause::Reset { reset } => found.cause = Some((reset, self.record.time)),
        }
        Ok(found)
    }

    /// The changes of the period without which a record would not have its value, and whether
    /// passing offers were left out.
    fn needs(&self, record: &Record) -> Read<(Vec<(NodeId, Difference)>, bool)> {
        let (program, wanted) =
            (self.view.program_at(record.position)?, self.asked.wanted.as_ref());
        let mut state = WhatIf::new(self.view, program, self.keys.clone(), record.position);
        let winner = state.winner([])?;
        if !is_wanted(wanted, winner.as_ref().map(|winner| &winner.tuple)) {
            return Ok(Default::default());
        }
        let cited: HashSet<_> = winner.into_iter().flat_map(|winner| winner.support).collect();
        let (mut earlier, is_sampled) = self.earlier_values(&state, record.position)?;
        let mut next = Vec::new();
        while !earlier.is_empty() {
            let swaps: Vec<_> = earlier.iter_mut().filter_map(Vec::pop).collect();
            earlier.retain(|values| !values.is_empty());
            for Swap { actual, other, .. } in state.that_matter(wanted, &swaps, &cited)? {
                let is_cited = actual.as_ref().is_some_and(|(at, _)| cited.contains(at));
                next.extend(match is_cited || other.is_none() {
                    true => self.about(program, &actual, &other, Side::Began),
                    false => self.about(program, &other, &actual, Side::Ended),
                });
            }
        }
        Ok((next.into_iter().unique().collect(), is_sampled))
    }

    /// For each key that the rules read, the other values that it had in the period, latest first.
    /// Also tells whether they were so many that passing offers are left out.
    fn earlier_values(&self, state: &WhatIf, end: Position) -> Read<(Vec<Vec<Swap>>, bool)> {
        let mut records = BTreeMap::<Key, BTreeMap<Position, Record>>::new();
        for pattern in state.patterns() {
            for version in all_versions(self.view, &pattern, self.start..end)? {
                let record = record_of(self.view, &version.key, version.position)?;
                records.entry(version.key).or_default().extend(record.map(|it| (it.position, it)));
            }
        }
        let is_hunt =
            records.values().map(|it| it.len().saturating_sub(1)).sum::<usize>() > FEW_VALUES;
        let (mut earlier, mut is_sampled) = (Vec::new(), false);
        for (key, records) in records {
            let (records, first) =
                (records.values().collect_vec(), held(self.view, &key, self.start)?);
            let Some(actual) = records.last().map(|last| held_in(last)) else { continue };
            let counts = |(index, [record, next]): &(usize, &[&Record; 2])| {
                !is_hunt
                    || (*index == 0 && first.is_none())
                    || !matches!(
                        next.entry.event().map(|it| &it.cause),
                        Some(Cause::Receive { .. })
                    )
                    || next.time.ms_since(record.time) >= SETTLED_MS
            };
            let between = records.array_windows().enumerate().filter(counts);
            is_sampled |= between.clone().count() < records.len() - 1;
            let values = [first.clone()].into_iter().chain(between.map(|(_, [it, _])| held_in(it)));
            let swap = |other| Swap { key: key.clone(), actual: actual.clone(), other };
            let values = values.rev().unique_by(|it| tuple_of(it).cloned()).map(swap);
            earlier.push(values.filter(Swap::is_real).collect());
        }
        Ok((earlier, is_sampled))
    }

    /// All that a record which still stands rests on.
    fn grounds(&self, record: &Record) -> Read<Vec<(NodeId, Difference)>> {
        let mut next = Vec::from_iter(self.send(record, Side::CutOff));
        if let Some(Cause::Rule { support, .. }) = record.entry.event().map(|event| &event.cause)
            && record.position >= self.view.floor
            && !(Claim::DoesNotFollow { position: record.position }).holds(self.view)?
        {
            let program = self.view.program_at(record.position)?;
            for &cause in support.iter().filter(|&&cause| cause < record.position) {
                let cause = held_in(&self.view.cause(cause)?);
                next.extend(self.about(program, &cause, &None, Side::CutOff));
            }
        }
        Ok(next)
    }

    /// The question about a tuple that the rules read, in those columns that tell it from `unlike`.
    fn about(
        &self,
        program: &Program,
        held: &Held,
        unlike: &Held,
        side: Side,
    ) -> Option<(NodeId, Difference)> {
        let (position, tuple) = held.as_ref()?;
        let part = program.part_read(self.asked.wanted.as_ref().unwrap_or(&self.keys), tuple)?;
        let is_enough = tuple_of(unlike).is_none_or(|unlike| !part.matches(unlike));
        let wanted = if is_enough { Some(part) } else { program.pattern_of(tuple) };
        Some((self.view.node(), Difference { position: *position, wanted, side, ..*self.asked }))
    }

    /// The same question about the send of a receive.
    fn send(&self, receive: &Record, side: Side) -> Option<(NodeId, Difference)> {
        let event = receive.entry.event()?;
        let Cause::Receive { sent_at: position } = event.cause else { return None };
        let wanted = self.asked.wanted.as_ref().map(|wanted| wanted.mirrored(self.view.node()));
        Some((event.tuple.peer(), Difference { position, wanted, side, ..*self.asked }))
    }

    /// The last trigger of these records that is no event.
    fn upgrade_or_open<'r>(
        &self,
        records: impl Iterator<Item = &'r Record>,
    ) -> Read<Option<(Position, Time)>> {
        let mut found = None;
        for record in records {
            if let Some(&Cause::Rule { trigger, .. }) = record.entry.event().map(|it| &it.cause)
                && trigger < record.position
                && let Record { entry: Entry::Upgrade { .. } | Entry::Open { .. }, time, .. } =
                    self.view.cause(trigger)?
            {
                found = Some((trigger, time));
            }
        }
        Ok(found)
    }

    fn flawed(&self, position: Position) -> Read<Option<Differed>> {
        let flawed = Differed { flaw: Some(Flaw::Baseless(position)), ..Differed::default() };
        Ok(Claim::DoesNotFollow { position }.holds(self.view)?.then_some(flawed))
    }

    fn is_wanted(&self, record: &Record) -> bool {
        is_wanted(self.asked.wanted.as_ref(), tuple_in(record))
    }
}
