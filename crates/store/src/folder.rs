//! A node's data folder: the one place that makes files appear and disappear durably.

use std::any::Any;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use crate::{Disk, DiskFile, RealDisk, Space};

/// A directory that this process alone may use. Cheap to clone; the last clone releases it.
#[derive(Clone)]
pub struct Folder {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    _lock: Arc<dyn Any + Send + Sync>,
}

impl Folder {
    /// Takes a real directory, making it if need be. Fails if another process has it.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::on(Arc::new(RealDisk), &std::path::absolute(path)?)
    }

    pub(crate) fn on(disk: Arc<dyn Disk>, path: &Path) -> io::Result<Self> {
        make_durably(&*disk, path).map_err(|error| described(error, "make", path))?;
        let lock = disk.lock(path).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => {
                let text = format!("another process is using {}; stop it first", path.display());
                io::Error::new(ErrorKind::ResourceBusy, text)
            }
            _ => described(error, "lock", path),
        })?;
        Ok(Self { disk, path: path.to_owned(), _lock: lock.into() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn born(&self, name: &str) -> Option<SystemTime> {
        self.disk.born(&self.path.join(name))
    }

    pub(crate) fn file_blocks(&self) -> u64 {
        self.disk.file_blocks()
    }

    /// A directory inside this one, made if need be.
    pub fn subfolder(&self, name: &str) -> io::Result<Self> {
        let path = self.path.join(name);
        make_durably(&*self.disk, &path).map_err(|error| described(error, "make", &path))?;
        Ok(Self { path, ..self.clone() })
    }

    /// The names in this directory, sorted.
    pub fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.disk.list(&self.path).map_err(self.failed("list", ""))?;
        names.sort_unstable();
        Ok(names)
    }

    /// Replaces a small file, atomically and durably. Costs two syncs.
    pub fn save(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let draft = self.path.join(format!("{name}.new"));
        let attempt = || {
            let file = self.disk.open(&draft, true)?;
            file.resize(0)?;
            file.write(0, &with_checksum(content))?;
            file.sync()?;
            self.disk.rename(&draft, &self.path.join(name))?;
            self.disk.sync_directory(&self.path)
        };
        attempt().map_err(self.failed("save", name))
    }

    /// As [`Folder::load`], for a file that any power loss may tear.
    pub(crate) fn load_unsynced(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let bytes = self.existing(name)?.map(|file| read_all(&*file));
        let bytes = bytes.transpose().map_err(self.failed("read", name))?;
        Ok(bytes.and_then(|it| intact(&it).map(<[u8]>::to_vec)))
    }

    /// What [`Folder::save`] last wrote. A damaged file counts as absent, as on a new disk.
    pub fn load(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.existing(name)? else { return Ok(None) };
        let bytes = read_all(&*file).map_err(self.failed("read", name))?;
        let content = intact(&bytes);
        if content.is_none() {
            tracing::warn!(file = %self.path.join(name).display(), "ignoring a damaged file");
        }
        Ok(content.map(<[u8]>::to_vec))
    }

    /// Removes a file durably, if it is there.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        match self.disk.remove(&self.path.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => self.disk.sync_directory(&self.path),
        }
        .map_err(self.failed("remove", name))
    }

    pub(crate) fn space(&self) -> Space {
        self.disk.space(&self.path)
    }

    /// Durable only after [`Folder::sync`].
    pub(crate) fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk
            .rename(&self.path.join(from), &self.path.join(to))
            .map_err(self.failed("replace", to))
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.disk.sync_directory(&self.path).map_err(self.failed("sync", ""))
    }

    /// Opens a file, making it durably if need be.
    pub(crate) fn file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.disk.open(&self.path.join(name), true);
        let file = file.and_then(|file| self.disk.sync_directory(&self.path).map(|()| file));
        file.map_err(self.failed("create", name))
    }

    pub(crate) fn existing(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        match self.disk.open(&self.path.join(name), false) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => opened.map(Some).map_err(self.failed("open", name)),
        }
    }

    /// Adds to an error what was being done, and to which file.
    pub(crate) fn failed(&self, verb: &str, name: &str) -> impl Fn(io::Error) -> io::Error {
        move |error| described(error, verb, &self.path.join(name))
    }
}

