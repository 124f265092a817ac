//! From a record to those that cite it. Pointers run backwards, so the rules say which keys a
//! tuple can affect, and the index gives the records of those keys.

mod spell;
mod uncited;

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;
use inquest_log::{Message, Read, Record, Unread, Version};
use inquest_roster::{Format, Position, Time};
use inquest_rules::{Cause, Event, Kind, Pattern, Program};
use inquest_sealed::cap::Limits;
use inquest_sealed::citers::{Citers, carries};
use inquest_sealed::history::{MAX_VERSIONS, all_versions, last_version, versions};
use inquest_sealed::view::message_in;
use inquest_sealed::{Scope, View, Window};
use itertools::Itertools;

use self::spell::Spell;
use super::changes::changed;
use super::trail::{
    FEW_VALUES, RACE_MS, SETTLED_MS, changes_sent, real_trigger, would_survive, would_survive_step,
};

/// How many positions a search forward looks at first: about a busy block.
const FIRST_PART: Position = 1 << 14;
/// Nearly every message is received within so many blocks.
const PROMPT_BLOCKS: usize = 2;
/// The most records of one proof that are read to tell whether it needs an input.
pub const MAX_GROUNDS: usize = 128;

#[derive(Debug, Default)]
pub struct Effects {
    /// In order of position.
    pub records: Vec<Position>,
    /// Those of them that take a tuple away.
    pub removals: Vec<Position>,
    /// The records that had just ended something which it would have ended too.
    pub forestalled: Vec<Position>,
    /// The changes that cite a renewal of it, and the choices that its key's old value forbade.
    pub indirect: Vec<Position>,
    /// The later changes that would have ended otherwise beside that old value, and do not cite it.
    pub uncited: Vec<(Position, Time)>,
    /// Whether its tuple stood from then to the end of the window.
    pub live: bool,
    /// Whether a later record gave that tuple other causes.
    pub is_renewed: bool,
    pub limits: Limits,
    /// Whether it took a derived tuple away, and its key has had no value since that lasted.
    pub is_lost: bool,
    /// For a receive that has been superseded: whether its session may have started again.
    pub may_repeat: bool,
}

