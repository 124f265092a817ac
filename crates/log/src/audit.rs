//! Checks that the runs and snapshots of a log are what its records give.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use inquest_roster::Position;
use inquest_roster::short::same;

use crate::codec::put_body;
use crate::header::{Digest, Part, Run};
use crate::index::Index;
use crate::probe::{Probe, Target};
use crate::rows::{Row, Rows};
use crate::tape::Tape;
use crate::{Key, Log, Opened, Read, Record};

/// Follows a log block by block, with the last version of every key in memory.
#[derive(Clone, Debug)]
pub struct IndexAudit {
    index: Index,
}

/// At `before`, the index answers wrongly for `key`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Discrepancy {
    pub key: Key,
    pub before: Position,
    /// The position of the record that the index should have there, if any.
    pub expected: Option<Position>,
    /// What it has instead. The same position if only the live flag or the snapshot's copy differs.
    pub found: Option<Position>,
}

impl Default for IndexAudit {
    fn default() -> Self {
        Self::new()
    }
}

impl IndexAudit {
    /// Ready for block 0, or for a block that starts with `Entry::Lost`.
    pub fn new() -> Self {
        Self { index: Index::new(put_fingerprint) }
    }

    /// Ready for the block numbered `next_block`.
    pub fn resume(log: &Log, next_block: u64) -> Read<Self> {
        Ok(Self { index: Index::resume(put_fingerprint, log, log.head_at(next_block)?.end)? })
    }

    /// A probe that shows the next block to be malformed, in a way that opening it does not. Call
    /// this before `check`.
    pub fn flaw(&self, block: &Opened) -> Option<Probe> {
        let (info, index) = (&block.info, &self.index);
        let strays = !info.positions.is_empty()
            && info.origin != info.positions.start
            && (block.located.epoch, info.origin) != (index.epoch, index.origin);
        let target = strays.then_some(Target::Succession).or_else(|| surplus_copy(block))?;
        Some(Probe { block: info.number, target })
    }

    /// Takes the next block, whatever it finds.
    pub fn check(&mut self, block: &Opened) -> Option<Discrepancy> {
        let (positions, header) = (&block.info.positions, &block.located);
        self.index.begin(block.records.first()?);
        let in_own = if own_run_is_right(block) {
            self.index.adopt(&block.own, &block.records, positions.start, block.info.closed);
            None
        } else {
            block.records.iter().for_each(|record| self.index.push(record));
            let own = self.index.close(positions.start, block.info.closed);
            first_difference(own.iter(), &block.own, true).map(|wrong| {
                let before = wrong.expected.max(wrong.found).map_or(0, |position| position + 1);
                Discrepancy { before, ..wrong }
            })
        };
        let in_digest = match (header.digest, self.index.merged()) {
            (Digest::Snapshot { .. }, _) => self.index.snapshot(positions.end, |run| {
                first_difference(run.iter(), &block.digest, false).or_else(|| miscopied(run, block))
            }),
            (Digest::Merged { from, .. }, Some((due, rows))) if from == due => {
                first_difference(rows.iter(), &block.digest, false)
            }
            (Digest::Merged { from, .. }, _) => {
                let all = self.index.flattened();
                first_difference(
                    all.iter().filter(|row| row.position >= from),
                    &block.digest,
                    false,
                )
            }
            (Digest::None, _) => None,
        };
        let at_end = |wrong| Discrepancy { before: positions.end, ..wrong };
        in_own.or_else(|| masked(block)).or(in_digest.or_else(|| self.cut_off(block)).map(at_end))
    }

    /// A live key that lookups no longer reach, because the header claims a loss that never was.
    fn cut_off(&self, block: &Opened) -> Option<Discrepancy> {
        let all = (block.info.origin > self.index.origin).then(|| self.index.flattened())?;
        let row = all.iter().find(|row| row.live && row.position < block.info.origin)?;
        Some(hidden(row, 0))
    }
}

