//! Whether a step had all else that it needs, long before what set it off.

use std::collections::{BTreeMap, BTreeSet};

use inquest_log::{Key, Reach, Read, Record};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Event, Pattern, Program, Tuple};
use inquest_sealed::View;
use inquest_sealed::cap::{Cap, Limits};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::choice::{Ban, bans_since};
use super::fold::is_better;
use super::what_if::{Swap, WhatIf, held_in, tuple_in};
use super::{RACE_MS, is_resent_by, real_trigger};
use crate::queries::changes::SNAPSHOTS_FOR_WHY;

const CUT_SHORT: &str =
    "a hold may have begun earlier: its conditions changed too often to follow them all back";
/// The earlier records of a step's conditions that are read.
pub(super) const RECORDS: Cap = Cap::new(100_000, CUT_SHORT);
/// The rows that its rules read, in all runs with earlier conditions.
pub(super) const ROWS: Cap = Cap::new(1 << 22, CUT_SHORT);
/// The worse values that a key had while a better one was held up.
const FALLBACKS: Cap = Cap::new(1_024, CUT_SHORT);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HoldQuery {
    pub position: Position,
    /// When its trail began.
    pub until: Time,
    /// The key that the question is about. Without one, this only asks when all else was ready.
    pub topic: Option<Key>,
}

#[derive(Debug)]
pub struct Hold {
    /// The last condition that was kept from having its effect.
    pub ready: Record,
    /// Another tuple had taken its place by the time of the step.
    pub was_replaced: bool,
    /// It had had one before the hold.
    pub had_effect: bool,
    pub since: Time,
    /// For a choice: the times since `ready` in which the rules forbade it, latest first.
    pub bans: Vec<Ban>,
    pub limits: Limits,
}

/// Takes back the changes to a step's conditions, newest first.
struct Rewind<'a> {
    view: &'a View<'a>,
    program: &'a Program,
    state: WhatIf<'a>,
    is_choice: bool,
    /// Set if no other will do.
    value: Option<Tuple>,
    /// Set if only a better one will do.
    beaten: Option<Tuple>,
    /// The keys of the conditions on topic, but for those that were not ready in time.
    on_topic: BTreeSet<Key>,
    swaps: BTreeMap<Key, Swap>,
    /// The records that may yet be taken back.
    due: BTreeSet<Position>,
}

