//! Writes one file of a log again, with its old blocks in the [cold](crate::cold) form.
//!
//! The draft takes the file's name only once it is durable, and has whatever was written to the file
//! meanwhile. So a crash leaves one or the other, with the same blocks. Nothing more is written until
//! the new name is durable too.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::Log;

use super::{LogStore, State, parity, segment_name};
use crate::SignedBlock;
use crate::cold::{Cooler, Stored};
use crate::segment::{Segment, for_certain};

pub(super) const DRAFT_FILE: &str = "draft";
/// It exists while the draft's new name may not be durable.
pub(super) const RENAMING_FILE: &str = "renaming";
/// So that no one sync holds up those of the recording.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// A log has at most one at a time. Dropping it leaves the file as it was.
struct Compaction {
    store: LogStore,
    cluster: Arc<Cluster>,
    index: u64,
    /// Blocks from this one on stay as they are.
    until: u64,
    max_bytes: usize,
    draft: Segment,
    /// What the slot of each block held when it was copied. Frames never change, and offsets are not used again.
    copied: Vec<u64>,
    span: Span,
    unsynced_bytes: usize,
}

enum Span {
    /// The last block had this snapshot, or the log starts here.
    After(Option<Box<SignedBlock>>),
    Cooling(Box<Cooler>),
    StaysWhole,
}

impl LogStore {
    /// Blocks before this one may be compacted. Kept in memory only.
    pub fn set_cold_before(&self, number: u64) {
        self.0.state.lock().cold_before = number;
    }

    /// Whether a file may be waiting for [`LogStore::compact`].
    pub fn may_compact(&self) -> bool {
        self.0.state.lock().next_to_compact(self.file_blocks()).is_some()
    }

    /// See [`Shelf::has_room`](crate::Shelf::has_room).
    pub fn has_room(&self) -> bool {
        self.space().has_room()
    }

    /// Whether the disk is so full that more old blocks should wait for that.
    pub fn should_compact_first(&self) -> bool {
        self.may_compact() && !self.space().is_ample()
    }

    /// Compacts those files, the newest first, in about `max_bytes` of memory at most. That takes minutes
    /// for each, so it asks before each block whether it `may_go_on`.
    pub fn compact(&self, max_bytes: usize, may_go_on: impl Fn() -> bool) -> io::Result<()> {
        while self.may_compact() && may_go_on() {
            if let Some(mut compaction) = self.compaction(max_bytes)? {
                while !compaction.step()? && may_go_on() {}
            }
        }
        Ok(())
    }

    /// None if the next file turns out to need none.
    fn compaction(&self, max_bytes: usize) -> io::Result<Option<Compaction>> {
        let writing = self.0.writing.lock();
        if self.0.state.lock().has_draft {
            return Err(interrupted("is being compacted already"));
        }
        let Some((index, until)) = self.0.state.lock().next_to_compact(self.file_blocks()) else {
            return Ok(None);
        };
        let cluster = self.0.caches.workshop.cluster.lock().clone();
        let cluster = cluster.ok_or_else(|| io::Error::other("the rules are not known"))?;
        let start = index * self.file_blocks();
        let done = start + self.try_read(start, Segment::compacted)?.unwrap_or(0);
        self.0.state.lock().compacted.insert(index, done);
        if done >= until {
            drop(writing);
            return self.protect(index).map(|()| None);
        }
        self.end_renaming()?;
        let draft = Segment(self.0.folder.file(DRAFT_FILE)?, self.file_blocks())
            .into_draft(until - start)?;
        self.0.state.lock().has_draft = true;
        let span = if index == 0 { Span::After(None) } else { Span::StaysWhole };
        let (store, copied) = (self.clone(), Vec::new());
        Ok(Some(Compaction {
            store,
            cluster,
            index,
            until,
            max_bytes,
            draft,
            copied,
            span,
            unsynced_bytes: 0,
        }))
    }

    /// Makes the name of the last draft durable, if that is in doubt.
    pub(super) fn end_renaming(&self) -> io::Result<()> {
        if self.0.state.lock().is_renaming {
            self.0.folder.sync()?;
            self.0.folder.remove(RENAMING_FILE)?;
            self.0.state.lock().is_renaming = false;
        }
        Ok(())
    }
}

impl State {
    /// A file, and the end of its blocks that may be cold. One that is still being filled has to wait.
    fn next_to_compact(&self, file_blocks: u64) -> Option<(u64, u64)> {
        let filling = [Some(self.whole_from), self.last_filled].map(|above| {
            above.filter(|_| !self.is_complete()).map(|it| it.saturating_sub(1) / file_blocks)
        });
        let old = self.segments.range(..self.cold_before.div_ceil(file_blocks)).rev();
        old.map(|&index| (index, self.cold_before.min((index + 1) * file_blocks))).find(
            |&(index, until)| {
                self.compacted.get(&index) < Some(&until)
                    && !filling.contains(&Some(index))
                    && self.may_rewrite(index * file_blocks..(index + 1) * file_blocks)
            },
        )
    }

