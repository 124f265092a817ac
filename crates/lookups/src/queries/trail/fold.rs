//! Skipping the hunt for a way out.
//!
//! When a value loses its support, a node falls back on one rival after another, each of which
//! may be dead already. The news that began this is the cause; the rest only follows from it.

use inquest_log::{Read, Record};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Derivation, Event, Program, RuleId, Support, Tuple};
use inquest_sealed::view::message_in;
use inquest_sealed::{Scope, View};

use super::what_if::{held, tuple_of};
use super::{Span, record_of};

/// A key that held still for this long had settled, so what came next has a cause of its own.
pub const PAUSE_MS: u64 = 1_000;
/// Fewer changes than this are cheap to follow, and may well have different causes.
const MIN_FOLDED: usize = 3;
/// With so many changes, the last one's trail is long although each node folds its own.
pub(super) const LONG_HUNT: u64 = 8;
/// A longer hunt takes several folds.
const MAX_FOLDED: usize = 1024;

#[derive(Debug)]
pub struct Fold {
    /// The change that ended the key's best value since it last held still.
    pub first: Position,
    /// Over which the key's records must be true.
    pub span: Span,
    /// The changes after that one, latest first, from the one whose trigger is skipped.
    pub skipped: Vec<Position>,
}

/// A record whose supports may be a dead path, which `why` then leaves out.
#[derive(Clone, Copy, Debug)]
pub struct Foldable {
    pub is_send: bool,
    /// Whether its key has the same value at the end of the window. None if that is not sealed.
    pub has_lasted: Option<bool>,
}

impl Fold {
    /// None unless a message made the record fall back, and it was not the first to do so.
    pub(super) fn read(view: &View, scope: &Scope, record: &Record) -> Read<Option<Self>> {
        if !fell_back(view, record)? || !is_from_a_message(view, record)? {
            return Ok(None);
        }
        Ok(Self::since_best(view, scope, record, None)?.filter(|it| it.skipped.len() >= MIN_FOLDED))
    }

    /// The fold of a burst's `last` change across its pauses, if that ends a long hunt under a loop.
    pub(super) fn of_hunt(
        view: &View,
        scope: &Scope,
        first: Position,
        last: Position,
    ) -> Read<Option<Self>> {
        if !is_from_a_message(view, &view.log.record(last)?)? {
            return Ok(None);
        }
        let fold = Self::of_decline(view, scope, first, last)?;
        Ok(fold.filter(|it| it.skipped.len() as u64 >= LONG_HUNT))
    }

    /// The same for any changes under a loop that leave a worse value than the best.
    pub(super) fn of_decline(
        view: &View,
        scope: &Scope,
        first: Position,
        last: Position,
    ) -> Read<Option<Self>> {
        let (record, program) = (view.log.record(last)?, view.program_at(last)?);
        let selects = |it: &&Event| program.table(it.tuple.table()).is_some_and(|it| it.selects());
        let Some(event) = record.entry.event().filter(selects) else { return Ok(None) };
        if !program.is_recursive(event.tuple.table()) {
            return Ok(None);
        }
        let fold = Self::since_best(view, scope, &record, Some(first))?;
        let Some(fold) = fold.filter(|it| !it.skipped.is_empty()) else { return Ok(None) };
        let best = held(view, event.tuple.key(), fold.first)?;
        let is_worse = |best| !event.present || is_better(program, best, &event.tuple);
        Ok(tuple_of(&best).is_some_and(is_worse).then_some(fold))
    }

