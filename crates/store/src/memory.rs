//! A disk in memory that fails in the ways that real ones do, all drawn from one seed.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, MutexGuard};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Disk, DiskFile, Folder, SEGMENT_BLOCKS, Space};

const SECTOR_BYTES: usize = 512;

/// Clones share one disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Every operation fails until [`MemoryDisk::lose_power`].
    PowerLoss,
    /// One sync fails. What it covered stays readable, and may or may not have been saved.
    FailedSync,
}

#[derive(Clone)]
struct State {
    random: ChaCha8Rng,
    contents: Vec<Content>,
    names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
    /// Counts power losses. Files opened before the last are dead.
    boot: u64,
    planned: Option<(u64, DiskFault)>,
    /// The reads that fail, counted from the next.
    failing_reads: Range<u64>,
    full: bool,
    capacity_bytes: Option<u64>,
    syncs: u64,
    file_blocks: u64,
    /// That of every file.
    born: SystemTime,
}

#[derive(Clone, Default)]
struct Content {
    bytes: Vec<u8>,
    durable_size: usize,
    /// What the disk holds, for each sector where `bytes` differs.
    on_disk: BTreeMap<usize, Vec<u8>>,
    /// The sectors that the next sync saves.
    dirty: BTreeSet<usize>,
}

struct MemoryFile {
    disk: MemoryDisk,
    content: usize,
    boot: u64,
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            random: ChaCha8Rng::seed_from_u64(seed),
            contents: Vec::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            boot: 0,
            planned: None,
            failing_reads: 0..0,
            full: false,
            capacity_bytes: None,
            syncs: 0,
            file_blocks: SEGMENT_BLOCKS,
            born: SystemTime::UNIX_EPOCH,
        })))
    }

    /// The disk's one data folder.
    pub fn folder(&self) -> Folder {
        Folder::on(Arc::new(self.clone()), Path::new("/")).expect("the root needs no writing")
    }

    /// Before any log is stored. With small files, a short log is archived and expires as a long one does.
    pub fn set_file_blocks(&self, blocks: u64) {
        self.0.lock().file_blocks = blocks;
    }

    /// Lets `operations` more changes or syncs succeed, and then brings on the fault.
    pub fn fail_after(&self, operations: u64, fault: DiskFault) {
        self.0.lock().planned = Some((operations, fault));
    }

    /// Makes these reads fail, counted from the next. What the disk holds stays as it is.
    pub fn fail_reads(&self, reads: Range<u64>) {
        self.0.lock().failing_reads = reads;
    }

    /// Keeps a random part of all that was not synced, and brings the disk back up.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        for content in &mut state.contents {
            content.lose_power(&mut state.random);
        }
        if state.random.random() {
            state.names = state.durable_names.clone();
        }
        state.durable_names = state.names.clone();
        state.planned = None;
        state.boot += 1;
    }

    /// While the disk is full, a write that makes a file longer stops part of the way.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// The disk reports this size from now on. It still takes every write unless it is [full](Self::set_full).
    pub fn set_capacity(&self, bytes: u64) {
        self.0.lock().capacity_bytes = Some(bytes);
    }

    /// Flips a bit of a non-zero byte in some file whose path contains `part`, if there is one.
    pub fn flip_bit(&self, part: &str) -> bool {
        let state = &mut *self.0.lock();
        let files = state.names.iter().filter(|(path, _)| path.to_string_lossy().contains(part));
        let files: Vec<_> = files.map(|(_, &content)| content).collect();
        let Some(&content) = files.choose(&mut state.random) else { return false };
        let bytes = &mut state.contents[content].bytes;
        let used: Vec<_> = (0..bytes.len()).filter(|&index| bytes[index] != 0).collect();
        let Some(&index) = used.choose(&mut state.random) else { return false };
        bytes[index] ^= 1 << state.random.random_range(0..8);
        true
    }

    /// Damages the end of each file whose path contains `part`. Whether there was any.
    pub fn flip_last_byte(&self, part: &str) -> bool {
        let State { names, contents, .. } = &mut *self.0.lock();
        let files = names.iter().filter(|(path, _)| path.to_string_lossy().contains(part));
        let flipped =
            files.filter_map(|(_, &it)| contents[it].bytes.last_mut().map(|byte| *byte ^= 1));
        flipped.count() > 0
    }

    /// Damages the first place in each file that has these bytes. Whether there was any.
    pub fn flip_in(&self, bytes: &[u8]) -> bool {
        let contents = &mut self.0.lock().contents;
        let flipped = contents.iter_mut().filter_map(|content| {
            let place = content.bytes.windows(bytes.len()).position(|it| it == bytes);
            place.map(|place| content.bytes[place] ^= 1)
        });
        flipped.count() > 0
    }

    /// An independent copy, as a backup of a running machine would be.
    pub fn backup(&self) -> Self {
        let copy = Self(Arc::new(Mutex::new(self.0.lock().clone())));
        copy.lose_power();
        copy
    }

    /// The same, made file by file and not as an image.
    pub fn backup_of_files(&self) -> Self {
        let copy = self.backup();
        copy.0.lock().born += Duration::from_secs(1);
        copy
    }

    /// How many syncs have been asked for.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    /// The size of all files.
    pub fn bytes(&self) -> u64 {
        let state = self.0.lock();
        state.names.values().map(|&content| state.contents[content].bytes.len() as u64).sum()
    }
}

