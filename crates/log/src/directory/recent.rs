//! The groups of each block since the last snapshot, in memory. A writer makes directories of them,
//! and a witness checks those.

use std::ops::Range;

use inquest_roster::Position;
use inquest_roster::short::{Short, same};

use super::leaf::Bucket;
use super::topic::{Fingerprint, LANES, Lane, Listed, table_lane};
use super::{Directory, MAX_EARLIER_SPANS};
use crate::header::Located;
use crate::index::MAX_AGE;
use crate::rows::Row;
use crate::writer::PageWriter;
use crate::{Opened, Read};

/// A table has this many bits more than it needs to number its groups. So a search for a group that
/// it lacks finds another's mask once in 32 to 64 times.
const SPARE_BITS: u8 = 5;
/// A directory's spans are the runs on one level of merging, and those below it.
const RUNS_IN_LEVEL: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct Recent {
    blocks: Vec<Extent>,
    /// Those of each block, in order of fingerprint.
    groups: Vec<Group>,
    /// A record in each lane of the last block.
    lanes: Vec<(Lane, Position)>,
}

#[derive(Clone, Debug)]
struct Extent {
    positions: Range<Position>,
    /// Where its widest run starts.
    from: Position,
    first_group: usize,
}

/// With the place in its block of one of its records.
type Group = (Fingerprint, u32);

/// Where a liar leaves a record out.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unlisted {
    /// Of the table of each directory, of its block's alone, or of all but that.
    Always,
    AtFirst,
    Later,
    /// Of the lanes.
    Lane,
}

impl Unlisted {
    pub const ALL: [Self; 4] = [Self::Always, Self::AtFirst, Self::Later, Self::Lane];
}

/// Gathers what the rows of one block's own run are listed under.
pub(crate) struct Gathered {
    start: Position,
    groups: Vec<Group>,
    /// One more than a position in each lane, or 0.
    lanes: Box<[Position; LANES as usize]>,
    last_column: Short,
}

impl Gathered {
    pub fn new(start: Position) -> Self {
        let lanes = Box::new([0; LANES as usize]);
        Self { start, groups: Vec::new(), lanes, last_column: Short::new() }
    }

    /// Fastest if the rows of one group come together.
    #[inline]
    pub fn add(&mut self, row: Row) {
        if let Some((lane, column)) = table_lane(row.key) {
            self.lanes[usize::from(lane)] = row.position + 1;
            if same(column, &self.last_column) {
                return;
            }
            self.last_column = column.into();
        }
        let (Listed { lanes, groups }, place) =
            (Listed::under_filed(row.key, row.live), (row.position - self.start) as u32);
        lanes.into_iter().for_each(|lane| self.lanes[usize::from(lane)] = row.position + 1);
        for group in groups {
            if self.groups.iter().rev().take(2).all(|last| last.0 != group) {
                self.groups.push((group, place));
            }
        }
    }
}

impl Recent {
    pub fn push(&mut self, Gathered { start, mut groups, lanes, .. }: Gathered, end: Position) {
        groups.sort_unstable();
        groups.dedup_by_key(|group| group.0);
        let first_group = self.groups.len();
        self.blocks.push(Extent { positions: start..end, from: start, first_group });
        self.groups.append(&mut groups);
        let lanes = (0..).zip(*lanes).filter_map(|(lane, it)| Some((lane, it.checked_sub(1)?)));
        self.lanes = lanes.collect();
    }

    /// Notes that the last block has a merged run.
    pub fn merged_from(&mut self, from: Position) {
        self.blocks.last_mut().into_iter().for_each(|last| last.from = from);
    }

    /// Leaves things out of the last block. Gives what its own directory is to be made of.
    pub fn falsify(&mut self, unlisted: &[(Listed, Unlisted)]) -> Self {
        let (mut own, first) = (self.clone(), self.blocks.last().map_or(0, |it| it.first_group));
        for (Listed { lanes, groups }, how) in unlisted {
            let in_own = matches!(how, Unlisted::Always | Unlisted::AtFirst).then_some(&mut own);
            let in_later = matches!(how, Unlisted::Always | Unlisted::Later).then_some(&mut *self);
            for recent in in_own.into_iter().chain(in_later) {
                recent.groups.extract_if(first.., |it| groups.contains(&it.0)).for_each(drop);
            }
            own.lanes.retain(|it| *how != Unlisted::Lane || !lanes.contains(&it.0));
        }
        own
    }

    /// Bytes of memory, beyond the little that any epoch takes.
    pub fn weight(&self) -> usize {
        let surplus = self.blocks.len().saturating_sub(MAX_AGE as usize);
        surplus * size_of::<Extent>() + size_of_val(&self.groups[..])
    }

    /// At least as many groups of earlier blocks as the next directory will sort.
    pub fn groups_to_list(&self) -> usize {
        let first = self.blocks.get(first_listed(self.blocks.len() + 1));
        first.map_or(0, |first| self.groups.len() - first.first_group)
    }

