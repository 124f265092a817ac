//! The proof that a file's blocks were sealed. It follows the catalog, and ends in its own length.
//!
//! Once their owner's key is replaced, its signature no longer shows that. The keepers' disks have other proofs,
//! but the archive is for when those are gone. Release 0.6.0 writes none, and passes over this one.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::Excerpt;
use inquest_log::{Head, Log, Packed, PageSet, Pages, Touched};
use inquest_roster::{decode, encode};
use inquest_store::SignedBlock;
use serde::{Deserialize, Serialize};

use super::Job;
use super::search::Search;

/// The rest of a catalog takes less than half of what may be read.
const MAX_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Proof {
    seal: Arc<Excerpt>,
    /// They lead from the head in that seal to the last block of the file.
    pages: Vec<Packed>,
}

impl Proof {
    /// What to add to a catalog whose `last` block is under the `anchor`.
    pub fn encoded(job: &Job, anchor: &Head, last: &Head) -> Option<Vec<u8>> {
        let seal = Arc::new(job.seal?.seal().excerpt(job.store.owner()));
        seal.row.as_ref().filter(|row| row.head.body == *anchor)?;
        let pages = Touched::new(job.reaching.in_passing());
        leads_to(anchor, last, &pages).then_some(())?;
        let bytes = encode(&Self { seal, pages: pages.packed() });
        let length = (bytes.len() as u32).to_le_bytes();
        (bytes.len() <= MAX_BYTES).then(|| [&bytes[..], &length].concat())
    }

    /// Unchecked.
    pub fn after(catalog: &Bytes) -> Option<Self> {
        let (rest, length) = catalog.split_last_chunk()?;
        let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
        decode(&rest[start..]).ok()
    }

    fn proves(&self, job: &Job, head: &Head) -> bool {
        let pages = PageSet::from_iter(self.pages.iter().cloned());
        let row = self.seal.row.as_ref().filter(|it| it.head.signer == job.store.owner());
        self.seal.node == job.store.owner()
            && row.is_some_and(|row| leads_to(&row.head.body, head, &pages))
            && self.seal.verify(job.rosters).is_ok()
    }
}

impl Job<'_> {
    /// For the last block of a copy that is taken back onto the disk.
    pub(super) fn keep_proof(&self, end: &SignedBlock) -> io::Result<()> {
        let file = end.number() / self.store.file_blocks();
        let sound = |proof: &Proof| proof.proves(self, end.head());
        let found = Search::new(self).find(file, |copy| Ok(copy.proof().filter(sound)))?;
        let Some(Proof { seal, pages }) = found else { return Ok(()) };
        self.store.keep_pages(&pages)?;
        self.store.keep_archived_row(encode(&seal))
    }
}

/// It reads the pages that the survey of a recovery does.
fn leads_to(later: &Head, earlier: &Head, pages: &dyn Pages) -> bool {
    let log = Log::new(later, pages);
    earlier.blocks <= later.blocks
        && log.begins_with(earlier) == Ok(true)
        && log.extension(earlier.blocks).is_ok()
}
