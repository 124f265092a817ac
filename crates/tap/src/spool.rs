//! What the tap has seen, on disk until the node has confirmed it.
//!
//! A segment is a file of records, each after its length and its CRC-32 in 4 little-endian bytes each.
//! Its name is the *offset* of its first byte, in hex. Offsets only grow, even if the folder is lost,
//! since a run starts at one that follows from the clock. The node's lease holds the offset up to which
//! it has logged, so nothing is given twice. Nothing is synced: a run that crashes ends with a gap
//! anyway, and a torn or damaged record ends its segment.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use inquest_roster::Time;
use parking_lot::{Condvar, Mutex};

use crate::sighting::{Record, Sighting};

const EXTENSION: &str = "spool";
const HEADER_BYTES: u64 = 8;
const MAX_SEGMENT_BYTES: u64 = 16 << 20;
const MAX_RECORD_BYTES: u64 = 256 << 20;
/// No tap spools this many bytes in a millisecond.
const BYTES_PER_MS: u64 = 1 << 20;

pub struct Spool {
    folder: PathBuf,
    max_bytes: u64,
    state: Mutex<State>,
    grown: Condvar,
    _lock: File,
}

#[derive(Default)]
struct State {
    /// Each one's length, by its offset.
    segments: BTreeMap<u64, u64>,
    /// Where the present run began.
    run: u64,
    /// Whether the run must end, since what it has spooled is of no use.
    is_abandoned: bool,
}

pub struct Writer<'a> {
    spool: &'a Spool,
    segment: (u64, File),
    end: u64,
}

pub struct Reader<'a> {
    spool: &'a Spool,
    segment: Option<(u64, File)>,
    /// That of the next record, or earlier.
    pub offset: u64,
    is_broken: bool,
}

impl Spool {
    pub fn open(folder: &Path, max_bytes: u64) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let lock = File::create(folder.join("lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another tap is using it"),
            TryLockError::Error(error) => error,
        })?;
        let mut state = State::default();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let name =
                path.file_stem().filter(|_| path.extension().is_some_and(|it| it == EXTENSION));
            let offset = name.and_then(|name| u64::from_str_radix(name.to_str()?, 16).ok());
            if let Some(offset) = offset.filter(|&offset| offset < u64::MAX / 2) {
                state.segments.insert(offset, path.metadata()?.len());
            }
        }
        Ok(Self {
            folder: folder.into(),
            max_bytes,
            state: state.into(),
            grown: Condvar::new(),
            _lock: lock,
        })
    }

    /// Whether a new run would not fill it at once.
    pub fn has_room(&self) -> bool {
        self.state.lock().bytes() <= self.max_bytes / 2
    }

    pub fn begin_run(&self) -> io::Result<Writer<'_>> {
        let mut state = self.state.lock();
        let end = (state.end() + 1).max(Time::now().0 * BYTES_PER_MS);
        (state.run, state.is_abandoned) = (end, false);
        Ok(Writer { spool: self, segment: self.create(&mut state, end)?, end })
    }

    /// An offset past the end is from a spool that was lost, so nothing here has been given.
    pub fn own_offset(&self, offset: u64) -> u64 {
        if offset > self.state.lock().end() { 0 } else { offset }
    }

    /// Whether that is the offset of a record here, or just after one.
    pub fn has(&self, offset: u64) -> bool {
        let state = self.state.lock();
        state
            .segments
            .range(..=offset)
            .next_back()
            .is_some_and(|(at, length)| offset <= at + length)
    }

    pub fn read_from(&self, offset: u64) -> Reader<'_> {
        Reader { spool: self, segment: None, offset, is_broken: false }
    }

    /// Deletes the segments that end by `offset`, but for the last.
    pub fn release(&self, offset: u64) {
        let mut state = self.state.lock();
        while state.segments.len() > 1
            && let Some(first) =
                state.segments.first_entry().filter(|it| it.key() + it.get() <= offset)
        {
            if let Err(error) = fs::remove_file(self.path(first.remove_entry().0)) {
                tracing::warn!("cannot delete a segment of the spool: {error}");
            }
        }
    }

    /// Ends the run. Returns the offset after all that it has spooled.
    pub fn abandon_run(&self) -> u64 {
        let mut state = self.state.lock();
        state.is_abandoned = true;
        state.end()
    }

    /// Ends the run, and deletes every record.
    pub fn empty(&self) -> io::Result<()> {
        let end = self.abandon_run();
        self.begin_run()?;
        self.release(end);
        Ok(())
    }

    fn create(&self, state: &mut State, offset: u64) -> io::Result<(u64, File)> {
        let file = File::create(self.path(offset))?;
        state.segments.insert(offset, 0);
        Ok((offset, file))
    }

    fn path(&self, offset: u64) -> PathBuf {
        self.folder.join(format!("{offset:016x}.{EXTENSION}"))
    }
}

