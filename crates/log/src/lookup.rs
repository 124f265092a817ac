//! Lookups by key: walks back over the runs, from a position to the last snapshot or beyond.

use std::ops::Range;
use std::sync::Arc;

use inquest_roster::short::{order, same};
use inquest_roster::{NodeId, Position};
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};

use crate::directory::skip::{Advice, At, Skips};
use crate::directory::topic::Topic;
use crate::filing::{Stretch, unfiled};
use crate::header::{Digest, Located, Part};
use crate::index::MAX_RUNS;
use crate::pages::require;
use crate::rows::Row;
use crate::tree::{Leaf, Tree, Wanted};
use crate::{Key, LinkKey, Log, Read, Unread};

/// What a visit to a leaf counts for against the limit on entries.
const LEAF_COST: usize = 64;
/// The work of a search in one run, beside the entries that it passes.
const RUN_WORK: usize = 4;

/// One record of a key, as the index has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub key: Key,
    pub position: Position,
    pub live: bool,
}

/// How far a search for changes goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Reach {
    /// The prefix is a whole key. Then a snapshot in which it is live says where it last changed.
    pub whole_key: bool,
    /// Only each key's last version is needed, so a digest may stand for the blocks that it covers.
    pub only_last: bool,
    /// The search ends after this many snapshots.
    pub snapshots: usize,
}

/// What a search for changes found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Searched {
    pub versions: Vec<Version>,
    /// Set if the [`Reach`] ended the search: the positions before this were not looked at.
    pub cut_at: Option<Position>,
}

impl Searched {
    /// The same, with `cut_at` also set if the search has ended at this limit.
    pub fn cut_by(self, limit: usize) -> Self {
        let oldest = self.versions.first().filter(|_| self.versions.len() >= limit);
        Self { cut_at: self.cut_at.max(oldest.map(|it| it.position + 1)), ..self }
    }
}

impl Reach {
    pub const ALL: Self = Self { whole_key: false, only_last: false, snapshots: usize::MAX };
}

impl Log<'_> {
    /// The live keys with this prefix, in key order. For a whole key, `version` is much cheaper.
    pub fn state(&self, prefix: &[u8], before: Position) -> Read<Vec<Version>> {
        let mut versions = Walk::new(self, (prefix, false), before, None)?.last_of_each()?;
        versions.retain(|version| version.live);
        Ok(versions)
    }

    /// The peers from which a session is open, in order. It goes by where sessions start and end, and so reads far less of
    /// a filed block than `state` would.
    pub fn senders(&self, before: Position) -> Read<Vec<NodeId>> {
        let mut walk = Walk::new(self, (&LinkKey::Incoming.prefix(), false), before, None)?;
        walk.only_sessions = true;
        let open = walk.last_of_each()?.into_iter().filter(|version| version.live);
        Ok(open.map(|link| Tuple::new(&link.key, &[]).peer()).collect())
    }

    /// None unless the key is live.
    pub fn version(&self, key: &[u8], before: Position) -> Read<Option<Version>> {
        Ok(Walk::new(self, (key, true), before, None)?
            .last_of_key()?
            .filter(|version| version.live))
    }

    /// The key's last version in `not_before..before`, tombstone or not.
    pub fn last_change(
        &self,
        key: &[u8],
        before: Position,
        not_before: Position,
    ) -> Read<Option<Version>> {
        let last = Walk::new(self, (key, true), before, Some(not_before))?.last_of_key()?;
        Ok(last.filter(|version| version.position >= not_before))
    }

    /// As `last_change`, for each key with this prefix, in key order. Reads a run for each
    /// snapshot in the span, so keep that short.
    pub fn last_changes(
        &self,
        prefix: &[u8],
        before: Position,
        not_before: Position,
    ) -> Read<Vec<Version>> {
        let mut versions =
            Walk::new(self, (prefix, false), before, Some(not_before))?.last_of_each()?;
        versions.retain(|version| version.position >= not_before);
        Ok(versions)
    }

    /// The newest `limit` versions of the keys with this prefix, by ascending position.
    pub fn changes(
        &self,
        prefix: &[u8],
        positions: Range<Position>,
        limit: usize,
    ) -> Read<Vec<Version>> {
        Ok(self.changes_within(prefix, positions, limit, Reach::ALL)?.versions)
    }

    /// As `changes`. Without a `reach`, a quiet key costs a run for each snapshot in the span.
    pub fn changes_within(
        &self,
        prefix: &[u8],
        positions: Range<Position>,
        limit: usize,
        mut reach: Reach,
    ) -> Read<Searched> {
        let keys = (prefix, reach.whole_key);
        let mut walk = Walk::new(self, keys, positions.end, Some(positions.start))?;
        let (mut found, mut is_quiet) = (Vec::new(), true);
        while walk.cursor > walk.floor && found.len() < limit && reach.snapshots > 0 {
            let block = self.locate(walk.cursor - 1)?;
            let (had, wanted) = (found.len(), positions.start..walk.cursor);
            let ((part, from), start) = (walk.widest(&block), block.info.positions.start);
            let (mut next, takes_digests) = (walk.cursor, reach.only_last && !reach.whole_key);
            let advice = walk.advice(&block, takes_digests.then_some(from))?;
            if let Advice::Skip(to) = advice {
                next = to;
            } else if takes_digests && part == Part::Digest {
                let covered = from.max(wanted.start)..wanted.end;
                walk.scan(&block, part, |row| {
                    found.extend(covered.contains(&row.position).then(|| Version::of(row)));
                })?;
                next = from;
            } else if is_quiet
                && advice == Advice::Unknown
                && part == Part::Digest
                && start > walk.floor
            {
                walk.skips.stops_at_snapshot &= !block.info.has_snapshot;
                // The digest says where the keys last changed, if they did.
                let mut latest = None;
                walk.scan(&block, part, |row| latest = latest.max(Some(row.position + 1)))?;
                let earliest = if reach.whole_key { 0 } else { from };
                next = latest.map_or(from, |latest| latest.max(earliest));
            }
            if next > start {
                walk.only_last = reach.only_last || limit - found.len() == 1;
                walk.scan(&block, Part::Own, |row| {
                    found.extend(wanted.contains(&row.position).then(|| Version::of(row)));
                })?;
            }
            is_quiet = found.len() == had;
            walk.skips.has_missed = is_quiet;
            walk.skips.stops_at_snapshot |= reach.whole_key && !is_quiet;
            reach.snapshots -= usize::from(block.info.has_snapshot);
            walk.step(&block, next.min(start))?;
        }
        let cut_at = (walk.cursor > walk.floor && found.len() < limit).then_some(walk.cursor);
        found.sort_by_key(|version| version.position);
        found.drain(..found.len().saturating_sub(limit));
        Ok(Searched { versions: found, cut_at })
    }

    /// The newest `limit` resets of the link from `peer`, or of any link, by ascending position.
    /// Blocks without a directory are all read.
    pub fn resets(
        &self,
        peer: Option<NodeId>,
        positions: Range<Position>,
        limit: usize,
    ) -> Read<Vec<Version>> {
        let prefix = peer.map_or(LinkKey::Incoming.prefix(), |peer| LinkKey::Incoming.of(peer));
        let mut walk = Walk::new(self, (&prefix, false), positions.end, Some(positions.start))?;
        walk.skips = Skips::new(Topic::of_resets(&prefix), false);
        walk.only_sessions = true;
        let mut found = Vec::new();
        while walk.cursor > walk.floor && found.len() < limit {
            let block = self.locate(walk.cursor - 1)?;
            if let Advice::Skip(to) = walk.advice(&block, None)? {
                walk.step(&block, to)?;
                continue;
            }
            let wanted = positions.start..walk.cursor;
            walk.scan(&block, Part::Own, |row| {
                let is_one = !row.live && wanted.contains(&row.position);
                found.extend(is_one.then(|| Version::of(row)));
            })?;
            walk.step(&block, block.info.positions.start)?;
        }
        found.sort_by_key(|version| version.position);
        found.drain(..found.len().saturating_sub(limit));
        Ok(found)
    }
}