impl Effects {
    pub(super) fn of(view: &View, scope: &Scope, position: Position) -> Read<Self> {
        let record = view.cause(position)?;
        let Some(event) = record.entry.event() else { return Ok(Self::default()) };
        let end = view.position_after(scope.to)?;
        let start = (position + 1).max(view.floor);
        let (program, _) = view.rules_at(start - 1)?;
        let Some(own) = program.pattern_of_key(event.tuple.key()) else {
            return Ok(Self::default());
        };
        let is_derived = matches!(event.cause, Cause::Rule { .. }) && !event.tuple.is_outgoing();
        let is_of_use = event.present || is_derived;
        let superseded = if is_of_use { first_version(view, &own, start..end)? } else { None };
        // Nothing cites a record after the block in which it stopped standing.
        let until = match if event.present { superseded } else { Some(start - 1) } {
            Some(last) => view.log.block_at(last)?.positions.end.min(end),
            None => end,
        };
        let block_end = view.log.block_at(start - 1)?.positions.end;
        let is_change =
            position >= view.floor && changed(view, &record)?.is_some_and(|it| it.is_real());
        let (mut records, mut removals, mut sent) = (Vec::new(), Vec::new(), HashSet::default());
        // A later rule can derive something from a tuple that is older than it.
        let programs = programs_in(view, start - 1..until)?;
        for pattern in programs.iter().flat_map(|it| it.affected(view.node(), event)).unique() {
            let later = Citers::of(view, &pattern, start..until)?;
            let mut add = |version: &Version| {
                records.push(version.position);
                removals.extend((!version.live).then_some(version.position));
            };
            for version in later.citing(position, start) {
                let record = view.log.record(version.position)?;
                let is_idle =
                    |later| programs.iter().all(|it| it.only_demands(event, position, later));
                if !record.entry.event().is_some_and(is_idle)
                    && !was_due_before(view, &record, position)?
                {
                    add(version);
                }
            }
            let sends = later.within(start..block_end).iter();
            for send in sends.take_while(|_| is_change && pattern.is_outgoing()) {
                let stands = event.present && superseded.is_none_or(|it| it > send.position);
                if sent.insert(send.key.clone())
                    && !(stands && would_cite(view, &programs, send, event)?)
                    && carries(view, send.position, &record, changes_sent)?
                {
                    add(send);
                }
            }
        }
        records.sort_unstable();
        records.dedup();
        removals.sort_unstable();
        let forestalled = if is_change { forestalled(view, program, &record)? } else { Vec::new() };
        let is_lost = is_derived
            && !event.present
            && superseded.map_or(Ok(true), |next| only_passed(view, &own, next..end))?;
        let may_repeat = matches!(event.cause, Cause::Receive { .. })
            && (superseded.is_some() || !event.present)
            && (!has_directories(view, start - 1)?
                || !view
                    .log
                    .resets(Some(event.tuple.peer()), start..end.max(start), 1)?
                    .is_empty());
        let mut spell = match superseded
            .filter(|_| (is_derived || message_in(&record).is_some()) && event.present)
        {
            Some(next) if is_change || position < view.floor => {
                Spell::read(view, &own, &event.tuple, next..end)?
            }
            _ => Spell::default(),
        };
        let (mut indirect, mut uncited) = (Vec::new(), Vec::new());
        // Only a search goes on to these.
        if view.cluster.claims.is_none() {
            indirect = citing_renewals(view, event, &spell, end)?;
            if is_change {
                let limits = &mut spell.limits;
                let (choices, changes) = uncited::needing(view, &own, event, start..end, limits)?;
                indirect.extend(choices);
                uncited = changes;
            }
        }
        Ok(Self {
            indirect,
            uncited,
            is_renewed: !spell.renewals.is_empty(),
            limits: spell.limits,
            may_repeat,
            records,
            removals,
            forestalled,
            live: event.present && superseded.is_none() || spell.has_lasted,
            is_lost,
        })
    }

    pub(super) fn sends(view: &View, scope: &Scope) -> Read<Self> {
        let start = view.position_after(scope.from.minus_ms(1))?;
        let end = view.position_after(scope.to)?;
        let program = view.program_at_time(scope.to)?;
        let mut records = Vec::new();
        for table in program.tables().iter().filter(|table| table.kind == Kind::Message) {
            let Ok(pattern) = program.pattern(table.id, &[]) else { continue };
            let pattern = pattern.outgoing();
            let standing = view.log.state(pattern.prefix(), start)?;
            let later = all_versions(view, &pattern, start..end)?;
            records.extend(standing.iter().chain(&later).map(|version| version.position));
        }
        records.sort_unstable();
        Ok(Self { records, ..Self::default() })
    }

    pub(super) fn receives(
        view: &View,
        Window { keys, from, to }: &Window,
        most: u32,
    ) -> Read<Self> {
        let [start, end] = [from, to].map(|&it| view.position_after(it.min(view.head.body.closed)));
        let found = versions(view, keys, start?..end?, MAX_VERSIONS.min(most as usize))?.whole();
        Ok(Self {
            records: found.iter().flatten().map(|it| it.position).collect(),
            ..Self::default()
        })
    }
}

