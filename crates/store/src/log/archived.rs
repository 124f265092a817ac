//! The files of a log that have gone to the archive.
//!
//! In the place of each there is a *stub*, `F-TIME.archived`: the length of a [`Receipt`] in 4 bytes, that
//! receipt, and the file's [catalog](crate::catalog). The time is when its last block closed. The
//! [floor](LogStore::floor) is above the last stub, so to all that copies and repairs logs, archived blocks are
//! as good as expired. Only a [reaching](LogStore::reaching) store reads them, since that can take seconds.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use inquest_log::{Head, Packed, PageId};
use inquest_roster::{Time, decode, encode};
use serde::{Deserialize, Serialize};

use super::{LogStore, State};
use crate::segment::Segment;
use crate::{Catalog, Label, SignedBlock};

const SUFFIX: &str = ".archived";
const SEALED_FILE: &str = "sealed";
const ROWS_FILE: &str = "archived-rows";
const MAX_ROWS: usize = 3;
const MAX_RECEIPT_BYTES: u64 = 1 << 20;
const MAX_SOUGHT: usize = 4_096;

/// Gets what a store has left to the archive. The store that it is given does not reach there.
pub trait Archived: Send + Sync {
    /// Shows what each copy has under `id`, unchecked, until one `is_it`.
    fn page(
        &self,
        store: &LogStore,
        id: PageId,
        is_wanted: &dyn Fn() -> bool,
        is_it: &mut dyn FnMut(Packed) -> bool,
    );

    /// One that is proven to be of the store's log, under its owner's signature.
    fn block(&self, store: &LogStore, number: u64) -> Option<SignedBlock>;
}

/// Which copy of a file a keeper has checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub copy: String,
    /// The store's own name for the content that each of its pieces had then.
    pub versions: BTreeMap<u64, String>,
    /// The last block that was proven.
    pub last: Head,
}

/// Which blocks a file had at one time, and in which frames.
#[derive(PartialEq, Eq)]
pub struct Slots(Range<u64>, Vec<u64>);

#[derive(Default)]
pub(super) struct Archiving {
    file_blocks: u64,
    /// The time in the name of each stub.
    stubs: BTreeMap<u64, Time>,
    /// By the end of each gap that no peer fills.
    sought: BTreeMap<u64, Search>,
    expiry: Option<(Time, u64)>,
}

#[derive(Default)]
struct Search {
    is_asked: bool,
    has_failed: bool,
}

impl Archiving {
    pub fn load(names: &[String], file_blocks: u64) -> Self {
        let stub = |name: &String| {
            let (file, closed) = name.strip_suffix(SUFFIX)?.split_once('-')?;
            let file = file.parse().ok().filter(|&it| it < u64::MAX / file_blocks)?;
            Some((file, Time(closed.parse().ok()?)))
        };
        Self { file_blocks, stubs: names.iter().filter_map(stub).collect(), ..Self::default() }
    }

    pub fn until(&self) -> u64 {
        self.stubs.last_key_value().map_or(0, |(file, _)| (file + 1) * self.file_blocks)
    }
}

impl Receipt {
    /// The content of a stub. The archive keeps catalogs in the same form.
    pub fn before(&self, catalog: &[u8]) -> Bytes {
        let receipt = encode(self);
        [&(receipt.len() as u32).to_le_bytes()[..], &receipt, catalog].concat().into()
    }

    /// Gives the catalog too.
    pub fn split(stub: &Bytes) -> Option<(Self, Bytes)> {
        let (length, rest) = stub.split_first_chunk()?;
        let (receipt, catalog) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some((decode(receipt).ok()?, stub.slice_ref(catalog)))
    }
}

impl Slots {
    /// Damaged ones too.
    pub fn blocks(&self) -> impl Iterator<Item = u64> {
        self.0.clone().zip(&self.1).filter(|slot| *slot.1 != 0).map(|slot| slot.0)
    }
}

impl LogStore {
    /// The same store, which also reads its archived pages and blocks.
    pub fn reaching(&self, archive: Option<Arc<dyn Archived>>) -> Self {
        Self(self.0.clone(), archive)
    }

    /// One that reaches the node's archive, if it has any. Only for a thread that nothing waits for.
    pub fn waiting(&self) -> Self {
        self.reaching(self.0.caches.archive.lock().clone())
    }

    /// As [`Self::label`], and for a reaching store also that of an archived block.
    pub fn any_label(&self, number: u64) -> Option<Label> {
        self.label(number).or_else(|| Some(self.archived_block(number)?.label))
    }

    /// Blocks before this one are left to the archive.
    pub fn archived_until(&self) -> u64 {
        self.0.state.lock().archiving.until()
    }

    /// Blocks before this one have expired, or may.
    pub fn expired_before(&self) -> u64 {
        self.0.state.lock().floor
    }

