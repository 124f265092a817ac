//! What failed to happen before a clock passed a deadline.
//!
//! The rules have no clocks. A key whose number has been rising may be one, and a *deadline* is a condition that it
//! crosses by rising once more. That is a guess, so what is found here only adds causes, and puts them in order.

mod pace;

use inquest_log::{Read, Record};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Derivation, Event, Obstacle, Pattern, Program, RuleId, Tuple, Value};
use inquest_sealed::View;
use inquest_sealed::view::{gallop, message_in};
use itertools::Itertools;

pub use self::pace::{Pace, rise};
use super::RACE_MS;
use super::what_if::{Swap, WhatIf, held_in, tuple_in};

/// How many tuples of a rule are taken for clocks or renewals.
const MAX_TRIED: usize = 16;

/// A tuple that would have kept a step from happening, had its number kept up with a clock.
#[derive(Debug)]
pub struct Overdue {
    pub last: Record,
    /// The tick at which it ran out.
    pub tick: Record,
    /// All speaks for a lease and its clock, and so against a setting that was raised or a gauge that filled.
    pub is_likely: bool,
}

/// How things stood with an absent tuple when its deadline passed.
#[derive(Debug)]
pub struct Missed {
    pub tick: Record,
    /// What stood in the tuple's way then, and what it lacked then and has since been given.
    pub reasons: Vec<Record>,
    /// It is a choice, and the rules allowed it.
    pub was_allowed: bool,
    /// It was there until that tick. What rests on it may not have been.
    pub had_stood: bool,
}

impl Overdue {
    /// Those of the step at a position, if a clock's `tick` set it off.
    pub(super) fn read(view: &View, position: Position, tick: Position) -> Read<Vec<Self>> {
        let (record, clock) = (view.cause(position)?, Pace::read(view, tick)?);
        let (Some(event), Some(ticked), true) =
            (record.entry.event(), tuple_in(&clock.given), clock.is_routine())
        else {
            return Ok(Vec::new());
        };
        let (new, old) = match event.cause {
            Cause::Rule { ref support, replaces, .. } => {
                (support, replaces.map(|it| view.cause(it.min(position))).transpose()?)
            }
            Cause::Choice { ref support, .. } => (support, None),
            _ => return Ok(Vec::new()),
        };
        // Only a tuple that one derivation has beside the clock can have been compared with it.
        let mut beside = Vec::new();
        for support in old.iter().filter_map(support_of).chain([&new[..]]) {
            let cited = support.iter().filter(|&&it| it < position).take(MAX_TRIED);
            let cited: Vec<_> = cited.map(|&it| view.cause(it)).try_collect()?;
            let keys = cited.iter().filter_map(tuple_in).map(Tuple::key_only);
            let (own, others): (Vec<_>, Vec<_>) = keys.partition(|it| it.key() == ticked.key());
            beside.extend(others.into_iter().filter(|_| !own.is_empty()));
        }
        let (before, mut kept) = (old.as_ref().and_then(tuple_in), Vec::new());
        if event.present && before == Some(&event.tuple) {
            return Ok(Vec::new());
        }
        let only_moves = before.is_some() && event.present && new.contains(&tick);
        for key in beside.into_iter().unique() {
            let Some(last) = view.standing(key.key(), position)? else { continue };
            if would_have_kept(view, &record, before, &last, &clock)? {
                kept.push(last);
            }
        }
        let thing = view.cluster.latest_program().values(&event.tuple);
        Self::among(view, &kept, &clock, &thing, only_moves)
    }

