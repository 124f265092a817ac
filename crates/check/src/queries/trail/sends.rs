//! A send has the net effect of all changes in its tick, and names only the last as its trigger.

use inquest_log::{Key, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Event};
use itertools::Itertools;

use super::history;
use super::what_if::{Swap, changed, tuple_in, tuple_of};
use crate::View;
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
    // A block ends with a flush.
    let from = view.log.block_at(send.position)?.positions.start.max(view.floor).min(send.position);
    let from =
        view.log.last_change(tuple.key(), send.position, from)?.map_or(from, |it| it.position);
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
    let whole = program.pattern_of(tuple).zip(tuple_in(&named));
    let Some(part) = whole.and_then(|(whole, named)| program.part_read(&whole, named)) else {
        return Ok(None);
    };
    let Some(event) = named.entry.event() else { return Ok(None) };
    let before = superseded(view, *trigger, event)?;
    let is_idle = match before {
        Some(before) => part.matches(&before),
        None => *present && !support.contains(trigger),
    };
    if !is_idle {
        return Ok(None);
    }
    Ok(changes_sent(view, send)?.into_iter().map(|(_, position)| position).max())
}