    /// The numbers of the files of blocks on the disk, in order.
    pub fn files(&self) -> Vec<u64> {
        self.0.state.lock().segments.iter().copied().collect()
    }

    /// The numbers of the blocks that belong in a file.
    pub fn blocks_in(&self, file: u64) -> Range<u64> {
        file * self.file_blocks()..(file + 1) * self.file_blocks()
    }

    /// The files that have stubs, and when the last block of each closed.
    pub fn stubs(&self) -> BTreeMap<u64, Time> {
        self.0.state.lock().archiving.stubs.clone()
    }

    /// Saves a sealed head of this copy, by which files are due.
    pub fn keep_sealed(&self, head: &Head) -> io::Result<()> {
        self.0.folder.save(SEALED_FILE, &encode(head))
    }

    /// What was last passed to [`LogStore::keep_sealed`], if that can be read.
    pub fn sealed(&self) -> Option<Head> {
        decode(&self.0.folder.load(SEALED_FILE).ok()??).ok()
    }

    /// Saves the proof that blocks from the archive were sealed, beside the last few such.
    pub fn keep_archived_row(&self, proof: Vec<u8>) -> io::Result<()> {
        let mut rows = self.archived_rows();
        if rows.contains(&proof) {
            return Ok(());
        }
        rows.truncate(MAX_ROWS - 1);
        rows.insert(0, proof);
        self.0.folder.save(ROWS_FILE, &encode(&rows))
    }

    /// The latest first, as far as they can be read.
    pub fn archived_rows(&self) -> Vec<Vec<u8>> {
        self.0
            .folder
            .load(ROWS_FILE)
            .ok()
            .flatten()
            .and_then(|it| decode(&it).ok())
            .unwrap_or_default()
    }

    pub fn slots(&self, file: u64) -> io::Result<Slots> {
        let blocks = self.blocks_in(file);
        Ok(Slots(blocks.clone(), self.try_read(blocks.start, Segment::slots)?.unwrap_or_default()))
    }

    /// Durably notes that the archive has the file of the receipt's last block. No block before its end is
    /// fetched or repaired from then on.
    pub fn keep_stub(&self, receipt: &Receipt, catalog: &[u8]) -> io::Result<()> {
        self.add_stub(&receipt.last, |name| self.0.folder.save(name, &receipt.before(catalog)))
    }

    /// The same on a full disk. The stub is empty, so readers look for its catalog in the archive.
    pub fn keep_bare_stub(&self, last: &Head) -> io::Result<()> {
        self.add_stub(last, |name| self.0.folder.file(name).map(drop))
    }

    fn add_stub(&self, last: &Head, save: impl FnOnce(&str) -> io::Result<()>) -> io::Result<()> {
        let (file, closed) = (last.blocks.saturating_sub(1) / self.file_blocks(), last.closed);
        save(&stub_name(file, closed))?;
        let _writing = self.0.writing.lock();
        let former = {
            let archiving = &mut self.0.state.lock().archiving;
            archiving.sought.retain(|&end, _| end > (file + 1) * self.file_blocks());
            archiving.stubs.insert(file, closed).filter(|&it| it != closed)
        };
        former.map_or(Ok(()), |it| self.0.folder.remove(&stub_name(file, it)))
    }

    /// None if there is no stub, or it cannot be read.
    pub fn read_stub<T>(
        &self,
        file: u64,
        read: impl FnOnce(&Catalog) -> Option<T>,
    ) -> Option<(Receipt, T)> {
        let closed = *self.0.state.lock().archiving.stubs.get(&file)?;
        let stub = Segment(self.0.folder.existing(&stub_name(file, closed)).ok()??, 0);
        let length = u64::from(u32::from_le_bytes(stub.read(0, 4).ok()?.try_into().ok()?));
        let catalog = |range: Range<u64>| {
            stub.read(4 + length + range.start, range.end - range.start).ok().map(Bytes::from)
        };
        let found = read(&Catalog(&catalog, self.file_blocks()))?;
        Some((decode(&stub.read(4, length.min(MAX_RECEIPT_BYTES)).ok()?).ok()?, found))
    }

    /// Deletes a file that has a stub, unless it has changed since it had these `slots`, or has blocks aside.
    /// Whether it did.
    pub fn drop_file(&self, slots: &Slots) -> io::Result<bool> {
        let _writing = self.0.writing.lock();
        let (blocks, file) = (&slots.0, slots.0.start / self.file_blocks());
        let is_passed = self.tail().is_some_and(|tail| tail.number() >= blocks.end);
        let has_stub = self.0.state.lock().archiving.stubs.contains_key(&file);
        let has_aside = !self.frames_aside(blocks.start..=blocks.end - 1).is_empty();
        if !is_passed || !has_stub || has_aside || self.slots(file)? != *slots {
            return Ok(false);
        }
        self.remove_segment(file)?;
        let mut state = self.0.state.lock();
        state.whole_from = state.whole_from.max(blocks.end);
        state.damaged.retain(|number| !blocks.contains(number));
        Ok(true)
    }

