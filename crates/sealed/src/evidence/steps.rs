//! Claims about one record and the records that it cites. They need no index.

use inquest_log::{Absence, BlockInfo, Entry, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Event};
use itertools::Itertools;

use super::fault::{Finding, Found};
use super::words::Words;
use crate::View;

/// How many of a false step's causes its fault spells out.
const MAX_CAUSES_SHOWN: usize = 4;

pub(super) fn misdated(view: &View, position: Position) -> Found {
    let words = Words::new(view.cluster);
    let record = view.log.record(position)?;
    let block = view.log.block_at(position)?;
    let start = Absence::of(&record).map_or(record.time, |it| it.since.min(record.time));
    let conflict = if (record.time <= block.opened || start < block.opened) && block.number > 0 {
        format!("before it, the node had closed all time up to {}", block.opened)
    } else if record.time > block.closed {
        format!("its block closed earlier, at {}", block.closed)
    } else if position == block.positions.start {
        return Ok(None);
    } else {
        let previous = view.log.placed(position - 1)?;
        if start >= previous.time && (record.time == previous.time || record.entry.opens_step()) {
            return Ok(None);
        }
        format!("before it, {}", words.record(&view.log.record(position - 1)?))
    };
    let deed = format!("gave a false date to a record that {}", words.deed(&record.entry));
    Ok(Some(Finding::lie(deed, [words.record(&record), conflict]).disproving(position)))
}

pub(super) fn does_not_follow(view: &View, position: Position) -> Found {
    let record = view.log.record(position)?;
    let Some(event) = record.entry.event() else { return Ok(None) };
    let cited = cited_by(event);
    let mut causes = Vec::with_capacity(cited.len());
    let mut is_groundless = false;
    let flaw = if cited.last().is_some_and(|&last| last >= position) {
        "it cites a record that does not come before it".to_owned()
    } else {
        for &cause in &cited {
            causes.push(view.cause(cause)?);
        }
        let cause = |position| cited.binary_search(&position).ok().map(|index| &causes[index]);
        let (program, _) = view.rules_at(position)?;
        if program.is_kept_choice(event) {
            let BlockInfo { roster_version, origin, .. } = view.log.block_at(position)?;
            if view.cluster.rosters().lets_keep_choices(view.node(), roster_version, origin > 0) {
                return Ok(None);
            }
        }
        let follows = |event| program.follows(view.node(), event, |at| cause(at)?.entry.event());
        // That it had no such tuple says more than that it names the wrong trigger for it.
        let untriggered = without_trigger(event);
        let lack = untriggered.as_ref().and_then(|event| follows(event).err());
        is_groundless = lack.is_some();
        match (misplaced(view, &record, event, cause)?, follows(event)) {
            (_, Err(misstep)) if is_groundless => lack.unwrap_or(misstep).to_string(),
            (Some(flaw), _) => flaw.to_owned(),
            (None, Err(misstep)) => misstep.to_string(),
            (None, Ok(())) => return Ok(None),
        }
    };
    let words = Words::at(view, position)?;
    let shown = causes.iter().take(MAX_CAUSES_SHOWN);
    let mut statements = vec![words.record(&record)];
    statements.extend(shown.map(|cause| words.citation(cause)));
    statements.push(format!("the rules do not allow this: {flaw}"));
    let mistake = match is_groundless {
        true => grounds(words, event, &causes),
        false => "and gave a false account of what set that off".to_owned(),
    };
    let deed = format!("{}, {mistake}", words.assertion(&record.entry));
    Ok(Some(Finding::lie(deed, statements).disproving(position)))
}

/// The same tuple on the same support, with a trigger that is no record.
fn without_trigger(event: &Event) -> Option<Event> {
    let mut event = event.present.then(|| event.clone())?;
    if let Cause::Rule { trigger, replaces, .. } = &mut event.cause {
        (*trigger, *replaces) = (Position::MAX, None);
    }
    Some(event)
}

/// What an event claims to rest on, which is not enough for it.
fn grounds(words: Words, event: &Event, causes: &[Record]) -> String {
    let support = match &event.cause {
        Cause::Rule { support, .. } | Cause::Choice { support, .. } => &support[..],
        _ => &[],
    };
    let cited = causes.iter().filter(|cause| support.contains(&cause.position));
    let held = cited.filter_map(|cause| cause.entry.event()).filter(|cause| cause.present);
    match held.take(MAX_CAUSES_SHOWN).map(|cause| words.sentence(&cause.tuple)).join(" and ") {
        nothing if nothing.is_empty() => "but showed nothing that gives it".to_owned(),
        held => format!("but what it showed does not give that: {held}"),
    }
}

