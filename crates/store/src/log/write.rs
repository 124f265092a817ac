//! Adding, replacing and removing blocks. Each change is durable when it returns.

use std::io::{self, ErrorKind};

use inquest_log::Head;

use super::{LogStore, parity, segment_name};
use crate::segment::Segment;
use crate::{Label, SignedBlock};

impl LogStore {
    /// Makes `block` the tail, with one sync if it follows the old one.
    ///
    /// Drops every block from [`LogStore::first_displaced`] on. After a failure the block is not
    /// stored, and it is safe to try again.
    pub fn append(&self, block: &SignedBlock) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        self.make_tail(block)
    }

    /// The same for another thread than the log's writer. It does nothing once the `tail` has moved, and says
    /// whether it has stored the block.
    pub fn append_after(&self, tail: Option<Head>, block: &SignedBlock) -> io::Result<bool> {
        let _writing = self.0.writing.lock();
        let has_stood_still = self.head().map(|it| it.body) == tail;
        if has_stood_still { self.make_tail(block).map(|()| true) } else { Ok(false) }
    }

    fn make_tail(&self, block: &SignedBlock) -> io::Result<()> {
        if let Some(first) = self.first_displaced(&block.label) {
            self.truncate(first)?;
        }
        let number = block.number();
        if number < self.archived_until() {
            self.remove_stubs(u64::MAX)?;
        }
        self.write(number, |segment| segment.write_last(block))?;
        self.0.length.set(self.0.length.count().max(number + 1));
        let mut state = self.0.state.lock();
        if state.tail.as_ref().is_none_or(|tail| tail.number() + 1 != number) {
            state.whole_from = number;
        }
        state.tail = Some(block.label.clone());
        Ok(())
    }

    /// The first stored block that would have to go, for this one to be the tail.
    pub fn first_displaced(&self, label: &Label) -> Option<u64> {
        let tail = self.tail()?;
        if tail.head.body.blocks == label.number() {
            return (tail.head.body.root != label.previous.root).then_some(tail.number());
        }
        let overlap = (tail.number() >= label.number()).then_some(label.number());
        overlap.map(|number| self.misfit(label).map_or(number, |misfit| misfit.number()))
    }

    /// The stored block just before this one, if this one does not extend it.
    pub fn misfit(&self, label: &Label) -> Option<Label> {
        let before = self.stored_label(label.number().checked_sub(1)?)?;
        (before.head.body.root != label.previous.root).then_some(before)
    }

    /// Fills a gap, or repairs damage, with `blocks`: newest first, each extending the next.
    ///
    /// The first must be the tail, or what a stored block extends. Whatever is stored under their
    /// numbers is replaced, and the [`LogStore::misfit`] of the last is dropped.
    pub fn fill(&self, blocks: &[SignedBlock]) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        if blocks.first().is_some_and(|first| !self.leads_to_stored(&first.label)) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "no stored block follows these"));
        }
        self.write_runs(blocks)
    }

    /// The same for blocks that may be below a hole, which the caller has proven to be of the log of
    /// `head`. It also drops the [`LogStore::misfit_after`] the first.
    pub fn fill_under(&self, head: &Head, blocks: &[SignedBlock]) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        let stored = head.blocks.checked_sub(1).and_then(|number| self.stored_label(number));
        let first = blocks.first().filter(|first| first.head().blocks < head.blocks);
        let Some(first) = first.filter(|_| stored.is_some_and(|it| it.head.body == *head)) else {
            return Err(io::Error::new(ErrorKind::InvalidInput, "no stored block is above these"));
        };
        if let Some(misfit) = self.misfit_after(first.head()) {
            self.forget(misfit.number())?;
        }
        self.write_runs(blocks)
    }

    /// The stored block just after `head`, if it does not extend that.
    pub fn misfit_after(&self, head: &Head) -> Option<Label> {
        self.stored_label(head.blocks).filter(|next| next.previous.root != head.root)
    }

    fn write_runs(&self, blocks: &[SignedBlock]) -> io::Result<()> {
        let same_file = |a: &SignedBlock, b: &SignedBlock| {
            a.number() / self.file_blocks() == b.number() / self.file_blocks()
        };
        for run in blocks.chunk_by(same_file) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            // Removing first means that a crash can leave gaps, but no neighbours that disagree.
            if let Some(misfit) = self.misfit(&last.label) {
                self.forget(misfit.number())?;
            }
            let differs = |block: &&SignedBlock| {
                self.stored_label(block.number())
                    .is_some_and(|old| old.head.body.root != block.head().root)
            };
            run.iter().filter(differs).try_for_each(|block| self.forget(block.number()))?;
            self.write(first.number(), |segment| segment.write_inner(run))?;
            self.narrow_holes(first.number());
            self.retain_loose(|n| !(last.number()..=first.number()).contains(&n))?;
            let mut state = self.0.state.lock();
            state.damaged.retain(|n| !(last.number()..=first.number()).contains(n));
            state.last_filled = Some(last.number());
            if state.is_among_given_up(last.number()) {
                state.set_back(last.number());
            }
        }
        Ok(())
    }

    /// Removes the files that hold only blocks before `number`, and all files if that is past the tail.
    /// After a lower number than the last, the blocks in between are to be kept again.
    pub fn expire(&self, number: u64) -> io::Result<()> {
        self.retain_aside(|aside| aside >= number)?;
        self.retain_loose(|loose| loose >= number)?;
        let _writing = self.0.writing.lock();
        if number < self.expired_before() {
            self.0.state.lock().floor = number;
            if self.holes() != self.given_up() {
                self.0.state.lock().set_back(number);
            }
        }
        let (old, first_kept) = {
            let mut state = self.0.state.lock();
            let all = state.tail.take_if(|tail| tail.number() < number).is_some();
            let first_kept = if all { u64::MAX } else { number - number % self.file_blocks() };
            state.floor = if all { 0 } else { number };
            state.given_up.retain(|_| !all);
            state.lost_end.take_if(|_| all);
            state.setbacks += u64::from(all);
            state.whole_from = if all { 0 } else { state.whole_from.max(first_kept) };
            state.damaged.retain(|&damaged| damaged >= first_kept);
            (state.segments.clone(), first_kept)
        };
        if first_kept == u64::MAX {
            self.0.length.remove()?;
        }
        self.remove_stubs(first_kept / self.file_blocks())?;
        old.range(..first_kept / self.file_blocks())
            .try_for_each(|&index| self.remove_segment(index))
    }

    /// Takes the last intact block as the tail, and drops what comes after it.
    pub(super) fn find_tail(&self) -> io::Result<()> {
        let mut end = u64::MAX;
        let tail = loop {
            let Some(number) = self.try_last_before(end)? else { break None };
            let Some(segment) = self.segment(number)? else { break None };
            match self.try_read(number, |segment| segment.block(number))? {
                // It may have outlived only the process.
                Some(block) => break segment.0.sync().map(|()| Some(block.0.label))?,
                None if number >= self.0.length.count() => {}
                None => self.keep_pages_of(number)?,
            }
            self.write(number, |segment| segment.clear(number..number + 1))?;
            end = number;
        };
        let mut state = self.0.state.lock();
        state.whole_from = tail.as_ref().map_or(0, Label::number);
        state.tail = tail;
        Ok(())
    }

    /// Drops the blocks from `first` on.
    fn truncate(&self, first: u64) -> io::Result<()> {
        // Those that are set aside may have no other way to the blocks before them.
        let damaged = Vec::from_iter(self.0.state.lock().damaged.range(first..).copied());
        for error in damaged.into_iter().filter_map(|number| self.keep_pages_of(number).err()) {
            tracing::error!("{error}");
        }
        self.0.length.set(first);
        let (index, segments) = (first / self.file_blocks(), self.0.state.lock().segments.clone());
        let dropped = segments.range(index + 1..).rev().try_for_each(|&later| {
            let (start, end) = (later * self.file_blocks(), (later + 1) * self.file_blocks());
            match self.frames_aside(start..=end - 1).is_empty() {
                true => self.remove_segment(later),
                false => self.write(start, |segment| segment.clear(start..end)),
            }
        });
        let dropped = dropped.and_then(|()| {
            self.write(first, |segment| segment.clear(first..(index + 1) * self.file_blocks()))
        });
        self.0.state.lock().damaged.retain(|&damaged| damaged < first);
        self.0.state.lock().given_up.retain(|hole| hole.end < first);
        let tail = self.0.state.lock().tail.take();
        // Without a tail, the next block would be stored whatever it follows.
        self.find_tail().inspect_err(|_| self.0.state.lock().tail = tail).and(dropped)
    }

    fn forget(&self, number: u64) -> io::Result<()> {
        {
            let mut state = self.0.state.lock();
            state.whole_from = state.whole_from.max(number + 1);
            state.set_back(number);
        }
        self.write(number, |segment| segment.clear(number..number + 1))
    }

    fn leads_to_stored(&self, label: &Label) -> bool {
        self.tail().is_some_and(|tail| {
            let next = label.number().saturating_add(1);
            let next =
                if next == tail.number() { Some(tail.clone()) } else { self.stored_label(next) };
            next.map_or(tail.head.body, |next| next.previous).root == label.head.body.root
        })
    }

    /// Unlike [`LogStore::label`], safe to call while writing.
    pub(super) fn stored_label(&self, number: u64) -> Option<Label> {
        self.read(number, |segment| segment.label(number))
    }

    /// Changes the file for a block, making it if need be.
    fn write(&self, number: u64, change: impl Fn(&Segment) -> io::Result<()>) -> io::Result<()> {
        let index = number / self.file_blocks();
        if index >= u64::MAX / self.file_blocks() {
            return Err(io::Error::new(ErrorKind::InvalidInput, "no log is that long"));
        }
        self.end_renaming()?;
        let segment = match self.segment(number)? {
            Some(segment) => segment,
            None => {
                let segment =
                    Segment(self.0.folder.file(&segment_name(index))?, self.file_blocks());
                self.0.caches.close(self.0.id, index);
                self.0.state.lock().segments.insert(index);
                segment
            }
        };
        change(&segment).map_err(|error| self.0.folder.failed("write", &segment_name(index))(error))
    }

    pub(super) fn remove_segment(&self, index: u64) -> io::Result<()> {
        self.0.state.lock().compacted.remove(&index);
        self.0.folder.remove(&segment_name(index))?;
        self.0.state.lock().segments.remove(&index);
        self.0.caches.close(self.0.id, index);
        let parity = parity::file_name(index);
        self.0.folder.existing(&parity)?.map_or(Ok(()), |_| self.0.folder.remove(&parity))
    }
}
