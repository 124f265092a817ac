//! A window's changes, grouped into bursts.

mod address;

use inquest_log::{Read, Version};
use inquest_roster::{Position, Time};
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::history::{MAX_VERSIONS, is_in_key, last_version, versions};
use inquest_sealed::{ChangeKind, Scope, View};
use itertools::Itertools;

use super::fold::{Fold, LONG_HUNT, is_better};
use super::what_if::{held, tuple_in, tuple_of};
use super::{Span, Transition, record_of};
use crate::queries::changes::{changed, longest_match};
use crate::queries::{Changed, Changes, Loss};

/// A burst is a run of changes to one key with no quiet time of this length between them.
pub const QUIET_MS: u64 = 5_000;
/// How far before the window a burst is followed.
const BEFORE_WINDOW_MS: u64 = 60_000;
/// The most quiet times by which a burst is followed back, however long the window is.
const MAX_STRETCHES: usize = 256;
/// Of a burst that is cut and has more changes than this, only the end is checked.
const MAX_CHECKED_CHANGES: usize = 256;
/// The same for a window's net change, if its key has quiet times. A few hunts fit.
const MAX_NET_CHANGES: usize = 1024;
/// A key flaps if its best value among so many changes is the same at both ends. In a hunt it gets worse.
const CHANGES_PER_FLAP: usize = 32;
const MAX_BURSTS: usize = 20;
/// How many of the latest changes are read at a time. It is what `why` lists anyway.
const AT_A_TIME: u16 = 10;

#[derive(Debug, Default)]
pub struct Bursts {
    /// Latest first.
    pub latest: Vec<Burst>,
    /// Whether the window has earlier ones.
    pub more: bool,
    /// For each key with an earlier burst, a span that holds all of its bursts.
    pub listed: Vec<Span>,
    /// The burst that began the longest absence, if that is not the last.
    longest_absence: Option<usize>,
    /// For an address, the changes to other prefixes that its new value needs.
    pub beside: Vec<Burst>,
    /// For an address that has a new value, the prefixes down to the one in force that ended as they began.
    pub unseen: Vec<Transition>,
    /// The way from the value at the window's start to another at its end, if that is not the last
    /// burst.
    pub net_change: Option<Box<Burst>>,
    /// If the net change may be one hunt over several bursts that has left a dead value: the folds of its
    /// last change and of the window's, each with its position.
    pub lingering: Vec<(Position, Fold)>,
}

#[derive(Debug)]
pub struct Burst {
    /// Over which the records of its key must be true.
    pub span: Span,
    pub first: Position,
    pub last: Position,
    pub from: Time,
    pub to: Time,
    pub before: Option<Tuple>,
    pub after: Option<Tuple>,
    pub changes: u64,
    /// It began before `from`, further back than a burst is followed.
    pub is_cut: bool,
    /// It is cut for flapping, or for its length. What lies before the window is left out.
    pub is_restless: bool,
    /// Only for a burst that is explained.
    pub transition: Option<Transition>,
    /// The long hunt that it ends with, if its last change is explained.
    pub hunt: Option<Fold>,
    /// Its key was left with no value, although an address may then have a shorter match.
    pub is_gone: bool,
}

/// Where a burst began.
struct Start {
    first: Changed,
    changes: usize,
    is_cut: bool,
}

