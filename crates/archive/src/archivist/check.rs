//! Reads a copy back from the store. This alone lets a keeper delete a file.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use inquest_log::{Head, Packed, Page, PageId, PageRef, PageSet, Pages, Read};
use inquest_store::{
    Catalog, Frame, Label, MAX_CATALOG_BYTES, Ranges, Receipt, SignedBlock, Slots,
};
use parking_lot::Mutex;

use super::proof::Proof;
use super::{Job, paced};
use crate::Found;
use crate::copy::{FileCopy, is_proven, is_under, part_of};

pub(super) const WHOLE_WINDOW_BYTES: u64 = 4 << 20;

pub(super) struct Passed {
    pub receipt: Receipt,
    pub catalog: Bytes,
    /// Whether the copy can stand in for every block of the keeper's own file.
    pub has_all: bool,
    /// Whether the catalog is in the keeper's own name.
    pub is_own: bool,
}

/// A copy that is being read, past every cache.
pub(super) struct Reading<'a> {
    job: &'a Job<'a>,
    pieces: FileCopy,
    is_own: bool,
    catalog: Bytes,
    /// The catalog's own.
    forks: PageSet,
    width: u64,
    fetched: Mutex<Fetched>,
}

#[derive(Default)]
struct Fetched {
    /// The piece and offset of the last window, and its bytes.
    window: Option<(u64, u64, Bytes)>,
    /// Of each piece, as the receipt has it or as it was first read. An uploader that overwrites it then changes nothing.
    versions: BTreeMap<u64, String>,
    error: Option<io::Error>,
    /// Why the store has refused a piece.
    withheld: Option<String>,
}

impl Job<'_> {
    /// The label of a sound block on the disk, if the sealed `anchor` proves it.
    pub(super) fn provable(&self, number: u64, anchor: &Head) -> Option<Label> {
        let is_sound = || self.store.check(number).is_some() && !self.store.is_stranded(number);
        self.store
            .label(number)
            .filter(|it| is_under(&it.head.body, anchor, &self.reaching) && is_sound())
    }

    /// A copy passes if each block that it lists is whole and under the sealed `anchor`, and it lists each of
    /// the `own` blocks that can be proven. After an error it may pass yet.
    pub(super) fn check(
        &self,
        copy: &FileCopy,
        anchor: &Head,
        own: &Slots,
    ) -> io::Result<Option<Passed>> {
        let (passed, withheld) = match Reading::open(self, copy, WHOLE_WINDOW_BYTES)? {
            Found::There(reading) => (self.check_all(&reading, anchor, own)?, reading.withheld()),
            Found::Absent => (None, None),
            Found::Withheld(why) => (None, Some(why)),
        };
        // A liar can have only its own uploads withheld.
        let refusal = withheld.filter(|_| copy.is_by(self.me, self.rosters));
        refusal.map_or(Ok(passed), |why| Err(io::Error::other(why)))
    }

    fn check_all(
        &self,
        reading: &Reading,
        anchor: &Head,
        own: &Slots,
    ) -> io::Result<Option<Passed>> {
        let (mut own, mut last, mut has_all) = (own.blocks().peekable(), None, true);
        let pages = self.reaching.in_passing();
        for number in self.store.blocks_in(reading.pieces.file) {
            let is_own = own.next_if_eq(&number).is_some();
            if !reading.lists(number) {
                if is_own && self.provable(number, anchor).is_some() {
                    return Ok(None);
                }
                has_all &= !is_own;
                continue;
            }
            let Some(block) = reading.proven(number, anchor, &pages)? else { return Ok(None) };
            if !reading.is_own && block.pages.iter().any(is_padded) {
                return Ok(None);
            }
            // A damaged label leaves only the place to go by.
            match is_own.then(|| self.store.label(number)).flatten() {
                Some(label) if label == block.label => {}
                Some(label) if label.head.body.root == block.head().root => return Ok(None),
                Some(_) => has_all = false,
                None => has_all &= !is_own,
            }
            last = Some(*block.head());
        }
        Ok(last.map(|last| reading.passed(last, has_all)))
    }

    pub(super) fn is_signed(&self, block: &SignedBlock) -> bool {
        block.is_signed_by(self.rosters, self.store.owner()) && block.outline().is_some()
    }
}

impl<'a> Reading<'a> {
    pub fn open(job: &'a Job, copy: &FileCopy, width: u64) -> io::Result<Found<Self>> {
        let stub = match job.archive.read(&copy.catalog(), &None, 0..MAX_CATALOG_BYTES)? {
            Found::There((stub, _)) => stub,
            Found::Absent => return Ok(Found::Absent),
            Found::Withheld(why) => return Ok(Found::Withheld(why)),
        };
        let Some((receipt, catalog)) = Receipt::split(&stub) else { return Ok(Found::Absent) };
        let forks_of = |number| {
            Catalog(&|range| part_of(&catalog, range), job.store.file_blocks()).forks(number)
        };
        // Entries may overlap, and a file has about one fork for each block.
        let forks = job
            .store
            .blocks_in(copy.file)
            .filter_map(forks_of)
            .flatten()
            .take(2 * job.store.file_blocks() as usize)
            .collect();
        let (pieces, is_own) = (copy.named(&receipt.copy), copy.is_by(job.me, job.rosters));
        let fetched = Fetched { versions: receipt.versions, ..Fetched::default() }.into();
        Ok(Found::There(Self { job, pieces, is_own, catalog, forks, width, fetched }))
    }