    /// Those that had run out by some time, and so keep a match of a pattern away or hold one up.
    pub(super) fn read_all(view: &View, pattern: &Pattern, time: Time) -> Read<Vec<Self>> {
        let (end, program) = (view.position_after(time)?, view.program_at_time(time)?);
        let (mut state, mut found) = (WhatIf::new(view, program, pattern.clone(), end), Vec::new());
        // Of many keys, only those count that nothing else keeps away.
        let ways =
            state.ways([])?.into_iter().filter(|it| it.obstacles.len() == 1 || pattern.is_exact());
        for condition in ways.flat_map(|it| it.obstacles) {
            let Obstacle::Condition { on, values, .. } = &condition else { continue };
            let mut joined = on.to_vec();
            // Past a missing tuple, a condition names only the values that it has tested.
            for keys in state.patterns().iter().filter(|_| on.is_empty()) {
                let is_tested = |it: &Tuple| {
                    program
                        .values(it)
                        .into_iter()
                        .flatten()
                        .any(|it| values.iter().any(|own| own.1 == it))
                };
                joined
                    .extend(state.rows(keys)?.iter().filter(|it| is_tested(&it.1)).map(|it| it.0));
            }
            found.extend(Self::behind(view, &joined, |swap| fails(&mut state, swap, &condition))?);
        }
        for (_, record) in view.live(pattern, end)? {
            let keys = tuple_in(&record).and_then(|it| program.pattern_of_key(it.key()));
            let Some((keys, support)) = keys.zip(support_of(&record)) else { continue };
            let mut state = WhatIf::new(view, program, keys, end);
            let cited = support.iter().copied().filter(|&it| it < record.position).collect_vec();
            found.extend(Self::behind(view, &cited, |swap| Ok(state.winner([swap])?.is_some()))?);
        }
        Ok(found.into_iter().unique_by(|it| it.last.position).collect())
    }

    /// Those among some records that a rule has `joined`, if the latest is a clock. `is_over` tells whether the time
    /// would have run out with another value of one.
    fn behind(
        view: &View,
        joined: &[Position],
        mut is_over: impl FnMut(&Swap) -> Read<bool>,
    ) -> Read<Vec<Self>> {
        let program = view.cluster.latest_program();
        let latest = joined.iter().sorted().rev().dedup().take(MAX_TRIED);
        let mut records: Vec<_> = latest.map(|&it| view.cause(it)).try_collect()?;
        let thing = records.iter().skip(1).filter_map(tuple_in).map(Tuple::key_only);
        let thing = thing.flat_map(|it| program.values(&it)).collect_vec();
        records.retain(|it| tuple_in(it).is_some_and(|it| number_in(program, it).is_some()));
        let [clock, others @ ..] = &records[..] else { return Ok(Vec::new()) };
        let pace = others.first().map(|_| Pace::read(view, clock.position)).transpose()?;
        let Some(pace) = pace.filter(Pace::is_routine) else { return Ok(Vec::new()) };
        let mut kept = Vec::new();
        for last in others {
            for renewed in renewals(view, last, &pace, clock.time)? {
                if !is_over(&swap_of(last, Some(&renewed)))? {
                    kept.push(last.clone());
                    break;
                }
            }
        }
        // A belief may have been sent again, after a reset, when it had long run out.
        let given = kept.iter().map(|it| Ok(Pace::read(view, it.position)?.given.position));
        let since = given.process_results(|all| all.min())?;
        match since.map(|it| crossing(view, clock, it, is_over)).transpose()?.flatten() {
            Some(tick) => {
                Self::among(view, &kept, &Pace::read(view, tick.position)?, &thing, false)
            }
            None => Ok(Vec::new()),
        }
    }

    /// Those that were due, of some records with a higher number in which the last tick of a `clock` would have done
    /// nothing to a `thing`. That tick may have `only_moved` the thing's value.
    fn among(
        view: &View,
        kept: &[Record],
        clock: &Pace,
        thing: &[Option<Value>],
        only_moved: bool,
    ) -> Read<Vec<Self>> {
        let (program, tick) = (view.cluster.latest_program(), &clock.given);
        let Some(ticked) = tuple_in(tick).filter(|_| clock.is_routine() && !clock.has_jumped())
        else {
            return Ok(Vec::new());
        };
        let (is_steady, is_gauge) = (clock.is_steady(), belongs_to(program, ticked, thing));
        let mut ranked = Vec::new();
        for last in kept {
            let (pace, Some(held)) = (Pace::read(view, last.position)?, tuple_in(last)) else {
                continue;
            };
            let (is_told, is_own) = (message_in(last).is_some(), belongs_to(program, held, thing));
            let kept_pace = pace.has_risen_beside(view, ticked)?;
            // An end is a number like the clock's. A duration is added to one.
            let is_end = number_in(program, held) >= number_in(program, ticked).map(|it| it / 2);
            let is_lease = kept_pace || is_told || is_end && (is_own || clock.tells_time());
            let is_due = match () {
                () if tick.time.ms_since(pace.given.time) < RACE_MS => false,
                // Both have stood still for as long, and one is merely the first to go on.
                () if is_gauge && clock.is_first_since(pace.given.time) => false,
                () if is_gauge => kept_pace && pace.is_overdue_at(tick.time),
                () if pace.has_risen() => is_steady && is_lease || pace.is_overdue_at(tick.time),
                // A peer's first word may be all that there is of a lease.
                () if is_told => pace.is_first && !only_moved,
                () => is_steady && is_lease && !only_moved,
            };
            let is_likely = is_steady && is_lease;
            let overdue = is_due.then(|| Self { last: pace.given, tick: tick.clone(), is_likely });
            ranked.push(((kept_pace, is_told, is_lease), overdue));
        }
        Ok(ranked.into_iter().max_set_by_key(|it| it.0).into_iter().filter_map(|it| it.1).collect())
    }
}

