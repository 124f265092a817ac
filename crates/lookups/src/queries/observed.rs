//! Observed tables, read by the times at which their feed saw them.
//!
//! An observation is logged at or after its own time, and perhaps long after. A feed's lease says
//! how far it has got, so what was seen up to a time lies before the first lease that passes it.

use std::iter::once;
use std::ops::Range;

use foldhash::HashMap;
use inquest_log::{Key, Reach, Read, Record, Unread, Version};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Observed, Pattern, TableId, Tuple, Value};
use inquest_sealed::evidence::first_that_holds;
use inquest_sealed::history::{SNAPSHOTS_FOR_ONE, belongs, under_prefix, versions};
use inquest_sealed::observed::Stamp;
use inquest_sealed::{Claim, Scope, View};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::changes::{superseded, unsearched};
use super::{Finding, Loss};
use crate::log_check::MAX_LISTED;

/// After so many reads, one change that was asked for is enough.
const FEW_PAGES: usize = 8;
/// How many of the latest records a search for last changes reads.
const MAX_LAST: usize = 256;
/// How many runs of a feed are told apart in one span. The time before them counts as unseen.
const MAX_RUNS: usize = 16;
/// Through how many blocks a copy is sought.
const COPY_BLOCKS: u64 = 256;
/// After n blocks with leases that fall short, a search passes over n² times this much of the log.
const STRIDE_MS: u64 = 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ObservedQuery {
    /// What stood at `from`, and each change from then until `to`. If `keys` has values too, only the
    /// changes to or from those count.
    Span { keys: Pattern, from: Time, to: Time },
    /// The same for just the keys that changed.
    Changes { keys: Pattern, from: Time, to: Time },
    /// The last change of each key by then, within the lookback, or else what stands. Only records
    /// `before` a position count.
    Last { keys: Pattern, to: Time, before: Position },
    /// The record, if it is an observation.
    Record(Position),
    /// Only the times that the feed of these keys has not given.
    Unseen { keys: Pattern, from: Time, to: Time },
    /// The same without what it replaced, from its copy in any snapshot at hand from shortly before a time.
    Copy(Position, Time),
}

#[derive(Debug, Default)]
pub struct Seen {
    /// In the order of the log. Of those before the span, only the last of each key that stood.
    pub observations: Vec<Observation>,
    /// Whether older changes were left out. Those that are given are right, but not what stood before them.
    pub is_cut: bool,
    /// A search for last changes stopped at this time, short of the lookback.
    pub unsearched: Option<Time>,
    /// Times at which the feed did not run, latest first. They never fill.
    pub holes: Vec<(Time, Time)>,
    /// Set if the sealed log has what the feed saw only up to this time, or nothing if it is 0.
    pub behind: Option<Time>,
    /// The feed ran, and had yet to give this table.
    pub is_ungiven: bool,
    pub offence: Option<Claim>,
}

#[derive(Clone, Debug)]
pub struct Observation {
    pub node: NodeId,
    pub position: Position,
    pub logged: Time,
    pub stamp: Stamp,
    /// The key alone unless `present`.
    pub tuple: Tuple,
    pub present: bool,
    pub before: Option<Tuple>,
    pub note: Option<String>,
    /// Whether it is older than the lookback.
    pub standing: bool,
}

#[derive(Clone, Copy)]
struct Lease {
    position: Position,
    since: Time,
    until: Time,
    /// The feed had yet to give the table that is read.
    is_without: bool,
}

struct Feed<'a> {
    view: &'a View<'a>,
    lease: Pattern,
    table: TableId,
}

