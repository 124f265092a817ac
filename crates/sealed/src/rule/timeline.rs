//! What a node's index says of some keys over a span of positions.

mod listing;

use std::ops::Range;

use inquest_log::{Key, Log, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Event, Pattern};
use itertools::{EitherOrBoth, Itertools};
use smallvec::SmallVec;

pub(crate) use self::listing::Listings;
use self::listing::{Entry, Listing};
use super::difference::is_claim;
use crate::history::all_versions;
use crate::view::read_in_log_order;
use crate::{Claim, Lookup, View};

/// How many blocks before a contradiction are searched for a record that a directory hides.
const MAX_SUSPECTED_BLOCKS: usize = 16;
/// The most index entries that are read again without directories.
const MAX_UNLISTED: usize = 1 << 14;

pub(super) struct Timeline {
    pub keys: Pattern,
    /// Those that stood at the start, in key order, and then the changes, in order of position.
    records: Vec<Record>,
    initial: usize,
    /// The first change that has not been applied.
    next: usize,
    /// What stands now, in key order.
    live: Vec<usize>,
    /// For each of the changes that were applied last, the record that it ended.
    ended: SmallVec<[Option<Position>; 2]>,
    /// A claim against an index entry that points at another key's record, or against a record that
    /// misstates what it replaces.
    pub flaw: Option<Claim>,
    /// The first retraction of an input or a choice that did not stand. A correct node logs none.
    pub idle_retraction: Option<Position>,
}

impl Timeline {
    pub fn read(view: &View, keys: Pattern, span: &Range<Position>) -> Read<Self> {
        if span.end == 0 {
            return Ok(Self::new(keys, Vec::new(), 0, None));
        }
        let listing = Listing::covering(view, &keys, span)?;
        let standing = listing.standing(view, &keys, span.start)?;
        let load = |entry: &&Entry| listing.record(view, entry, standing.len());
        let mut records = read_in_log_order(&standing, |it| it.version.position, load)?;
        let changes = &listing.changes[..listing.changes_before(span.end)];
        let changes = &changes[listing.changes_before(span.start).min(changes.len())..];
        let mut flaw = None;
        let mut fits = |record: &Record, Entry { version, .. }: &Entry, before| {
            let fits = |it: &Event| it.present == version.live && *it.tuple.key() == *version.key;
            let fits = record.entry.event().is_some_and(fits);
            if !fits {
                flaw = Some(Claim::Misindexed { key: version.key.clone(), before });
            }
            fits
        };
        let mut entries = standing.iter();
        records.retain(|record| entries.next().is_some_and(|it| fits(record, it, span.start)));
        let initial = records.len();
        records.reserve_exact(changes.len());
        for entry in changes {
            let record = listing.record(view, entry, changes.len())?;
            records.extend(fits(&record, entry, entry.version.position + 1).then_some(record));
        }
        Ok(Self::new(keys, records, initial, flaw))
    }

    fn new(keys: Pattern, records: Vec<Record>, initial: usize, flaw: Option<Claim>) -> Self {
        let (live, ended) = ((0..initial).collect(), SmallVec::new());
        Self { keys, records, initial, next: initial, live, ended, flaw, idle_retraction: None }
    }

    pub fn initial(&self) -> &[Record] {
        &self.records[..self.initial]
    }

    pub fn changes(&self) -> &[Record] {
        &self.records[self.initial..]
    }

    pub fn next_change(&self) -> Option<&Record> {
        self.records.get(self.next)
    }

    /// Applies the changes up to the end of a step, and says where they are among the records.
    pub fn advance(&mut self, step: Position) -> Range<usize> {
        let first = self.next;
        self.ended.clear();
        while let Some(change) = self.records.get(self.next).filter(|it| it.step <= step) {
            let place = self.place_of(event(change).tuple.key());
            let stood = place.ok().map(|at| self.records[self.live[at]].position);
            self.ended.push(stood);
            let is_misreplaced = match event(change).cause {
                Cause::Rule { replaces, .. } => replaces != stood,
                Cause::Reset { .. } => stood.is_none(),
                _ => false,
            };
            if is_misreplaced {
                self.flaw = Some(Claim::Misreplaced { position: change.position });
            }
            match (place, event(change).present) {
                (Ok(at), true) => self.live[at] = self.next,
                (Ok(at), false) => _ = self.live.remove(at),
                (Err(at), true) => self.live.insert(at, self.next),
                (Err(_), false) if is_claim(event(change)) => {}
                (Err(_), false) => _ = self.idle_retraction.get_or_insert(change.position),
            }
            self.next += 1;
        }
        first..self.next
    }

    pub fn record(&self, at: usize) -> &Record {
        &self.records[at]
    }

    /// For one of the changes that were applied last, the record that it ended. None unless its key is as it left it.
    pub fn ended_by(&self, at: usize) -> Option<Option<Position>> {
        let change = event(&self.records[at]);
        let standing = self.place_of(change.tuple.key()).ok().map(|it| self.live[it]);
        let place = self.ended.len().checked_sub(self.next - at)?;
        (standing == change.present.then_some(at)).then(|| self.ended[place])
    }

