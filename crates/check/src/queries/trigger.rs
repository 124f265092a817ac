//! Whether a trigger really set a change off.
//!
//! A liar can sit on a change until something else happens that bears on the same key, and blame
//! that. Running the rules before every step as well would double the cost of a question, so it is
//! done only where the trigger does not account for the change.

use inquest_log::{Key, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Derivation, Event, Support};

use super::first_that_holds;
use crate::{Claim, View};

/// The claim that a derived record was due before its step. `candidates` are for its key, best first.
pub(super) fn overdue(
    view: &View,
    record: &Record,
    candidates: &[Derivation],
) -> Read<Option<Claim>> {
    let Some(event) = record.entry.event().filter(|event| !event.tuple.is_outgoing()) else {
        return Ok(None);
    };
    if is_accounted_for(view, record, event, candidates)? {
        return Ok(None);
    }
    let key = Key::from_slice(event.tuple.key());
    first_that_holds(view, [Claim::Inconsistent { key, before: record.step }])
}

/// Whether an upgrade stands where a correct node logs one: first in the first block of a version.
pub(super) fn is_upgrade(view: &View, position: Position, version: u32) -> Read<bool> {
    let block = view.log.block_at(position)?;
    Ok((block.positions.start, block.roster_version) == (position, version)
        && (block.number == 0 || view.log.block(block.number - 1)?.roster_version != version))
}

fn is_accounted_for(
    view: &View,
    record: &Record,
    event: &Event,
    candidates: &[Derivation],
) -> Read<bool> {
    let Cause::Rule { trigger, replaces, .. } = event.cause else { return Ok(true) };
    let (program, _) = view.rules_at(record.position)?;
    let change = view.cause(trigger)?;
    let Some(change) = change.entry.event() else { return Ok(false) };
    let was_there = |new: &&Derivation| new.support.iter().all(|&cause| cause < record.step);
    let not_new = candidates.first().filter(was_there);
    let replaced = replaces.map(|position| view.cause(position)).transpose()?;
    let Some(replaced) = replaced.as_ref().and_then(|replaced| replaced.entry.event()) else {
        return Ok(not_new.is_none());
    };
    let Cause::Rule { rule, support, .. } = replaced.cause.clone() else { return Ok(false) };
    let old = Derivation { tuple: replaced.tuple.clone(), rule, support };
    if not_new.is_some_and(|new| program.outranks(new, &old)) {
        return Ok(false);
    }
    // The old one is either outranked only now, or the trigger must be able to have ended it.
    let cause = Cause::Rule { rule, trigger, support: Support::new(), replaces };
    let ending = Event { tuple: event.tuple.key_only(), present: false, cause };
    let cited = |position| Some(if position == trigger { change } else { replaced });
    Ok(candidates.contains(&old) || program.follows(view.node(), &ending, cited).is_ok())
}