/// Needs no sorting: the run is in order, so it is right if it has each record with a key once.
fn own_run_is_right(block: &Opened) -> bool {
    let has_key = |record: &&Record| record.entry.event().is_some() || record.entry.key().is_some();
    let is_right = |row: Row| {
        let index = (row.position - block.info.positions.start) as usize;
        let Some(Record { entry, .. }) = block.records.get(index) else { return false };
        match entry.event() {
            Some(event) => same(event.tuple.key(), row.key) && event.present == row.live,
            None => entry.key().is_some_and(|(key, live)| (&*key, live) == (row.key, row.live)),
        }
    };
    block.records.iter().filter(has_key).count() == block.own.len()
        && block.own.iter().all(is_right)
}

/// A key that is in its run, but that the header's mask of tables hides.
fn masked(block: &Opened) -> Option<Discrepancy> {
    let hides = |part, row: &Row| {
        let spaces = block.located.header.run(part).map_or(0, |run| run.spaces);
        spaces & Run::spaces_of(row.key) == 0
    };
    let in_own = block.own.iter().find(|row| hides(Part::Own, row));
    let in_digest = || block.digest.iter().find(|row| hides(Part::Digest, row));
    (in_own.map(|row| hidden(row, row.position + 1)))
        .or_else(|| in_digest().map(|row| hidden(row, block.info.positions.end)))
}

/// The first entry that only one of two runs has. In an own run, a key can have several.
fn first_difference<'a>(
    expected: impl Iterator<Item = Row<'a>>,
    found: &'a Rows,
    own: bool,
) -> Option<Discrepancy> {
    let mut pairs =
        std::iter::zip(expected.map(Some).chain([None]), found.iter().map(Some).chain([None]));
    let (expected, found) = pairs.find(|pair| match pair {
        (Some(a), Some(b)) => (a.position, a.live) != (b.position, b.live) || !same(a.key, b.key),
        _ => true,
    })?;
    let place = |row: Row| (Key::from_slice(row.key), if own { row.position } else { 0 });
    let first = expected.into_iter().chain(found).map(place).min()?;
    let position = |row: Option<Row>| row.filter(|&row| place(row) == first).map(|r| r.position);
    let (expected, found) = (position(expected), position(found));
    Some(Discrepancy { key: first.0, before: 0, expected, found })
}

/// A live record whose copy in the snapshot is wrong or missing.
fn miscopied(run: &Tape, block: &Opened) -> Option<Discrepancy> {
    let mut copies = block.copies.iter().peekable();
    let row = run.live_by_position().find(|row| {
        while copies.next_if(|(position, _)| *position < row.position).is_some() {}
        let copy = copies.next_if(|(position, _)| *position == row.position);
        copy.is_none_or(|(_, fingerprint)| fingerprint != row.payload)
    })?;
    Some(Discrepancy { found: Some(row.position), ..hidden(row, 0) })
}

/// A copy of a record that the snapshot's run does not have as live. Where the counts agree, any
/// such copy stands in for a missing one, which `miscopied` finds.
fn surplus_copy(block: &Opened) -> Option<Target> {
    let live = block.digest.iter().filter(|row| row.live).map(|row| row.position);
    if block.copies.is_empty() || block.copies.len() <= live.clone().count() {
        return None;
    }
    let live: foldhash::HashSet<Position> = live.collect();
    let (position, _) = block.copies.iter().find(|(position, _)| !live.contains(position))?;
    Some(Target::Copy(*position))
}

fn hidden(row: Row, before: Position) -> Discrepancy {
    Discrepancy { key: Key::from_slice(row.key), before, expected: Some(row.position), found: None }
}

/// Stands in for a record in a witness's memory. The seed is secret, so that a liar cannot aim for
/// a collision; no result depends on it otherwise.
pub(crate) fn fingerprint(record: &Record, scratch: &mut Vec<u8>) -> [u8; 8] {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    let start = scratch.len();
    put_body(record, scratch);
    let key = record.entry.event().map(|event| event.tuple.key());
    let hash = HASHER.hash_one((key, &scratch[start..]));
    scratch.truncate(start);
    hash.to_le_bytes()
}

fn put_fingerprint(record: &Record, out: &mut Vec<u8>) {
    let fingerprint = fingerprint(record, out);
    out.extend_from_slice(&fingerprint);
}
