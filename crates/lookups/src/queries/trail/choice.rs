//! What an application can have acted on when it made a choice, or took one back.
//!
//! A choice cites only the tuples that allow it. So it does not show what had forbidden it until
//! then, or what was wrong with the choice before it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use inquest_log::{Entry, Reach, Read, Record, Version};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Event, Kind, Pattern, Program, Slice, Tuple};
use inquest_sealed::View;
use inquest_sealed::cap::{Cap, Limits};
use inquest_sealed::history::{belongs, under_prefix};
use itertools::Itertools;

use super::what_if::{Swap, WhatIf, tuple_in};
use super::{QUIET_MS, Upgrades, record_of};
use crate::queries::changes::SNAPSHOTS_FOR_WHY;

/// How many of the latest changes one search looks at.
const MAX_CHANGES: usize = 256;
/// How often a search starts again with more keys.
const MAX_PASSES: usize = 4;
const RENEWALS: Cap =
    Cap::new(16_384, "what allowed a choice was followed back through only {} renewals");

#[derive(Debug, Default)]
pub struct Occasion {
    /// The change that met the last of its requirements.
    pub met: Option<Record>,
    /// The times since then in which the rules forbade it, latest first.
    pub bans: Vec<Ban>,
    /// What ended the grounds of the choice before it, or else what that choice had brought about.
    pub lapse: Option<Record>,
    pub limits: Limits,
}

#[derive(Debug)]
pub struct Ban {
    pub since: Time,
    pub lifted_by: Record,
}

struct Search<'a> {
    view: &'a View<'a>,
    program: &'a Program,
    limits: Limits,
    /// A choice counts as allowed while it is only in its own way.
    spares_itself: bool,
}

impl Occasion {
    pub(super) fn read(view: &View, position: Position) -> Read<Self> {
        let record = view.cause(position)?;
        let Some(Event { tuple, cause: Cause::Choice { support, .. }, present }) =
            record.entry.event().filter(|_| position >= view.floor)
        else {
            return Ok(Self::default());
        };
        let mut search = Search::at(view, position)?;
        let met = if *present { search.last_met(tuple, support, position)? } else { None };
        let bans = met
            .as_ref()
            .map(|met| search.bans(tuple, (met.position + 1, met.time), position))
            .transpose()?;
        let lapse = search.lapse(tuple.key(), met.as_ref(), position)?;
        let lapse = lapse.map(|lapse| or_its_reset(view, lapse)).transpose()?;
        Ok(Self { met, bans: bans.unwrap_or_default(), lapse, limits: search.limits })
    }

    /// The record since which the rules have allowed it.
    pub fn allowed_by(&self) -> Option<&Record> {
        self.bans.first().map(|ban| &ban.lifted_by).or(self.met.as_ref())
    }

    pub fn trigger(&self) -> Option<&Record> {
        self.allowed_by().into_iter().chain(&self.lapse).max_by_key(|record| record.position)
    }

    /// What else led to it: the lapse, and a requirement that was met just before a ban was lifted.
    pub fn beside_trigger(&self) -> impl Iterator<Item = &Record> {
        let is_news = |met: &&Record| {
            self.bans.first().is_some_and(|ban| ban.lifted_by.time.ms_since(met.time) < QUIET_MS)
        };
        let trigger = self.trigger().map(|it| it.position);
        let all = self.lapse.iter().chain(self.met.iter().filter(is_news));
        all.filter(move |it| Some(it.position) != trigger)
    }
}

/// The times since a position and its time in which the rules forbade the choice at a position, latest first.
pub(super) fn bans_since(
    view: &View,
    choice: &Tuple,
    since: (Position, Time),
    position: Position,
    limits: &mut Limits,
) -> Read<Vec<Ban>> {
    let mut search = Search::at(view, position)?;
    let bans = search.bans(choice, since, position)?;
    limits.append(&mut search.limits);
    Ok(bans)
}