impl State {
    /// Counts an operation towards the planned fault, and fails if the power is out.
    fn operate(&mut self) -> io::Result<()> {
        match &mut self.planned {
            Some((0, DiskFault::PowerLoss)) => return Err(io::Error::other("the power is out")),
            Some((left, _)) => *left = left.saturating_sub(1),
            None => {}
        }
        Ok(())
    }
}

impl Content {
    fn sector(&self, sector: usize) -> Range<usize> {
        let size = self.bytes.len();
        (sector * SECTOR_BYTES).min(size)..((sector + 1) * SECTOR_BYTES).min(size)
    }

    fn touch(&mut self, from: usize, until: usize) {
        for sector in from / SECTOR_BYTES..until.div_ceil(SECTOR_BYTES) {
            let range = self.sector(sector);
            self.on_disk.entry(sector).or_insert_with(|| self.bytes[range].to_vec());
            self.dirty.insert(sector);
        }
    }

    fn lose_power(&mut self, random: &mut impl Rng) {
        if self.bytes.len() != self.durable_size && random.random() {
            self.bytes.resize(self.durable_size, 0);
        }
        for (sector, mut old) in std::mem::take(&mut self.on_disk) {
            if !self.dirty.contains(&sector) || random.random() {
                let range = self.sector(sector);
                old.resize(range.len(), 0);
                self.bytes[range].copy_from_slice(&old);
            }
        }
        self.dirty.clear();
        self.durable_size = self.bytes.len();
    }
}

impl Disk for MemoryDisk {
    fn born(&self, path: &Path) -> Option<SystemTime> {
        let state = self.0.lock();
        state.names.contains_key(path).then_some(state.born)
    }

    fn file_blocks(&self) -> u64 {
        self.0.lock().file_blocks
    }

    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn DiskFile>> {
        let state = &mut *self.0.lock();
        if create && !state.names.contains_key(path) {
            state.operate()?;
            state.names.insert(path.to_owned(), state.contents.len());
            state.contents.push(Content::default());
        }
        let content = *state.names.get(path).ok_or(ErrorKind::NotFound)?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), content, boot: state.boot }))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let state = self.0.lock();
        let names =
            state.names.keys().filter_map(|path| path.strip_prefix(directory).ok()?.iter().next());
        let names: BTreeSet<_> = names.map(|name| name.to_string_lossy().into_owned()).collect();
        Ok(names.into_iter().collect())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.operate()?;
        state.names.remove(path).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.operate()?;
        let content = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), content);
        Ok(())
    }

    // Directories exist only as the beginnings of paths.
    fn make_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.operate()?;
        state.syncs += 1;
        state.durable_names.retain(|path, _| path.parent() != Some(directory));
        let inside = state.names.iter().filter(|(path, _)| path.parent() == Some(directory));
        state.durable_names.extend(inside.map(|(path, &content)| (path.clone(), content)));
        Ok(())
    }

    fn lock(&self, _: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        Ok(Box::new(()))
    }

    fn space(&self, _: &Path) -> Space {
        let state = self.0.lock();
        let (is_full, capacity_bytes) = (state.full, state.capacity_bytes);
        drop(state);
        let sized = |bytes| Space { free_bytes: bytes, total_bytes: bytes }.less(self.bytes());
        capacity_bytes.map_or(Space::UNLIMITED, sized).less(if is_full { u64::MAX } else { 0 })
    }
}

impl MemoryFile {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        (state.boot == self.boot)
            .then_some(state)
            .ok_or_else(|| io::Error::other("the power was lost"))
    }
}

impl DiskFile for MemoryFile {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.state()?;
        let Range { start, end } = state.failing_reads;
        state.failing_reads = start.saturating_sub(1)..end.saturating_sub(1);
        if start == 0 && end > 0 {
            return Err(io::Error::other("input/output error"));
        }
        let rest = state.contents[self.content].bytes.get(offset as usize..);
        let bytes = rest.and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.state()?;
        state.operate()?;
        let (content, from) = (&mut state.contents[self.content], offset as usize);
        let refused = state.full && from + bytes.len() > content.bytes.len();
        let written = if refused { content.bytes.len().saturating_sub(from) } else { bytes.len() };
        if written > 0 {
            content.touch(from, from + written);
            content.bytes.resize(content.bytes.len().max(from + written), 0);
            content.bytes[from..from + written].copy_from_slice(&bytes[..written]);
        }
        if refused { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.state()?.contents[self.content].bytes.len() as u64)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let mut state = self.state()?;
        state.operate()?;
        let content = &mut state.contents[self.content];
        if (size as usize) < content.bytes.len() {
            content.touch(size as usize, content.bytes.len());
        }
        content.bytes.resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.state()?;
        let fails = state.planned.take_if(|plan| *plan == (0, DiskFault::FailedSync)).is_some();
        state.operate()?;
        state.syncs += 1;
        let content = &mut state.contents[self.content];
        let dirty = std::mem::take(&mut content.dirty);
        if !fails || state.random.random() {
            content.on_disk.retain(|sector, _| !dirty.contains(sector));
            content.durable_size = content.bytes.len();
        }
        if fails { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }
}
