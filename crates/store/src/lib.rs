//! Logs, copies and journals on disk.
//!
//! A node keeps everything in one [`Folder`], on a real disk or on a [`MemoryDisk`].

mod disk;
mod folder;
mod journal;
mod memory;

pub use disk::{Disk, DiskFile, RealDisk};
pub use folder::Folder;
pub use journal::Journal;
pub use memory::{DiskFault, MemoryDisk};