    /// A block that is aside is known by its place in the file. A damaged one still has sound pages.
    fn may_rewrite(&self, Range { start, end }: Range<u64>) -> bool {
        self.aside.range((start, 0)..(end, 0)).next().is_none()
            && self.damaged.range(start..end).next().is_none()
    }
}

impl Compaction {
    /// Deals with one block. True at the end. After an error it is of no further use.
    fn step(&mut self) -> io::Result<bool> {
        let number = self.index * self.store.file_blocks() + self.copied.len() as u64;
        let is_past_tail = self.store.tail().is_none_or(|tail| number > tail.number());
        if self.copied.len() as u64 == self.store.file_blocks() || is_past_tail {
            return self.finish().map(|()| true);
        }
        let found = self.read(number).inspect_err(|_| _ = self.store.stored(number))?;
        self.copied.push(found.as_ref().map_or(0, |(frame, _)| *frame));
        let span = std::mem::replace(&mut self.span, Span::StaysWhole);
        let Some((_, stored)) = found else { return Ok(false) };
        let cold = (number < self.until && !stored.is_cold()).then(|| self.cool(span, &stored.0));
        let block = cold.flatten().unwrap_or(stored).0;
        self.draft.write_unsynced(&block)?;
        self.unsynced_bytes += block.packed_bytes();
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.draft.0.sync()?;
            self.unsynced_bytes = 0;
        }
        Ok(false)
    }

    fn cool(&mut self, span: Span, block: &SignedBlock) -> Option<Stored> {
        let pages = block.page_set();
        if Log::new(block.head(), &pages).block(block.number()).ok()?.has_snapshot {
            self.span = Span::After(Some(Box::new(block.clone())));
            return None;
        }
        let mut cooler = match span {
            Span::After(snapshot) => {
                let log = (&*self.cluster, self.store.owner());
                Box::new(Cooler::after(snapshot.as_deref(), log, self.max_bytes)?)
            }
            Span::Cooling(cooler) => cooler,
            Span::StaysWhole => return None,
        };
        let cold = cooler.cool(block, &pages, &self.cluster)?;
        self.span = Span::Cooling(cooler);
        Some(cold)
    }

    /// A block and the offset of its frame. Damage is an error.
    fn read(&self, number: u64) -> io::Result<Option<(u64, Stored)>> {
        let segment =
            self.store.segment(number)?.ok_or_else(|| interrupted("has expired or is archived"))?;
        let Some(frame) = for_certain(segment.frame(number))? else { return Ok(None) };
        let found = for_certain(segment.block_at(frame, number))?;
        found.map(|stored| Some((frame, stored))).ok_or_else(|| interrupted("has a damaged block"))
    }

    fn finish(&self) -> io::Result<()> {
        self.draft.0.sync()?;
        self.store.0.folder.file(RENAMING_FILE)?;
        // Closing it frees its space, for which no writer should wait.
        let _old = self.store.segment(self.index * self.store.file_blocks())?;
        self.store.0.folder.remove(&parity::file_name(self.index))?;
        self.replace()?;
        self.store.end_renaming()?;
        self.store.protect(self.index)
    }

    fn replace(&self) -> io::Result<()> {
        let (shared, start) = (&*self.store.0, self.index * self.store.file_blocks());
        let _writing = shared.writing.lock();
        let is_same = |it: &State| {
            it.compacted.contains_key(&self.index)
                && it.may_rewrite(self.store.blocks_in(self.index))
        };
        let slots = self.store.try_read(start, Segment::slots)?;
        let slots = slots.filter(|_| is_same(&shared.state.lock()));
        let copied = self.copied.iter().copied().chain(std::iter::repeat(0));
        let slots = (start..).zip(slots.ok_or_else(|| interrupted("has changed"))?).zip(copied);
        let changed: Vec<_> = slots.filter(|&((_, frame), copied)| frame != copied).collect();
        for &((number, _), _) in &changed {
            match self.read(number)? {
                Some((_, stored)) => self.draft.write_unsynced(&stored.0)?,
                None => self.draft.point_unsynced(&[(number, 0)])?,
            }
        }
        if !changed.is_empty() {
            self.draft.0.sync()?;
        }
        shared.state.lock().is_renaming = true;
        let _opening = shared.opening.write();
        shared.caches.close(shared.id, self.index);
        shared.folder.rename(DRAFT_FILE, &segment_name(self.index))?;
        shared.state.lock().compacted.insert(self.index, self.until);
        Ok(())
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        let _removed_at_the_next_start = self.store.0.folder.remove(DRAFT_FILE);
        self.store.0.state.lock().has_draft = false;
    }
}

fn interrupted(why: &str) -> io::Error {
    io::Error::new(ErrorKind::Interrupted, format!("the file {why}"))
}