/// The records before `end` that give a key a new value, and cite one of the renewals of an event.
fn citing_renewals(
    view: &View,
    event: &Event,
    spell: &Spell,
    end: Position,
) -> Read<Vec<Position>> {
    let Some(&first) = spell.renewals.first() else { return Ok(Vec::new()) };
    let (span, mut found) = (first..spell.next.unwrap_or(end), Vec::new());
    let programs = programs_in(view, span.clone())?;
    for pattern in programs.iter().flat_map(|it| it.affected(view.node(), event)).unique() {
        let later = Citers::of(view, &pattern, span.clone())?;
        for &renewal in &spell.renewals {
            for version in later.citing(renewal, first).filter(|it| it.live) {
                let record = view.log.record(version.position)?;
                let is_idle =
                    |later| programs.iter().all(|it| it.only_demands(event, renewal, later));
                if !record.entry.event().is_some_and(is_idle)
                    && changed(view, &record)?.is_some_and(|it| it.is_real())
                {
                    found.push(version.position);
                }
            }
        }
    }
    Ok(found.into_iter().sorted().dedup().collect())
}

/// Whether a send names a change only as the last of its tick, and was due before that.
fn was_due_before(view: &View, send: &Record, change: Position) -> Read<bool> {
    let cause = send.entry.event().filter(|it| it.present).map(|it| &it.cause);
    Ok(matches!(cause, Some(Cause::Rule { support, .. }) if !support.contains(&change))
        && real_trigger(view, send)?.is_some())
}

/// Whether a send would cite a standing tuple that had any part in it: it replaces nothing, and its rules
/// only join that table.
fn would_cite(view: &View, programs: &[&Program], send: &Version, read: &Event) -> Read<bool> {
    let is_joined = |send: &Event| {
        let (sent, read) = (&send.tuple, &read.tuple);
        programs.iter().all(|it| !it.is_negated(read.table()) && !it.gathers(sent, read))
    };
    Ok(view
        .log
        .record(send.position)?
        .entry
        .event()
        .is_some_and(|it| is_appearance(it) && is_joined(it)))
}

/// A record and its supports, the nearest first. Those of one from before the lookback may have expired.
pub(super) fn grounds(view: &View, position: Position) -> Read<Vec<Record>> {
    let (mut positions, mut records) = (vec![position], Vec::new());
    while let Some(&position) = positions.get(records.len()) {
        let record = view.cause(position)?;
        if let Some(Event { cause: Cause::Rule { support, .. }, .. }) = record.entry.event()
            && position >= view.floor
            && positions.len() + support.len() <= MAX_GROUNDS
        {
            let new = support.iter().filter(|&it| *it < position && !positions.contains(it));
            positions.extend(new.collect_vec());
        }
        records.push(record);
    }
    Ok(records)
}

/// The rules that were in force at some position of a span, which holds at least its start.
fn programs_in<'a>(view: &View<'a>, span: Range<Position>) -> Read<Vec<&'a Program>> {
    if let Some(program) = view.cluster.only_program() {
        return Ok(vec![program]);
    }
    let last = span.end.saturating_sub(1).max(span.start);
    let version = |position| view.rules_at(position).and(view.log.block_at(position));
    let (first, last) = (version(span.start)?.roster_version, version(last)?.roster_version);
    let programs = (first.min(last)..=first.max(last)).filter_map(|it| view.cluster.program(it));
    Ok(programs.dedup_by(|one, other| Arc::ptr_eq(one, other)).map(Arc::as_ref).collect())
}

/// Where the node logged `message`, if it did by the end of the window. A log that is `closed` too
/// early can only show that it did.
pub(super) fn arrival(
    view: &View,
    scope: &Scope,
    message: &Message,
    sent: Time,
    closed: Time,
) -> Read<Option<Position>> {
    let latest = sent.plus_ms(view.longest_transit_at(scope.to)?).max(scope.cutoff()).min(scope.to);
    if closed < latest.min(sent.max(scope.cutoff())) {
        return Err(Unread::Unsealed);
    }
    if let found @ Some(_) = prompt_receive(view, scope, message, sent, latest.min(closed))? {
        return Ok(found);
    }
    let found =
        receive_before(view, scope, message, sent, view.position_after(latest.min(closed))?)?;
    if found.is_none() && closed < latest { Err(Unread::Unsealed) } else { Ok(found) }
}

