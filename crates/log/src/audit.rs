//! Checks that the runs and snapshots of a log are what its records give.
//!
//! A block streams past a leaf at a time, and only a [`Print`] of each record is kept until its end.

mod print;

use inquest_roster::Position;
use inquest_roster::short::{order, same};

use crate::block::MAX_BLOCK_RECORDS;
use crate::directory::recent::Gathered;
use crate::filing::{space_bit, unfiled};
use crate::header::{Digest, Located, Part};
use crate::index::Index;
use crate::probe::{Probe, Target};
use crate::rows::Row;
use crate::tape::Tape;
use crate::{Entry, Key, Log, Opened, Read, Record, Unread};
use print::Print;

/// Follows a log block by block, with the last version of every key in memory. After an error it
/// is of no use.
#[derive(Clone, Debug)]
pub struct IndexAudit {
    pub(crate) index: Index,
    max_bytes: usize,
    /// The last block with records.
    previous: Option<Located>,
}

/// What is wrong with a block whose every page is well formed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Shows the block to be malformed all the same.
    pub flaw: Option<Probe>,
    pub discrepancy: Option<Discrepancy>,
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

impl IndexAudit {
    /// Ready for the block that starts at `start`. Shows `each` what the state there is made of:
    /// the last snapshot's records, and all since.
    ///
    /// This and later calls fail with [`Unread::TooLarge`] rather than hold over `max_bytes`.
    pub fn resume(
        log: &Log,
        start: Position,
        max_bytes: usize,
        mut each: impl FnMut(&[Record]) -> Read<()>,
    ) -> Read<Self> {
        let one = |record| each(&[record]);
        let index = Index::at_snapshot(print::put_content, log, start, max_bytes, one)?;
        let last = start.checked_sub(1).filter(|&last| last >= index.origin);
        let previous = last.map(|last| log.locate(last)).transpose()?.map(|it| (*it).clone());
        let (mut next, mut audit) = (index.epoch, Self { index, max_bytes, previous });
        while next < start {
            let block = log.open(log.block_at(next)?.number)?;
            audit.follow(&block, &mut each)?;
            next = block.info.positions.end;
        }
        Ok(audit)
    }

    /// Whether the last snapshot's run lists just what it has copies of, and nothing is wrong with the index of
    /// any later block. Shows `each` those copies, and all records since. Reads nothing from before the last loss.
    pub fn passes_last_epoch(log: &Log, mut each: impl FnMut(&[Record]) -> Read<()>) -> Read<bool> {
        let (head, snapshot) = (log.head(), log.snapshot_before(log.head().end)?);
        // Without a snapshot the state starts empty, at the log's start or with a block that admits a loss.
        let start = snapshot.block.as_ref().map_or(0, |_| snapshot.end);
        let mut audit = Self::resume(log, start, usize::MAX, &mut each)?;
        if let Some(info) = snapshot.block {
            let (block, copied) = (log.open(info.number)?, audit.index.flattened());
            if check_rows(copied.iter(), &block, |row| row.live)?.is_some() {
                return Ok(false);
            }
        } else if snapshot.end > 0 {
            let starts_anew = log.block_at(snapshot.end)?.origin == snapshot.end;
            if !starts_anew || log.record(snapshot.end)?.entry != Entry::Lost {
                return Ok(false);
            }
        }
        // A node that starts may lack the empty blocks before the first record.
        let mut next = snapshot.end;
        while next < head.end {
            let block = log.open(log.block_at(next)?.number)?;
            if audit.check(&block, &mut each)? != Findings::default() {
                return Ok(false);
            }
            next = block.info.positions.end;
        }
        Ok(true)
    }

    /// Bytes of memory.
    pub fn weight(&self) -> usize {
        self.index.weight() + self.index.recent.weight()
    }