impl Bursts {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        let (mut bursts, mut window) = (Self::default(), *scope);
        for _ in 0..MAX_BURSTS {
            let changes = Changes::read(view, &window, pattern, None, AT_A_TIME)?;
            for last in changes.latest.iter().rev().filter(|c| Some(c.position) <= changes.lead) {
                let counts =
                    bursts.latest.is_empty() || (last.time >= scope.from && last.is_real());
                if counts && let Some(burst) = bursts.ending_with(view, scope, last)? {
                    bursts.latest.push(burst.seen_by(view, pattern)?);
                }
            }
            let Some((oldest, burst)) = changes.latest.first().zip(bursts.latest.last()) else {
                break;
            };
            // A burst of the one key that matches holds every change of its time.
            let is_one_key = pattern.is_exact() && !pattern.address();
            window.to =
                if is_one_key { burst.from.min(oldest.time) } else { oldest.time }.minus_ms(1);
            bursts.more = window.to >= scope.from
                && (changes.more || changes.count > changes.latest.len() as u64)
                && (!is_one_key || has_changes(view, &window, pattern)?);
            if !bursts.more || bursts.latest.len() >= MAX_BURSTS {
                break;
            }
        }
        for Burst { span, .. } in bursts.latest.iter().skip(1).rev().unique_by(|it| &it.span.keys) {
            bursts.listed.push(Span { keys: span.keys.clone(), from: span.from, to: scope.to });
        }
        bursts.longest_absence = bursts.longest_absence(scope.to).filter(|&index| index > 0);
        for index in [0].into_iter().chain(bursts.longest_absence) {
            if let Some(burst) = bursts.latest.get_mut(index) {
                burst.transition = Transition::read(view, scope, burst.first, burst.last)?;
            }
        }
        // A pattern with a value has only some of its key's changes.
        if !scope.is_instant()
            && pattern.keys_only() == *pattern
            && Loss::during(view, scope.from, scope.to)?.is_none()
        {
            bursts.compare_ends(view, scope, pattern)?;
        }
        bursts.add_other_prefixes(view, scope, pattern)?;
        let lasts = bursts.explained().map(|burst| burst.last).collect_vec();
        let all = bursts.latest.iter_mut().chain(&mut bursts.beside);
        for burst in all.filter(|burst| lasts.contains(&burst.last)) {
            // Only then do trials find a cause that the fold hides.
            let is_net = burst.before.is_some() && burst.before != burst.after && !burst.is_cut;
            if is_net && burst.changes > LONG_HUNT && burst.first >= view.floor {
                burst.hunt = Fold::of_hunt(view, scope, burst.first, burst.last)?;
            }
        }
        bursts.lingering = bursts.folds_across(view, scope)?.unwrap_or_default();
        Ok(bursts)
    }

    fn folds_across(&self, view: &View, scope: &Scope) -> Read<Option<Vec<(Position, Fold)>>> {
        let Some((net, last)) = self.net_change.as_deref().zip(self.latest.first()) else {
            return Ok(None);
        };
        let has_paused = self.latest.iter().any(|it| net.first < it.first && it.first <= net.last);
        let is_one_hunt = (has_paused || net.is_long())
            && net.transition.is_some()
            && !(net.is_cut || last.is_gone)
            && net.before.is_some()
            && (&net.span.keys, &net.after) == (&last.span.keys, &last.after)
            && net.first < last.first
            && self.latest.iter().any(|it| it.first <= net.first);
        if !is_one_hunt {
            return Ok(None);
        }
        let fold = |end| Ok(Fold::of_decline(view, scope, net.first, end)?.map(|fold| (end, fold)));
        [last.last, net.last].into_iter().dedup().map(fold).collect()
    }

    /// The bursts that [`Self::lingering`] folds, latest first.
    pub fn lingering_ones(&self) -> Vec<&Burst> {
        let is_folded = |it: &&Burst| {
            self.lingering
                .iter()
                .any(|(_, fold)| it.span.keys == fold.span.keys && fold.first <= it.last)
        };
        self.latest.iter().filter(is_folded).collect()
    }

    /// The changes whose triggers will be followed, if each hunt turns out to be one.
    pub(super) fn likely_trails(&self) -> impl Iterator<Item = Position> {
        let folds = || {
            let lingering = self.lingering.iter().map(|(end, fold)| (*end, fold));
            lingering.chain(self.hunts().map(|(burst, fold)| (burst.last, fold)))
        };
        let bursts = self.explained().skip(usize::from(!self.lingering.is_empty()));
        let start = move |end| folds().find(|it| it.0 == end).map_or(end, |(_, fold)| fold.first);
        bursts.flat_map(Burst::ends).map(start)
    }

    /// The last burst, the one that began the longest absence, those of other prefixes, and the net change.
    pub fn explained(&self) -> impl Iterator<Item = &Burst> {
        let longest_absence = self.longest_absence.map(|at| &self.latest[at]);
        let own = self.latest.first().into_iter().chain(longest_absence);
        own.chain(&self.beside).chain(self.net_change.as_deref())
    }

    /// The span that is checked in place of one that it holds.
    pub fn around(&self, span: &Span) -> Option<&Span> {
        let holds = |it: &&Span| it.keys == span.keys && it.from <= span.from && span.to <= it.to;
        let others = self.explained().map(|burst| &burst.span);
        let wider = others.filter(|it| (it.from, it.to) != (span.from, span.to));
        self.listed.iter().chain(wider).find(holds)
    }

    /// The bursts that end with a long hunt, each with its fold.
    pub fn hunts(&self) -> impl Iterator<Item = (&Burst, &Fold)> {
        self.latest
            .iter()
            .chain(&self.beside)
            .filter_map(|burst| Some((burst, burst.hunt.as_ref()?)))
    }

    /// Finds the net change of the last burst's key or, for an address, of any of its prefixes.
    fn compare_ends(&mut self, view: &View, scope: &Scope, pattern: &Pattern) -> Read<()> {
        let opened = scope.from.minus_ms(1).max(scope.cutoff());
        let keys = self.latest.iter().map(|burst| burst.span.keys.clone()).unique();
        for keys in keys.take(if pattern.address() { MAX_BURSTS } else { 1 }).collect_vec() {
            let mut of_key = self.latest.iter().filter(|burst| burst.span.keys == keys);
            let Some(last) = of_key.clone().find_or_last(|it| it.before != it.after) else {
                continue;
            };
            let start = view.search_start(opened, scope.to)?;
            if !address::shows_at_an_end(view, scope, pattern, last, start)? {
                continue;
            }
            let under_way = of_key.find(|it| it.is_cut || it.first < start).map(|it| it.last);
            let Some(net) = last.since(view, scope, start, under_way)? else {
                // No other span shows that the key began the window as it ended it.
                self.listed.extend(last.is_restless.then_some(Span {
                    keys,
                    from: opened,
                    to: opened,
                }));
                continue;
            };
            let Burst { first, last, is_restless, .. } = self.latest[0];
            let net = if (net.first, net.last) == (first, last) && !is_restless {
                &mut self.latest[0]
            } else {
                let transition = Transition::read(view, scope, net.first, net.last)?;
                self.listed.push(Span { keys, from: opened, to: opened });
                self.net_change
                    .insert(Box::new(Burst { transition, ..net.seen_by(view, pattern)? }))
            };
            net.transition.iter_mut().for_each(|it| it.spans_window = true);
            break;
        }
        Ok(())
    }

    /// None if the change is part of a burst that is listed already.
    fn ending_with(&self, view: &View, scope: &Scope, last: &Changed) -> Read<Option<Burst>> {
        let key = view.cause(last.position)?.entry.key();
        let key = key.and_then(|(key, _)| view.cluster.latest_program().pattern_of_key(&key));
        let is_new = |key: &Pattern| {
            !self.latest.iter().any(|burst| burst.span.keys == *key && burst.first <= last.position)
        };
        key.filter(is_new).map(|key| Burst::read(view, scope, key, last)).transpose()
    }

    fn longest_absence(&self, end: Time) -> Option<usize> {
        let length = |(index, burst): (usize, &Burst)| {
            let next =
                self.latest[..index].iter().rfind(|later| later.span.keys == burst.span.keys);
            let length = next.map_or(end, |next| next.from).ms_since(burst.to);
            burst.is_gone.then_some((length, index))
        };
        self.latest.iter().enumerate().filter_map(length).max().map(|(_, index)| index)
    }
}

