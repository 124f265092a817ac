//! The few file operations that the store needs, and their real form.

use std::any::Any;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use crate::{SEGMENT_BLOCKS, Space};

/// A file system. A change to a directory is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Opens for reading and writing.
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn DiskFile>>;
    /// The names in a directory, in no order.
    fn list(&self, directory: &Path) -> io::Result<Vec<String>>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Makes any missing parents too.
    fn make_directory(&self, directory: &Path) -> io::Result<()>;
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;
    /// Holds a directory until the guard is dropped or the process ends. Fails with
    /// [`io::ErrorKind::WouldBlock`] while another holds it.
    fn lock(&self, directory: &Path) -> io::Result<Box<dyn Any + Send + Sync>>;
    fn space(&self, directory: &Path) -> Space;
    /// When a file was made, if the file system says. No copy of the file has the same.
    fn born(&self, path: &Path) -> Option<SystemTime>;
    /// How many blocks of a log share a file.
    fn file_blocks(&self) -> u64 {
        SEGMENT_BLOCKS
    }
}

/// An open file. A power loss may keep any of the sectors written since the last sync.
pub trait DiskFile: Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn resize(&self, size: u64) -> io::Result<()>;
    /// After a failure, what was written may still be readable and yet never reach the disk, even
    /// if a later sync succeeds. Only writing it again helps.
    fn sync(&self) -> io::Result<()>;
}

/// The machine's own file system.
#[derive(Clone, Copy, Debug)]
pub struct RealDisk;

impl Disk for RealDisk {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(File::options().read(true).write(true).create(create).mode(0o600).open(path)?))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(directory)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn make_directory(&self, directory: &Path) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        File::open(directory)?.sync_all()
    }

    // The lock is on the directory itself, so there is no lock file to go stale or be deleted.
    fn lock(&self, directory: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let handle = File::open(directory)?;
        match handle.try_lock() {
            Ok(()) => Ok(Box::new(Locked(handle))),
            Err(TryLockError::WouldBlock) => Err(io::ErrorKind::WouldBlock.into()),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn born(&self, path: &Path) -> Option<SystemTime> {
        fs::metadata(path).and_then(|it| it.created()).ok()
    }

    fn space(&self, directory: &Path) -> Space {
        rustix::fs::statvfs(directory).map_or(Space::UNLIMITED, |it| Space {
            free_bytes: it.f_bavail.saturating_mul(it.f_frsize),
            total_bytes: it.f_blocks.saturating_mul(it.f_frsize),
        })
    }
}

/// Closing alone would leave the lock with any child process that is just being started.
struct Locked(File);

impl Drop for Locked {
    fn drop(&mut self) {
        let _closed_anyway = self.0.unlock();
    }
}

impl DiskFile for File {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