    /// The directory of the last block, which goes on from the `previous` one, if that had any.
    /// One that `is_last` of its epoch covers all of that. Its table is left with a single bucket if
    /// the block would otherwise have a load of more than `limit`.
    pub fn write(
        &self,
        previous: Option<&Directory>,
        is_last: bool,
        (out, limit): (&mut PageWriter, usize),
    ) -> Directory {
        let block = &self.blocks[self.blocks.len() - 1].positions;
        let length = block.end - block.start;
        let mut lanes: Vec<_> = self.lanes.iter().map(|&(lane, _)| (lane, 0)).collect();
        lanes.extend(previous.iter().flat_map(|it| &it.lanes).map(|it| (it.0, it.1 + length)));
        lanes.sort_unstable();
        lanes.dedup_by_key(|it| it.0);
        let unlisted = previous.map_or(0, |it| it.unlisted) + length;
        let earlier = self.earlier_spans(is_last);
        let mut directory = Directory { unlisted, lanes, earlier, bits: 32, table: None };

        let mut buckets = self.buckets(&directory);
        let needed = buckets.len().next_power_of_two().ilog2() as u8;
        for (bits, limit) in [((needed + SPARE_BITS).min(32), limit), (0, usize::MAX)] {
            let dropped = std::mem::replace(&mut directory.bits, bits) - bits;
            buckets.iter_mut().for_each(|it| it.0 = (u64::from(it.0) >> dropped) as u32);
            join(&mut buckets);
            if let Some(table) = out.within(limit, |out| out.buckets(&buckets)) {
                directory.table = table;
                break;
            }
        }
        directory
    }

    /// Reads the directory of the last block. Gives the position of a record that it leaves out.
    pub fn left_out(&self, block: &Opened) -> Read<Option<Position>> {
        let located: &Located = &block.located;
        let Some(directory) = located.directory() else { return Ok(None) };
        let (expected, mut missing) = (self.buckets(directory), None);
        let mut expected = expected.into_iter().peekable();
        block.buckets(|found| {
            for &(bucket, mask) in found {
                while let Some(it) = expected.next_if(|it| it.0 <= bucket) {
                    let lacking = it.1 & !if it.0 == bucket { mask } else { 0 };
                    missing = missing.or((lacking != 0).then_some((it.0, lacking)));
                }
            }
        })?;
        let is_stale = |it: &&(Lane, _)| located.lane_end(it.0) < block.info.positions.end;
        let in_table = missing.or(expected.next()).and_then(|(bucket, mask)| {
            self.listed(directory).filter(|it| it.1 & mask != 0).find_map(|(start, _, groups)| {
                let group = groups.iter().find(|it| directory.bucket(it.0) == bucket)?;
                Some(start + u64::from(group.1))
            })
        });
        Ok(self.lanes.iter().find(is_stale).map(|it| it.1).or(in_table))
    }

    /// The runs that a lookup passes from the last block's start, as far as its directory goes. So
    /// no search that skips some of them visits a block that it would not visit anyway.
    fn earlier_spans(&self, is_last: bool) -> Vec<u64> {
        let first = if is_last { 0 } else { first_listed(self.blocks.len()) };
        let (mut lengths, mut blocks) = (Vec::new(), &self.blocks[first..self.blocks.len() - 1]);
        let oldest = self.blocks[first].positions.start;
        while let Some(last) = blocks.last().filter(|it| it.from >= oldest)
            && lengths.len() < MAX_EARLIER_SPANS
        {
            lengths.push(last.positions.end - last.from);
            blocks = &blocks[..blocks.partition_point(|it| it.positions.start < last.from)];
        }
        lengths
    }

    /// The table that a directory of the last block must have, at least.
    fn buckets(&self, directory: &Directory) -> Vec<Bucket> {
        let mut buckets = Vec::new();
        for (_, mask, groups) in self.listed(directory) {
            buckets.extend(groups.iter().map(|group| (directory.bucket(group.0), mask)));
        }
        // This sort merges the sorted stretches.
        buckets.sort_by_key(|it| it.0);
        join(&mut buckets);
        buckets
    }

    /// The start, mask and groups of each block that ends in one of the directory's spans.
    fn listed(&self, directory: &Directory) -> impl Iterator<Item = (Position, u32, &[Group])> {
        let last = &self.blocks[self.blocks.len() - 1].positions;
        let (mut spans, mut end) = (directory.spans(last).zip(0..).peekable(), self.groups.len());
        self.blocks.iter().rev().map_while(move |block| {
            while spans.next_if(|(span, _)| span.start >= block.positions.end).is_some() {}
            let groups = &self.groups[block.first_group..end];
            end = block.first_group;
            Some((block.positions.start, 1 << spans.peek()?.1, groups))
        })
    }
}

/// The first of an epoch's blocks that the directory of its block number `age` covers, from 1.
fn first_listed(age: usize) -> usize {
    let level = age.trailing_zeros() / RUNS_IN_LEVEL.ilog2();
    let blocks = RUNS_IN_LEVEL.saturating_pow(level + 1);
    (age - 1) / blocks * blocks
}

/// Makes one of the neighbours with the same number.
fn join(buckets: &mut Vec<Bucket>) {
    buckets.dedup_by(|next, kept| {
        kept.1 |= if next.0 == kept.0 { next.1 } else { 0 };
        next.0 == kept.0
    });
}