    /// It goes back to the `earliest` change, if that is given, and otherwise to a pause or a flap.
    fn since_best(
        view: &View,
        scope: &Scope,
        record: &Record,
        earliest: Option<Position>,
    ) -> Read<Option<Self>> {
        let program = view.program_at(record.position)?;
        let (mut later, mut skipped) = (record.clone(), Vec::new());
        let mut best: Option<(Tuple, Position, Time, usize)> = None;
        while let Some(earlier) = previous(view, &later)? {
            let held = earlier.entry.event().filter(|event| event.present);
            // A key that flaps comes back to its best value, and what led there is another story.
            if earliest.is_none()
                && held.zip(best.as_ref()).is_some_and(|(held, (best, ..))| held.tuple == *best)
            {
                break;
            } else if let Some(held) = held
                && best.as_ref().is_none_or(|(best, ..)| is_better(program, &held.tuple, best))
            {
                best = Some((held.tuple.clone(), later.position, later.time, skipped.len()));
            }
            let had_settled = match earliest {
                Some(earliest) => later.position <= earliest,
                None => later.time.ms_since(earlier.time) >= PAUSE_MS,
            };
            if had_settled || earlier.position < view.floor || skipped.len() == MAX_FOLDED {
                break;
            }
            skipped.push(std::mem::replace(&mut later, earlier).position);
        }
        Ok(best.and_then(|(best, first, from, count)| {
            skipped.truncate(count);
            let keys = program.pattern_of_key(best.key())?;
            Some(Self { first, span: Span::quiet_before(keys, from, record.time, scope), skipped })
        }))
    }
}

impl Foldable {
    /// None unless the record is a send or a fallback, under a loop.
    pub(in crate::queries) fn read(
        view: &View,
        scope: &Scope,
        record: &Record,
    ) -> Read<Option<Self>> {
        let Some(Event { tuple, present: true, cause: Cause::Rule { .. } }) = record.entry.event()
        else {
            return Ok(None);
        };
        let is_send = tuple.is_outgoing();
        if !view.program_at(record.position)?.is_recursive(tuple.table())
            || !(is_send || fell_back(view, record)?)
        {
            return Ok(None);
        }
        let mut has_lasted = None;
        if scope.to <= view.head.body.closed {
            let last = held(view, tuple.key(), view.position_after(scope.to)?)?;
            has_lasted = Some(tuple_of(&last) == Some(tuple));
        }
        Ok(Some(Self { is_send, has_lasted }))
    }
}

fn is_from_a_message(view: &View, record: &Record) -> Read<bool> {
    Ok(message_in(&view.log.record(record.step)?).is_some())
}

/// Whether a record's trigger only took a rival away, and left a worse value or none.
fn fell_back(view: &View, record: &Record) -> Read<bool> {
    let Some(event) = record.entry.event() else { return Ok(false) };
    let Cause::Rule { trigger, support, replaces: Some(_), .. } = &event.cause else {
        return Ok(false);
    };
    let program = view.program_at(record.position)?;
    let table = program.table(event.tuple.table());
    if !table.is_some_and(|table| table.selects()) || support.contains(trigger) {
        return Ok(false);
    }
    let old = previous(view, record)?;
    let old = old.as_ref().and_then(|old| old.entry.event());
    Ok(old.is_some_and(|old| !event.present || is_better(program, &old.tuple, &event.tuple)))
}

/// The key's record before this one. After an absence, only if that was shorter than a pause.
fn previous(view: &View, record: &Record) -> Read<Option<Record>> {
    let Some(event) = record.entry.event() else { return Ok(None) };
    let (key, position) = (event.tuple.key(), record.position);
    let earlier = match event.cause {
        Cause::Rule { replaces: Some(earlier), .. } => Some(earlier).filter(|&at| at < position),
        _ => {
            let since =
                view.search_start(record.time.minus_ms(PAUSE_MS), record.time)?.max(view.floor);
            view.log.last_change(key, position, since.min(position))?.map(|last| last.position)
        }
    };
    Ok(earlier.map(|earlier| record_of(view, key, earlier)).transpose()?.flatten())
}

pub fn is_better(program: &Program, one: &Tuple, other: &Tuple) -> bool {
    let bare = |tuple: &Tuple| Derivation {
        tuple: tuple.clone(),
        rule: RuleId(0),
        support: Support::new(),
    };
    program.outranks(&bare(one), &bare(other))
}
