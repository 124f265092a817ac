//! The blocks that a copy lacks between its floor and its tail.

use std::ops::Range;

use inquest_log::Head;

use super::{LogStore, State};
use crate::segment::Segment;

/// How many unreadable blocks one search passes, since a peer chooses where it starts.
const MAX_BLOCKS_PASSED: usize = 64;

impl LogStore {
    /// The runs of unexpired blocks that are missing or known to be damaged, the newest first. It reads
    /// the table of every file below [`LogStore::whole_from`].
    pub fn holes(&self) -> Vec<Range<u64>> {
        let (floor, mut end, mut holes) = (self.floor(), self.whole_from(), Vec::new());
        while end > floor {
            let stored = self.last_before(end).map_or(0, |last| last + 1).max(floor);
            holes.extend((stored < end).then_some(stored..end));
            end = self.run_start(stored).min(stored.saturating_sub(1));
        }
        holes
    }

    /// Notes that nobody can fill these [holes](LogStore::holes). Kept in memory only, until they change.
    pub fn give_up(&self, holes: Vec<Range<u64>>) {
        self.0.state.lock().given_up = holes;
    }

    /// The unexpired holes that are given up, the newest first.
    pub fn given_up(&self) -> Vec<Range<u64>> {
        let state = self.0.state.lock();
        state.given_up.iter().filter(|hole| hole.end > state.kept_from()).cloned().collect()
    }

    /// Whether every block before the tail is stored, has expired or is given up.
    pub fn is_complete(&self) -> bool {
        self.0.state.lock().is_complete()
    }

    /// How often old blocks have turned out to need fetching.
    pub fn setbacks(&self) -> u64 {
        self.0.state.lock().setbacks
    }

    /// Notes that nobody can give the blocks from the tail up to `head`. Kept in memory only.
    pub fn give_up_end(&self, head: Head) {
        self.0.state.lock().lost_end = Some(head);
    }

    pub fn has_lost_end(&self) -> bool {
        let lost_end = self.0.state.lock().lost_end;
        lost_end.is_some_and(|head| !self.has(&head))
    }

    pub fn has_given_up_end(&self, head: &Head) -> bool {
        let lost_end = self.0.state.lock().lost_end;
        lost_end == Some(*head) && !self.has(head)
    }

    /// Whether the store has all that is to be had of the log up to `head`.
    pub fn is_complete_up_to(&self, head: &Head) -> bool {
        while !self.is_complete() && self.survey() {}
        (self.has(head) || self.has_given_up_end(head)) && self.is_complete()
    }

    /// The last block before `number` that can be read or rebuilt, as far as a short search tells.
    pub fn last_sound_before(&self, mut number: u64) -> Option<u64> {
        for _ in 0..MAX_BLOCKS_PASSED {
            let last = self.last_before(number)?;
            number = match self.check(last) {
                None => last,
                Some(_) if self.is_stranded(last) => self.run_start(last),
                Some(_) => break,
            };
        }
        self.last_before(number)
    }

    /// Has the [stranded](Self::is_stranded) blocks above a hole count as missing, so that they are fetched whole
    /// while another keeper has them so. They stay on the disk. Whether there were any.
    pub fn widen_hole(&self, hole: &Range<u64>) -> bool {
        // A span lies in one file, and some of its blocks may have stayed whole.
        let compacted = self.read(hole.end, Segment::compacted).unwrap_or(0);
        let blocks = hole.end..hole.end - hole.end % self.file_blocks() + compacted;
        let cold = blocks.filter_map(|number| Some((number, self.stored(number)?.recipe()?.0)));
        let stranded = Vec::from_iter(cold.take_while(|&(_, first)| first <= hole.end));
        let mut state = self.0.state.lock();
        stranded.into_iter().filter(|&(number, _)| state.note_missing(number)).count() > 0
    }

    /// Undoes that for the rest of a file, once its block `filled` is stored again.
    pub(super) fn narrow_holes(&self, filled: u64) {
        let later = filled + 1..(filled + 1).next_multiple_of(self.file_blocks());
        let mut sound = Vec::from_iter(self.0.state.lock().damaged.range(later).copied());
        sound.retain(|&number| {
            self.read(number, |it| it.block(number)).is_some_and(|it| it.is_cold())
        });
        let mut state = self.0.state.lock();
        sound.iter().for_each(|number| _ = state.damaged.remove(number));
    }

    /// Whether the block is cold, and one that it is rebuilt from is missing.
    pub fn is_stranded(&self, number: u64) -> bool {
        let first = self.stored(number).and_then(|stored| Some(stored.recipe()?.0));
        first.is_some_and(|first| self.run_start(number) > first.saturating_sub(1))
    }
}

impl State {
    pub(super) fn is_complete(&self) -> bool {
        self.whole_from <= self.kept_from()
            || self.given_up.first().is_some_and(|hole| hole.end == self.whole_from)
    }

    /// The block `number` is to be fetched after all.
    pub(super) fn set_back(&mut self, number: u64) {
        if number >= self.kept_from() {
            self.setbacks += 1;
            if self.is_among_given_up(number) {
                self.given_up.clear();
            }
        }
    }

    /// Whether the block is in or below a hole that is given up.
    pub(super) fn is_among_given_up(&self, number: u64) -> bool {
        self.given_up.first().is_some_and(|hole| number < hole.end)
    }
}