impl Burst {
    /// The changes from which trails start.
    pub fn ends(&self) -> Vec<Position> {
        if self.is_cut || self.first == self.last {
            vec![self.last]
        } else {
            vec![self.last, self.first]
        }
    }

    /// Whether it has as many changes as a long hunt, under a loop.
    pub fn is_long(&self) -> bool {
        self.changes > LONG_HUNT && self.transition.as_ref().is_some_and(|it| it.is_in_loop)
    }

    fn read(view: &View, scope: &Scope, key: Pattern, last: &Changed) -> Read<Self> {
        let (mut start, has_flapped) = Start::of_burst(view, scope, &key, last)?;
        let is_too_long = start.is_cut && start.changes > MAX_CHECKED_CHANGES;
        let is_restless = is_too_long || has_flapped;
        if is_restless && !scope.is_instant() && start.first.time < scope.from {
            start = Start::in_window(view, scope, &key, last)?.unwrap_or(start);
        }
        let Start { first, changes, is_cut } = start;
        let Changed { position: first, time: from, before, .. } = first;
        let checked_from =
            if is_too_long && changes > MAX_CHECKED_CHANGES { last.time } else { from };
        Ok(Self {
            first,
            last: last.position,
            from,
            to: last.time,
            before,
            after: (last.kind != ChangeKind::Disappear).then(|| last.tuple.clone()),
            is_gone: last.kind == ChangeKind::Disappear,
            changes: changes as u64,
            is_cut: is_cut || is_restless,
            is_restless,
            transition: None,
            hunt: None,
            span: Span::quiet_before(key, checked_from, last.time, scope),
        })
    }