impl Version {
    fn of(row: Row) -> Self {
        Self { key: unfiled(row.key), position: row.position, live: row.live }
    }
}

struct Walk<'a> {
    log: &'a Log<'a>,
    keys: Stretch,
    /// Everything from here on has been looked at.
    cursor: Position,
    floor: Position,
    /// How many more runs may come before a snapshot, if the walk ends at one.
    runs_left: Option<usize>,
    budget: usize,
    skips: Skips,
    /// See [`Wanted`].
    only_last: bool,
    only_sessions: bool,
}

impl<'a> Walk<'a> {
    /// Without a `floor`, the walk ends at the first snapshot.
    fn new(
        log: &'a Log<'a>,
        (prefix, is_whole_key): (&[u8], bool),
        cursor: Position,
        floor: Option<Position>,
    ) -> Read<Self> {
        if cursor > log.head().end {
            return Err(Unread::Unsealed);
        }
        log.pages.spend(1)?;
        let runs_left = floor.is_none().then_some(MAX_RUNS);
        let keys = if is_whole_key { Stretch::of_key } else { Stretch::of_prefix }(prefix);
        let skips = Skips::new(Topic::of_prefix(prefix), is_whole_key || floor.is_none());
        let floor = floor.unwrap_or(0);
        let (budget, only_last, only_sessions) = (log.limit, false, false);
        Ok(Self { log, keys, cursor, floor, runs_left, budget, skips, only_last, only_sessions })
    }

    fn last_of_key(mut self) -> Read<Option<Version>> {
        while let Some((block, part, from)) = self.next_run()? {
            if let Some(tree) = self.tree(&block, part) {
                let (key, last) = (&*self.keys.start, self.cursor - 1);
                let leaf = self.log.leaves.floor(part, &tree, key, last)?;
                let rows = leaf.rows()?;
                let is_before =
                    |row: Row| order(row.key, key).then(row.position.cmp(&last)).is_le();
                let after = rows.partition_point(is_before);
                let last = after.checked_sub(1).map(|index| rows.at(index));
                if let Some(row) = last.filter(|row| same(row.key, key)) {
                    return Ok(Some(Version::of(row)));
                }
            }
            self.step(&block, from)?;
        }
        Ok(None)
    }

