//! Reading pages and blocks, and noticing damage.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use inquest_log::{Head, Packed, Page, PageId, PageRef, Pages, Read, Unread};
use inquest_roster::Signed;
use parking_lot::Mutex;

use super::{LogStore, State, segment_name};
use crate::cold::Stored;
use crate::segment::{Found, Segment, for_certain};
use crate::{Label, SignedBlock};

/// Further damage is noticed again once some of this has been repaired.
const MAX_DAMAGED_BLOCKS: usize = 4096;
/// How many gaps and files [`LogStore::reach_from`] passes, since a peer chooses where it starts.
const MAX_RUNS_PASSED: usize = 64;
const MAX_PAGES_IN_PASSING: usize = 256;

/// A page is checked against its hash before it is given out. [`Unread::Wrong`] means that this
/// disk has damaged it; a page that the store never had, has replaced or cannot read is [`Unread::Missing`].
impl Pages for LogStore {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.page_while(reference, &|| true)
    }
}

/// Keeps what it has lately read to itself.
struct InPassing<'a, W>(&'a LogStore, Mutex<BTreeMap<PageId, Arc<Page>>>, W);

impl<W: Fn() -> bool + Sync> Pages for InPassing<'_, W> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let Self(store, kept, is_wanted) = self;
        if !is_wanted() {
            return Err(Unread::Missing(*reference));
        }
        let keep = |page: &Arc<Page>| {
            let mut kept = kept.lock();
            if kept.len() >= MAX_PAGES_IN_PASSING {
                kept.clear();
            }
            kept.insert(page.id(), page.clone());
        };
        store.find(reference, |id| kept.lock().get(&id).cloned(), keep, is_wanted)
    }
}

/// Keeps nothing.
struct Uncached<'a>(&'a LogStore);

impl Pages for Uncached<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0.find(reference, |_| None, |_| {}, &|| true)
    }
}

impl LogStore {
    /// As [`Pages::page`], but it works on a cold block only while the page `is_wanted`.
    pub fn page_while(&self, reference: &PageRef, is_wanted: &dyn Fn() -> bool) -> Read<Arc<Page>> {
        let (caches, owner) = (&self.0.caches, self.owner());
        self.find(
            reference,
            |id| caches.page(owner, id),
            |page| caches.keep(owner, page),
            is_wanted,
        )
    }

    /// Reads each page from the disk, every time.
    pub fn uncached(&self) -> impl Pages {
        Uncached(self)
    }

    /// For reads that will not be repeated. Routine work would otherwise fill the cache.
    pub fn in_passing(&self) -> impl Pages {
        self.in_passing_while(|| true)
    }

    /// The same for a long read, which fails once it no longer `is_wanted`.
    pub fn in_passing_while(&self, is_wanted: impl Fn() -> bool + Sync) -> impl Pages {
        InPassing(self, Mutex::default(), is_wanted)
    }

    /// Takes a page from those that are `kept`, or from a bundle among them, or else from the disk.
    fn find(
        &self,
        reference: &PageRef,
        kept: impl Fn(PageId) -> Option<Arc<Page>>,
        keep: impl Fn(&Arc<Page>),
        is_wanted: &dyn Fn() -> bool,
    ) -> Read<Arc<Page>> {
        let (id, stored) = (reference.id, reference.id.stored());
        let is_it = |page: &Arc<Page>| page.hash() == reference.hash;
        let within = |top: &Arc<Page>| match id.piece {
            0 => Some(top.clone()).filter(is_it),
            piece => top.piece(piece).map(Arc::new).filter(is_it).inspect(&keep),
        };
        let check = |packed: Packed| {
            let top = Arc::new(Page::unpack(&packed).ok()?);
            within(&top).inspect(|_| keep(&top))
        };
        let from_disk = || {
            let local = self.rivals(stored, is_wanted).find_map(check);
            local.or_else(|| self.archived_page(stored, is_wanted, check))
        };
        let page = kept(id).filter(is_it).or_else(|| within(&kept(stored)?)).or_else(from_disk);
        page.ok_or_else(|| match self.inspect(id.block) {
            true => Unread::Wrong(*reference),
            false => Unread::Missing(*reference),
        })
    }

    /// A page or bundle as it is stored, checked against its hash. It rebuilds no cold block.
    pub fn stored_page(&self, reference: &PageRef) -> Option<Packed> {
        let is_it = |it: &Packed| Page::unpack(it).is_ok_and(|it| it.hash() == reference.hash);
        self.rivals(reference.id, &|| false).find(is_it)
    }