    /// The changes from the value that its key had at `start` to its own last one. None if those
    /// are the same.
    ///
    /// They begin where the key last rested at the old value, which it may have passed again in any
    /// burst since. In a burst that was `under_way` at `start`, up to that position, a moment will do.
    fn since(
        &self,
        view: &View,
        scope: &Scope,
        start: Position,
        under_way: Option<Position>,
    ) -> Read<Option<Self>> {
        let (keys, last) = (&self.span.keys, view.cause(self.last)?);
        let Some(key) = keys.exact_key().filter(|_| start <= self.last) else { return Ok(None) };
        let old = held(view, key, start)?;
        if tuple_of(&old) == tuple_in(&last) {
            return Ok(None);
        }
        let (mut first, mut changes) = (last.clone(), 1);
        let (earlier, mut cut_at) =
            versions(view, keys, start..self.last, MAX_VERSIONS)?.with_cut();
        for (version, count) in earlier.iter().rev().zip(2..) {
            let Some(record) = record_of(view, key, version.position)? else { continue };
            if tuple_in(&record) != tuple_of(&old) {
                (first, changes) = (record, count);
            } else if first.time.ms_since(record.time) >= QUIET_MS
                || Some(record.position) <= under_way
            {
                cut_at = None;
                break;
            }
        }
        let is_cut = cut_at.is_some()
            || changes > if self.is_cut { MAX_CHECKED_CHANGES } else { MAX_NET_CHANGES };
        let checked_from = if is_cut { last.time } else { first.time };
        Ok(Some(Self {
            span: Span::quiet_before(keys.clone(), checked_from, last.time, scope),
            first: first.position,
            from: first.time,
            before: tuple_of(&old).cloned(),
            after: tuple_in(&last).cloned(),
            changes: changes as u64,
            is_cut,
            is_restless: false,
            transition: None,
            hunt: None,
            ..*self
        }))
    }

    /// An address has its next longest match while this key has no value.
    fn seen_by(mut self, view: &View, pattern: &Pattern) -> Read<Self> {
        // One step can change several prefixes, and what stands halfway through it never applied.
        let mut ends = [self.first, self.last + 1];
        if pattern.address() && self.first >= view.floor {
            ends = [view.log.record(self.first)?.step.max(view.floor), view.step_end(self.last)?];
        }
        for (value, before) in [&mut self.before, &mut self.after].into_iter().zip(ends) {
            // Its first change may have come while a longer prefix hid it.
            let may_be_hidden = || is_in_key(pattern) && self.first >= view.floor;
            if (value.is_none() || may_be_hidden())
                && pattern.address()
                && let Some(keys) = longest_match(view, &pattern.keys_only(), before)?
                && let [(_, held)] = &view.live(&keys, before)?[..]
            {
                *value = held.entry.event().map(|event| event.tuple.clone());
            }
        }
        Ok(self)
    }
}

