//! Uploads the blocks of a file that the sealed head proves, each in its whole form.

use std::io;

use bytes::Bytes;
use inquest_log::Head;
use inquest_store::{CatalogWriter, MAX_CATALOG_BYTES, Receipt, Slots};

use super::check::Passed;
use super::proof::Proof;
use super::{Job, paced};
use crate::Found;
use crate::copy::{FileCopy, PIECE_BYTES};

pub(super) struct Upload {
    copy: FileCopy,
    /// How many pieces the store has taken. If the file changes between two tries, the copy fails its check.
    pieces: u64,
    is_finished: bool,
}

impl Upload {
    pub fn new(job: &Job, file: u64) -> Self {
        let copy = FileCopy::fresh(job.archive, &job.folder, file, job.me, job.rosters);
        Self { copy, pieces: 0, is_finished: false }
    }

    pub fn finished(&self) -> Option<&FileCopy> {
        self.is_finished.then_some(&self.copy)
    }

    /// After an error, the next call goes on with the piece that failed.
    pub fn go_on(&mut self, job: &Job, anchor: &Head, slots: &Slots) -> io::Result<()> {
        let (mut catalog, mut frames, mut piece) =
            (CatalogWriter::new(job.store.file_blocks()), Vec::new(), 0);
        let provable = slots.blocks().filter(|&number| job.provable(number, anchor).is_some());
        let mut last = Head::EMPTY;
        for block in provable.filter_map(|number| job.store.block(number)) {
            last = *block.head();
            catalog.push(&block, &mut frames)?;
            if frames.len() as u64 >= PIECE_BYTES {
                let mut rest = Bytes::from(std::mem::take(&mut frames));
                while rest.len() as u64 >= PIECE_BYTES {
                    self.send(job, piece, rest.split_to(PIECE_BYTES as usize))?;
                    piece += 1;
                }
                frames.extend_from_slice(&rest);
            }
        }
        if !frames.is_empty() {
            self.send(job, piece, frames.into())?;
        }
        let receipt = Receipt { copy: self.copy.name.clone(), versions: Default::default(), last };
        let proof = Proof::encoded(job, anchor, &last).unwrap_or_default();
        let catalog = [&catalog.finish()[..], &proof].concat();
        job.archive.create(&self.copy.catalog(), receipt.before(&catalog))?;
        self.is_finished = true;
        Ok(())
    }

    fn send(&mut self, job: &Job, piece: u64, bytes: Bytes) -> io::Result<()> {
        if piece >= self.pieces {
            let length = bytes.len();
            paced(|| Ok((job.archive.create(&self.copy.piece(piece), bytes)?, length)))?;
            self.pieces += 1;
        }
        Ok(())
    }
}

/// Adds the catalog of a copy that has passed in this keeper's own name, and reads that back.
pub(super) fn vouch(job: &Job, file: u64, passed: &Passed) -> io::Result<()> {
    let name = FileCopy::fresh(job.archive, &job.folder, file, job.me, job.rosters).catalog();
    let stub = passed.receipt.before(&passed.catalog);
    job.archive.create(&name, stub.clone())?;
    match job.archive.read(&name, &None, 0..MAX_CATALOG_BYTES)? {
        Found::There((read, _)) if read == stub => Ok(()),
        Found::Withheld(why) => Err(io::Error::other(why)),
        _ => Err(io::Error::other("a catalog did not read back")),
    }
}