/// The receive, if it is in one of the first blocks after the send. That takes no search by time among records.
fn prompt_receive(
    view: &View,
    scope: &Scope,
    message: &Message,
    sent: Time,
    latest: Time,
) -> Read<Option<Position>> {
    if !(scope.cutoff() < sent && sent <= latest) {
        return Ok(None);
    }
    let first = view.log.block_by_time(sent)?.number;
    for number in (first..view.head.body.blocks).take(PROMPT_BLOCKS) {
        let block = view.log.block(number)?;
        if block.positions.is_empty()
            || block.closed > latest
            || !has_directories(view, block.positions.start)?
        {
            break;
        }
        let positions = block.positions.start.max(view.floor)..block.positions.end;
        let versions = view.log.all_changes(message.tuple.key(), positions)?;
        if let Some(position) = receive_among(view, message, versions)? {
            return Ok((view.log.record(position)?.time >= sent).then_some(position));
        }
    }
    Ok(None)
}

/// The answers that were saved about older blocks lack the pages for a short cut.
fn has_directories(view: &View, position: Position) -> Read<bool> {
    Ok(view
        .cluster
        .rosters()
        .has_format(view.log.block_at(position)?.roster_version, Format::Third))
}

fn receive_before(
    view: &View,
    scope: &Scope,
    message: &Message,
    sent: Time,
    end: Position,
) -> Read<Option<Position>> {
    let key = message.tuple.key();
    if sent <= scope.cutoff() {
        if let found @ Some(_) = receive_among(view, message, view.log.version(key, end)?)? {
            return Ok(found);
        }
        // A send from just before the lookback may have come and gone by `end`.
        let floor = view.floor.min(end);
        let later = view.log.all_changes(key, floor..end)?;
        return receive_among(
            view,
            message,
            view.log.version(key, floor)?.into_iter().chain(later),
        );
    }
    // A liar's date may lie beyond all that the receiver will ever have sealed.
    let before = sent.minus_ms(1).min(scope.to);
    let start = view.position_after(before)?.min(end);
    if let found @ Some(_) = receive_among(view, message, view.log.all_changes(key, start..end)?)? {
        return Ok(found);
    }
    // False dates can put it before `start`. Its batch tells it from the receive of an older send,
    // which its sender has lost, at the same position.
    let is_in_later_batch = |position| {
        let link = view.link(message.tuple.peer(), position)?;
        Read::Ok(link.is_some_and(|link| link.commitment.body.time >= sent))
    };
    let from = if is_in_later_batch(start)? { 0 } else { view.block_by_time(before)?.start };
    let earlier = view.log.all_changes(key, from.max(view.floor).min(start)..start)?;
    match receive_among(view, message, earlier.into_iter().rev())? {
        Some(position) if is_in_later_batch(position)? => Ok(Some(position)),
        _ => Ok(None),
    }
}

fn receive_among(
    view: &View,
    message: &Message,
    versions: impl IntoIterator<Item = Version>,
) -> Read<Option<Position>> {
    let key = message.tuple.key();
    for version in versions {
        // A liar may have signed another value than it logged. The verdict settles that.
        let received = message_in(&view.cause(version.position)?);
        if received.is_some_and(|it| (it.sent_at, it.tuple.key()) == (message.sent_at, key)) {
            return Ok(Some(version.position));
        }
    }
    Ok(None)
}

/// The position of a key's first version in a span. Searches run backwards, so this tries ever longer
/// parts from the start, and the versions long after the first cost nothing.
fn first_version(view: &View, key: &Pattern, span: Range<Position>) -> Read<Option<Position>> {
    let (mut start, mut length) = (span.start, FIRST_PART);
    let Some(last) = last_version(view, key, span)? else { return Ok(None) };
    while start < last.position {
        let end = last.position.min(start.saturating_add(length));
        if let Some(first) = all_versions(view, key, start..end)?.first() {
            return Ok(Some(first.position));
        }
        (start, length) = (end, length.saturating_mul(2));
    }
    Ok(Some(last.position))
}

