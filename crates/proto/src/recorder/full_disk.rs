//! A full disk is waited out in place, as a pause is.
//!
//! Ending the incarnation would cost a whole restart for each try, and then every link. Nothing that
//! is not durable has been signed, so the node need only hold still until the same records fit.

use std::io;

use inquest_log::{Block, Encoded};
use inquest_roster::Time;
use inquest_store::is_full;

use super::{Moment, Recorder, Storage};

const RETRY_MS: u64 = 250;

#[derive(Debug, Default)]
pub(super) struct FullDisk {
    /// Set while the node holds still: the error, and when to try again.
    stall: Option<(String, Time)>,
    /// A block that is closed and not stored, with the records after it.
    unstored: Option<(Block, Encoded)>,
}

impl FullDisk {
    pub fn error(&self) -> Option<&str> {
        self.stall.as_ref().map(|(error, _)| error.as_str())
    }

    pub fn retry_at(&self) -> Option<Time> {
        self.stall.as_ref().map(|&(_, at)| at)
    }
}

impl Recorder {
    pub(super) fn is_stalled(&self) -> bool {
        self.full_disk.stall.is_some()
    }

    /// Stores a block that, with `after`, has every record so far.
    pub(super) fn store(
        &mut self,
        block: Block,
        after: Encoded,
        storage: &mut dyn Storage,
    ) -> io::Result<()> {
        assert_eq!(
            block.head.end + after.len() as u64,
            self.scribe.position(),
            "a record is left out"
        );
        self.scribe.synced();
        self.full_disk.unstored = Some((block, after));
        self.store_unstored(storage)
    }

    /// Gives the error back unless it is worth waiting out.
    pub(super) fn stall(&mut self, now: Moment, error: io::Error) -> io::Result<()> {
        if !is_full(&error) || self.scribe.is_overrun {
            return Err(error);
        }
        let stall = (error.to_string(), now.steady.plus_ms(RETRY_MS));
        if self.full_disk.stall.replace(stall).is_none() {
            tracing::error!("not recording; waiting for the disk: {error}");
        }
        self.catch_up.is_waiting = true;
        Ok(())
    }

    /// Makes every record durable. A block takes the place of a journal that has failed.
    pub(super) fn end_stall(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        self.store_unstored(storage)?;
        if !self.scribe.unsynced.is_empty() {
            self.end_block(now, storage)?;
        }
        self.timeline.note(self.scribe.position(), self.scribe.time);
        (self.full_disk.stall, self.catch_up.is_waiting) = (None, false);
        Ok(())
    }

    fn store_unstored(&mut self, storage: &mut dyn Storage) -> io::Result<()> {
        let unstored = &mut self.full_disk.unstored;
        if let Some((block, after)) = unstored {
            storage.block(block.clone(), after)?;
        }
        *unstored = None;
        Ok(())
    }
}
