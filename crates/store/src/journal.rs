//! A write-ahead file that is emptied often: the records of the open block, or a notary's votes.
//!
//! The file is a run of entries: `length: u32`, `checksum: u32`, bytes. Each checksum covers the
//! one before, and the first covers the *base*, a hash that names what the entries follow on from.
//! Replay stops at the first entry that fails, so a torn tail, entries left over from another base,
//! and anything after either are all ignored. Emptying the journal therefore costs no I/O, and
//! writes land on space that is already allocated, which makes their syncs cheaper.
//!
//! A [counted](Journal::counted) one also has a *trailer*, at the next multiple of 4 KiB after its entries: how many
//! of them were durable before the last write. It shares that write's sync, so it outlasts a power loss.

use std::io;
use std::sync::Arc;

use inquest_roster::Hash;

use crate::folder::{intact, read_all, with_checksum};
use crate::length::Length;
use crate::{DiskFile, Folder};

const ENTRY_HEADER_BYTES: usize = 8;
const TRAILER_STEP: u64 = 4 << 10;
/// The base, the count and a checksum.
const TRAILER_BYTES: usize = size_of::<Hash>() + 8 + 4;

/// After a burst, the file is cut back to this.
const MAX_IDLE_BYTES: u64 = 16 << 20;
const KEPT_BUFFER_BYTES: usize = 1 << 20;

/// Call [`Journal::replay`] or [`Journal::reset`] before the first append.
pub struct Journal {
    folder: Folder,
    name: String,
    file: Arc<dyn DiskFile>,
    durable_bytes: u64,
    unsynced: Vec<u8>,
    checksum: u32,
    entries: u64,
    /// How many of them have been durable, if the journal is [counted](Journal::counted).
    length: Option<Length>,
    base: Hash,
    /// How many are known to have been durable, by a trailer or by a sync.
    durable_entries: u64,
    trailer_at: Option<u64>,
}

impl Journal {
    pub fn open(folder: &Folder, name: &str) -> io::Result<Self> {
        let (file, folder, name) = (folder.file(name)?, folder.clone(), name.to_owned());
        let (durable_bytes, unsynced, checksum, entries, length) = Default::default();
        let (base, durable_entries, trailer_at) = Default::default();
        Ok(Self {
            folder,
            name,
            file,
            durable_bytes,
            unsynced,
            checksum,
            entries,
            length,
            base,
            durable_entries,
            trailer_at,
        })
    }

    /// One that can tell whether it [has lost entries](Self::has_lost_entries), by its trailer and a count in a second file.
    pub fn counted(folder: &Folder, name: &str) -> io::Result<Self> {
        let length = Some(Length::open(folder, &format!("{name}-length"))?);
        Ok(Self { length, ..Self::open(folder, name)? })
    }

    /// Whether the replay has ended before an entry that was durable. Ask before the next append.
    pub fn has_lost_entries(&self) -> bool {
        self.length.as_ref().is_some_and(|it| it.count().max(self.durable_entries) > self.entries)
    }

    /// Call this before the next base becomes durable, or a crash just then would pass for damage.
    pub fn forget_count(&mut self) -> io::Result<()> {
        self.trailer_at.take().map_or(Ok(()), |at| self.file.write(at, &[0; TRAILER_BYTES]))?;
        self.length.as_ref().map_or(Ok(()), Length::remove)
    }

    /// The entries that were written after `base`, if any. Appends continue after them.
    ///
    /// They may have outlived only the process, so the next [`Journal::sync`] writes them again.
    pub fn replay(&mut self, base: Hash) -> io::Result<Vec<Vec<u8>>> {
        let bytes = read_all(&*self.file).map_err(self.folder.failed("read", &self.name))?;
        self.start(base);
        let (mut rest, mut entries) = (&bytes[..], Vec::new());
        while let Some((entry, after)) = self.next_entry(rest) {
            self.append(entry);
            entries.push(entry.to_vec());
            rest = after;
        }
        let places = (0..bytes.len()).step_by(TRAILER_STEP as usize);
        let trailers = places.filter_map(|at| Some((self.count_in(&bytes[at..])?, at as u64)));
        if let Some((count, at)) = trailers.max() {
            (self.durable_entries, self.trailer_at) = (count, Some(at));
        }
        Ok(entries)
    }

    /// Forgets every entry. What they said must be durable elsewhere, and `base` must be new.
    pub fn reset(&mut self, base: Hash) {
        if self.durable_bytes > MAX_IDLE_BYTES {
            // A failure only wastes space.
            let _ = self.file.resize(MAX_IDLE_BYTES);
        }
        self.start(base);
    }

    /// Adds an entry, in memory until the next sync.
    pub fn append(&mut self, entry: &[u8]) {
        let length = u32::try_from(entry.len()).expect("an entry is under 4 GiB");
        (self.checksum, self.entries) = (chained(self.checksum, entry), self.entries + 1);
        self.unsynced.extend(length.to_le_bytes());
        self.unsynced.extend(self.checksum.to_le_bytes());
        self.unsynced.extend_from_slice(entry);
    }