    pub fn withheld(&self) -> Option<String> {
        self.fetched.lock().withheld.clone()
    }

    /// Unchecked.
    pub fn proof(&self) -> Option<Proof> {
        Proof::after(&self.catalog)
    }

    /// For a keeper that has nothing to delete: a copy passes if its last block does, and the `wanted` one.
    pub fn spot_check(&self, anchor: &Head, wanted: Option<u64>) -> io::Result<Option<Passed>> {
        let Some(last) = self.last_before(u64::MAX) else { return Ok(None) };
        let pages = self.job.reaching.in_passing();
        if let Some(wanted) = wanted.filter(|&it| it != last)
            && self.proven(wanted, anchor, &pages)?.is_none()
        {
            return Ok(None);
        }
        Ok(self.proven(last, anchor, &pages)?.map(|block| self.passed(*block.head(), false)))
    }

    fn lists(&self, number: u64) -> bool {
        self.in_catalog(|it| it.frame(number)).is_some()
    }

    fn in_catalog<T>(&self, read: impl FnOnce(Catalog) -> T) -> T {
        read(Catalog(&|range| part_of(&self.catalog, range), self.job.store.file_blocks()))
    }

    /// The last block before `end` that the catalog lists.
    pub fn last_before(&self, end: u64) -> Option<u64> {
        self.job.store.blocks_in(self.pieces.file).rfind(|&it| it < end && self.lists(it))
    }

    /// Checked only against its checksum.
    pub fn block(&self, number: u64) -> io::Result<Option<SignedBlock>> {
        self.in_frame(number, |frame, frames| frame.block(frames))
    }

    /// Checked against its hash.
    pub fn page(&self, reference: &PageRef) -> io::Result<Option<Arc<Page>>> {
        let PageId { block, index, .. } = reference.id;
        match self.forks.page(reference) {
            Ok(fork) => Ok(Some(fork)),
            Err(_) => self.in_frame(block, |frame, frames| {
                PageSet::from_iter(frame.page(index, frames)).page(reference).ok()
            }),
        }
    }

    fn in_frame<T>(
        &self,
        number: u64,
        read: impl FnOnce(Frame, Ranges) -> Option<T>,
    ) -> io::Result<Option<T>> {
        let frames =
            |range| self.pieces.frames(range, self.width, |piece, range| self.window(piece, range));
        let found = self.in_catalog(|it| it.frame(number)).and_then(|frame| read(frame, &frames));
        self.fetched.lock().error.take().map_or(Ok(found), Err)
    }

    /// None if the block is missing or wrong, or the catalog has other forks for it.
    fn proven(
        &self,
        number: u64,
        anchor: &Head,
        pages: &dyn Pages,
    ) -> io::Result<Option<SignedBlock>> {
        Ok(self.block(number)?.filter(|block| {
            self.in_catalog(|it| it.forks(number)).is_some_and(|forks| forks == block.forks())
                && is_proven(block, anchor, &Either(&self.forks, pages))
        }))
    }

    fn window(&self, piece: u64, range: Range<u64>) -> Option<Bytes> {
        let Fetched { window, versions, error, withheld } = &mut *self.fetched.lock();
        if window.as_ref().is_none_or(|it| (it.0, it.1) != (piece, range.start)) {
            let (name, start) = (self.pieces.piece(piece), range.start);
            let read = paced(|| {
                let found = self.job.archive.read(&name, &versions.get(&piece).cloned(), range)?;
                let length = if let Found::There((bytes, _)) = &found { bytes.len() } else { 0 };
                Ok((found, length))
            });
            let found = read.map_err(|it| *error = Some(it)).ok()?;
            if let Found::Withheld(why) = &found {
                *withheld = Some(why.clone());
            }
            let (bytes, version) = found.there()?;
            versions.extend(version.map(|it| (piece, it)));
            *window = Some((piece, start, bytes));
        }
        window.as_ref().map(|it| it.2.clone())
    }

    fn passed(&self, last: Head, has_all: bool) -> Passed {
        let (copy, versions) = (self.pieces.name.clone(), self.fetched.lock().versions.clone());
        let (receipt, catalog) = (Receipt { copy, versions, last }, self.catalog.clone());
        Passed { receipt, catalog, has_all, is_own: self.is_own }
    }
}

/// Whether a compressed page is no smaller than its content. A liar could so make a copy that has every
/// hash right, and takes hours to check and too long to read for any question.
fn is_padded(page: &Packed) -> bool {
    page.bytes.first() != Some(&0) && page.content_bytes() == page.bytes.len()
}

struct Either<'a>(&'a dyn Pages, &'a dyn Pages);

impl Pages for Either<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0.page(reference).or_else(|_| self.1.page(reference))
    }
}
