//! Logs, copies and journals on disk.
//!
//! A node keeps everything in one [`Folder`], on a real disk or on a [`MemoryDisk`]. Its [`Shelf`]
//! has a [`LogStore`] for its own log and for each that it witnesses. The records of the open
//! block are in a [`Journal`].

mod block;
mod catalog;
mod cold;
mod disk;
mod fleet_notes;
mod folder;
mod journal;
mod length;
mod log;
mod memory;
mod scratch;
mod segment;
mod shelf;
mod space;

pub use block::{Label, MAX_BLOCK_BYTES, SignedBlock};
pub use catalog::{Catalog, CatalogWriter, Frame, MAX_CATALOG_BYTES, Ranges};
pub use disk::{Disk, DiskFile, RealDisk};
pub use fleet_notes::FleetShelf;
pub use folder::Folder;
pub use journal::Journal;
pub use log::{Archived, LogStore, Receipt, Slots};
pub use memory::{DiskFault, MemoryDisk};
pub use scratch::Scratch;
pub use segment::SEGMENT_BLOCKS;
pub use shelf::Shelf;
pub use space::{Purpose, Space, is_full};