impl State {
    fn bytes(&self) -> u64 {
        self.segments.values().sum()
    }

    fn end(&self) -> u64 {
        self.segments.last_key_value().map_or(0, |(offset, length)| offset + length)
    }
}

impl Writer<'_> {
    /// After an error the run must end.
    pub fn append(&mut self, record: &Record) -> io::Result<()> {
        let body = postcard::to_extend(record, Vec::new()).map_err(io::Error::other)?;
        let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        let bytes = [header.as_flattened(), &body].concat();
        let length = bytes.len() as u64;
        let mut state = self.spool.state.lock();
        if state.is_abandoned {
            return Err(io::Error::other("the node lacks a part of this run"));
        } else if state.bytes() + length > self.spool.max_bytes || length > MAX_RECORD_BYTES {
            // So that the last segment can be released too.
            self.spool.create(&mut state, self.end + 1)?;
            return Err(io::Error::other("the spool is full; is the node running?"));
        } else if self.end - self.segment.0 >= MAX_SEGMENT_BYTES.min(self.spool.max_bytes / 8) {
            self.segment = self.spool.create(&mut state, self.end)?;
        }
        self.segment.1.write_all(&bytes)?;
        self.end += length;
        state.segments.insert(self.segment.0, self.end - self.segment.0);
        self.spool.grown.notify_all();
        Ok(())
    }
}

impl Reader<'_> {
    /// With its offset. None if no record comes within `wait`. A run that has lost a part is of no
    /// use from there on, so it is passed over and ended.
    pub fn next_record(&mut self, wait: Duration) -> Option<(u64, Record)> {
        loop {
            let mut state = self.spool.state.lock();
            let unread = state
                .segments
                .iter()
                .find(|&(start, length)| *length > 0 && start + length > self.offset);
            let Some((&start, &length)) = unread else {
                match self.spool.grown.wait_for(&mut state, wait).timed_out() {
                    true => return None,
                    false => continue,
                }
            };
            drop(state);
            let offset = self.offset.max(start);
            self.is_broken |= std::mem::replace(&mut self.offset, offset) != offset;
            match self.read(start, start + length) {
                Ok(record)
                    if !self.is_broken
                        || matches!(record.sightings.first(), Some(Sighting::Began(_))) =>
                {
                    self.is_broken = false;
                    return Some((offset, record));
                }
                Ok(_) => {
                    let mut state = self.spool.state.lock();
                    state.is_abandoned |= offset >= state.run;
                    drop(state);
                    self.spool.release(offset);
                }
                Err(error) => {
                    tracing::warn!("skipping the rest of a spooled segment: {error}");
                    (self.offset, self.is_broken) = (start + length, true);
                }
            }
        }
    }

    fn read(&mut self, start: u64, end: u64) -> io::Result<Record> {
        let segment = self.segment.take().filter(|segment| segment.0 == start);
        let file = segment.map_or_else(|| File::open(self.spool.path(start)), |it| Ok(it.1))?;
        let (file, mut header) = (&self.segment.insert((start, file)).1, [[0; 4]; 2]);
        file.read_exact_at(header.as_flattened_mut(), self.offset - start)?;
        let [length, checksum] = header.map(|it| u64::from(u32::from_le_bytes(it)));
        if length > MAX_RECORD_BYTES.min(end - self.offset) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, self.offset - start + HEADER_BYTES)?;
        if u64::from(crc32fast::hash(&bytes)) != checksum {
            return Err(io::Error::other("a record is damaged"));
        }
        self.offset += HEADER_BYTES + length;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}
