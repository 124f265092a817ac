//! A block's directory: where a lookup need not look.
//!
//! Most keys are quiet, and without this a search reads a run in every block to learn so. The header
//! says when each [lane](topic) last changed, however long ago. A small hash table says which of the
//! latest *spans* of blocks have each [group](topic) of keys.
//!
//! Both only promise absence. To list too much is no offence, and to leave a record out is
//! [malformed](crate::Probe).

pub(crate) mod leaf;
pub(crate) mod recent;
pub(crate) mod skip;
pub(crate) mod topic;

use std::ops::Range;

use inquest_roster::Position;
use serde::{Deserialize, Serialize};

use crate::header::{Located, Part};
use crate::page::{Body, WRONG_KIND};
use crate::pages::require;
use crate::tree::{Leaf, Top, Tree};
use crate::{Log, Pages, Read};
use topic::{Fingerprint, LANES, Lane, Listed};

/// A mask has a bit for each span, and the block itself is the first.
pub(crate) const MAX_EARLIER_SPANS: usize = 31;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    /// How far before the block's end the last record ends of any lane that is not listed.
    pub unlisted: u64,
    /// The same for each lane that is listed, in ascending order.
    pub lanes: Vec<(Lane, u64)>,
    /// The lengths of the spans before this block, latest first.
    pub earlier: Vec<u64>,
    /// How many leading bits of a fingerprint make its bucket.
    pub bits: u8,
    /// For each bucket, the mask of the spans that have it.
    pub table: Option<Top>,
}

impl Directory {
    /// Must hold before any other method is called.
    pub fn fits(&self, positions: &Range<Position>, epoch: Position) -> bool {
        let earlier = self.earlier.iter().try_fold(0_u64, |sum, &it| sum.checked_add(it));
        self.earlier.len() <= MAX_EARLIER_SPANS
            && earlier.is_some_and(|sum| sum <= positions.start - epoch)
            && self.bits <= 32
            && self.unlisted <= positions.end
            && self.lanes.is_sorted_by(|a, b| a.0 < b.0)
            && self.lanes.iter().all(|&(lane, back)| lane < LANES && back <= positions.end)
    }

    /// No record of the lane lies from there up to `end`, which is its block's.
    pub fn lane_end(&self, lane: Lane, end: Position) -> Position {
        let listed = self.lanes.binary_search_by_key(&lane, |it| it.0);
        end - listed.map_or(self.unlisted, |at| self.lanes[at].1)
    }

    /// Latest first, as the bits of a mask are.
    pub fn spans(&self, block: &Range<Position>) -> impl Iterator<Item = Range<Position>> {
        let earlier = self.earlier.iter().scan(block.start, |end, length| {
            *end -= length;
            Some(*end..*end + length)
        });
        std::iter::once(block.clone()).chain(earlier)
    }

    pub fn bucket(&self, group: Fingerprint) -> u32 {
        (u64::from(group) >> (32 - self.bits)) as u32
    }
}

impl Located {
    pub fn directory(&self) -> Option<&Directory> {
        self.supplement.as_ref()?.directory.as_ref()
    }

    /// A block without a directory says nothing.
    pub fn lane_end(&self, lane: Lane) -> Position {
        let end = self.info.positions.end;
        self.directory().map_or(end, |directory| directory.lane_end(lane, end))
    }

    /// Whether no lane has changed later by the word of an `earlier` block than by this one's.
    pub fn keeps_lanes_of(&self, earlier: &Self) -> bool {
        (0..LANES).all(|lane| self.lane_end(lane) >= earlier.lane_end(lane))
    }

    /// The mask of the directory's spans that may have the group.
    pub fn spans_with(&self, group: Fingerprint, pages: &dyn Pages) -> Read<u32> {
        let (Some(directory), Some(tree)) = (self.directory(), self.tree(Part::Directory, pages))
        else {
            return Ok(0);
        };
        let bucket = directory.bucket(group);
        let leaf = tree.floor(&[], bucket.into())?;
        let buckets = tree.buckets(&leaf)?;
        Ok(buckets.binary_search_by_key(&bucket, |it| it.0).map_or(0, |at| buckets[at].1))
    }
}

impl Tree<'_> {
    /// The entries of a directory's leaf, once they are checked.
    pub fn buckets<'l>(&self, leaf: &'l Leaf) -> Read<&'l [leaf::Bucket]> {
        let Body::Buckets(buckets) = leaf.page.body()? else { return Err(WRONG_KIND) };
        self.check(leaf, &buckets.extent).map(|()| &buckets.all[..])
    }
}

impl Log<'_> {
    /// Malformed if the directory of `block` would have a lookup pass over the record at `position`.
    pub(crate) fn check_listed(&self, block: &Located, position: Position) -> Read<()> {
        let is_its = (block.info.origin..block.info.positions.end).contains(&position);
        let Some(directory) = block.directory().filter(|_| is_its) else { return Ok(()) };
        let Some((key, live)) = self.record(position)?.entry.key() else { return Ok(()) };
        let last = self.locate(position)?.info.positions.end - 1;
        let span = directory.spans(&block.info.positions).position(|span| span.contains(&last));
        let Listed { lanes, groups } = Listed::under(&key, live);
        let mut is_listed = lanes.iter().all(|&lane| block.lane_end(lane) > last);
        for (span, &group) in span.into_iter().flat_map(|it| groups.iter().map(move |g| (it, g))) {
            is_listed &= block.spans_with(group, self.pages)? >> span & 1 == 1;
        }
        require(is_listed, "a directory leaves a record out")
    }
}
