//! Takes the last archived files of a log back onto a witness's disk, before an operator gives anything up.
//!
//! Once a log's keepers have all lost their disks or come back on old backups, the archive has a later part of
//! it than any node, and no sealed head leads there. Afterwards the witness is as if it had been restored from a
//! backup of that part's end. So `recover` and `accept-loss` need no rule of their own for it.
//!
//! Only the owner's signature is behind those blocks, as it is behind any tail that a witness shows.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use inquest_log::{Head, Log, Page, PageRef, PageSet, Pages, Read, Unread};
use inquest_store::{SEGMENT_BLOCKS, SignedBlock};

use super::Job;
use super::upkeep::adopt;
use crate::copy::FileCopy;

/// So much is stored with one sync.
const RUN_BYTES: usize = 8 << 20;

impl Job<'_> {
    /// It may have stored some or all although it fails. To call it again goes on from there.
    pub(super) fn retrieve(&self) -> io::Result<()> {
        let (tail, mut outcome) = (self.store.head().map(|it| it.body), Ok(()));
        if let Some(end) = self.best_end(&tail.unwrap_or(Head::EMPTY), &mut outcome)?
            && (Some(*end.head()) == tail || self.store.append_after(tail, &end)?)
        {
            self.fill_below(&end)?;
            let log = self.rosters.latest().name(self.store.owner());
            tracing::warn!(%log, "took a log back from the archive, up to {}", end.head().closed);
        }
        outcome
    }

    /// The last archived block of a log that begins with `tail`. One that a recovery may have left behind, or
    /// that a thief of a former key may have signed, is taken only for want of another. A copy that cannot be
    /// read is noted in `outcome`, and hides no other.
    fn best_end(
        &self,
        tail: &Head,
        outcome: &mut io::Result<()>,
    ) -> io::Result<Option<SignedBlock>> {
        let names = self.archive.folders(&self.folder.parts()[0])?;
        let mut files =
            Vec::from_iter(names.iter().filter_map(|it| it.parse::<u32>().ok()).map(u64::from));
        files.retain(|file| (file + 1) * SEGMENT_BLOCKS >= tail.blocks);
        files.sort_unstable();
        let rank = |block: &SignedBlock| (self.is_beyond_doubt(block), block.head().closed);
        let mut best = None;
        while let Some(file) = files.pop().filter(|_| !best.iter().any(|it| rank(it).0)) {
            for copy in FileCopy::listed(self.archive, &self.folder, file)? {
                let better = self.last_signed(&copy).and_then(|end| match end {
                    Some(end) if best.as_ref().map(rank) < Some(rank(&end)) => {
                        Ok(self.extends(end.head(), tail)?.then_some(end))
                    }
                    _ => Ok(None),
                });
                match better {
                    Ok(end) => best = end.or(best),
                    Err(error) if error.kind() == ErrorKind::TimedOut => return Err(error),
                    Err(error) => *outcome = Err(error),
                }
            }
        }
        Ok(best)
    }

    fn is_beyond_doubt(&self, block: &SignedBlock) -> bool {
        let (head, latest) = (&block.label.head, self.rosters.latest().version);
        !self.rosters.is_rotated(head.signer, head.roster_version, latest)
            && self.rosters.doubt_about(head.signer, head.body.closed).is_none()
    }

    fn extends(&self, end: &Head, tail: &Head) -> io::Result<bool> {
        if tail.blocks == 0 || end.blocks <= tail.blocks {
            return Ok(tail.blocks == 0 || end == tail);
        }
        Log::new(end, &AnyCopy(self)).begins_with(tail).map_err(|_| self.lacks(tail.blocks))
    }

    /// Stores whole files, back to the one with the last snapshot. The archive then stands in for the rest.
    fn fill_below(&self, end: &SignedBlock) -> io::Result<()> {
        let is_base =
            |block: &SignedBlock| block.outline().is_some_and(|it| it.is_self_contained());
        let (mut wanted, mut has_base) = (end.label.previous, is_base(end));
        let (mut run, mut run_bytes) = (Vec::new(), 0);
        while wanted.blocks > self.store.floor() {
            let number = wanted.blocks - 1;
            if has_base && wanted.blocks.is_multiple_of(SEGMENT_BLOCKS) {
                self.store.fill(&run)?;
                return adopt(self, end.head(), number / SEGMENT_BLOCKS, Some(number)).map(drop);
            }
            let is_it = |block: &SignedBlock| *block.head() == wanted && self.is_signed(block);
            let stored = self.store.block(number).filter(is_it);
            let archived = || {
                self.reader.find(self.store, number, |it, frames| it.block(frames).filter(is_it))
            };
            let is_new = stored.is_none();
            let block = stored.or_else(archived);
            if !is_new || block.is_none() || run_bytes >= RUN_BYTES {
                self.store.fill(&std::mem::take(&mut run))?;
                run_bytes = 0;
            }
            let block = block.ok_or_else(|| self.lacks(number))?;
            (wanted, has_base) = (block.label.previous, has_base || is_base(&block));
            if is_new {
                run_bytes += block.packed_bytes();
                run.push(block);
            }
        }
        self.store.fill(&run)
    }

    fn lacks(&self, number: u64) -> io::Error {
        let log = self.rosters.latest().name(self.store.owner());
        io::Error::other(format!("it gives no sound copy of block {number} of {log}"))
    }
}

/// A log's pages on the disk, or else in the archive, even beyond the tail.
struct AnyCopy<'a>(&'a Job<'a>);

impl Pages for AnyCopy<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let (Job { store, reader, .. }, id) = (self.0, reference.id);
        store.uncached().page(reference).or_else(|_| {
            let found = reader.find(store, id.block, |frame, frames| {
                PageSet::from_iter(frame.page(id.index, frames)).page(reference).ok()
            });
            found.ok_or(Unread::Missing(*reference))
        })
    }
}