/// The same since a time.
pub(super) fn bans_after(
    view: &View,
    position: Position,
    since: Time,
    limits: &mut Limits,
) -> Read<Vec<Ban>> {
    let choice = view.cause(position)?;
    let Some(tuple) = tuple_in(&choice) else { return Ok(Vec::new()) };
    let start = view.search_start(since.minus_ms(1).min(choice.time), choice.time)?;
    bans_since(view, tuple, (start, since), position, limits)
}

impl<'a> Search<'a> {
    fn at(view: &'a View<'a>, position: Position) -> Read<Self> {
        let program = view.program_at(position)?;
        Ok(Self { view, program, limits: Limits::new(), spares_itself: false })
    }

    fn note_cut(&mut self, is_cut: bool) {
        self.limits.extend(is_cut.then(|| {
            let node = self.view.cluster.roster().name(self.view.node());
            format!("only the latest changes were searched for what led {node} to choose")
        }));
    }

    /// That is the newest tuple that it cites, unless the rules allowed it before that came.
    fn last_met(
        &mut self,
        choice: &Tuple,
        cited: &[Position],
        end: Position,
    ) -> Read<Option<Record>> {
        let end =
            match self.newest_change(cited.iter().copied().filter(|&at| at < end).collect())? {
                Some(it) if it.step < self.view.floor || !self.allows(choice, it.step)?.0 => {
                    return Ok(Some(it));
                }
                newest => newest.map_or(end, |it| it.step),
            };
        Ok(self.turns(choice, 0..end, 1)?.pop())
    }

    /// The newest record that gave one of some tuples its value. Later ones only renewed their causes.
    fn newest_change(&mut self, mut cited: BTreeSet<Position>) -> Read<Option<Record>> {
        let mut count = 0;
        while let Some(position) = cited.pop_last() {
            let record = self.view.cause(position)?;
            count += 1;
            let tuple = tuple_in(&record).filter(|_| position >= self.view.floor);
            let earlier = tuple.map_or(Ok(None), |it| self.view.standing(it.key(), position));
            match earlier? {
                Some(earlier)
                    if tuple_in(&earlier) == tuple
                        && !RENEWALS.is_exceeded_by(count, self.view.cluster, &mut self.limits) =>
                {
                    cited.insert(earlier.position)
                }
                _ => return Ok(Some(record)),
            };
        }
        Ok(None)
    }

    fn bans(
        &mut self,
        choice: &Tuple,
        (start, since): (Position, Time),
        end: Position,
    ) -> Read<Vec<Ban>> {
        let turns = self.turns(choice, start..end, usize::MAX)?;
        let ban = |ends: &[Record]| Ban {
            since: ends.get(1).map_or(since, |it| it.time),
            lifted_by: ends[0].clone(),
        };
        Ok(turns.chunks(2).map(ban).collect())
    }

    /// A choice also takes the place of one that was dropped since its own requirements were `met`.
    fn lapse(&mut self, key: &[u8], met: Option<&Record>, end: Position) -> Read<Option<Record>> {
        let mut ended = self.view.standing(key, end)?.map(|old| (old, end));
        if let (None, Some(met)) = (&ended, met)
            && let [drop, ..] =
                &self.changes(self.program.pattern_of_key(key), met.position..end)?.0[..]
        {
            ended = self.view.standing(key, drop.position)?.map(|old| (old, drop.position));
        }
        let Some((old, end)) = ended else { return Ok(None) };
        let Some(Event { tuple, .. }) = old.entry.event() else { return Ok(None) };
        if self.allows(tuple, end)?.0 || self.is_only_in_its_own_way(tuple, end)? {
            return self.lost_result(&old, end);
        }
        let mut lapse = self.turns(tuple, old.position + 1..end, 1)?.pop();
        self.spares_itself = true;
        let apart = self.turns(tuple, old.position + 1..end, 1);
        self.spares_itself = false;
        lapse = apart?.pop().or(lapse);
        if lapse.is_some() { Ok(lapse) } else { self.lost_result(&old, end) }
    }

