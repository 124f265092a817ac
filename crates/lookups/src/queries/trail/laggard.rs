//! A selection that its slowest candidate held back, as an idle source does a watermark.

use std::collections::{BTreeMap, BTreeSet};

use inquest_log::{Key, Read};
use inquest_roster::{Position, Time};
use inquest_rules::Tuple;
use inquest_sealed::View;
use inquest_sealed::cap::Limits;
use serde::{Deserialize, Serialize};

use super::RACE_MS;
use super::fold::is_better;
use super::hold::{Hold, RECORDS, ROWS};
use super::what_if::{Swap, WhatIf, held_in, tuple_in};

/// How far the key had to get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Awaited {
    /// Past its old value.
    AnyStep,
    NewValue,
    /// Far enough for the rules to give the tuple of this record.
    Result(Position),
    /// The new value, which the question names. So it has waited even if it always stood behind.
    Turn,
}

/// For a step to a worse value: since when no candidate had kept the key from what was `awaited`, but for those
/// that changed from `until` on. None unless another had moved out of the way. One that always stood behind is a mere backup,
/// unless its turn is awaited.
pub(super) fn hold(
    view: &View,
    position: Position,
    until: Time,
    awaited: Awaited,
) -> Read<Option<Hold>> {
    let (step, program) = (view.cause(position)?, view.program_at(position)?);
    let Some(value) = tuple_in(&step) else { return Ok(None) };
    let Some(keys) = program.pattern_of_key(value.key()) else { return Ok(None) };
    let old = view.standing(value.key(), position)?;
    let mut result = match awaited {
        Awaited::Result(at) => tuple_in(&view.cause(at)?)
            .and_then(|it| program.pattern_of(it))
            .map(|wanted| WhatIf::new(view, program, wanted, at)),
        _ => None,
    };
    let mut falls_short = |tuple: Tuple| match (&mut result, old.as_ref().and_then(tuple_in)) {
        _ if !is_better(program, &tuple, value) => Ok(false),
        (Some(result), _) => {
            let swap =
                Swap { key: value.key().into(), actual: None, other: Some((position, tuple)) };
            Read::Ok(result.winner([&swap])?.is_none())
        }
        (None, Some(old)) if awaited == Awaited::AnyStep => Ok(!is_better(program, old, &tuple)),
        _ => Ok(true),
    };
    let candidates = program.evaluate(view.node(), &keys, &mut view.facts(position))?;
    let cited = candidates.iter().flat_map(|it| &it.support).copied();
    let mut due: BTreeSet<_> = cited.filter(|&it| it < position).collect();
    let (mut state, mut swaps) =
        (WhatIf::new(view, program, keys, position), BTreeMap::<Key, Swap>::new());
    let (size, mut records, mut limits) = (due.len(), 0, Limits::new());
    while let Some(at) = due.pop_last().filter(|&at| at >= view.floor) {
        let ready = view.cause(at)?;
        let Some(tuple) = tuple_in(&ready) else { continue };
        let earlier = view.standing(tuple.key(), at)?;
        let other = earlier.as_ref().and_then(held_in).filter(|it| it.0 < at);
        let before = other.as_ref().map(|it| it.0);
        if before.is_none() && awaited != Awaited::Turn {
            continue;
        }
        let swap = Swap { key: tuple.key().into(), actual: held_in(&ready), other };
        records += 1;
        view.pages.spend(size)?;
        let is_cut = RECORDS.is_exceeded_by(records, view.cluster, &mut limits)
            || ROWS.is_exceeded_by(records * size, view.cluster, &mut limits);
        let winner = state.winner(swaps.values().chain([&swap]))?;
        let had_not_come = awaited == Awaited::Turn
            && winner.as_ref().is_none_or(|it| is_better(program, value, &it.tuple));
        if !is_cut && !had_not_come && !winner.map_or(Ok(false), |it| falls_short(it.tuple))? {
            due.extend(before);
            swaps.insert(swap.key.clone(), swap);
        } else if is_cut || had_not_come || ready.time < until {
            let (since, was_replaced) = (ready.time, !candidates[0].support.contains(&at));
            let hold = Hold { ready, was_replaced, had_effect: false, since, bans: vec![], limits };
            return Ok((until.ms_since(since) >= RACE_MS).then_some(hold));
        }
    }
    Ok(None)
}
