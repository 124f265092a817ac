//! How many blocks a log has had, or entries a journal, which tells damage from a torn write.
//!
//! The count is written after their sync, and is never synced itself. So it costs no wait, and a
//! power loss can leave it too low, which only makes damage pass for a torn write.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::folder::with_checksum;
use crate::{DiskFile, Folder};

pub(crate) struct Length {
    folder: Folder,
    name: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    count: u64,
    /// Opened by the first write.
    file: Option<Arc<dyn DiskFile>>,
}

impl Length {
    pub fn open(folder: &Folder, name: &str) -> io::Result<Self> {
        let saved = folder.load_unsynced(name)?.and_then(|bytes| bytes.try_into().ok());
        let state = Mutex::new(State { count: saved.map_or(0, u64::from_le_bytes), file: None });
        Ok(Self { folder: folder.clone(), name: name.to_owned(), state })
    }

    pub fn count(&self) -> u64 {
        self.state.lock().count
    }

    /// Durably.
    pub fn remove(&self) -> io::Result<()> {
        *self.state.lock() = State::default();
        self.folder.remove(&self.name)
    }

    /// A failure is no worse than a power loss, so it is ignored.
    pub fn set(&self, count: u64) {
        let state = &mut *self.state.lock();
        state.count = count;
        state.file = state.file.take().or_else(|| self.folder.file(&self.name).ok());
        if let Some(file) = &state.file {
            let _ = file.write(0, &with_checksum(&count.to_le_bytes()));
        }
    }
}