    /// All that is kept under an id, unchecked.
    pub(super) fn rivals(
        &self,
        id: PageId,
        is_wanted: &dyn Fn() -> bool,
    ) -> impl Iterator<Item = Packed> {
        let own =
            self.packed(id).and_then(|it| self.filled_in(it, || self.stored(id.block), is_wanted));
        let left = self.branches().flat_map(move |branch| {
            Vec::from_iter(branch.packed(id).into_iter().chain(branch.loose_pages(id)))
        });
        let others = self.pages_aside(id, is_wanted).chain(self.loose_pages(id)).chain(left);
        own.into_iter().chain(others)
    }

    /// A page as it lies on the disk, unchecked. Most pages of a cold block are empty.
    pub fn packed(&self, id: PageId) -> Option<Packed> {
        self.read(id.block, |segment| segment.page(id))
    }

    pub fn label(&self, number: u64) -> Option<Label> {
        self.read_noting_damage(number, |segment| segment.label(number))
    }

    /// A whole block, checked against its checksum. A cold one is rebuilt, which can take seconds.
    pub fn block(&self, number: u64) -> Option<SignedBlock> {
        let local = self.stored(number).and_then(|stored| self.whole(stored, &|| true));
        local.or_else(|| self.archived_block(number))
    }

    /// Like [`LogStore::block`], for a caller that gives something up if there is none, and cannot
    /// wait. A cold block is an error, unless it was rebuilt lately.
    pub fn try_block(&self, number: u64) -> io::Result<Option<SignedBlock>> {
        let stored = self.try_read(number, |segment| segment.block(number))?;
        if stored.is_none() {
            self.inspect(number);
        }
        let is_cold = || io::Error::new(io::ErrorKind::WouldBlock, "the block has to be rebuilt");
        stored.map(|it| self.whole(it, &|| false).ok_or_else(is_cold)).transpose()
    }

    /// Checks a block against its checksum, and gives the bytes that its pages take on the disk.
    pub fn check(&self, number: u64) -> Option<usize> {
        Some(self.stored(number)?.0.packed_bytes())
    }

    pub(super) fn stored(&self, number: u64) -> Option<Stored> {
        self.read_noting_damage(number, |segment| segment.block(number))
    }