/// Whether a key had only a few values in a span, each of which went again before it had settled.
fn only_passed(view: &View, key: &Pattern, span: Range<Position>) -> Read<bool> {
    if !has_directories(view, span.start)?
        || last_version(view, key, span.clone())?.is_some_and(|last| last.live)
    {
        return Ok(false);
    }
    let (versions, None) = versions(view, key, span, FEW_VALUES)?.with_cut() else {
        return Ok(false);
    };
    for spell in versions.split_inclusive(|it| !it.live) {
        let [came, went] = [0, spell.len() - 1].map(|at| view.log.record(spell[at].position));
        if went?.time.ms_since(came?.time) >= SETTLED_MS {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The removals that raced a change and came first, of tuples that rested on what it replaced. A key
/// that had no value before the race has lost nothing.
fn forestalled(view: &View, program: &Program, change: &Record) -> Read<Vec<Position>> {
    let Some(event) = change.entry.event() else { return Ok(Vec::new()) };
    let (raced, mut found) = (change.time.minus_ms(RACE_MS), Vec::new());
    let until = |since: Position| since.max(view.floor).min(change.step)..change.step;
    for pattern in program.affected(view.node(), event) {
        if has_directories(view, change.position)? {
            let blocks = until(view.block_search_start(raced, change.time)?);
            if all_versions(view, &pattern, blocks)?.iter().all(|it| it.live) {
                continue;
            }
        }
        let Some(replaced) = view.log.version(event.tuple.key(), change.position)? else { break };
        let versions = all_versions(view, &pattern, until(view.search_start(raced, change.time)?))?;
        for last in versions.iter().rev().unique_by(|it| &it.key).filter(|last| !last.live) {
            let Some(old) = view.standing(&last.key, last.position)? else { continue };
            let Some(Event { tuple, cause: Cause::Rule { support, .. }, .. }) = old.entry.event()
            else {
                continue;
            };
            let before = view.cause(replaced.position)?;
            let read = program.pattern_of(tuple).zip(before.entry.event());
            let read = read.and_then(|(old, before)| program.part_read(&old, &before.tuple));
            let would_end = !event.present || read.is_some_and(|read| !read.matches(&event.tuple));
            if !would_end
                || !cites_value(view, support, &before, old.position)?
                || has_directories(view, last.position)?
                    && would_survive(view, tuple, view.log.record(last.position)?.step, change)?
            {
                continue;
            }
            // The change may itself have needed the one that came first, or its step may make up for it.
            if let (Cause::Rule { .. }, Some(ended)) = (&event.cause, before.entry.event()) {
                let step = view.log.record(last.position)?.step;
                let survives = |it| would_survive_step(view, it, step, change);
                if survives(&ended.tuple)? || survives(tuple)? {
                    continue;
                }
            }
            let first = versions.iter().find(|it| it.key == last.key).unwrap_or(last);
            let first = view.log.record(first.position)?;
            found
                .extend((!first.entry.event().is_some_and(is_appearance)).then_some(last.position));
        }
    }
    Ok(found.into_iter().sorted().dedup().collect())
}

/// Whether the support of the record at `citing` has a record, or an earlier one with the same tuple.
fn cites_value(view: &View, support: &[Position], record: &Record, citing: Position) -> Read<bool> {
    let Some(Event { tuple, .. }) = record.entry.event().filter(|_| citing < record.position)
    else {
        return Ok(support.contains(&record.position));
    };
    let earlier = view.standing(tuple.key(), citing.max(view.floor))?;
    Ok(earlier.is_some_and(|it| {
        support.contains(&it.position) && it.entry.event().is_some_and(|it| it.tuple == *tuple)
    }))
}

/// Whether a rule gave a value to a key that had none.
pub fn is_appearance(event: &Event) -> bool {
    matches!(event.cause, Cause::Rule { replaces: None, .. })
}
