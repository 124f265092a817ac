//! Whether a step had all else that it needs, long before what set it off.

use inquest_log::{Key, Reach, Read, Record};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Event, Tuple};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::fold::is_better;
use super::what_if::{Swap, WhatIf, held_in, tuple_in};
use super::{RACE_MS, before_renewals, real_trigger};
use crate::queries::changes::SNAPSHOTS_FOR_WHY;
use crate::{Scope, View};

/// How many of a step's latest conditions are looked at.
const MAX_CONDITIONS: usize = 64;
/// A rule that cites more records than this is not run with other conditions.
const MAX_WEIGHED: usize = 1_024;
/// Through how many of its values a condition is followed back.
const MAX_VALUES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HoldQuery {
    pub position: Position,
    /// When its trail began.
    pub until: Time,
    /// The key that the question is about.
    pub topic: Key,
}

#[derive(Debug)]
pub(crate) struct Hold {
    /// The condition that was kept from having its effect.
    pub ready: Record,
    /// It had had one before the hold.
    pub had_effect: bool,
    pub since: Time,
}

impl HoldQuery {
    pub(super) fn read(&self, view: &View, scope: &Scope) -> Read<Option<Hold>> {
        let (record, position) = (view.cause(self.position)?, self.position);
        let Some(Event { tuple, cause: Cause::Rule { trigger, support, replaces, .. }, .. }) =
            record.entry.event().filter(|event| event.present && position >= view.floor)
        else {
            return Ok(None);
        };
        let trigger = real_trigger(view, &record)?.unwrap_or(*trigger).min(position);
        let was_blocked = !support.contains(&trigger);
        // Every tuple needs some input that came last. Only a window says that this one was awaited.
        if (!was_blocked && scope.is_instant()) || view.cause(trigger)?.entry.event().is_none() {
            return Ok(None);
        }
        // A fallback does not wait for the better value to go.
        if let Some(old) = *replaces {
            let (program, old) = (view.program_at(position)?, view.cause(old.min(position))?);
            if !was_blocked || tuple_in(&old).is_none_or(|old| !is_better(program, tuple, old)) {
                return Ok(None);
            }
        }
        let end = view.search_start(self.until.minus_ms(1).min(record.time), record.time)?;
        let Some(ready) = self.last_on_topic(view, support, end.min(position))? else {
            return Ok(None);
        };
        let ready = match was_blocked && replaces.is_none() && support.len() <= MAX_WEIGHED {
            true => self.last_needed(view, tuple, support, end.min(position))?.unwrap_or(ready),
            false => ready,
        };
        let reach = Reach { whole_key: true, only_last: true, snapshots: SNAPSHOTS_FOR_WHY };
        let span = ready.position.max(view.floor)..position;
        let (since, had_effect) =
            match view.log.changes_within(tuple.key(), span, 1, reach)?.versions.first() {
                Some(last) => (view.log.record(last.position)?.time, true),
                None => (ready.time, false),
            };
        Ok((self.until.ms_since(since) >= RACE_MS).then_some(Hold { ready, had_effect, since }))
    }

    /// The record before `end` since which each condition has had values that give the key a tuple.
    fn last_needed(
        &self,
        view: &View,
        tuple: &Tuple,
        support: &[Position],
        end: Position,
    ) -> Read<Option<Record>> {
        let program = view.program_at(self.position)?;
        let Some(keys) = program.pattern_of_key(tuple.key()) else { return Ok(None) };
        let (mut state, mut last) =
            (WhatIf::new(view, program, keys, self.position), None::<Record>);
        'conditions: for &cited in
            support.iter().filter(|&&cited| cited < end).k_largest(MAX_CONDITIONS)
        {
            let known = last.as_ref().map(|it| it.position);
            if Some(cited) <= known {
                break;
            }
            let mut condition = view.cause(cited)?;
            let Some(key) = tuple_in(&condition).map(|it| Key::from(it.key())) else { continue };
            let mut swap = Swap { key, actual: held_in(&condition), other: None };
            for _ in 0..MAX_VALUES {
                if condition.position < view.floor || Some(condition.position) <= known {
                    break;
                }
                let earlier = view.standing(&swap.key, condition.position)?;
                swap.other = earlier.as_ref().and_then(held_in);
                match (state.winner([&swap])?, earlier) {
                    (Some(_), Some(earlier)) => condition = earlier,
                    // It is only a member of a group, and no other tuple takes its place.
                    (Some(other), None) if other.support.len() < support.len() => {
                        continue 'conditions;
                    }
                    _ => break,
                }
            }
            last = last.into_iter().chain([condition]).max_by_key(|it| it.position);
        }
        Ok(last)
    }

    /// The last condition before `end` that names a value of the topic, as a route names its prefix.
    /// Any other, such as a link, is no thing on its way.
    fn last_on_topic(
        &self,
        view: &View,
        support: &[Position],
        end: Position,
    ) -> Read<Option<Record>> {
        let program = view.cluster.latest_program();
        let values = |tuple: &Tuple| program.values(tuple).into_iter().flatten();
        let topic = values(&Tuple::new(&self.topic, &[])).collect_vec();
        let is_on_topic = |it: &Tuple| topic.is_empty() || values(it).any(|it| topic.contains(&it));
        for &cited in support.iter().filter(|&&cited| cited < end).k_largest(MAX_CONDITIONS) {
            let condition = view.cause(cited)?;
            if tuple_in(&condition).is_some_and(is_on_topic) {
                return before_renewals(view, condition).map(Some);
            }
        }
        Ok(None)
    }
}