    /// Whether the rules would allow a choice before a position if it did not stand itself. A full pool allows no
    /// more tasks, but that gives those that fill it no cause to end.
    fn is_only_in_its_own_way(&self, choice: &Tuple, before: Position) -> Read<bool> {
        let (view, program) = (self.view, self.rules_before(before)?);
        let Some(pattern) = program.pattern_of(choice) else { return Ok(false) };
        let gone = |key: &[u8]| Swap { key: key.into(), actual: None, other: None };
        let (mut swaps, mut due) = (vec![gone(choice.key())], VecDeque::from([choice.key_only()]));
        let read = Slice::new(&[program], &program.read_for(view.node(), &pattern.keys_only()));
        while let Some(tuple) = due.pop_front().filter(|it| read.contains(it.key())) {
            for keys in
                program.affected(view.node(), &Event { tuple, present: false, cause: Cause::Input })
            {
                let is_derived =
                    program.table(keys.table()).is_some_and(|it| it.kind == Kind::Derived);
                if let Some(key) = keys.exact_key().filter(|it| is_derived && read.contains(it)) {
                    view.pages.spend(swaps.len())?;
                    let winner = WhatIf::new(view, program, keys.clone(), before).winner(&swaps)?;
                    swaps.push(Swap { other: winner.map(|it| (before, it.tuple)), ..gone(key) });
                    due.push_back(Tuple::new(key, &[]));
                }
            }
        }
        WhatIf::new(view, program, pattern, before).is_allowed(&swaps)
    }

    /// The last removal of a tuple that the node had derived from a choice, and still lacked at `end`.
    fn lost_result(&mut self, choice: &Record, end: Position) -> Read<Option<Record>> {
        let (view, program) = (self.view, self.program);
        // A change of rules may itself have ended the result.
        let all_rules = [self.rules_before(choice.position.max(view.floor))?, program];
        let affected = all_rules.into_iter().dedup_by(|a, b| std::ptr::eq(*a, *b));
        let affected =
            affected.filter_map(|it| Some(it.affected(view.node(), choice.entry.event()?)));
        let is_derived =
            |keys: &Pattern| program.table(keys.table()).is_some_and(|it| it.kind == Kind::Derived);
        let results = affected.flatten().filter(is_derived);
        let (changes, is_cut) = self.changes(results, choice.position..end)?;
        let cause_of = |at| Read::Ok(view.cause(at)?.entry.event().map(|it| it.cause.clone()));
        let cites_choice = |at| {
            let cause = cause_of(at)?;
            Read::Ok(
                matches!(cause, Some(Cause::Rule { support, .. }) if support.contains(&choice.position)),
            )
        };
        // In a loop, a result hunts through other values before it goes.
        let fell_back = |last: &Version| {
            let spell =
                changes.iter().filter(|it| it.key == last.key).skip(1).take_while(|it| it.live);
            spell.map(|it| cites_choice(it.position)).process_results(|mut all| all.any(|it| it))
        };
        for last in changes.iter().unique_by(|it| &it.key).filter(|last| !last.live) {
            if let Some(removal) = record_of(view, &last.key, last.position)?
                && let Some(Cause::Rule { trigger, replaces: Some(result), .. }) =
                    cause_of(last.position)?
                && trigger.max(result) < last.position
                && (cites_choice(result)? || fell_back(last)?)
            {
                return Ok(Some(removal));
            }
        }
        self.note_cut(is_cut);
        Ok(None)
    }