pub(super) fn stale_trigger(view: &View, position: Position, flush: Position) -> Found {
    let record = view.log.record(position)?;
    let Some(Event { cause: Cause::Rule { trigger, .. }, tuple, .. }) = record.entry.event() else {
        return Ok(None);
    };
    if !tuple.is_outgoing() || flush <= *trigger || flush >= record.step {
        return Ok(None);
    }
    let earlier = view.log.record(flush)?;
    let words = Words::at(view, position)?;
    Ok((earlier.entry == Entry::Flush).then(|| {
        let statements = [
            format!("{}, set off by record {trigger}", words.record(&record)),
            format!("in between, {}, which sends all that is pending", words.record(&earlier)),
        ];
        let deed =
            format!("{}, and blames a change from an earlier tick", words.assertion(&record.entry));
        Finding::lie(deed, statements).disproving(position)
    }))
}

/// Every position that an event names, ascending and without repeats.
fn cited_by(event: &Event) -> Vec<Position> {
    let mut cited = match &event.cause {
        Cause::Input | Cause::Receive { .. } => Vec::new(),
        Cause::Choice { support, .. } => support.to_vec(),
        Cause::Reset { reset } => vec![*reset],
        Cause::Rule { trigger, support, replaces, .. } => {
            support.iter().chain(replaces).chain([trigger]).copied().collect()
        }
    };
    cited.sort_unstable();
    cited.dedup();
    cited
}

/// What is wrong with the event's place among the steps, which the rules alone cannot see.
fn misplaced<'a>(
    view: &View,
    record: &Record,
    event: &Event,
    cause: impl Fn(Position) -> Option<&'a Record>,
) -> Read<Option<&'static str>> {
    let entry = |position| cause(position).map(|cause| &cause.entry);
    let peer = event.tuple.peer();
    Ok(match event.cause {
        Cause::Input | Cause::Choice { .. } | Cause::Receive { .. } => None,
        Cause::Reset { reset } => match entry(reset) {
            Some(Entry::Reset { peer: ended, .. }) if *ended == peer && reset == record.step => {
                None
            }
            _ => Some("its step is not a reset of that peer's session"),
        },
        Cause::Rule { trigger, .. }
            if let Some(&Entry::Upgrade { roster_version }) = entry(trigger)
                && !is_upgrade(view, trigger, roster_version)? =>
        {
            Some("it blames a change of the rules, and there was none")
        }
        Cause::Rule { trigger, .. } if event.tuple.is_outgoing() => match entry(trigger) {
            _ if view.log.record(record.step)?.entry != Entry::Flush => {
                Some("a message is sent only at the end of a tick")
            }
            _ if trigger < view.log.block_at(record.position)?.positions.start => {
                Some("its trigger lies in an earlier block")
            }
            Some(Entry::Event { .. } | Entry::Upgrade { .. }) if trigger < record.step => None,
            Some(Entry::Open { peer: opened }) if *opened == peer => None,
            _ => Some("its trigger cannot set off a message"),
        },
        Cause::Rule { trigger, .. } => match entry(trigger) {
            _ if trigger < record.step => Some("its trigger lies in an earlier step"),
            Some(Entry::Event { .. } | Entry::Upgrade { .. }) => None,
            _ => Some("its trigger cannot set off a rule"),
        },
    })
}

pub(super) fn downgraded(view: &View, number: u64) -> Found {
    let block = view.log.block(number)?;
    let (start, version) = (block.positions.start, block.roster_version);
    // A node that has lost its log starts again under whichever roster it has.
    let is_first =
        number == 0 || (block.origin == start && view.log.record(start)?.entry == Entry::Lost);
    if is_first {
        return Ok(None);
    }
    let earlier = view.log.block(number - 1)?.roster_version;
    Ok((earlier > version).then(|| {
        let statements = [
            format!("its block {} is under roster version {earlier}", number - 1),
            format!("its block {number} is under roster version {version}"),
        ];
        Finding::lie(format!("went back to the rules of roster version {version}"), statements)
    }))
}

/// Whether an upgrade stands where a correct node logs one: first in the first block of a version.
pub fn is_upgrade(view: &View, position: Position, version: u32) -> Read<bool> {
    let block = view.log.block_at(position)?;
    Ok((block.positions.start, block.roster_version) == (position, version)
        && (block.number == 0 || view.log.block(block.number - 1)?.roster_version != version))
}