    /// For a log that has gone on from another history than the one that was archived. Its blocks are
    /// fetched again, or found in the archive.
    pub fn forget_stubs(&self) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        self.remove_stubs(u64::MAX)
    }

    /// Whether the archive is known to lack the block before `end`, which no peer has given. If there is an
    /// archive, the call has it [searched](Self::take_sought).
    pub fn is_lacking_in_archive(&self, end: u64) -> bool {
        let cluster = self.0.caches.workshop.cluster.lock().clone();
        if self.0.id.1.is_some() || cluster.is_none_or(|it| it.rosters().archive().is_none()) {
            return true;
        }
        let sought = &mut self.0.state.lock().archiving.sought;
        if sought.len() >= MAX_SOUGHT {
            sought.clear();
        }
        let search = sought.entry(end).or_default();
        search.is_asked = true;
        search.has_failed
    }

    /// The ends of the gaps that have been asked about since the last call, the newest first.
    pub fn take_sought(&self) -> Vec<u64> {
        let sought = &mut self.0.state.lock().archiving.sought;
        let asked =
            sought.iter_mut().rev().map(|(&end, it)| (end, std::mem::take(&mut it.is_asked)));
        asked.filter_map(|(end, is_asked)| is_asked.then_some(end)).collect()
    }

    pub fn note_lacking_in_archive(&self, end: u64) {
        self.0.state.lock().archiving.sought.entry(end).and_modify(|it| it.has_failed = true);
    }

    /// Notes that no question is about a time before `cutoff`, if logs are kept for `age_ms`. Only a reaching
    /// store may be able to tell which block that is.
    pub fn note_expiry(&self, cutoff: Time, age_ms: u64) {
        self.0.state.lock().archiving.expiry = Some((cutoff, age_ms));
    }

    /// The last cutoff, if it was noted for this age.
    pub fn expiry(&self, age_ms: u64) -> Option<Time> {
        let noted = self.0.state.lock().archiving.expiry;
        noted.filter(|it| it.1 == age_ms).map(|it| it.0)
    }

    /// The first block whose [date](Self::dated) may be known.
    pub fn first_dated(&self) -> Option<u64> {
        let stub = self.0.state.lock().archiving.stubs.keys().next().copied();
        self.first().into_iter().chain(stub.map(|file| (file + 1) * self.file_blocks() - 1)).min()
    }

    /// A block, and when it closed: the one of this number, or else the last before it that ends an archived file.
    pub fn dated(&self, number: u64) -> Option<(u64, Time)> {
        self.label(number).map(|label| (number, label.head.body.closed)).or_else(|| {
            let archiving = &self.0.state.lock().archiving;
            let (file, closed) =
                archiving.stubs.range(..(number + 1) / self.file_blocks()).next_back()?;
            (number < archiving.until()).then_some(((file + 1) * self.file_blocks() - 1, *closed))
        })
    }

    /// The first of the pages that stubs and the archive have under `id`, for which `check` gives something.
    pub(super) fn archived_page<T>(
        &self,
        id: PageId,
        is_wanted: &dyn Fn() -> bool,
        mut check: impl FnMut(Packed) -> Option<T>,
    ) -> Option<T> {
        let fork = self.read_stub(id.block / self.file_blocks(), |it| it.fork(id));
        let mut found = fork.and_then(|(_, fork)| check(fork));
        // A branch that a recovery has left may have been archived before that.
        let is_archived = || {
            id.block < self.archived_until() || self.branches().any(|it| id.block < it.whole_from())
        };
        if let Some(archive) = self.1.as_ref().filter(|_| found.is_none() && is_archived()) {
            archive.page(&self.reaching(None), id, is_wanted, &mut |packed| {
                found = check(packed);
                found.is_some()
            });
        }
        found
    }

    pub(super) fn archived_block(&self, number: u64) -> Option<SignedBlock> {
        let archive = self.1.as_ref().filter(|_| number < self.archived_until())?;
        archive.block(&self.reaching(None), number)
    }

    /// Those of the files before this one. The caller holds `writing`.
    pub(super) fn remove_stubs(&self, first_kept: u64) -> io::Result<()> {
        let floor = self.floor();
        let removed = self.stubs().range(..first_kept).try_for_each(|(&file, &closed)| {
            self.0.folder.remove(&stub_name(file, closed))?;
            self.0.state.lock().archiving.stubs.remove(&file);
            Ok(())
        });
        let mut state = self.0.state.lock();
        if state.kept_from() < floor {
            state.set_back(floor - 1);
        }
        removed
    }
}

impl State {
    /// See [`LogStore::floor`].
    pub(super) fn kept_from(&self) -> u64 {
        self.floor.max(self.archiving.until())
    }
}

fn stub_name(file: u64, closed: Time) -> String {
    format!("{file:08}-{}{SUFFIX}", closed.0)
}
