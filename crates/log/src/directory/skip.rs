//! What the directories that a search has passed say of the positions still before it.

use std::ops::Range;

use inquest_roster::Position;
use smallvec::{SmallVec, smallvec};

use super::topic::Topic;
use crate::header::Located;
use crate::{Log, Read};

pub(crate) struct Skips {
    topic: Topic,
    /// The positions that may have the keys, ascending, and whether a directory has said so.
    open: SmallVec<[(Range<Position>, bool); 4]>,
    /// The next snapshot's run is to be read, since it has a key however long ago that changed.
    pub stops_at_snapshot: bool,
    /// The last run that was read had none of the keys.
    pub has_missed: bool,
}

/// What to do at a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Advice {
    /// Go on from there, and read nothing here.
    Skip(Position),
    /// The run has a key of the same group.
    Listed,
    Unknown,
}

/// Where a search is.
pub(crate) struct At<'a> {
    pub block: &'a Located,
    pub cursor: Position,
    /// The search ends there.
    pub floor: Position,
    /// Where the run starts that it would read next.
    pub from: Position,
    /// It takes merged runs for their blocks, so it must not land inside one.
    pub takes_digests: bool,
}

impl Skips {
    pub fn new(topic: Topic, stops_at_snapshot: bool) -> Self {
        let open = smallvec![(0..Position::MAX, false)];
        Self { topic, open, stops_at_snapshot, has_missed: false }
    }

    /// The end of the last position before `cursor` that may have the keys. Call it after each move.
    pub fn advance(&mut self, cursor: Position) -> Position {
        while self.open.last().is_some_and(|(span, _)| span.start >= cursor) {
            self.open.pop();
        }
        self.open.last().map_or(0, |(span, _)| span.end.min(cursor))
    }

    /// A skip goes at least to `at.from`.
    pub fn advice(&mut self, at: &At, log: &Log) -> Read<Advice> {
        let (block, positions) = (at.block, &at.block.info.positions);
        let Some(directory) = block.directory().filter(|_| log.uses_directories) else {
            return Ok(Advice::Unknown);
        };
        let lane_end = self.topic.lane.map_or(positions.end, |lane| block.lane_end(lane));
        if lane_end <= at.floor.max(block.info.origin) {
            return Ok(Advice::Skip(0));
        }
        // A list of changes that ends within the epoch has no use for what stood before.
        let stops = self.stops_at_snapshot && at.floor < block.epoch + u64::from(at.takes_digests);
        if stops && block.info.has_snapshot && at.cursor == positions.end {
            return Ok(Advice::Unknown);
        }
        if lane_end <= at.from {
            let starts = directory.spans(positions).map(|span| span.start);
            let boundary = || starts.take_while(|&start| start >= lane_end).min();
            return Ok(Advice::Skip(match lane_end <= block.epoch {
                true if stops => block.epoch,
                false if at.takes_digests => boundary().unwrap_or(at.from).min(at.from),
                _ => lane_end,
            }));
        }
        let group = self.topic.group.filter(|_| self.has_missed || !self.topic.is_busy());
        let (Some(group), Some((open, is_listed))) = (group, self.open.last().cloned()) else {
            return Ok(Advice::Unknown);
        };
        if is_listed && at.from <= open.start {
            return Ok(Advice::Listed);
        }
        let (mask, below) = (log.leaves.spans_with(block, group, log.pages)?, self.open.len() - 1);
        self.open.pop();
        let mut oldest = positions.start;
        for (span, bit) in directory.spans(positions).zip(0..) {
            let span = span.start.max(open.start)..span.end;
            oldest = span.start;
            self.open.extend((mask >> bit & 1 == 1 && !span.is_empty()).then_some((span, true)));
        }
        self.open.extend((open.start < oldest).then_some((open.start..oldest, false)));
        self.open[below..].reverse();
        let next = self.advance(at.cursor);
        Ok(if next > at.from { Advice::Listed } else { Advice::Skip(next) })
    }
}
