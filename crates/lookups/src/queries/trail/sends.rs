//! A send has the net effect of all changes in its tick, and names only the last as its trigger.

use inquest_log::{Key, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Event, Tuple};
use inquest_sealed::View;
use itertools::Itertools;

use super::history;
use super::what_if::{Swap, WhatIf, changed, tuple_in, tuple_of};
use crate::queries::changes::superseded;

/// The records that made a send differ from the one before. Of each key whose change bears on it,
/// they are the one that ended its old value and the one that gave it the new.
pub(in crate::queries) fn changes_sent(view: &View, send: &Record) -> Read<Vec<(Key, Position)>> {
    let event = send.entry.event().filter(|event| event.tuple.is_outgoing());
    let Some(&Event { ref tuple, cause: Cause::Rule { replaces, .. }, .. }) = event else {
        return Ok(Vec::new());
    };
    let program = view.program_at(send.position)?;
    let old = replaces.filter(|&old| old < send.position).map(|old| view.cause(old)).transpose()?;
    let old = old.as_ref().and_then(tuple_in);
    let Some(keys) = program.pattern_of_key(tuple.key()).filter(|_| old != tuple_in(send)) else {
        return Ok(Vec::new());
    };
    let from = unsent_since(view, tuple, send.position)?;
    let wanted = old.and_then(|old| program.pattern_of(old));
    let swaps = changed(view, program, &keys, wanted.as_ref(), from, send.position)?;
    let mut found = Vec::new();
    for Swap { key, actual, other } in swaps.into_iter().flat_map(|(swaps, _)| swaps) {
        let Some(keys) = program.pattern_of_key(&key) else { continue };
        let records = history(view, &keys, from..send.position)?;
        let last_old = records.iter().rposition(|record| tuple_in(record) == tuple_of(&actual));
        let last_other = records.iter().rposition(|record| tuple_in(record) != tuple_of(&other));
        let next = |last: Option<usize>| records.get(last.map_or(0, |last| last + 1));
        let ends = [last_old, last_other].into_iter().filter_map(next).dedup();
        found.extend(ends.map(|record| (key.clone(), record.position)));
    }
    Ok(found)
}

/// What set a send off, if the trigger that it names changed nothing that it needs.
pub(in crate::queries) fn real_trigger(view: &View, send: &Record) -> Read<Option<Position>> {
    let Some(Event { tuple, cause: Cause::Rule { trigger, support, .. }, present }) =
        send.entry.event().filter(|event| event.tuple.is_outgoing())
    else {
        return Ok(None);
    };
    if !(view.floor..send.position).contains(trigger) {
        return Ok(None);
    }
    let (program, named) = (view.program_at(send.position)?, view.log.record(*trigger)?);
    let Some(event) = named.entry.event() else { return Ok(None) };
    let whole = program.pattern_of(tuple).zip(tuple_in(&named));
    let is_idle = match whole.and_then(|(whole, named)| program.part_read(&whole, named)) {
        None => false,
        Some(part) => match superseded(view, *trigger, event)? {
            Some(before) => part.matches(&before),
            None => *present && !support.contains(trigger),
        },
    };
    // A rule cites every member of a group, also one that came after there were enough.
    let keys = program.pattern_of_key(tuple.key());
    let Some(keys) = keys.filter(|_| is_idle || program.gathers(tuple, &event.tuple)) else {
        return Ok(None);
    };
    last_turn(unsent_since(view, tuple, send.position)?.min(*trigger), *trigger, |before| {
        let due = WhatIf::new(view, program, keys.clone(), before).winner([])?;
        Ok(due.as_ref().map(|it| &it.tuple) == tuple_in(send))
    })
}

/// From where the changes count that a send carries. A block ends with a flush.
fn unsent_since(view: &View, sent: &Tuple, send: Position) -> Read<Position> {
    let from = view.log.block_at(send)?.positions.start.max(view.floor).min(send);
    Ok(view.log.last_change(sent.key(), send, from)?.map_or(from, |it| it.position))
}

/// A record with which something came to hold, if it holds before `end` and not before `start`. The
/// search goes back in ever longer strides, so it can pass over a short spell.
fn last_turn(
    start: Position,
    end: Position,
    holds_before: impl Fn(Position) -> Read<bool>,
) -> Read<Option<Position>> {
    if !holds_before(end)? || holds_before(start)? {
        return Ok(None);
    }
    let (mut lacking, mut holding) = (start, end);
    while holding - lacking > 1 {
        let probe = holding - (end - holding + 1).min((holding - lacking) / 2);
        *(if holds_before(probe)? { &mut holding } else { &mut lacking }) = probe;
    }
    Ok(Some(lacking))
}