pub(crate) fn read_all(file: &dyn DiskFile) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; usize::try_from(file.size()?).map_err(io::Error::other)?];
    file.read(0, &mut bytes)?;
    Ok(bytes)
}

pub(crate) fn with_checksum(content: &[u8]) -> Vec<u8> {
    [content, &crc32fast::hash(content).to_le_bytes()].concat()
}

/// The inverse of [`with_checksum`].
pub(crate) fn intact(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then_some(content)
}

fn make_durably(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    let changed = changed_by_making(disk, path);
    disk.make_directory(path)?;
    changed.into_iter().try_for_each(|parent| match disk.sync_directory(parent) {
        // A parent that may only be passed through cannot be opened. On journalling file systems, a
        // sync of a new directory makes its entry durable too.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => disk.sync_directory(path),
        outcome => outcome,
    })
}

/// The parents of `path`, up to the first that exists.
fn changed_by_making<'a>(disk: &dyn Disk, path: &'a Path) -> Vec<&'a Path> {
    let is_missing = |it: &&Path| disk.list(it).is_err_and(|e| e.kind() == ErrorKind::NotFound);
    let missing = path.ancestors().skip(1).take_while(is_missing).count();
    path.ancestors().skip(1).take(missing + 1).collect()
}

fn described(error: io::Error, verb: &str, path: &Path) -> io::Error {
    let cause = match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => "the disk is full".to_owned(),
        _ => error.to_string(),
    };
    io::Error::new(error.kind(), format!("cannot {verb} {}: {cause}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiskFault, MemoryDisk};

    #[test]
    fn a_real_folder_has_one_user_at_a_time() {
        let directory = tempfile::tempdir().unwrap();
        let first = Folder::open(directory.path()).unwrap();
        let refusal = Folder::open(directory.path()).err().unwrap();
        assert!(refusal.to_string().starts_with("another process is using"), "{refusal}");
        first.save("note", b"kept").unwrap();
        drop(first);
        assert_eq!(Folder::open(directory.path()).unwrap().load("note").unwrap().unwrap(), b"kept");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_folder_opens_under_a_parent_that_may_not_be_read() {
        use std::os::unix::fs::PermissionsExt;
        // Not under $TMPDIR, which another user may be unable to enter.
        let parent = tempfile::tempdir_in("/tmp").unwrap();
        let set_mode = |mode| std::fs::set_permissions(&parent, PermissionsExt::from_mode(mode));
        set_mode(0o333).unwrap();
        let data = parent.path().join("data");
        let as_user = std::thread::spawn(move || {
            // Root may read anything. For anyone else this fails, and is not needed.
            let _ = rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(65_534));
            Folder::open(&data)?.save("note", b"kept")?;
            Folder::open(&data)?.load("note")
        });
        assert_eq!(as_user.join().unwrap().unwrap().unwrap(), b"kept");
        set_mode(0o700).unwrap();
    }

    #[test]
    fn a_save_cut_short_leaves_the_old_content_or_the_new() {
        for seed in 0..200 {
            let disk = MemoryDisk::new(seed);
            disk.folder().save("note", &[1; 2000]).unwrap();
            let folder = disk.folder();
            disk.fail_after(seed % 7, DiskFault::PowerLoss);
            let saved = folder.save("note", &[2; 3000]).is_ok();
            disk.lose_power();
            let content = disk.folder().load("note").unwrap().unwrap();
            assert!(content == [2; 3000] || (!saved && content == [1; 2000]), "seed {seed}");
        }
    }

    #[test]
    fn a_damaged_file_counts_as_absent() {
        let disk = MemoryDisk::new(1);
        disk.folder().save("note", b"content").unwrap();
        assert!(disk.flip_bit("note"));
        assert_eq!(disk.folder().load("note").unwrap(), None);
    }

    #[test]
    fn every_parent_that_gains_an_entry_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let (top, nodes) = (directory.path(), directory.path().join("nodes"));
        let data = nodes.join("r-0");
        assert_eq!(changed_by_making(&RealDisk, &data), [&*nodes, top]);
        Folder::open(&data).unwrap();
        assert_eq!(changed_by_making(&RealDisk, &data), [&*nodes]);
    }
}