impl ObservedQuery {
    pub(super) fn run(&self, view: &View, scope: &Scope) -> Read<Finding> {
        let mut seen = Seen::default();
        let (keys, from, to) = match self {
            Self::Span { keys, from, to }
            | Self::Changes { keys, from, to }
            | Self::Unseen { keys, from, to } => (keys, (*from).max(scope.cutoff()).min(*to), *to),
            Self::Last { keys, to, .. } => (keys, *to, *to),
            &Self::Copy(position, time) => {
                let at_time = view.log.block_by_time(time);
                let last = at_time.map_or(view.head.body.blocks, |it| it.number + 1);
                let blocks = (last.saturating_sub(COPY_BLOCKS)..=last)
                    .rev()
                    .flat_map(|it| view.log.block(it));
                let copy =
                    blocks.flat_map(|it| view.log.standing(position, it.positions.end)).next();
                seen.observations
                    .extend(Observation::of(view, &copy.map_or_else(|| view.cause(position), Ok)?));
                return Ok(Finding::Observed(Box::new(seen)));
            }
            &Self::Record(position) => {
                seen.observations.extend(Observation::read(view, &view.log.record(position)?)?);
                return Ok(Finding::Observed(Box::new(seen)));
            }
        };
        let Some(feed) = Feed::of(view, keys) else { return Ok(Finding::Observed(Box::new(seen))) };
        let start = view.position_after(from.minus_ms(1))?;
        let passing = feed.first_past(to)?;
        let end = passing.as_ref().map_or(view.head.body.end, |lease| lease.position);
        let logged_by =
            passing.as_ref().map(|lease| view.log.record(lease.position)).transpose()?;
        let logged_by = logged_by.map_or(view.head.body.closed, |record| record.time);
        if let Some(loss) = Loss::during(view, from, logged_by)? {
            return Ok(Finding::Lost(loss));
        }
        match self {
            Self::Last { before, .. } => seen.read_last(view, keys, end.min(*before), to)?,
            Self::Unseen { .. } => {}
            _ => {
                let is_whole = matches!(self, Self::Span { .. });
                seen.read_span(view, keys, start..end.max(start), (from, to), is_whole)?
            }
        }
        let last = match passing {
            Some(passing) => Some(passing),
            None => feed.before(end).inspect(|last| {
                seen.behind = Some(last.as_ref().map_or(Time(0), |last| last.until.min(to)));
            })?,
        };
        let earliest = match (self, seen.observations.last()) {
            (Self::Last { .. }, Some(last)) => last.stamp.seen.max(scope.cutoff()),
            _ => from,
        };
        seen.is_ungiven = last.is_some_and(|it| it.is_without);
        seen.holes = last.map(|last| feed.holes(last, earliest)).transpose()?.unwrap_or_default();
        Ok(Finding::Observed(Box::new(seen)))
    }
}

/// Where the log has the changes of these keys that their feed saw in a window. None unless they are observed.
pub fn seen_between(
    view: &View,
    keys: &Pattern,
    from: Time,
    to: Time,
) -> Read<Option<Range<Position>>> {
    let Some(feed) = Feed::of(view, keys) else { return Ok(None) };
    let (start, end) =
        (feed.position_after(keys, from.minus_ms(1))?, feed.position_after(keys, to)?);
    Ok(Some(start..end.max(start)))
}

impl Seen {
    fn read_span(
        &mut self,
        view: &View,
        keys: &Pattern,
        positions: Range<Position>,
        (from, to): (Time, Time),
        is_whole: bool,
    ) -> Read<()> {
        let (wanted, keys) = (keys, &keys.keys_only());
        let (changes, cut_at) = enough_versions(view, wanted, positions.clone(), (from, to))?;
        let first = cut_at.unwrap_or(positions.start);
        let mut held = HashMap::<Key, usize>::default();
        let mut all = Vec::<Option<Observation>>::new();
        let changed = changes.iter().map(|version| &version.key).unique();
        let standing = match is_whole {
            true => view.indexed(keys, first)?,
            false => {
                changed.filter_map(|key| view.log.version(key, first).transpose()).try_collect()?
            }
        };
        for version in standing.into_iter().sorted_by_key(|it| it.position).chain(changes) {
            let record = match version.position < first {
                true => view.log.standing(version.position, first)?,
                false => view.log.record(version.position)?,
            };
            let Some(mut new) = self.filed(view, &version, &record)? else { continue };
            let old = held.get(&version.key).and_then(|&at| all.get_mut(at));
            if let Some(old) = old {
                new.follow(old.as_ref());
                old.take_if(|_| new.stamp.seen < from);
            }
            held.insert(version.key, all.len());
            all.push(Some(new));
        }
        let is_shown = |it: &Observation| {
            let is_wanted = || once(&it.tuple).chain(&it.before).any(|side| wanted.matches(side));
            let is_change = it.stamp.seen >= from;
            it.stamp.seen <= to
                && if is_change {
                    it.position >= first && (wanted == keys || is_wanted())
                } else {
                    it.present
                }
        };
        self.observations = all.into_iter().flatten().filter(is_shown).collect();
        self.is_cut = cut_at.is_some();
        Ok(())
    }