    /// Reads again the blocks that count as damaged only because the disk gave an error.
    pub fn reread(&self) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        let unreadable = self.0.state.lock().unreadable.clone();
        for number in unreadable {
            let is_intact = self.try_read(number, |segment| segment.block(number))?.is_some();
            let mut state = self.0.state.lock();
            state.unreadable.remove(&number);
            state.damaged.retain(|&damaged| damaged != number || !is_intact);
        }
        Ok(())
    }

    /// Whether the block that ends in `head` is stored.
    pub fn has(&self, head: &Head) -> bool {
        let label = head.blocks.checked_sub(1).and_then(|number| self.label(number));
        label.is_some_and(|label| label.head.body.root == head.root)
    }

    /// Lowers [`LogStore::whole_from`] by up to one file. Whether it moved.
    pub fn survey(&self) -> bool {
        let _writing = self.0.writing.lock();
        let before = self.whole_from();
        let after = self.run_start(before);
        self.0.state.lock().whole_from = after;
        after < before
    }

    /// Where the run of stored blocks that ends before `number` starts, looking in one file only.
    pub fn run_start(&self, number: u64) -> u64 {
        let stored = number
            .checked_sub(1)
            .map_or(Vec::new(), |last| self.stored_up_to(last).unwrap_or_default());
        let run = stored.iter().rev().zip((0..number).rev()).take_while(|(a, b)| *a == b);
        number - run.count() as u64
    }

    /// How far this copy can take a log that has `blocks` already: its last head before any gap from
    /// there on. None if the disk is known to have lost a block that may have taken it further.
    pub fn reach_from(&self, blocks: u64) -> io::Result<Option<Signed<Head>>> {
        self.reread()?;
        let Some(tail) = self.head() else { return Ok(None) };
        let (mut end, mut start) = (tail.body.blocks, self.whole_from());
        for _ in 0..MAX_RUNS_PASSED {
            if start <= blocks {
                break;
            }
            let Some(last) = self.try_last_before(start)? else { return Ok(None) };
            end = if last + 1 == start { end } else { last + 1 };
            start = self.run_start(last + 1);
        }
        let is_tail = end == tail.body.blocks;
        let head = match is_tail {
            true => Some(tail),
            false => self.try_read(end - 1, |it| it.label(end - 1))?.map(|label| label.head),
        };
        Ok(head.filter(|_| is_tail && end > blocks || !self.has_lost_from(blocks)))
    }

    /// The first block that may be stored. A file that cannot be read counts as full.
    pub fn first(&self) -> Option<u64> {
        let segments = self.0.state.lock().segments.clone();
        segments.iter().map(|index| index * self.file_blocks()).find_map(|start| {
            // Mostly one slot settles it, and the file's table need not be read.
            let is_absent = matches!(self.try_read(start, |it| it.frame(start)), Ok(None));
            if !is_absent && !self.0.state.lock().damaged.contains(&start) {
                return Some(start);
            }
            let stored = self.stored_up_to(start + self.file_blocks() - 1);
            stored.map_or(Some(start), |stored| stored.first().copied())
        })
    }

    /// The last stored block before `number`.
    pub fn last_before(&self, number: u64) -> Option<u64> {
        self.try_last_before(number).ok()?
    }

    /// The same, for a caller that gives something up if there is none.
    pub fn try_last_before(&self, number: u64) -> io::Result<Option<u64>> {
        let Some(last) = number.checked_sub(1) else { return Ok(None) };
        let segments = self.0.state.lock().segments.clone();
        let ends = segments.range(..=last / self.file_blocks()).rev();
        ends.map(|index| {
            Ok(self.stored_up_to(last.min((index + 1) * self.file_blocks() - 1))?.pop())
        })
        .find_map(io::Result::transpose)
        .transpose()
    }

    /// The blocks in the file of `last`, up to that one, but not those known to be damaged.
    fn stored_up_to(&self, last: u64) -> io::Result<Vec<u64>> {
        let frames = self.try_read(last, Segment::slots)?.unwrap_or_default();
        let state = self.0.state.lock();
        let slots = (last - last % self.file_blocks()..=last).zip(frames);
        let stored = slots.filter(|(number, frame)| *frame != 0 && !state.damaged.contains(number));
        Ok(stored.map(|slot| slot.0).collect())
    }

    pub(super) fn read<T>(&self, number: u64, read: impl Fn(&Segment) -> Found<T>) -> Option<T> {
        self.try_read(number, read).ok()?
    }

    pub(super) fn try_read<T>(
        &self,
        number: u64,
        read: impl Fn(&Segment) -> Found<T>,
    ) -> io::Result<Option<T>> {
        let Some(segment) = self.segment(number)? else { return Ok(None) };
        for_certain(read(&segment)).map_err(|error| {
            self.0.folder.failed("read", &segment_name(number / self.file_blocks()))(error)
        })
    }

    fn read_noting_damage<T>(&self, number: u64, read: impl Fn(&Segment) -> Found<T>) -> Option<T> {
        let found = self.read(number, read);
        if found.is_none() {
            self.inspect(number);
        }
        found
    }

    /// After a read has failed: whether the block is damaged for certain, and not just unreadable.
    fn inspect(&self, number: u64) -> bool {
        // With writers held off, a block that is being replaced cannot look damaged.
        let _writing = self.0.writing.lock();
        let expected = {
            let state = self.0.state.lock();
            if state.damaged.contains(&number) {
                return !state.unreadable.contains(&number);
            }
            if state.tail.as_ref().is_none_or(|tail| number > tail.number()) {
                return false;
            }
            number >= state.whole_from
        };
        let damaged = match self.segment(number) {
            Ok(Some(file)) => match for_certain(file.frame(number)) {
                Ok(Some(frame)) => for_certain(file.block_at(frame, number)).map(|it| it.is_none()),
                other => other.map(|_| expected),
            },
            Ok(None) => Ok(expected),
            Err(_) => Ok(false),
        };
        // A bad sector needs a repair like any other damage, but the error may pass.
        let (is_unreadable, damaged) = (damaged.is_err(), damaged.unwrap_or(true));
        if damaged {
            self.0.state.lock().note_damage(number, is_unreadable);
        }
        damaged && !is_unreadable
    }
}

impl State {
    pub(super) fn note_damage(&mut self, number: u64, is_unreadable: bool) {
        if self.note_missing(number) {
            self.unreadable.extend(is_unreadable.then_some(number));
            if self.newly_damaged.len() < MAX_DAMAGED_BLOCKS {
                self.newly_damaged.push(number);
            }
        }
    }

    /// Whether that is news.
    pub(super) fn note_missing(&mut self, number: u64) -> bool {
        let is_news = self.damaged.len() < MAX_DAMAGED_BLOCKS && self.damaged.insert(number);
        if is_news {
            self.whole_from = self.whole_from.max(number + 1);
            self.set_back(number);
        }
        is_news
    }
}