    fn last_of_each(mut self) -> Read<Vec<Version>> {
        let mut found: Vec<Version> = Vec::new();
        self.only_last = !self.only_sessions;
        while let Some((block, part, from)) = self.next_run()? {
            let (had, before) = (found.len(), self.cursor);
            self.scan(&block, part, |row| {
                let version = (row.position < before).then(|| Version::of(row));
                match (found[had..].last_mut(), version) {
                    (Some(last), Some(version)) if last.key == version.key => *last = version,
                    (_, version) => found.extend(version),
                }
            })?;
            self.step(&block, from)?;
        }
        // The sort is stable, so the newest run's version of a key comes first.
        found.sort_by(|a, b| a.key.cmp(&b.key));
        found.dedup_by(|later, first| later.key == first.key);
        Ok(found)
    }

    /// The next run that may have the last version of a key, and where it starts.
    fn next_run(&mut self) -> Read<Option<(Arc<Located>, Part, Position)>> {
        while self.cursor > self.floor {
            let block = self.log.locate(self.cursor - 1)?;
            let (part, from) = self.widest(&block);
            if let Advice::Skip(to) = self.advice(&block, Some(from))? {
                self.step(&block, to)?;
                continue;
            }
            self.skips.has_missed = true;
            self.skips.stops_at_snapshot &= !(block.info.has_snapshot && part == Part::Digest);
            return Ok(Some((block, part, from)));
        }
        Ok(None)
    }

    /// For a search that would read a run that starts at `widest`, or else the block's own.
    fn advice(&mut self, block: &Located, widest: Option<Position>) -> Read<Advice> {
        let from = widest.unwrap_or(block.info.positions.start);
        let (cursor, floor, takes_digests) = (self.cursor, self.floor, widest.is_some());
        self.skips.advice(&At { block, cursor, floor, from, takes_digests }, self.log)
    }

    /// The run that covers the most before the cursor, and where it starts.
    fn widest(&self, block: &Located) -> (Part, Position) {
        let whole = self.cursor == block.info.positions.end;
        match block.digest {
            Digest::Merged { from, .. } if whole => (Part::Digest, from),
            Digest::Snapshot { .. } if whole && self.runs_left.is_some() => (Part::Digest, 0),
            Digest::Snapshot { .. } if whole => (Part::Digest, block.epoch),
            _ => (Part::Own, block.info.positions.start),
        }
    }

    fn step(&mut self, block: &Located, to: Position) -> Read<()> {
        let to = self.skips.advance(to);
        self.cursor = if to <= block.info.origin { 0 } else { to };
        if let Some(left) = &mut self.runs_left {
            *left -= 1;
            require(*left > 0, "too many runs lie between snapshots")?;
        }
        self.log.pages.spend(RUN_WORK)?;
        spend(&mut self.budget, LEAF_COST)
    }

    fn tree(&self, block: &Located, part: Part) -> Option<Tree<'a>> {
        let relevant = block.header.run(part)?.spaces & self.keys.spaces() != 0;
        relevant.then(|| block.tree(part, self.log.pages))?
    }

    /// Visits the run's entries for the keys, with those of one key together and in order. It may pass over
    /// some that the walk has no use for.
    fn scan(&mut self, block: &Located, part: Part, mut visit: impl FnMut(Row)) -> Read<()> {
        let Some(tree) = self.tree(block, part) else { return Ok(()) };
        let (keys, leaves, run) = (&self.keys, &self.log.leaves, (tree.block, part));
        let (budget, pages) = (&mut self.budget, self.log.pages);
        let (only_last, only_sessions) = (self.only_last, self.only_sessions);
        let wanted = Wanted { positions: self.floor..self.cursor, only_last, only_sessions };
        let mut read = |leaf: &Leaf| {
            let (rows, mut passed) = (leaf.rows()?, 0);
            let start = rows.partition_point(|row| order(row.key, &keys.start).is_lt());
            let rest = (start..rows.len()).map(|index| rows.at(index));
            for row in rest.take_while(|row| row.key.starts_with(&keys.start)) {
                passed += 1;
                if keys.has(row.key) {
                    // Long keys cost more, since the caller keeps them.
                    spend(budget, 1 + row.key.len() / 32)?;
                    visit(row);
                }
            }
            pages.spend(RUN_WORK + passed)?;
            spend(budget, LEAF_COST)
        };
        match leaves.find(run, |leaf| leaf.covers(keys)) {
            Some(leaf) if tree.would_visit(&leaf, (keys, &wanted)) => read(&leaf),
            Some(_) => Ok(()),
            None => {
                tree.leaves((keys, &wanted), &mut |leaf| read(&*leaves.keep(run, &tree, leaf)?))
            }
        }
    }
}

fn spend(budget: &mut usize, entries: usize) -> Read<()> {
    *budget = budget.checked_sub(entries).ok_or(Unread::TooLarge)?;
    Ok(())
}
