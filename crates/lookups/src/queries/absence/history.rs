//! What stood before: the earlier values of a key, and the inputs that were taken back.

use std::collections::BTreeMap;

use inquest_log::{Entry, Reach, Read, Record, Unread, Version};
use inquest_roster::{Position, Time};
use inquest_rules::{Derivation, Pattern, Tuple};
use inquest_sealed::history::{MAX_VERSIONS, SNAPSHOTS_FOR_ONE, belongs, under_prefix};
use inquest_sealed::view::gallop;
use inquest_sealed::{Scope, View};

use super::outset::matching;
use super::ways::derivation_of;
use crate::queries::PAUSE_MS;
use crate::queries::changes::unsearched;

/// How many changes of one key are read.
const MAX_CHANGES: usize = 4096;
/// How many are read where all of their values are wanted.
const RECENT: usize = 64;
/// So long without a value ends a spell, and a value that lasted so long was no dead path.
const STEADY_MS: u64 = 15_000;
const SETTLED_MS: u64 = 60_000;

pub(super) type Row = (Position, Tuple);

/// Searches back from the end of a window: all of that, and a number of snapshots before it.
#[derive(Clone)]
pub(super) struct History<'a> {
    view: &'a View<'a>,
    scope: &'a Scope,
    end: Position,
    /// The latest time at which a search stopped short of the lookback.
    pub unsearched: Option<Time>,
}

impl<'a> History<'a> {
    pub fn new(view: &'a View<'a>, scope: &'a Scope, end: Position) -> Self {
        Self { view, scope, end, unsearched: None }
    }

    /// The last change to any of some keys.
    pub fn last(&mut self, keys: &Pattern, snapshots: usize) -> Read<Option<Version>> {
        // Where a column is open in the middle of the key, the index also gives other keys.
        for limit in [1, MAX_VERSIONS] {
            let found = self.newest(
                keys,
                self.end,
                limit,
                Reach { only_last: true, snapshots, ..Reach::ALL },
            )?;
            let is_all = found.len() < limit;
            let last = found.into_iter().rfind(|change| belongs(keys, change));
            if last.is_some() || is_all {
                return last.map(|it| self.without_repeats(it)).transpose();
            }
        }
        Err(Unread::TooLarge)
    }

    /// The first thing that `visit` makes of the changes to one key or address, newest first.
    pub fn find<T>(
        &mut self,
        keys: &Pattern,
        mut visit: impl FnMut(&Version) -> Read<Option<T>>,
    ) -> Read<Option<T>> {
        let (mut until, reach) = (self.end, Reach { snapshots: SNAPSHOTS_FOR_ONE, ..Reach::ALL });
        for limit in [1, 16, 256, MAX_CHANGES] {
            let unsearched = self.unsearched;
            let changes = self.newest(keys, until, limit, reach)?;
            for change in changes.iter().rev() {
                if let Some(result) = visit(change)? {
                    self.unsearched = unsearched;
                    return Ok(Some(result));
                }
                until = change.position;
            }
            if changes.len() < limit {
                return Ok(None);
            }
        }
        self.unsearched = self.unsearched.max(Some(self.view.log.record(until)?.time));
        Ok(None)
    }

    /// The last record that matched a pattern with a whole key, and the change that ended it. If that
    /// lasted only a moment, as while a node tries dead paths, also the last one that lasted longer.
    /// One that `stood` at a given time takes their place, and saves the search.
    pub fn last_matches(
        &mut self,
        pattern: &Pattern,
        stood: Option<Time>,
    ) -> Read<Vec<(Record, Position)>> {
        let (view, mut found) = (self.view, Vec::new());
        let matches = |it: &Record| row_of(it).is_some_and(|(_, tuple)| pattern.matches(&tuple));
        if let Some(record) = stood.map(|time| self.match_at(pattern, time)).transpose()?.flatten()
        {
            return Ok(vec![(record.clone(), record.position)]);
        }
        self.find(pattern, |change| {
            let Some(record) = replaced_by(view, change)?.filter(matches) else { return Ok(None) };
            let has_lasted = view.cause(change.position)?.time.ms_since(record.time) >= PAUSE_MS;
            found.extend((has_lasted || found.is_empty()).then_some((record, change.position)));
            Ok(has_lasted.then_some(()))
        })?;
        Ok(found)
    }

    pub fn match_at(&self, pattern: &Pattern, time: Time) -> Read<Option<Record>> {
        if time <= self.scope.cutoff()
            || time > self.scope.to
            || self.view.log.loss_before(self.scope.to)?.is_some()
        {
            return Ok(None);
        }
        let found = matching(self.view, pattern, self.view.position_after(time)?)?;
        found.map(|it| self.view.cause(it)).transpose()
    }

    /// The value that a key had before its node began to try dead paths. Those only get worse, but one can
    /// last a while behind a link that stalls.
    pub fn steadiest(&mut self, key: &Pattern) -> Read<Option<Record>> {
        let (view, mut best, mut came) = (self.view, None::<(_, Derivation, _)>, None::<Time>);
        self.find(key, |change| {
            let time = view.cause(change.position)?.time;
            if came
                .replace(time)
                .is_some_and(|came| !change.live && came.ms_since(time) >= STEADY_MS)
            {
                return Ok(Some(()));
            }
            let before = replaced_by(view, change)?;
            let Some((value, before)) = before.as_ref().and_then(derivation_of).zip(before) else {
                return Ok(None);
            };
            let ms = time.ms_since(before.time);
            match &best {
                Some((true, ..)) if ms < PAUSE_MS => {}
                Some((true, Derivation { tuple, .. }, _)) if *tuple == value.tuple => {
                    return Ok(Some(()));
                }
                Some((true, later, _))
                    if view.program_at(change.position)?.outranks(later, &value) => {}
                _ => best = Some((ms >= PAUSE_MS, value, before)),
            }
            Ok((ms >= SETTLED_MS).then_some(()))
        })?;
        Ok(best.map(|it| it.2))
    }