    /// Reads every page of the next block, and shows its records to `each` on the way. Whatever it
    /// finds, it goes on from the block's own run as that is.
    pub fn check(
        &mut self,
        block: &Opened,
        each: impl FnMut(&[Record]) -> Read<()>,
    ) -> Read<Findings> {
        let (info, header) = (&block.info, &block.located);
        if info.positions.is_empty() {
            return Ok(Findings::default());
        }
        let previous = self.previous.replace(header.clone());
        let strays = info.origin != info.positions.start
            && ((header.epoch, info.origin) != (self.index.epoch, self.index.origin)
                || header.directory().is_some()
                    && previous.is_some_and(|previous| !header.keeps_lanes_of(&previous)));
        let in_own = self.follow(block, each)?;
        // Only a true own run shows what the directory should have.
        let left_out = self.index.recent.left_out(block)?.filter(|_| in_own.is_none());
        let (in_digest, surplus) = match (header.digest, self.index.merged()) {
            (Digest::Snapshot { .. }, _) => self.index.snapshot(info.positions.end, |run| {
                let in_run = check_digest(run.iter(), block)?;
                let (wrong, surplus) = check_copies(run, block)?;
                // Only the block's own word can show that a copy is not live.
                let surplus = surplus.filter(|_| in_run.is_none());
                Ok((in_run.or(wrong), surplus))
            })?,
            (Digest::Merged { from, .. }, Some((due, rows))) if from == due => {
                (check_digest(rows.iter(), block)?, None)
            }
            (Digest::Merged { from, .. }, _) => {
                let all = self.index.flattened();
                (check_digest(all.iter().filter(|row| row.position >= from), block)?, None)
            }
            (Digest::None, _) => (None, None),
        };
        let target = strays.then_some(Target::Succession).or(surplus.map(Target::Copy));
        let target = target.or(left_out.map(Target::Listed));
        let at_end = |wrong| Discrepancy { before: info.positions.end, ..wrong };
        Ok(Findings {
            flaw: target.map(|target| Probe { block: info.number, target }),
            discrepancy: in_own.or(in_digest.or_else(|| self.cut_off(block)).map(at_end)),
        })
    }

    /// Takes a block's records and its own run. That needs no sorting: the run is in order, so it
    /// is right if it has each record with a key once.
    fn follow(
        &mut self,
        block: &Opened,
        mut each: impl FnMut(&[Record]) -> Read<()>,
    ) -> Read<Option<Discrepancy>> {
        let (start, count) = (block.info.positions.start, block.info.positions.clone().count());
        if count as u64 > MAX_BLOCK_RECORDS {
            return Err(Unread::TooLarge);
        }
        block.max_bytes.set(self.max_bytes.saturating_sub(self.weight()));
        let (mut prints, mut scratch) = (Vec::with_capacity(count.min(1 << 17)), Vec::new());
        block.chunks(Part::Records, |records| {
            if prints.is_empty() {
                self.index.begin(&records[0]);
            }
            // A filed block's run is its records.
            let print = if block.info.is_filed { Print::of_filed } else { Print::of };
            prints.extend(records.iter().map(|record| print(record, &mut scratch)));
            each(records)
        })?;

        let (mut lasts, mut wrong, mut gathered) = (Tape::default(), None, Gathered::new(start));
        let (room, mask) = (self.max_bytes.saturating_sub(self.weight()), mask(block, Part::Own));
        block.run(Part::Own, |rows, next| {
            for (index, row) in rows.iter().enumerate() {
                let (print, before) =
                    (&mut prints[(row.position - start) as usize], row.position + 1);
                if !block.info.is_filed && !print.tick_off(row.key, row.live) {
                    wrong.get_or_insert_with(|| Discrepancy { before, ..surplus(row) });
                } else if mask & space_bit(row.key) == 0 {
                    wrong.get_or_insert_with(|| Discrepancy { before, ..hidden(row) });
                }
                gathered.add(row);
                let following = rows.get(index + 1).map(|row| row.key);
                if following.or(next.map(|it| &*it.key)).is_none_or(|key| !same(key, row.key)) {
                    let content = if row.live { &print.content[..] } else { &[] };
                    lasts.push(row.key, row.position, row.live, content);
                }
            }
            if lasts.weight() > room { Err(Unread::TooLarge) } else { Ok(()) }
        })?;
        self.index.recent.push(gathered, block.info.positions.end);
        self.index.add_layer(start, block.info.closed, lasts);
        match prints.iter().position(Print::is_unlisted) {
            Some(index) => unlisted(block, start + index as u64),
            None => Ok(wrong),
        }
    }

