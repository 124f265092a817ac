//! What needed a change without citing it. A record cites only the tuples that gave it, and not the block
//! that was gone by then, or the backup that would have taken over.

use std::ops::Range;

use inquest_log::{Read, Record};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Event, Kind, Pattern, Program};
use inquest_sealed::View;
use inquest_sealed::cap::{Cap, Limits};
use inquest_sealed::history::all_versions;
use itertools::Itertools;

use super::programs_in;
use crate::queries::changes::{changed, first_version};
use crate::queries::trail::{would_allow, would_come};

const TRIED: Cap = Cap::new(
    4_096,
    "of the later changes that may have needed an effect, only the first {} were tried",
);

/// The choices that would not have been allowed without an event, and the changes that would have ended in
/// another value.
type Needing = (Vec<Position>, Vec<(Position, Time)>);

/// `span` begins just after the event, whose key is `own`.
pub(super) fn needing(
    view: &View,
    own: &Pattern,
    event: &Event,
    span: Range<Position>,
    limits: &mut Limits,
) -> Read<Needing> {
    let (position, programs) = (span.start - 1, programs_in(view, span.start - 1..span.end)?);
    let readers = |has_old: bool| {
        let of = |program: &&Program| {
            let mut all = program.affected(view.node(), event);
            all.retain(|keys| may_need(program, keys, event, has_old));
            all
        };
        programs.iter().flat_map(of).unique().collect_vec()
    };
    if readers(true).is_empty() {
        return Ok(Needing::default());
    }
    let old = view.standing(event.tuple.key(), position)?;
    let readers = readers(old.is_some());
    if readers.is_empty() {
        return Ok(Needing::default());
    }
    let next = first_version(view, own, span.clone(), |version| {
        let change = changed(view, &view.log.record(version.position)?)?;
        Ok(change.filter(|it| it.is_real()).map(|it| it.position))
    })?;
    let mut later = Vec::new();
    for keys in readers {
        let versions = all_versions(view, &keys, span.start..next.unwrap_or(span.end))?;
        later.extend(versions.iter().map(|it| it.position));
    }
    let (mut choices, mut changes, mut tried) = (Vec::new(), Vec::new(), 0);
    for at in later.into_iter().sorted().dedup() {
        let record = view.log.record(at)?;
        match (record.entry.event(), &old) {
            (Some(Event { cause: Cause::Choice { .. }, present: true, .. }), Some(old)) => {
                choices.extend((!would_allow(view, &record, old)?).then_some(at));
            }
            _ if is_unlinked_change(view, &record, position)? => {
                tried += 1;
                if !TRIED.is_exceeded_by(tried, view.cluster, limits)
                    && !would_come(view, &record, event.tuple.key(), old.as_ref())?
                {
                    changes.push((at, record.time));
                }
            }
            _ => {}
        }
    }
    Ok((choices, changes))
}

/// Routes and jobs have no trials that could settle it. A first value matters uncited only as a block.
fn may_need(program: &Program, keys: &Pattern, event: &Event, has_old: bool) -> bool {
    let may_hinder = program.may_hinder(keys, &event.tuple);
    match program.table(keys.table()).map(|it| it.kind) {
        Some(Kind::Choice) => has_old && may_hinder,
        _ => program.needs_trials(keys.table()) && (has_old || may_hinder),
    }
}

/// Whether a rule changed a key's value in a later step than the record at `earlier`, and did not cite that.
fn is_unlinked_change(view: &View, record: &Record, earlier: Position) -> Read<bool> {
    let cause = record.entry.event().map(|it| &it.cause);
    let Some(Cause::Rule { trigger, support, .. }) = cause else { return Ok(false) };
    Ok(record.step > earlier
        && *trigger != earlier
        && !support.contains(&earlier)
        && changed(view, record)?.is_some_and(|it| it.is_real()))
}