    fn read_last(&mut self, view: &View, keys: &Pattern, end: Position, to: Time) -> Read<()> {
        let reach = Reach { snapshots: SNAPSHOTS_FOR_ONE, ..Reach::ALL };
        let mut limit = if keys.is_exact() { 1 } else { MAX_LAST };
        loop {
            let found = under_prefix(view, keys, view.floor.min(end)..end, limit, reach)?;
            (self.is_cut, self.unsearched) =
                (found.versions.len() >= MAX_LAST, unsearched(view, found.cut_at)?);
            for version in found.versions.iter().rev().filter(|it| belongs(keys, it)) {
                if self.observations.iter().all(|later| later.tuple.key() != &version.key[..]) {
                    let observation = self.filed(view, version, &view.cause(version.position)?)?;
                    self.observations.extend(observation.filter(|it| it.stamp.seen <= to));
                }
            }
            if !self.observations.is_empty() || found.versions.len() < limit || self.is_cut {
                break;
            }
            limit = MAX_LAST;
        }
        if self.observations.is_empty() && !self.is_cut {
            for version in view.indexed(keys, end)? {
                let record = view.log.standing(version.position, end)?;
                let observation = self.filed(view, &version, &record)?;
                self.observations.extend(observation.filter(|it| it.stamp.seen <= to));
            }
        }
        self.observations.sort_by_key(|it| (it.stamp.seen, it.position));
        for last in self.observations.iter_mut().filter(|it| !it.standing) {
            last.before = before(view, &view.cause(last.position)?)?;
        }
        Ok(())
    }

    /// The record, if it is what the index says.
    fn filed(
        &mut self,
        view: &View,
        version: &Version,
        record: &Record,
    ) -> Read<Option<Observation>> {
        let claim = match Observation::of(view, record) {
            _ if record.entry.key() != Some((version.key.clone(), version.live)) => {
                Claim::Misindexed { key: version.key.clone(), before: version.position + 1 }
            }
            None => Claim::DoesNotFollow { position: version.position },
            sound => return Ok(sound),
        };
        self.offence = self.offence.take().or(first_that_holds(view, [claim])?);
        Ok(None)
    }
}

/// The versions in a span, back to where enough of them are `wanted` changes within a window, and
/// that position if there is one. No number of other versions hides one: a feed may be far behind
/// its log, or the keys busy with other values. What stood at an instant is never cut.
fn enough_versions(
    view: &View,
    wanted: &Pattern,
    Range { start, mut end }: Range<Position>,
    (from, to): (Time, Time),
) -> Read<(Vec<Version>, Option<Position>)> {
    let (keys, most) = (wanted.keys_only(), view.cluster.most_observed);
    let (mut all, mut count, mut pages) = (Vec::new(), 0, 0);
    loop {
        pages += 1;
        // Whoever gives a value wants its last change, and other keys may be busy without end.
        let enough = if *wanted != keys || pages >= FEW_PAGES { 1 } else { most };
        let (page, cut_at) = versions(view, &keys, start..end, most)?.with_cut();
        for version in page.iter().filter(|_| cut_at.is_some() && from < to) {
            let observation = Observation::of(view, &view.log.record(version.position)?);
            count += usize::from(observation.is_some_and(|it| {
                (from..=to).contains(&it.seen()) && (*wanted == keys || wanted.matches(&it.tuple))
            }));
        }
        all.extend(page.into_iter().rev());
        match cut_at {
            _ if all.len() > MAX_LISTED => return Err(Unread::TooLarge),
            Some(cut_at) if count < enough => end = cut_at,
            _ => {
                all.reverse();
                return Ok((all, cut_at));
            }
        }
    }
}