impl HoldQuery {
    /// If a later step `has_refused` the value that this one replaced, that was as good as none.
    pub(super) fn read(&self, view: &View, has_refused: bool) -> Read<Option<Hold>> {
        let (record, position) = (view.cause(self.position)?, self.position);
        let event = record.entry.event().filter(|event| event.present && position >= view.floor);
        let Some(event @ Event { tuple, cause, .. }) = event else { return Ok(None) };
        let (Cause::Rule { support, .. } | Cause::Choice { support, .. }) = cause else {
            return Ok(None);
        };
        let needs_value =
            self.topic.is_some() && !has_refused && !can_be_held_up(view, &record, event)?;
        if needs_value && !was_forbidden(view, &record, event)? {
            return Ok(None);
        }
        let end = view.search_start(self.until.minus_ms(1).min(record.time), record.time)?;
        let (end, mut limits) = (end.min(position), Limits::new());
        let is_choice = matches!(cause, Cause::Choice { .. });
        let program = view.program_at(position)?;
        let keys =
            if is_choice { program.pattern_of(tuple) } else { program.pattern_of_key(tuple.key()) };
        let mut on_topic = self.on_topic(view, support)?;
        if let (true, &Cause::Rule { trigger, .. }) = (has_refused, cause)
            && let Some(awaited) = tuple_in(&view.cause(trigger.min(position))?)
        {
            on_topic.remove(awaited.key());
        }
        let Some(keys) = keys.filter(|_| !on_topic.is_empty()) else { return Ok(None) };
        let beaten = overtaken(view, &record, event)?;
        let rewind = Rewind {
            view,
            program,
            state: WhatIf::new(view, program, keys, position),
            is_choice,
            value: needs_value.then(|| tuple.clone()),
            beaten: beaten.clone(),
            on_topic,
            swaps: BTreeMap::new(),
            due: support.iter().copied().filter(|&cited| cited < position).collect(),
        };
        let Some(ready) = rewind.last_needed(end, &mut limits)? else { return Ok(None) };
        let mut was_replaced = !support.contains(&ready.position);
        if let Some(tuple) = tuple_in(&ready).filter(|_| was_replaced) {
            let cited = support.iter().filter(|&&it| it < position).map(|&it| view.cause(it));
            was_replaced =
                cited.process_results(|mut all| all.all(|it| tuple_in(&it) != Some(tuple)))?;
        }
        let mut hold = Hold {
            since: ready.time,
            ready,
            was_replaced,
            had_effect: false,
            bans: vec![],
            limits,
        };
        if self.topic.is_none() {
            return Ok(Some(hold));
        }
        if has_refused {
            return Ok((self.until.ms_since(hold.since) >= RACE_MS).then_some(hold));
        }
        // The value that it beat may have replaced others that it would have beaten too.
        let is_no_break = |before: &Tuple| match &beaten {
            Some(old) if was_replaced => !is_better(program, before, old),
            Some(_) => is_better(program, tuple, before),
            None => false,
        };
        let reach = Reach { whole_key: true, only_last: true, snapshots: SNAPSHOTS_FOR_WHY };
        let mut span = hold.ready.position.max(view.floor)..position;
        for count in 1.. {
            let found = view.log.changes_within(tuple.key(), span.clone(), 1, reach)?;
            let Some(last) = found.versions.first().map(|it| it.position) else {
                let limit = "a hold was too long to search all of it for a break";
                hold.limits.extend(found.cut_at.map(|_| limit.to_owned()));
                break;
            };
            let before = beaten.as_ref().map_or(Ok(None), |_| view.standing(tuple.key(), last))?;
            if beaten.is_none()
                || last >= span.end
                || !before.as_ref().and_then(tuple_in).is_none_or(is_no_break)
                || FALLBACKS.is_exceeded_by(count, view.cluster, &mut hold.limits)
            {
                (hold.since, hold.had_effect) = (view.log.record(last)?.time, true);
                break;
            }
            span.end = last;
        }
        if is_choice {
            hold.bans = bans_since(
                view,
                tuple,
                (hold.ready.position + 1, hold.ready.time),
                position,
                &mut hold.limits,
            )?;
        }
        let is_long = self.until.ms_since(hold.since) >= RACE_MS;
        Ok((is_long || !hold.limits.is_empty()).then_some(hold))
    }

    /// The keys of the conditions that name a value of the topic, as a route names its prefix. Any other, such
    /// as a link, is no thing on its way.
    fn on_topic(&self, view: &View, support: &[Position]) -> Read<BTreeSet<Key>> {
        let program = view.cluster.latest_program();
        let values = |tuple: &Tuple| program.values(tuple).into_iter().flatten();
        let topic = self.topic.iter().flat_map(|key| values(&Tuple::new(key, &[]))).collect_vec();
        let is_on_topic =
            |it: &&Tuple| topic.is_empty() || values(it).any(|it| topic.contains(&it));
        let cited = support.iter().filter(|&&cited| cited < self.position);
        let keys = cited.map(|&at| {
            Ok(tuple_in(&view.cause(at)?).filter(is_on_topic).map(|it| Key::from(it.key())))
        });
        keys.flatten_ok().collect()
    }
}

/// A fallback does not wait for the better value to go, nor a new value for the old one.
fn can_be_held_up(view: &View, record: &Record, event: &Event) -> Read<bool> {
    let position = record.position;
    let Cause::Rule { trigger, replaces, .. } = event.cause else {
        return Ok(view.standing(event.tuple.key(), position)?.is_none());
    };
    let trigger = real_trigger(view, record)?.unwrap_or(trigger).min(position);
    if is_resent_by(&view.cause(trigger)?) {
        return Ok(false);
    }
    Ok(replaces.is_none() || overtaken(view, record, event)?.is_some())
}

/// The worse value that a step replaced, if what set it off is nothing that it cites, such as the end of a filter.
fn overtaken(view: &View, record: &Record, event: &Event) -> Read<Option<Tuple>> {
    let Cause::Rule { trigger, ref support, replaces: Some(old), .. } = event.cause else {
        return Ok(None);
    };
    let (position, program) = (record.position, view.program_at(record.position)?);
    if !program.table(event.tuple.table()).is_some_and(|it| it.selects())
        || support.contains(&real_trigger(view, record)?.unwrap_or(trigger).min(position))
    {
        return Ok(None);
    }
    let old = view.cause(old.min(position))?;
    Ok(tuple_in(&old).filter(|old| is_better(program, &event.tuple, old)).cloned())
}

