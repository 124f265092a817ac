//! How many blocks a log has had, which tells a damaged tail from a torn one.
//!
//! The count is written after a block's sync, and is never synced itself. So it costs no wait, and a
//! power loss can leave it too low, which only makes damage pass for a torn write.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::folder::with_checksum;
use crate::{DiskFile, Folder};

const FILE: &str = "length";

pub(super) struct Length(Mutex<State>);

struct State {
    blocks: u64,
    /// Opened by the first write.
    file: Option<Arc<dyn DiskFile>>,
}

impl Length {
    pub fn open(folder: &Folder) -> io::Result<Self> {
        let saved = folder.load(FILE)?.and_then(|bytes| bytes.try_into().ok());
        Ok(Self(Mutex::new(State { blocks: saved.map_or(0, u64::from_le_bytes), file: None })))
    }

    pub fn blocks(&self) -> u64 {
        self.0.lock().blocks
    }

    pub fn remove(&self, folder: &Folder) -> io::Result<()> {
        *self.0.lock() = State { blocks: 0, file: None };
        folder.remove(FILE)
    }

    /// A failure is no worse than a power loss, so it is ignored.
    pub fn set(&self, folder: &Folder, blocks: u64) {
        let state = &mut *self.0.lock();
        state.blocks = blocks;
        state.file = state.file.take().or_else(|| folder.file(FILE).ok());
        if let Some(file) = &state.file {
            let _ = file.write(0, &with_checksum(&blocks.to_le_bytes()));
        }
    }
}