    /// Makes every entry durable, with one write and one sync.
    ///
    /// After a failure it is safe to call again, since it writes the same bytes anew.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.unsynced.is_empty() {
            return Ok(());
        }
        self.write().map_err(self.folder.failed("write", &self.name))?;
        self.durable_bytes += self.unsynced.len() as u64;
        self.durable_entries = self.entries;
        self.unsynced.clear();
        self.unsynced.shrink_to(KEPT_BUFFER_BYTES);
        self.length.iter().for_each(|it| it.set(self.entries));
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        self.file.write(self.durable_bytes, &self.unsynced)?;
        if self.length.is_some() {
            let end = self.durable_bytes + self.unsynced.len() as u64;
            let at = *self.trailer_at.insert(end.next_multiple_of(TRAILER_STEP));
            let trailer = [&self.base.0[..], &self.durable_entries.to_le_bytes()].concat();
            self.file.write(at, &with_checksum(&trailer))?;
        }
        self.file.sync()
    }

    /// That of the trailer with which `bytes` begin, if it is for this base.
    fn count_in(&self, bytes: &[u8]) -> Option<u64> {
        let count = intact(bytes.get(..TRAILER_BYTES)?)?.strip_prefix(&self.base.0)?;
        count.try_into().ok().map(u64::from_le_bytes)
    }

    fn start(&mut self, base: Hash) {
        (self.base, self.durable_bytes, self.entries, self.durable_entries) = (base, 0, 0, 0);
        self.unsynced.clear();
        self.checksum = crc32fast::hash(&base.0);
    }

    fn next_entry<'a>(&self, bytes: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
        let (header, rest) = bytes.split_first_chunk::<ENTRY_HEADER_BYTES>()?;
        let header = u64::from_le_bytes(*header);
        let (entry, rest) = rest.split_at_checked(header as u32 as usize)?;
        (chained(self.checksum, entry) == (header >> 32) as u32).then_some((entry, rest))
    }
}

fn chained(previous: u32, entry: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous);
    hasher.update(&(entry.len() as u64).to_le_bytes());
    hasher.update(entry);
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiskFault, MemoryDisk};

    const BASE: Hash = Hash([1; 32]);

    fn entry(number: usize) -> Vec<u8> {
        vec![number as u8; number * 211 % 1500]
    }

    fn replayed(disk: &MemoryDisk, base: Hash) -> Vec<Vec<u8>> {
        Journal::open(&disk.folder(), "journal").unwrap().replay(base).unwrap()
    }

    #[test]
    fn power_loss_at_any_write_keeps_a_prefix_with_all_that_was_synced() {
        for seed in 0..300 {
            let disk = MemoryDisk::new(seed);
            let mut journal = Journal::open(&disk.folder(), "journal").unwrap();
            journal.reset(Hash::default());
            (0..20).for_each(|number| journal.append(&entry(number)));
            journal.sync().unwrap();

            journal.reset(BASE);
            disk.fail_after(seed % 30, DiskFault::PowerLoss);
            let synced = (0..20).take_while(|&number| {
                journal.append(&entry(number));
                journal.sync().is_ok()
            });
            let synced = synced.count();
            disk.lose_power();
            let entries = replayed(&disk, BASE);
            assert!((synced..=synced + 1).contains(&entries.len()), "seed {seed}");
            assert!(entries.iter().enumerate().all(|(number, found)| *found == entry(number)));
        }
    }

    #[test]
    fn a_counted_journal_tells_damage_from_any_power_loss() {
        let has_lost = |disk: &MemoryDisk| {
            let mut journal = Journal::counted(&disk.folder(), "votes").unwrap();
            let base = disk.folder().load("base").unwrap().unwrap_or_default();
            journal.replay(Hash::of("base", &base)).unwrap();
            journal.has_lost_entries()
        };
        // The first base comes again.
        let write = |disk: &MemoryDisk| {
            let mut journal = Journal::counted(&disk.folder(), "votes")?;
            for (base, syncs) in [(0, 5), (1, 2), (0, 3)] {
                journal.forget_count()?;
                disk.folder().save("base", &[base])?;
                journal.reset(Hash::of("base", &[base]));
                for number in 0..syncs {
                    (0..3).for_each(|part| journal.append(&entry(number + part + syncs)));
                    journal.sync()?;
                }
            }
            io::Result::Ok(())
        };
        for seed in 0..400 {
            let disk = MemoryDisk::new(seed);
            disk.fail_after(seed % 80, DiskFault::PowerLoss);
            let _ = write(&disk);
            disk.lose_power();
            assert!(!has_lost(&disk), "seed {seed}");
        }
        for offset in [0, 5, 100, 1_000, 5_000] {
            let disk = MemoryDisk::new(0);
            write(&disk).unwrap();
            disk.folder().file("votes").unwrap().write(offset, &[0xee]).unwrap();
            assert!(has_lost(&disk), "at {offset}");
        }
        // After a power loss, that holds for all but the last write.
        for (seed, offset) in (0..100).zip([0, 5, 100, 1_000, 5_000].into_iter().cycle()) {
            let disk = MemoryDisk::new(seed);
            write(&disk).unwrap();
            disk.lose_power();
            disk.folder().file("votes").unwrap().write(offset, &[0xee]).unwrap();
            assert!(has_lost(&disk), "at {offset}, with seed {seed}");
        }
    }

    #[test]
    fn a_retry_after_a_failed_sync_or_a_full_disk_is_durable() {
        for seed in 0..50 {
            let disk = MemoryDisk::new(seed);
            let mut journal = Journal::open(&disk.folder(), "journal").unwrap();
            journal.reset(BASE);
            journal.append(&entry(5));
            disk.set_full(true);
            assert!(journal.sync().unwrap_err().to_string().ends_with("the disk is full"));
            disk.set_full(false);
            disk.fail_after(0, DiskFault::FailedSync);
            assert!(journal.sync().is_err());
            journal.append(&entry(6));
            journal.sync().unwrap();
            disk.lose_power();
            assert_eq!(replayed(&disk, BASE), [entry(5), entry(6)]);
            assert!(replayed(&disk, Hash::default()).is_empty());
        }
    }
}