impl Observation {
    pub fn seen(&self) -> Time {
        self.stamp.seen
    }

    /// What it gave or, if it is a drop, what it took away.
    pub fn subject(&self) -> &Tuple {
        self.before.as_ref().filter(|_| !self.present).unwrap_or(&self.tuple)
    }

    fn read(view: &View, record: &Record) -> Read<Option<Self>> {
        Self::of(view, record)
            .map(|it| Ok(Self { before: before(view, record)?, ..it }))
            .transpose()
    }

    /// Without `before`.
    fn of(view: &View, record: &Record) -> Option<Self> {
        let inquest_log::Entry::Event { event, note } = &record.entry else { return None };
        let program = view.cluster.latest_program();
        let is_observed =
            matches!(program.table(event.tuple.table())?.observed?, Observed::From(_));
        program.validate(&event.tuple, event.present).ok()?;
        let (who, stamp) = note.as_ref().map_or(("", None), |note| Stamp::split(&note.who));
        let words = [who, note.as_ref().map_or("", |note| &note.why)];
        let mut stamp = stamp.unwrap_or(Stamp { seen: record.time, ..Stamp::default() });
        stamp.seen = stamp.seen.min(record.time);
        (is_observed && event.cause == Cause::Input).then(|| Self {
            node: view.head.signer,
            position: record.position,
            logged: record.time,
            stamp,
            tuple: event.tuple.clone(),
            present: event.present,
            before: None,
            note: Some(words.iter().filter(|it| !it.is_empty()).join(": "))
                .filter(|it| !it.is_empty()),
            standing: record.position < view.floor,
        })
    }

    /// The changes of one key keep the order of the log, whatever the feed's clock did.
    fn follow(&mut self, previous: Option<&Self>) {
        self.before = previous.filter(|it| it.present).map(|it| it.tuple.clone());
        self.stamp.seen = previous.map_or(self.stamp.seen, |it| it.seen().max(self.seen()));
    }
}

fn before(view: &View, record: &Record) -> Read<Option<Tuple>> {
    record.entry.event().map_or(Ok(None), |event| superseded(view, record.position, event))
}

impl<'a> Feed<'a> {
    fn of(view: &'a View<'a>, keys: &Pattern) -> Option<Self> {
        let program = view.cluster.latest_program();
        let Observed::From(lease) = program.table(keys.table())?.observed? else { return None };
        Some(Self { view, lease: program.pattern(lease, &[]).ok()?, table: keys.table() })
    }

    /// The lease that stood before a position.
    fn before(&self, position: Position) -> Read<Option<Lease>> {
        let Some(record) = self.view.standing(self.lease.prefix(), position)? else {
            return Ok(None);
        };
        let event = record.entry.event().filter(|event| self.lease.matches(&event.tuple));
        let values = event.map(|event| self.view.cluster.latest_program().values(&event.tuple));
        Ok(match values.as_deref() {
            Some(&[Some(Value::Int(since)), Some(Value::Int(until)), _]) => {
                let until = Time(until).min(record.time);
                let note = if let inquest_log::Entry::Event { note, .. } = &record.entry {
                    note.as_deref()
                } else {
                    None
                };
                let is_without = note.is_some_and(|it| Stamp::is_ungiven(&it.who, self.table));
                Some(Lease {
                    position: record.position,
                    since: Time(since).min(until),
                    until,
                    is_without,
                })
            }
            _ => None,
        })
    }

