//! What failed to happen before a clock passed a deadline.
//!
//! The rules have no clocks. A *clock* is any key whose number has been rising, and a *deadline* is a
//! condition that it crosses by rising once more.

use inquest_log::{Read, Record};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Derivation, Event, Obstacle, Pattern, Program, RuleId, Tuple, Value};
use inquest_sealed::View;
use inquest_sealed::view::{gallop, message_in};
use itertools::Itertools;

use super::RACE_MS;
use super::what_if::{Swap, WhatIf, held_in, tuple_in};

/// How many earlier records of a key are read for its pace.
const PACE_RECORDS: usize = 8;
/// A key that has risen so many times in a row is expected to go on.
const ROUTINE_RISES: usize = 2;
/// A tick that is so many times as large as any before it is a jump, and so an event of its own.
const JUMP: u64 = 4;
/// How many tuples of a rule are taken for clocks or renewals.
const MAX_TRIED: usize = 16;

/// How a key's number rose up to a record.
#[derive(Debug)]
pub struct Pace {
    /// The record that gave the value. Later ones only renewed its causes.
    pub given: Record,
    /// Latest first: by how much, and after how many milliseconds.
    rises: Vec<(u64, u64)>,
    /// The key had no value before.
    is_first: bool,
}

/// A tuple that would have kept a step from happening, had its number kept up with a clock.
#[derive(Debug)]
pub struct Overdue {
    pub last: Record,
    /// It had been renewed again and again, so the tick was no news.
    pub was_routine: bool,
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

impl Pace {
    pub(super) fn read(view: &View, position: Position) -> Read<Self> {
        let program = view.cluster.latest_program();
        let mut later = view.cause(position)?;
        let (mut values, mut is_first) = (vec![later.clone()], false);
        for _ in 0..PACE_RECORDS {
            let Some(new) = tuple_in(&later).filter(|_| later.position >= view.floor) else {
                break;
            };
            let Some(earlier) = view.standing(new.key(), later.position)? else {
                is_first = values.len() == 1;
                break;
            };
            match tuple_in(&earlier) {
                _ if earlier.position >= later.position => break,
                Some(old) if old == new => _ = values.pop(),
                Some(old) if rise(program, old, new).is_some() => {}
                _ => break,
            }
            values.push(earlier.clone());
            later = earlier;
        }
        let rises = values.array_windows().filter_map(|[new, old]| {
            Some((rise(program, tuple_in(old)?, tuple_in(new)?)?, new.time.ms_since(old.time)))
        });
        Ok(Self { rises: rises.collect(), given: values.swap_remove(0), is_first })
    }

    pub fn is_routine(&self) -> bool {
        self.rises.len() >= ROUTINE_RISES
    }

    fn has_jumped(&self) -> bool {
        let mut steps = self.rises.iter().map(|it| it.0);
        steps.next().zip(steps.max()).is_none_or(|(last, usual)| last > usual.saturating_mul(JUMP))
    }

    /// Whether by some time it had waited longer than between any of its rises.
    fn is_overdue_at(&self, time: Time) -> bool {
        self.rises.iter().map(|it| it.1).max().is_some_and(|it| time.ms_since(self.given.time) > it)
    }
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
        let program = view.cluster.latest_program();
        if belongs_to(program, ticked, &program.values(&event.tuple)) {
            return Ok(Vec::new());
        }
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
        let (before, mut found) = (old.as_ref().and_then(tuple_in), Vec::new());
        if event.present && before == Some(&event.tuple) {
            return Ok(found);
        }
        let only_moves = before.is_some() && event.present && new.contains(&tick);
        for key in beside.into_iter().unique() {
            let Some(last) = view.standing(key.key(), position)? else { continue };
            if !would_have_kept(view, &record, before, &last, clock.rises[0].0)? {
                continue;
            }
            let pace = Pace::read(view, last.position)?;
            let is_overdue = pace.is_overdue_at(record.time);
            // A peer's first word may be all that there is of a lease.
            let is_first_word = pace.is_first && message_in(&last).is_some() && !only_moves;
            let has_waited = record.time.ms_since(pace.given.time) >= RACE_MS;
            let is_news =
                (is_overdue || is_first_word) && (pace.is_routine() || !clock.has_jumped());
            if has_waited && is_news {
                found.push(Self { was_routine: pace.is_routine(), last: pace.given });
            }
        }
        Ok(found)
    }
}

/// Whether a step would not have been taken if a number of `last` had risen by a `tick`, or by far more.
fn would_have_kept(
    view: &View,
    step: &Record,
    before: Option<&Tuple>,
    last: &Record,
    tick: u64,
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
    for renewed in raised(program, held, tick) {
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
                    Obstacle::Blocked { by, .. } => reasons.push(view.cause(*by)?),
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
            && let Some(tick) = crossing(view, &mut now, condition, &clock)?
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

/// The tick with which a condition that fails `now` on a `clock` began to. None if it always would have.
fn crossing(
    view: &View,
    now: &mut WhatIf,
    condition: &Obstacle,
    clock: &Record,
) -> Read<Option<Record>> {
    let (Some(key), end) = (tuple_in(clock).map(Tuple::key), clock.position + 1) else {
        return Ok(None);
    };
    let mut fails_with = |earlier: &Record| {
        let other = tuple_in(earlier).map(|it| (clock.position, it.clone()));
        let ways = now.ways([&Swap { key: key.into(), actual: held_in(clock), other }])?;
        Ok(ways.iter().flat_map(|way| &way.obstacles).any(|it| is_alike(it, condition)))
    };
    let span = end.saturating_sub(view.floor);
    let back = gallop(span, |back| {
        view.standing(key, end - back)?.map_or(Ok(false), |it| fails_with(&it))
    })?;
    match view.standing(key, end - back)? {
        Some(passing) if back < span && !fails_with(&passing)? => {
            view.standing(key, end - back + 1)
        }
        _ => Ok(None),
    }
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

/// By how much the first number that differs went up.
pub fn rise(program: &Program, old: &Tuple, new: &Tuple) -> Option<u64> {
    let pairs = program.values(old).into_iter().zip(program.values(new));
    let mut numbers = pairs.filter_map(|pair| match pair {
        (Some(Value::Int(old)), Some(Value::Int(new))) if old != new => Some(new.checked_sub(old)),
        _ => None,
    });
    numbers.next()?
}

/// The tuples with one number of its value higher.
fn raised(program: &Program, tuple: &Tuple, tick: u64) -> Vec<Tuple> {
    let values = program.values(tuple).into_iter().flatten().collect_vec();
    let numbers = values.iter().enumerate().filter_map(|(at, value)| match *value {
        Value::Int(it) => {
            Some((at, [it.saturating_add(tick), it.saturating_add(tick).saturating_mul(2)]))
        }
        _ => None,
    });
    let others =
        numbers.flat_map(|(at, higher)| higher.map(|it| (at, it))).filter_map(|(at, it)| {
            let mut values = values.clone();
            values[at] = Value::Int(it);
            program.tuple(tuple.table(), &values).ok()
        });
    others.filter(|it| it.key() == tuple.key()).collect()
}