/// Whether a value that replaced another was no candidate until a match of a `not` went.
fn was_forbidden(view: &View, record: &Record, event: &Event) -> Read<bool> {
    let Cause::Rule { trigger, ref support, replaces: Some(_), .. } = event.cause else {
        return Ok(false);
    };
    let program = view.program_at(record.position)?;
    let trigger =
        view.cause(real_trigger(view, record)?.unwrap_or(trigger).min(record.position))?;
    let ends_a_block = !support.contains(&trigger.position)
        && trigger.step >= view.floor
        && trigger.entry.event().is_some_and(|it| program.is_negated(it.tuple.table()));
    let Some(keys) = program.pattern_of_key(event.tuple.key()).filter(|_| ends_a_block) else {
        return Ok(false);
    };
    let candidates = program.evaluate(view.node(), &keys, &mut view.facts(trigger.step))?;
    Ok(candidates.iter().all(|it| it.tuple != event.tuple))
}

impl Rewind<'_> {
    /// The record before `end` since which the conditions have had values that give the key a tuple. Later
    /// changes stay if that needs them, since they ended the hold.
    fn last_needed(mut self, end: Position, limits: &mut Limits) -> Read<Option<Record>> {
        let (view, size) = (self.view, self.due.len());
        let (mut records, mut rows, mut groups) = (0, 0, BTreeSet::new());
        while let Some(position) = self.due.pop_last() {
            let record = view.cause(position)?;
            let Some(tuple) = tuple_in(&record) else { continue };
            records += 1;
            if position < view.floor
                || RECORDS.is_exceeded_by(records, view.cluster, limits)
                || ROWS.is_exceeded_by(rows, view.cluster, limits)
            {
                return Ok(Some(record));
            }
            let earlier = view.standing(tuple.key(), position)?;
            let other = earlier.as_ref().and_then(held_in).filter(|it| it.0 < position);
            let before = other.as_ref().map(|it| it.0);
            let swap = Swap { key: tuple.key().into(), actual: held_in(&record), other };
            let came_late = position >= end && before.is_none();
            rows += size * usize::from(swap.is_real() && !came_late);
            if came_late || swap.is_real() && !self.take_back(vec![swap], position)? {
                if position < end {
                    return Ok(Some(record));
                } else if self.on_topic.remove(tuple.key()) && self.on_topic.is_empty() {
                    break;
                }
                continue;
            }
            self.due.extend(before);
            if before.is_none() && groups.insert(tuple.table()) {
                let group = view.program_at(position)?.pattern(tuple.table(), &[]);
                group.map_or(Ok(()), |group| self.spare(&group, position))?;
            }
        }
        Ok(None)
    }

    /// Takes back all the earlier members of a group at once, if none is needed.
    fn spare(&mut self, group: &Pattern, before: Position) -> Read<()> {
        let due: Vec<_> = self.due.iter().map(|&it| self.view.cause(it)).try_collect()?;
        let members =
            due.iter().filter_map(held_in).filter(|it| group.matches(&it.1)).collect_vec();
        let swaps =
            members.iter().map(|it| Swap { key: it.1.key().into(), actual: None, other: None });
        if self.take_back(swaps.collect(), before)? {
            members.iter().for_each(|it| _ = self.due.remove(&it.0));
        }
        Ok(())
    }

    /// Unless the step needs the present values. What the rules cite in their place becomes due, if it came
    /// `before` them.
    fn take_back(&mut self, swaps: Vec<Swap>, before: Position) -> Read<bool> {
        let all = self.swaps.values().chain(&swaps);
        let cited = match self.is_choice {
            true => self.state.is_allowed(all)?.then(Default::default),
            false => {
                let (winner, program) = (self.state.winner(all)?, self.program);
                winner
                    .filter(|it| self.beaten.iter().all(|old| is_better(program, &it.tuple, old)))
                    .filter(|it| self.value.iter().all(|value| it.tuple == *value))
                    .map(|it| it.support)
            }
        };
        let Some(cited) = cited else { return Ok(false) };
        self.view.pages.spend(cited.len() + self.swaps.len())?;
        self.due.extend(cited.into_iter().filter(|&it| it < before));
        self.swaps.extend(swaps.into_iter().map(|it| (it.key.clone(), it)));
        Ok(true)
    }
}