    /// The retractions of inputs that match and have not been given again.
    pub fn retractions(&mut self, inputs: &Pattern, snapshots: usize) -> Read<Vec<Version>> {
        let reach = Reach { only_last: true, snapshots, ..Reach::ALL };
        let changes = self.newest(inputs, self.end, MAX_VERSIONS, reach)?;
        if changes.len() >= MAX_VERSIONS {
            return Err(Unread::TooLarge);
        }
        let last: BTreeMap<_, _> = changes.iter().map(|change| (&change.key, change)).collect();
        let gone = last.into_values().filter(|it| !it.live && belongs(inputs, it));
        gone.map(|it| self.without_repeats(it.clone())).collect()
    }

    /// The last value of each belief that some keys depend on, and that has ended since a time.
    pub fn ended_offers(&self, keys: &Pattern, since: Time) -> Read<Vec<Tuple>> {
        let (view, mut offers) = (self.view, Vec::new());
        let start = view.block_by_time(since)?.start.max(view.floor).min(self.end);
        let reach = Reach { only_last: true, snapshots: SNAPSHOTS_FOR_ONE, ..Reach::ALL };
        let sources = view.program_at_time(self.scope.to)?.sources(view.node(), keys);
        for beliefs in sources.iter().filter(|it| it.is_message()) {
            let changes =
                under_prefix(view, beliefs, start..self.end, MAX_VERSIONS, reach)?.versions;
            if changes.len() >= MAX_VERSIONS {
                return Err(Unread::TooLarge);
            }
            let last: BTreeMap<_, _> = changes.iter().map(|change| (&change.key, change)).collect();
            for end in last.into_values().filter(|it| !it.live && belongs(beliefs, it)) {
                offers.extend(replaced_by(view, end)?.as_ref().and_then(row_of).map(|it| it.1));
            }
        }
        Ok(offers)
    }

    /// If a change takes away what was not there, the one that did take it away.
    fn without_repeats(&self, change: Version) -> Read<Version> {
        let (log, floor) = (&self.view.log, self.view.floor);
        if change.live || log.version(&change.key, change.position)?.is_some() {
            return Ok(change);
        }
        let reach = Reach { whole_key: true, snapshots: SNAPSHOTS_FOR_ONE, ..Reach::ALL };
        let earlier =
            log.changes_within(&change.key, floor..change.position, MAX_CHANGES, reach)?;
        let repeats = earlier.versions.into_iter().rev().take_while(|it| !it.live);
        Ok(repeats.last().unwrap_or(change))
    }

    /// The last changes to some keys, oldest first.
    pub fn recent(&mut self, keys: &Pattern, snapshots: usize) -> Read<Vec<Version>> {
        self.newest(keys, self.end, RECENT, Reach { snapshots, ..Reach::ALL })
    }

    /// The newest changes under a prefix before `end`, oldest first.
    fn newest(
        &mut self,
        keys: &Pattern,
        end: Position,
        limit: usize,
        reach: Reach,
    ) -> Read<Vec<Version>> {
        let view = self.view;
        let start = match self.scope.is_instant() {
            true => end,
            false => view.block_by_time(self.scope.from)?.start.max(view.floor).min(end),
        };
        let whole = Reach { snapshots: Reach::ALL.snapshots, ..reach };
        let within = under_prefix(view, keys, start..end, limit, whole)?.versions;
        if within.len() >= limit {
            return Ok(within);
        }
        let before = under_prefix(view, keys, view.floor..start, limit - within.len(), reach)?;
        self.unsearched = self.unsearched.max(unsearched(view, before.cut_at)?);
        Ok([before.versions, within].concat())
    }
}

pub(super) fn upgrade_to(view: &View, scope: &Scope, version: u32) -> Read<Option<Position>> {
    let end = view.position_after(scope.to)?;
    let Some(last) = end.checked_sub(1).filter(|&last| last >= view.floor) else { return Ok(None) };
    let start = view.floor.max(view.log.block_at(last)?.origin);
    let is_under = |back| Ok(view.log.block_at(last - back)?.roster_version >= version);
    let first = end - gallop(end.saturating_sub(start), is_under)?;
    let entry = view.log.record(first)?.entry;
    Ok(matches!(entry, Entry::Upgrade { roster_version } if roster_version >= version)
        .then_some(first))
}

/// The record that stood under a key just before a change to it.
pub(super) fn replaced_by(view: &View, change: &Version) -> Read<Option<Record>> {
    let before = view.log.version(&change.key, change.position)?;
    before.map(|before| view.cause(before.position)).transpose()
}

pub(super) fn row_of(record: &Record) -> Option<Row> {
    let event = record.entry.event().filter(|event| event.present)?;
    Some((record.position, event.tuple.clone()))
}