    /// The first lease that covers a later time, if one is sealed.
    ///
    /// Leases may go back. So the search looks at the ends of blocks in an order that does not
    /// depend on where the log ends, and what it finds under one seal it finds under all later ones.
    fn first_past(&self, time: Time) -> Read<Option<Lease>> {
        let (log, head) = (&self.view.log, &self.view.head.body);
        let mut low = self.view.position_after(time.min(head.closed))?;
        let (mut next, mut tries) = (time.plus_ms(1), 0);
        while next <= head.closed {
            let mut block = log.block_by_time(next)?;
            if self.before(block.positions.end)?.is_none_or(|it| it.position < low) {
                let Some(renewal) = self.next(low, block.closed)? else { break };
                block = log.block_at(renewal.position)?;
            }
            if let Some(passing) = self.before(block.positions.end)?.filter(|it| it.until > time) {
                return self.earliest(low, passing, |it| it.until > time).map(Some);
            }
            (low, tries) = (block.positions.end, tries + 1);
            next = next.max(block.closed).plus_ms(tries * tries * STRIDE_MS);
        }
        Ok(None)
    }

    /// The first lease from `low` on, given that none is logged by `time`.
    fn next(&self, low: Position, time: Time) -> Read<Option<Lease>> {
        let (closed, mut stretch_ms) = (self.view.head.body.closed, STRIDE_MS);
        loop {
            let until = time.plus_ms(stretch_ms).min(closed);
            match self.before(self.view.block_by_time(until)?.end)? {
                Some(lease) if lease.position >= low => {
                    return self.earliest(low, lease, |it| it.position >= low).map(Some);
                }
                _ if until == closed => return Ok(None),
                _ => stretch_ms = stretch_ms.saturating_mul(8),
            }
        }
    }

    /// Bisects for the first lease from `low` on that `fits`, as `found` does.
    fn earliest(
        &self,
        mut low: Position,
        mut found: Lease,
        fits: impl Fn(&Lease) -> bool,
    ) -> Read<Lease> {
        while low < found.position {
            let middle = low.midpoint(found.position) + 1;
            match self.before(middle)?.filter(|it| fits(it) && it.position < middle) {
                Some(earlier) => found = earlier,
                None => low = middle,
            }
        }
        Ok(found)
    }

    /// The first position of what was seen after `time`. Batches without a lease may come before
    /// the lease that passes it.
    fn position_after(&self, keys: &Pattern, time: Time) -> Read<Position> {
        let view = self.view;
        let end = self.first_past(time)?.map_or(view.head.body.end, |lease| lease.position);
        let leased = self.before(end)?.map_or(0, |lease| lease.position);
        let start = view.position_after(time)?.max(leased).min(end);
        for Version { position, .. } in versions(view, keys, start..end, MAX_LISTED)?.whole()? {
            if Observation::of(view, &view.log.record(position)?).is_some_and(|it| it.seen() > time)
            {
                return Ok(position);
            }
        }
        Ok(end)
    }

    /// The times between the feed's runs, from that of `lease` back to `from`.
    fn holes(&self, mut lease: Lease, from: Time) -> Read<Vec<(Time, Time)>> {
        let mut holes = Vec::new();
        for run in 1..=MAX_RUNS {
            if lease.since <= from {
                break;
            }
            let low = self.view.position_after(lease.since.minus_ms(1))?;
            let first = self.earliest(low, lease, |it| it.until >= lease.since)?.position;
            let earlier = self.before(first)?.filter(|_| run < MAX_RUNS);
            let ended = earlier.as_ref().map_or(Time(0), |earlier| earlier.until);
            holes.extend((ended < lease.since).then_some((ended, lease.since)));
            let Some(earlier) = earlier else { break };
            lease = earlier;
        }
        Ok(holes)
    }
}