    /// A live key that lookups no longer reach, because the header claims a loss that never was.
    fn cut_off(&self, block: &Opened) -> Option<Discrepancy> {
        let all = (block.info.origin > self.index.origin).then(|| self.index.flattened())?;
        all.iter().find(|row| row.live && row.position < block.info.origin).map(hidden)
    }
}

/// The record at `position` is not in the block's own run.
fn unlisted(block: &Opened, position: Position) -> Read<Option<Discrepancy>> {
    let mut key = None;
    block.chunks(Part::Records, |records| {
        if let Some(record) = records.iter().find(|record| record.position == position) {
            key = record.entry.key();
        }
        Ok(())
    })?;
    let (before, expected) = (position + 1, Some(position));
    Ok(key.map(|(key, _)| Discrepancy { key, before, expected, found: None }))
}

/// The tables that the header lets lookups see in a run.
fn mask(block: &Opened, part: Part) -> u64 {
    block.located.header.run(part).map_or(0, |run| run.spaces)
}

/// The first key at which the digest differs from `expected`, or is hidden by its mask.
fn check_digest<'a>(
    expected: impl Iterator<Item = Row<'a>>,
    block: &Opened,
) -> Read<Option<Discrepancy>> {
    check_rows(expected, block, |_| true)
}

/// The same for those of the digest's rows that `count`.
fn check_rows<'a>(
    expected: impl Iterator<Item = Row<'a>>,
    block: &Opened,
    count: impl Fn(&Row) -> bool,
) -> Read<Option<Discrepancy>> {
    let (mut expected, mut wrong, mask) = (expected, None, mask(block, Part::Digest));
    block.run(Part::Digest, |rows, _| {
        wrong = wrong.take().or_else(|| {
            rows.iter().filter(&count).find_map(|found| match expected.next() {
                Some(row) if same(row.key, found.key) => {
                    if (row.position, row.live) != (found.position, found.live) {
                        return Some(Discrepancy { found: Some(found.position), ..hidden(row) });
                    }
                    (mask & space_bit(row.key) == 0).then(|| hidden(row))
                }
                Some(row) if order(row.key, found.key).is_lt() => Some(hidden(row)),
                _ => Some(surplus(found)),
            })
        });
        Ok(())
    })?;
    Ok(wrong.or_else(|| expected.next().map(hidden)))
}

/// A live record whose copy in the snapshot is wrong or missing, and a copy of one that is not live.
fn check_copies(run: &Tape, block: &Opened) -> Read<(Option<Discrepancy>, Option<Position>)> {
    let (mut live, mut wrong, mut surplus) = (run.live_by_position().peekable(), None, None);
    let mut scratch = Vec::new();
    block.chunks(Part::Copies, |copies| {
        for copy in copies {
            while let Some(row) = live.next_if(|row| row.position < copy.position) {
                wrong.get_or_insert(row);
            }
            match live.next_if(|row| row.position == copy.position) {
                Some(row) if row.payload == Print::of(copy, &mut scratch).content => {}
                Some(row) => _ = wrong.get_or_insert(row),
                None => _ = surplus.get_or_insert(copy.position),
            }
        }
        Ok(())
    })?;
    let miscopied = |row: Row| Discrepancy { found: Some(row.position), ..hidden(row) };
    Ok((wrong.or_else(|| live.next()).map(miscopied), surplus))
}

fn hidden(row: Row) -> Discrepancy {
    Discrepancy { key: unfiled(row.key), before: 0, expected: Some(row.position), found: None }
}

fn surplus(row: Row) -> Discrepancy {
    Discrepancy { expected: None, found: Some(row.position), ..hidden(row) }
}
