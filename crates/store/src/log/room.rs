//! The room that a log takes.

use std::io;

use super::{LogStore, segment_name};
use crate::Space;

impl LogStore {
    /// That of its disk.
    pub fn space(&self) -> Space {
        self.0.folder.space()
    }

    /// The size of its files of blocks, and those of its branches. It opens each.
    pub fn bytes(&self) -> u64 {
        let size = |file| self.0.folder.existing(&segment_name(file)).ok()??.size().ok();
        let branches = self.branches().map(|branch| branch.bytes());
        self.files().into_iter().filter_map(size).chain(branches).sum()
    }

    /// Whether [`LogStore::shed`] would remove any.
    pub fn has_files_before(&self, number: u64) -> bool {
        self.0.state.lock().segments.first().is_some_and(|&file| file < number / self.file_blocks())
    }

    /// Removes the files that hold only blocks before `number`, but never the tail's. Unlike expired
    /// blocks, these are lacking from then on.
    pub fn shed(&self, number: u64) -> io::Result<()> {
        let number = number.min(self.tail().map_or(0, |tail| tail.number()));
        let first_kept = number - number % self.file_blocks();
        self.retain_aside(|aside| aside >= first_kept)?;
        let _writing = self.0.writing.lock();
        {
            let mut state = self.0.state.lock();
            state.whole_from = state.whole_from.max(first_kept);
            state.damaged.retain(|&damaged| damaged >= first_kept);
            state.given_up.clear();
            state.setbacks += 1;
        }
        let mut old =
            self.files().into_iter().filter(|&file| file < first_kept / self.file_blocks());
        old.try_for_each(|file| self.remove_segment(file))
    }
}
