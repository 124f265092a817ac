//! Claims that the runs and snapshots of a log disagree with its records.

use inquest_log::notes::Misnoted;
use inquest_log::{Entry, Read, Record, Version};
use inquest_roster::Position;

use super::fault::{Finding, Found};
use super::words::{self, Words};
use crate::View;
use crate::view::gallop;

pub(super) fn malformed(flaw: &str) -> Finding {
    let statements = ["its signed head commits to these pages".into(), format!("in them, {flaw}")];
    Finding::lie("signed a log that is not well formed", statements)
}

pub(super) fn unindexed(view: &View, position: Position, before: Position) -> Found {
    if position >= before {
        return Ok(None);
    }
    let record = view.log.record(position)?;
    let Some((key, live)) = record.entry.key() else { return Ok(None) };
    if lost_since(view, position, before)? {
        return Ok(None);
    }
    let own = Version { key: key.clone(), position, live };
    let look_up = |before| {
        let last = view.log.last_change(&key, before, position)?;
        let found = view.log.version(&key, before)?;
        let agrees = last.as_ref().is_some_and(|last| last.position > position || *last == own)
            && found == last.filter(|last| last.live)
            && view.log.last_in(&key, position..position + 1)?.as_ref() == Some(&own)
            && view.log.last_in(&key, position..before)?.is_some();
        Read::Ok((agrees, found))
    };
    let (agrees, found) = look_up(before)?;
    let is_own = !agrees && !is_inherited(view, position, before, |then| Ok(!look_up(then)?.0))?;
    Ok(is_own.then(|| {
        let words = Words::new(view.cluster);
        let found = words::positions(found.map(|found| found.position).as_slice());
        let lookup = format!(
            "before position {before}, its index passes over that, and has {found} standing"
        );
        let deed = format!("committed to a state that hides a change to {}", words.key(&key));
        Finding::lie(deed, [words.record(&record), lookup])
    }))
}

pub(super) fn misindexed(view: &View, key: &[u8], before: Position) -> Found {
    let Some(last) = before.checked_sub(1) else { return Ok(None) };
    let start = view.log.block_at(last)?.positions.start;
    let change = view.log.last_in(key, start..before)?;
    if change.as_ref().is_some_and(|change| *change.key != *key) {
        return Ok(None);
    }
    let found = view.log.version(key, before)?;
    let conflict = match change {
        Some(change) => match false_entry(view, &change, before)? {
            None => unexplained(&found, &Some(change).filter(|change| change.live)),
            conflict => conflict,
        },
        None if start == 0 || lost_since(view, start - 1, before)? => unexplained(&found, &None),
        None => unexplained(&found, &view.log.version(key, start)?),
    };
    let conflict = match (conflict, &found) {
        (None, Some(found)) => false_entry(view, found, before)?,
        (conflict, _) => conflict,
    };
    Ok(conflict.map(|conflict| {
        let key = Words::new(view.cluster).key(key);
        let found = words::positions(found.map(|found| found.position).as_slice());
        let lookup = format!("before position {before}, its index has {found} standing for {key}");
        let deed = format!("committed to a state of {key} that its log does not give");
        Finding::lie(deed, [lookup, conflict])
    }))
}

fn unexplained(found: &Option<Version>, expected: &Option<Version>) -> Option<String> {
    (found != expected).then(|| {
        let expected = expected.as_ref().map(|version| version.position);
        format!(
            "the changes in that block leave {} standing",
            words::positions(expected.as_slice())
        )
    })
}

/// How an entry, or the snapshot's copy of its record, differs from the record.
fn false_entry(view: &View, entry: &Version, before: Position) -> Read<Option<String>> {
    let words = Words::new(view.cluster);
    if entry.position >= before {
        return Ok(Some(format!("record {} lies in the future", entry.position)));
    }
    let copy = view.log.standing(entry.position, before)?;
    if copy.entry.key() != Some((entry.key.clone(), entry.live)) {
        return Ok(Some(format!("in fact {}", words.record(&copy))));
    }
    let original = view.log.record(entry.position)?;
    let same = |one: &Record, other: &Record| {
        one.time == other.time
            && one.entry.event() == other.entry.event()
            && (one.entry.event().is_some() || one.entry == other.entry)
    };
    let was_so = |then| Ok(same(&view.log.standing(entry.position, then)?, &copy));
    let is_own = !same(&copy, &original) && !is_inherited(view, entry.position, before, was_so)?;
    Ok(is_own.then(|| {
        format!("in its snapshot, {}; in its log, {}", words.record(&copy), words.record(&original))
    }))
}

pub(super) fn misnoted(view: &View, block: u64, position: Position) -> Found {
    let Some(misnoted) = view.log.misnoted(block, position)? else { return Ok(None) };
    let end = view.log.block(block)?.positions.end;
    let record = match misnoted == Misnoted::Detached || position >= end {
        true => format!("its block {block} ends before position {end}"),
        false => Words::new(view.cluster).record(&view.log.standing(position, end)?),
    };
    let notes = match misnoted {
        Misnoted::Detached => "do not go on from those before".to_owned(),
        Misnoted::False => format!("list something else at position {position}"),
        Misnoted::Omitted => "leave that out".to_owned(),
    };
    let statements = [record, format!("its notes as of block {block} {notes}")];
    Ok(Some(Finding::lie("committed to notes that its log does not give", statements)))
}

pub(super) fn lost(view: &View, position: Position) -> Found {
    let Record { entry: Entry::Lost, time, .. } = view.log.record(position)? else {
        return Ok(None);
    };
    let statement =
        format!("its record {position} admits the loss, and starts from an empty state");
    Ok(Some(Finding::loss(format!("lost part or all of its log before {time}"), [statement])))
}

/// Whether the state started empty again after `position` and before `before`, which is later.
fn lost_since(view: &View, position: Position, before: Position) -> Read<bool> {
    let origin = view.log.block_at(before - 1)?.origin;
    Ok(origin > position && view.log.record(origin)?.entry == Entry::Lost)
}

/// Whether the node was readmitted between `position` and `before`, and the log `was_false` already where it
/// was taken over. The claim then holds there, against the machine that lied.
fn is_inherited(
    view: &View,
    position: Position,
    before: Position,
    was_false: impl Fn(Position) -> Read<bool>,
) -> Read<bool> {
    let (first, last) = (view.log.block_at(position)?, view.log.block_at(before - 1)?);
    let is_earlier =
        |version| view.cluster.rosters().readmits(view.node(), version, last.roster_version);
    if !is_earlier(first.roster_version) {
        return Ok(false);
    }
    let is_before = |offset| Ok(is_earlier(view.log.block(first.number + offset)?.roster_version));
    let taken_over = first.number + gallop(last.number - first.number, is_before)?;
    was_false(view.log.block(taken_over - 1)?.positions.end)
}