    /// What stands now under `keys`, which lie within this timeline's.
    pub fn live<'a>(&'a self, keys: &'a Pattern) -> impl Iterator<Item = &'a Record> {
        let prefix = keys.prefix();
        let first = self.place_of(prefix).unwrap_or_else(|at| at);
        let records = self.live[first..].iter().map(|&at| &self.records[at]);
        let near = records.take_while(move |it| event(it).tuple.key().starts_with(prefix));
        near.filter(|it| keys.matches_key(event(it).tuple.key()))
    }

    /// A key and a record of it that stands either here or in a lookup `before` a position, and not in both.
    pub fn differs_from_lookup(
        &self,
        view: &View,
        before: Position,
    ) -> Read<Option<(Key, Position)>> {
        let indexed = if before == 0 { Vec::new() } else { view.indexed(&self.keys, before)? };
        let replayed = self.live(&self.keys).map(|it| (event(it).tuple.key(), it.position));
        let mut pairs =
            replayed.merge_join_by(indexed.iter().map(|it| (&it.key[..], it.position)), Ord::cmp);
        let odd = pairs.find(|pair| !pair.is_both()).map(EitherOrBoth::into_left);
        Ok(odd.map(|(key, position)| (Key::from_slice(key), position)))
    }

    /// Whether its `first` position changes one key, and a lookup just after disagrees about the others.
    pub fn differs_after_first(&self, view: &View, first: Position) -> Read<bool> {
        let Some(change) = self.changes().first().filter(|it| it.position == first) else {
            return Ok(false);
        };
        let (key, after) = (event(change).tuple.key(), view.indexed(&self.keys, first + 1)?);
        let others = self.initial().iter().filter(|it| event(it).tuple.key() != key);
        let looked_up = after.iter().filter(|it| *it.key != *key).map(|it| it.position);
        Ok(others.map(|it| it.position).ne(looked_up))
    }

    /// A claim that a directory up to `end` hides a record of these keys, at or shortly before `last`.
    /// Each block is searched by itself and from the end, which asks different directories.
    pub fn hidden(&self, view: &View, last: Position, end: Position) -> Read<Option<Claim>> {
        let mut before = end.min(last.saturating_add(1));
        for _ in 0..MAX_SUSPECTED_BLOCKS {
            if before <= view.floor || !view.log.has_directory(before - 1)? {
                break;
            }
            let block = view.log.block_at(before - 1)?;
            let span = block.positions.start.max(view.floor)..block.positions.end.min(end);
            let listed = all_versions(view, &self.keys, span.clone())?;
            let from_end = all_versions(view, &self.keys, span.start..end)?;
            let known = self.records.iter().map(|it| it.position);
            let known = known.chain(from_end.iter().map(|it| it.position));
            let known = known.filter(|it| span.contains(it)).sorted().dedup();
            let pairs = listed.iter().map(|it| it.position).merge_join_by(known, Ord::cmp);
            for position in pairs.filter(|it| !it.is_both()).map(EitherOrBoth::into_left) {
                if let Some(probe) = view.log.hiding(position, end)? {
                    return Ok(Some(Claim::Malformed(Lookup::Page(probe))));
                }
            }
            before = if block.origin >= span.start { 0 } else { span.start };
        }
        Ok(None)
    }

    fn place_of(&self, key: &[u8]) -> Result<usize, usize> {
        self.live.binary_search_by(|&at| event(&self.records[at]).tuple.key().cmp(key))
    }
}

/// A claim that a directory makes a lookup of some keys differ from one that reads every run.
pub(super) fn unlisted(view: &View, keys: &Pattern, before: Position) -> Read<Option<Claim>> {
    if before == 0 || !view.log.has_directory(before - 1)? {
        return Ok(None);
    }
    let plain =
        Log::new(&view.head.body, view.pages).with_limit(MAX_UNLISTED).without_directories();
    let in_runs = match keys.exact_key() {
        Some(key) => Vec::from_iter(plain.version(key, before)?),
        None => plain.state(keys.prefix(), before)?,
    };
    let in_runs = in_runs.into_iter().filter(|it| keys.matches_key(&it.key));
    for pair in in_runs.merge_join_by(view.indexed(keys, before)?, |a, b| a.key.cmp(&b.key)) {
        let last = match pair {
            EitherOrBoth::Both(found, listed) if found == listed => None,
            EitherOrBoth::Both(found, _) | EitherOrBoth::Left(found) => Some(found),
            EitherOrBoth::Right(listed) => plain.last_change(
                &listed.key,
                before,
                listed.position.max(view.floor).min(before),
            )?,
        };
        if let Some(last) = last
            && let Some(probe) = view.log.hiding(last.position, before)?
        {
            return Ok(Some(Claim::Malformed(Lookup::Page(probe))));
        }
    }
    Ok(None)
}

pub(super) fn event(record: &Record) -> &Event {
    record.entry.event().expect("a timeline keeps only events")
}