/// Whether a step would not have been taken if `last` had been renewed to keep up with a `clock`.
fn would_have_kept(
    view: &View,
    step: &Record,
    before: Option<&Tuple>,
    last: &Record,
    clock: &Pace,
) -> Read<bool> {
    let program = view.program_at(step.position)?;
    let Some((event, held)) = step.entry.event().zip(tuple_in(last)) else { return Ok(false) };
    let is_choice = matches!(event.cause, Cause::Choice { .. });
    let keys = match is_choice {
        true => program.pattern_of(&event.tuple),
        false => program.pattern_of_key(event.tuple.key()),
    };
    let Some(keys) = keys else { return Ok(false) };
    let mut state = WhatIf::new(view, program, keys, step.position);
    let was_cited = support_of(step).is_some_and(|it| it.contains(&last.position));
    for renewed in renewals(view, last, clock, step.time)? {
        let other = Some((last.position, renewed));
        let swap = Swap { key: held.key().into(), actual: held_in(last), other };
        // The value may have the renewed number in it.
        let is_old = |winner: Option<Derivation>| {
            winner.as_ref().map(|it| &it.tuple) == before
                || !was_cited && winner.is_some_and(|it| it.support.contains(&last.position))
        };
        if if is_choice { !state.is_allowed([&swap])? } else { is_old(state.winner([&swap])?) } {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Missed {
    /// The latest that keeps a pattern from having a match at some time, or else that of a given tick.
    pub(super) fn read(
        view: &View,
        pattern: &Pattern,
        time: Time,
        tick: Option<Position>,
    ) -> Read<Option<Self>> {
        let (end, program) = (view.position_after(time)?, view.program_at_time(time)?);
        let (tick, rules) = match tick {
            Some(tick) => (view.cause(tick)?, Vec::new()),
            None => match last_crossing(
                view,
                pattern,
                WhatIf::new(view, program, pattern.clone(), end),
            )? {
                Some(crossed) => crossed,
                None => return Ok(None),
            },
        };
        if !view.live(pattern, tick.step)?.is_empty() {
            return Ok(Some(Self {
                tick,
                reasons: Vec::new(),
                was_allowed: false,
                had_stood: true,
            }));
        }
        let mut then = WhatIf::new(view, program, pattern.clone(), tick.step);
        let ways = then.ways([])?.into_iter();
        let ways = ways.filter(|way| rules.is_empty() || rules.contains(&way.rule));
        let mut nearest = ways.min_set_by_key(|way| way.obstacles.len());
        let Some(obstacles) = nearest.first().map(|way| way.obstacles.len()) else {
            return Ok(None);
        };
        // Each obstacle that alone was in the way is named.
        nearest.truncate(if obstacles == 1 { MAX_TRIED } else { 1 });
        let (key, mut all) = (|it: &Record| it.entry.key().map(|it| it.0), None);
        for way in nearest {
            let mut reasons = Vec::new();
            for obstacle in &way.obstacles {
                match obstacle {
                    Obstacle::Blocked { by, .. } => {
                        reasons.push(first_to_block(view, &mut then, &view.cause(*by)?)?);
                    }
                    Obstacle::Missing(lacked)
                    | Obstacle::Unmet(lacked)
                    | Obstacle::TooFew(lacked) => {
                        let came = view.live(lacked, end)?.into_iter().map(|it| it.1);
                        reasons.extend(came.filter(|it| it.position > tick.position).take(1));
                    }
                    Obstacle::Condition { on, .. } => {
                        let tested = on.iter().chain(&way.counted).copied();
                        reasons.extend(changed_since(view, &mut then, obstacle, tested, end)?);
                    }
                    _ => {}
                }
            }
            // A clock that jumps over all the time that there was is the cause itself.
            if reasons.iter().all(|it| key(it) != key(&tick)) {
                all.get_or_insert_with(Vec::new).extend(reasons);
            }
        }
        let reasons = all.map(|all| all.into_iter().unique_by(|it| it.position).collect());
        let was_allowed = obstacles == 0;
        Ok(reasons.map(|reasons| Self { tick, reasons, was_allowed, had_stood: false }))
    }
}

/// Of the conditions that fail `now`, the last that a clock has crossed: that tick, and the rules of all that it crossed.
fn last_crossing(
    view: &View,
    asked: &Pattern,
    mut now: WhatIf,
) -> Read<Option<(Record, Vec<RuleId>)>> {
    let program = view.cluster.latest_program();
    let (ways, mut ticks) = (now.ways([])?, Vec::new());
    let failed = ways.iter().flat_map(|way| way.obstacles.iter().map(move |it| (way, it)));
    let tested = failed.flat_map(|(way, it)| tested_by(it).iter().map(move |&on| (way, it, on)));
    for (way, condition, on) in tested.take(MAX_TRIED) {
        let clock = view.cause(on)?;
        if tuple_in(&clock)
            .is_some_and(|it| !belongs_to(program, it, &program.pattern_values(asked)))
            && Pace::read(view, on)?.is_routine()
            && let Some(tick) = crossing(view, &clock, 0, |it| fails(&mut now, it, condition))?
            && was_deadline(view, &mut now, (condition, on), &tick)?
        {
            ticks.push((tick, way.rule));
        }
    }
    let (mut ticks, rules): (Vec<_>, _) =
        ticks.into_iter().max_set_by_key(|it| it.0.position).into_iter().unzip();
    Ok(ticks.pop().map(|tick| (tick, rules)))
}

/// Whether each value that a `condition` compares with a `clock` stood at the `tick`, or is the first that came since.
/// One that has replaced another since then says nothing about that time.
fn was_deadline(
    view: &View,
    now: &mut WhatIf,
    (condition, clock): (&Obstacle, Position),
    tick: &Record,
) -> Read<bool> {
    let Obstacle::Condition { on, values, .. } = condition else { return Ok(false) };
    for &on in on.iter().filter(|&&it| it != clock && it > tick.position) {
        let (record, given) = (view.cause(on)?, Pace::read(view, on)?.given);
        let Some(tuple) = tuple_in(&given).filter(|_| given.position > tick.position) else {
            continue;
        };
        let Some(earlier) = view.standing(tuple.key(), given.position)? else { continue };
        let other = tuple_in(&earlier).map(|it| (on, it.clone()));
        let own = view.cluster.latest_program().values(tuple);
        if (earlier.position > tick.position || other.is_some())
            && values.iter().any(|it| own.iter().flatten().contains(&it.1))
        {
            let swap = Swap { key: tuple.key().into(), actual: held_in(&record), other };
            if now.ways([&swap])?.iter().all(|it| !it.obstacles.contains(condition)) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// The records that a condition `tested` back `then`, and whose values at `end` would have altered it.
fn changed_since(
    view: &View,
    then: &mut WhatIf,
    condition: &Obstacle,
    tested: impl Iterator<Item = Position>,
    end: Position,
) -> Read<Vec<Record>> {
    let mut changed = Vec::new();
    for position in tested {
        let record = view.cause(position)?;
        let Some(key) = tuple_in(&record).map(Tuple::key) else { continue };
        let later = view.standing(key, end)?;
        let other = later.as_ref().and_then(tuple_in).map(|it| (position, it.clone()));
        let swap = Swap { key: key.into(), actual: held_in(&record), other };
        if swap.is_real() && then.ways([&swap])?.iter().all(|it| !it.obstacles.contains(condition))
        {
            changed.push(record);
        }
    }
    Ok(changed)
}

/// The tick of a `clock`, `since` a position, with which the time ran out. None if it always would have.
fn crossing(
    view: &View,
    clock: &Record,
    since: Position,
    mut is_over: impl FnMut(&Swap) -> Read<bool>,
) -> Read<Option<Record>> {
    let (Some(key), end) = (tuple_in(clock).map(Tuple::key), clock.position + 1) else {
        return Ok(None);
    };
    let mut is_over_with = |earlier: &Record| is_over(&swap_of(clock, tuple_in(earlier)));
    let span = end.saturating_sub(view.floor.max(since));
    let back = gallop(span, |back| {
        view.standing(key, end - back)?.map_or(Ok(false), |it| is_over_with(&it))
    })?;
    match view.standing(key, end - back)? {
        Some(passing) if end - back > view.floor && !is_over_with(&passing)? => {
            view.standing(key, end - back + 1)
        }
        _ => Ok(None),
    }
}

/// Whether a condition would still fail on the same records.
fn fails(state: &mut WhatIf, swap: &Swap, condition: &Obstacle) -> Read<bool> {
    Ok(state.ways([swap])?.iter().flat_map(|way| &way.obstacles).any(|it| is_alike(it, condition)))
}

/// Has a record give another tuple.
fn swap_of(record: &Record, other: Option<&Tuple>) -> Swap {
    let key = tuple_in(record).map(|it| it.key().into()).unwrap_or_default();
    Swap { key, actual: held_in(record), other: other.map(|it| (record.position, it.clone())) }
}

/// The record from which on a key has been in the way, as `by` was `then`.
fn first_to_block(view: &View, then: &mut WhatIf, by: &Record) -> Read<Record> {
    let key = tuple_in(by).filter(|_| support_of(by).is_some() || message_in(by).is_some());
    let (Some(key), end) = (key.map(Tuple::key), by.position + 1) else { return Ok(by.clone()) };
    let is_by =
        |it: &Obstacle| matches!(it, Obstacle::Blocked { by: at, .. } if *at == by.position);
    let back = gallop(end.saturating_sub(view.floor), |back| {
        let Some(earlier) = view.standing(key, end - back)? else { return Ok(false) };
        let ways = then.ways([&swap_of(by, tuple_in(&earlier))])?;
        Ok(ways.iter().flat_map(|way| &way.obstacles).any(is_by))
    })?;
    Ok(view.standing(key, end - back + 1)?.unwrap_or_else(|| by.clone()))
}

/// Whether a tuple's key names one of a thing's values. A number of the thing itself, such as its usage, is no clock.
fn belongs_to(program: &Program, tuple: &Tuple, thing: &[Option<Value>]) -> bool {
    program.values(&tuple.key_only()).iter().any(|it| it.is_some() && thing.contains(it))
}

fn tested_by(obstacle: &Obstacle) -> &[Position] {
    if let Obstacle::Condition { on, .. } = obstacle { on } else { &[] }
}

fn is_alike(one: &Obstacle, other: &Obstacle) -> bool {
    matches!((one, other), (
        Obstacle::Condition { rule, text, on, .. },
        Obstacle::Condition { rule: same_rule, text: same_text, on: same_on, .. },
    ) if (rule, text, on) == (same_rule, same_text, same_on))
}

fn support_of(record: &Record) -> Option<&[Position]> {
    match record.entry.event()? {
        Event { cause: Cause::Rule { support, .. }, present: true, .. } => Some(support),
        _ => None,
    }
}

/// The highest number in a tuple's value.
fn number_in(program: &Program, tuple: &Tuple) -> Option<u64> {
    let columns = program.table(tuple.table())?.columns.iter().zip(program.values(tuple));
    let numbers = columns.filter_map(|(column, value)| match value {
        Some(Value::Int(it)) if !column.is_key => Some(it),
        _ => None,
    });
    numbers.max()
}

/// What `last` might have been by some time, with one number of its value higher. One that has a
/// pace of its own keeps that, and any other catches up with a `clock` or goes far beyond.
fn renewals(view: &View, last: &Record, clock: &Pace, time: Time) -> Read<Vec<Tuple>> {
    let (program, Some(tuple)) = (view.cluster.latest_program(), tuple_in(last)) else {
        return Ok(Vec::new());
    };
    let owed = Pace::read(view, last.position)?.owed_at(time);
    let now = tuple_in(&clock.given).and_then(|it| number_in(program, it)).unwrap_or(0);
    let (values, mut all) = (program.values(tuple).into_iter().flatten().collect_vec(), Vec::new());
    for (at, value) in values.iter().enumerate() {
        let &Value::Int(number) = value else { continue };
        let caught_up = number.saturating_add(clock.last_rise()).max(now);
        let higher = match owed {
            Some(owed) => vec![number.saturating_add(owed)],
            None => vec![caught_up, caught_up.saturating_mul(2)],
        };
        all.extend(higher.into_iter().filter_map(|it| {
            let mut values = values.clone();
            values[at] = Value::Int(it);
            program.tuple(tuple.table(), &values).ok().filter(|it| it.key() == tuple.key())
        }));
    }
    Ok(all)
}