    /// The changes, in steps that begin within a span, with which the rules began or ceased to allow
    /// a choice. Latest first.
    fn turns(
        &mut self,
        choice: &Tuple,
        Range { start, end }: Range<Position>,
        most: usize,
    ) -> Read<Vec<Record>> {
        let start = start.max(self.view.floor).min(end);
        let (ends_allowed, mut read) = self.allows(choice, end)?;
        if !ends_allowed {
            read.extend(self.allows(choice, start)?.1);
        }
        let (mut read, mut turns) = (BTreeSet::from_iter(read), Vec::new());
        let upgrades = self.upgrades(start..end)?;
        // In an earlier state the rules may read further keys, whose changes can be turns too.
        for _ in 0..MAX_PASSES {
            let (known, (changes, is_cut)) = (read.len(), self.changes(read.clone(), start..end)?);
            let mut is_allowed = ends_allowed;
            turns.clear();
            let changes = changes.iter().map(|it| it.position).chain(upgrades.iter().copied());
            for change in changes.sorted().rev() {
                let record = self.view.log.record(change)?;
                if record.step < start {
                    continue;
                }
                let (was_allowed, then_read) = self.allows(choice, record.step)?;
                read.extend(then_read);
                turns.extend((was_allowed != is_allowed).then_some(record));
                is_allowed = was_allowed;
                if turns.len() == most {
                    break;
                }
            }
            if read.len() == known {
                self.note_cut(is_cut && turns.len() < most);
                return Ok(turns);
            }
        }
        self.note_cut(true);
        Ok(turns)
    }

    /// Whether the rules allow a choice before a position, and what they read to tell.
    fn allows(&self, tuple: &Tuple, before: Position) -> Read<(bool, Vec<Pattern>)> {
        let Some(choice) = self.program.pattern_of(tuple) else { return Ok((true, Vec::new())) };
        let mut state = WhatIf::new(self.view, self.rules_before(before)?, choice, before);
        let is_allowed = state.is_allowed([])?
            || self.spares_itself && self.is_only_in_its_own_way(tuple, before)?;
        Ok((is_allowed, state.patterns()))
    }

    /// The records with which the rules changed.
    fn upgrades(&self, span: Range<Position>) -> Read<Vec<Position>> {
        let last = self.view.log.block_at(span.end)?.roster_version;
        Ok(Upgrades::among(self.view, span, last)?
            .later
            .iter()
            .filter_map(|it| it.position)
            .collect())
    }

    /// The rules that gave the state before a position.
    fn rules_before(&self, position: Position) -> Read<&'a Program> {
        if self.view.cluster.only_program().is_some() {
            return Ok(self.program);
        }
        let is_upgrade = matches!(self.view.log.record(position)?.entry, Entry::Upgrade { .. });
        self.view.program_at(position.saturating_sub(is_upgrade.into()))
    }

    /// The latest changes to some keys, latest first, and whether there may be more.
    fn changes(
        &self,
        patterns: impl IntoIterator<Item = Pattern>,
        span: Range<Position>,
    ) -> Read<(Vec<Version>, bool)> {
        let span = span.start.max(self.view.floor)..span.end;
        let reach = Reach { snapshots: SNAPSHOTS_FOR_WHY, ..Reach::ALL };
        let (mut changes, mut is_cut) = (Vec::new(), false);
        for keys in patterns.into_iter().map(|it| it.keys_only()).unique() {
            let found = under_prefix(self.view, &keys, span.clone(), MAX_CHANGES, reach)?;
            is_cut |= found.cut_at.is_some() || found.versions.len() == MAX_CHANGES;
            changes.extend(found.versions.into_iter().filter(|it| belongs(&keys, it)));
        }
        changes.sort_by_key(|change| Reverse(change.position));
        changes.dedup_by_key(|change| change.position);
        is_cut |= changes.len() > MAX_CHANGES;
        changes.truncate(MAX_CHANGES);
        Ok((changes, is_cut))
    }
}

/// A reset is the node's own word, as the choice is. The steps between them would need the log of a
/// peer that may be dead.
fn or_its_reset(view: &View, record: Record) -> Read<Record> {
    let opener = view.log.record(record.step.max(view.floor).min(record.position))?;
    Ok(if matches!(opener.entry, Entry::Reset { .. }) { opener } else { record })
}
