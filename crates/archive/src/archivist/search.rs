//! Looks through all copies of a log's files. Here alone is it decided that the archive lacks something.
//!
//! | a copy | counts as |
//! |---|---|
//! | is missing, or wrong | no copy |
//! | cannot be read, since the store fails | an error, unless another has what is sought |
//! | is withheld by a store that works | no copy, unless more nodes' copies are than may lie: that is an error too |

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use inquest_log::{Head, Log, Page, PageRef, Pages, Read, Unread};
use inquest_roster::COPIES;
use inquest_store::SignedBlock;
use parking_lot::Mutex;

use super::Job;
use super::check::{Reading, WHOLE_WINDOW_BYTES};
use crate::Found;
use crate::archive::is_timeout;
use crate::copy::FileCopy;
use crate::reader::NARROW_WINDOW_BYTES;

/// A node's further catalogs are passed over once so many have led to nothing. It can add any number.
const MAX_JUNK: u32 = 256;
/// Of the blocks in a row that a search for the end of a copy passes over.
const MAX_ROTTEN: usize = 8;

pub(super) struct Search<'a> {
    pub job: &'a Job<'a>,
    width: u64,
    /// The copy that last had what was sought, and its file.
    last: Mutex<Option<(u64, Arc<Reading<'a>>)>>,
    /// By the node in whose name they are.
    junk: Mutex<BTreeMap<String, u32>>,
}

/// What stands against saying that the copies which were tried lack something.
#[derive(Default)]
pub(super) struct Doubts {
    failure: Option<io::Error>,
    /// Why, by the node in whose name the copy is.
    withheld: BTreeMap<String, String>,
}

impl Doubts {
    pub fn settle(mut self, job: &Job) -> io::Result<()> {
        let liars = job.rosters.duties().max_liars().min(COPIES - 1);
        let refusal = (self.withheld.len() > liars).then(|| self.withheld.pop_first()).flatten();
        self.failure.or(refusal.map(|(_, why)| io::Error::other(why))).map_or(Ok(()), Err)
    }
}

impl<'a> Search<'a> {
    /// For single blocks.
    pub fn new(job: &'a Job) -> Self {
        Self { job, width: NARROW_WINDOW_BYTES, last: Mutex::default(), junk: Mutex::default() }
    }

    /// For many blocks in a row.
    pub fn wide(job: &'a Job) -> Self {
        Self { width: WHOLE_WINDOW_BYTES, ..Self::new(job) }
    }

    /// What `read` gives for the first copy of the file for which it gives anything.
    pub fn find<T>(
        &self,
        file: u64,
        read: impl Fn(&Reading) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let last = self.last.lock().clone().filter(|it| it.0 == file);
        match last.map(|it| read(&it.1)) {
            Some(Ok(Some(found))) => return Ok(Some(found)),
            Some(Err(error)) if is_timeout(&error) => return Err(error),
            _ => {}
        }
        let mut doubts = Doubts::default();
        for copy in FileCopy::listed(self.job.archive, &self.job.folder, file)? {
            if let Some(found) = self.try_copy(&copy, &mut doubts, &read)? {
                return Ok(Some(found));
            }
        }
        doubts.settle(self.job).map(|()| None)
    }

    /// The block that ends in `head`, under its owner's signature.
    pub fn block(&self, head: &Head) -> io::Result<Option<SignedBlock>> {
        let Some(number) = head.blocks.checked_sub(1) else { return Ok(None) };
        let is_it = |block: &SignedBlock| block.head() == head && self.job.is_signed(block);
        self.find(number / self.job.store.file_blocks(), |copy| {
            Ok(copy.block(number)?.filter(is_it))
        })
    }

    /// The copies of each of these files, the last file first.
    pub fn files(&self, files: RangeInclusive<u64>) -> io::Result<Vec<Vec<FileCopy>>> {
        let all = FileCopy::listed_in(self.job.archive, &self.job.folder, files)?;
        Ok(all.into_values().rev().collect())
    }

    /// The last block before `end` that each copy has with its owner's signature. None comes twice.
    pub fn ends(
        &self,
        copies: &[FileCopy],
        end: u64,
        doubts: &mut Doubts,
    ) -> io::Result<Vec<SignedBlock>> {
        let last = |copy: &Reading| {
            let listed = std::iter::successors(copy.last_before(end), |&it| copy.last_before(it));
            let signed = |number| Ok(copy.block(number)?.filter(|it| self.job.is_signed(it)));
            listed.take(MAX_ROTTEN + 1).find_map(|number| signed(number).transpose()).transpose()
        };
        let mut ends = Vec::<SignedBlock>::new();
        for copy in copies {
            if self.junk.lock().get(copy.author()) >= Some(&MAX_JUNK) {
                continue;
            }
            match self.try_copy(copy, doubts, &last)? {
                Some(found) if ends.iter().any(|it| it.head() == found.head()) => {}
                Some(found) => ends.push(found),
                None => *self.junk.lock().entry(copy.author().into()).or_default() += 1,
            }
        }
        Ok(ends)
    }

    /// Whether the log of `later` begins with `earlier`. None if neither the disk nor the archive has the way there.
    pub fn links(&self, later: &Head, earlier: &Head) -> io::Result<Option<bool>> {
        if earlier.blocks == 0 || later.blocks <= earlier.blocks {
            return Ok(Some(earlier.blocks == 0 || later == earlier));
        }
        let pages = AnyCopy { search: self, error: Mutex::default() };
        let links = Log::new(later, &pages).begins_with(earlier).ok();
        pages.error.into_inner().filter(|_| links.is_none()).map_or(Ok(links), Err)
    }

    /// Fails only if the store hangs, so that a copy which cannot be read hides no other.
    fn try_copy<T>(
        &self,
        copy: &FileCopy,
        doubts: &mut Doubts,
        read: &impl Fn(&Reading) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let attempt = || {
            let reading = match Reading::open(self.job, copy, self.width)? {
                Found::There(reading) => reading,
                Found::Absent => return Ok(Found::Absent),
                Found::Withheld(why) => return Ok(Found::Withheld(why)),
            };
            let Some(found) = read(&reading)? else {
                return Ok(reading.withheld().map_or(Found::Absent, Found::Withheld));
            };
            *self.last.lock() = Some((copy.file, Arc::new(reading)));
            Ok(Found::There(found))
        };
        match attempt() {
            Ok(Found::There(found)) => return Ok(Some(found)),
            Ok(Found::Absent) => {}
            Ok(Found::Withheld(why)) => _ = doubts.withheld.insert(copy.author().into(), why),
            Err(error) if is_timeout(&error) => return Err(error),
            Err(error) => doubts.failure = Some(error),
        }
        Ok(None)
    }
}

/// A log's pages on the disk, or else in the archive, even beyond the tail.
struct AnyCopy<'s, 'a> {
    search: &'s Search<'a>,
    error: Mutex<Option<io::Error>>,
}

impl Pages for AnyCopy<'_, '_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.search.job.store.uncached().page(reference).or_else(|_| {
            let file = reference.id.block / self.search.job.store.file_blocks();
            let found = self.search.find(file, |copy| copy.page(reference));
            let found = found.map_err(|error| *self.error.lock() = Some(error));
            found.ok().flatten().ok_or(Unread::Missing(*reference))
        })
    }
}