impl Start {
    /// It goes back a quiet time at a step, so that it reads few records of a busy key.
    /// Also says whether it flapped into the window.
    fn of_burst(view: &View, scope: &Scope, keys: &Pattern, last: &Changed) -> Read<(Self, bool)> {
        let limit = scope.from.min(last.time).minus_ms(BEFORE_WINDOW_MS).max(scope.cutoff());
        let mut start = Self { first: last.clone(), changes: 1, is_cut: true };
        let mut ends = Vec::new();
        for _ in 0..MAX_STRETCHES {
            let Changed { position, time, .. } = start.first;
            let quiet = time.minus_ms(QUIET_MS);
            let from = match position < view.floor {
                true => position,
                false => view.search_start(quiet.max(limit), time)?,
            };
            let (earlier, cut_at) =
                versions(view, keys, from.max(view.floor)..position, MAX_VERSIONS)?.with_cut();
            let Some(Self { first, changes, .. }) = Self::among(view, &earlier)? else {
                start.is_cut = cut_at.is_some() || (quiet < limit && position >= view.floor);
                break;
            };
            start.first = first;
            start.changes += changes;
            ends.extend(earlier.into_iter().rev());
            let middle = ends.len().saturating_sub(CHANGES_PER_FLAP);
            ends.drain(CHANGES_PER_FLAP.min(middle)..middle);
        }
        let is_under_way =
            !scope.is_instant() && start.first.time < scope.from && scope.from <= last.time;
        Ok((start, is_under_way && flaps(view, &ends)?))
    }

    /// None if the burst was over before the window.
    fn in_window(view: &View, scope: &Scope, keys: &Pattern, last: &Changed) -> Read<Option<Self>> {
        let opened = view.search_start(scope.from.minus_ms(1), scope.to)?.max(view.floor);
        let (newest, _is_marked_as_cut_anyway) =
            versions(view, keys, opened..last.position + 1, MAX_VERSIONS)?.with_cut();
        Self::among(view, &newest)
    }

    fn among(view: &View, versions: &[Version]) -> Read<Option<Self>> {
        for (index, version) in versions.iter().enumerate() {
            if let Some(first) = real_change(view, version)? {
                return Ok(Some(Self { first, changes: versions.len() - index, is_cut: true }));
            }
        }
        Ok(None)
    }
}

/// `ends` are as many versions from each end of a burst.
fn flaps(view: &View, ends: &[Version]) -> Read<bool> {
    let Some(last) = ends.iter().map(|it| it.position).max() else { return Ok(false) };
    let program = view.program_at(last)?;
    let best = |versions: &[Version]| {
        let mut best = None::<Tuple>;
        for Version { key, position, .. } in versions.iter().filter(|it| it.live) {
            if let Some(tuple) = record_of(view, key, *position)?.as_ref().and_then(tuple_in)
                && best.as_ref().is_none_or(|it| is_better(program, tuple, it))
            {
                best = Some(tuple.clone());
            }
        }
        Read::Ok(best)
    };
    let (one, other) = ends.split_at(ends.len() / 2);
    Ok(one.len() == CHANGES_PER_FLAP && best(one)? == best(other)?)
}

fn real_change(view: &View, version: &Version) -> Read<Option<Changed>> {
    let Some(record) = record_of(view, &version.key, version.position)? else { return Ok(None) };
    Ok(changed(view, &record)?.filter(Changed::is_real))
}

fn has_changes(view: &View, window: &Scope, key: &Pattern) -> Read<bool> {
    let positions =
        view.search_start(window.from.minus_ms(1), window.to)?..view.position_after(window.to)?;
    Ok(last_version(view, key, positions)?.is_some())
}
