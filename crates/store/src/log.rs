//! The blocks that a node has of one log.
//!
//! There may be gaps: a new witness starts at the newest block and works backwards, and a damaged
//! block counts as missing until it is fetched again. Two things always hold. The tail is intact
//! when the store opens, and a stored block extends the one before it if that is stored too.
//!
//! | found on opening | taken as |
//! |---|---|
//! | the last frames fail their checksums | a torn tail: dropped, and sent again by whoever has it |
//! | the same, but the [`length`] file says that they had been synced | damage: dropped but for its [`loose`] pages, and [admitted](LogStore::has_lost_from) |
//! | an earlier frame fails, when it is read | damage: reported, and a gap from then on |
//! | the disk gives an error | nothing: the store does not open, and no block is dropped |

mod archived;
mod aside;
mod branches;
mod compact;
mod holes;
mod loose;
mod parity;
mod read;
mod rebuild;
mod room;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use inquest_log::Head;
use inquest_roster::{Hash, NodeId, Signed};
use parking_lot::{Mutex, RwLock};

pub use self::archived::{Archived, Receipt, Slots};
use crate::length::Length;
use crate::segment::Segment;
use crate::shelf::{Caches, StoreId};
use crate::{Folder, Label};

/// Clones share one store. Any number of threads may read while one writes.
#[derive(Clone)]
pub struct LogStore(Arc<Shared>, Option<Arc<dyn Archived>>);

struct Shared {
    id: StoreId,
    folder: Folder,
    file_blocks: u64,
    caches: Arc<Caches>,
    /// Held across a write and its sync, which `state` never is.
    writing: Mutex<()>,
    /// Held while a file is opened or replaced, so that the cache never gets one that is gone.
    opening: RwLock<()>,
    length: Length,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: BTreeSet<u64>,
    tail: Option<Label>,
    whole_from: u64,
    /// See [`LogStore::expired_before`].
    floor: u64,
    archiving: archived::Archiving,
    damaged: BTreeSet<u64>,
    /// Those of them for which the disk gave an error.
    unreadable: BTreeSet<u64>,
    newly_damaged: Vec<u64>,
    keepers: Vec<NodeId>,
    /// The holes that nobody can fill, the newest first.
    given_up: Vec<Range<u64>>,
    setbacks: u64,
    /// A head beyond the tail that nobody can give.
    lost_end: Option<Head>,
    loose: loose::Loose,
    branches: branches::Branches,
    /// The oldest block of the last run that filled a gap.
    last_filled: Option<u64>,
    aside: aside::Aside,
    claimed: u64,
    inherited: u64,
    cold_before: u64,
    /// For each file that has been looked at, the block up to which it is compacted.
    compacted: BTreeMap<u64, u64>,
    has_draft: bool,
    is_renaming: bool,
}

const CLAIM_FILE: &str = "claim";
const LENGTH_FILE: &str = "length";
const SCRUBBED_FILE: &str = "scrubbed";
const HELD_ROW_FILE: &str = "held-row";
const LOWER_ROWS_FILE: &str = "lower-rows";
const LAST_ROW_FILE: &str = "last-row";

impl LogStore {
    /// Reads the list of files and the last block, whatever the length of the log.
    pub(crate) fn open(id: StoreId, folder: Folder, caches: Arc<Caches>) -> io::Result<Self> {
        let names = folder.list()?;
        let segments = names.iter().filter_map(|name| name.strip_suffix(".blocks")?.parse().ok());
        let file_blocks = folder.file_blocks();
        let segments = segments.filter(|&index| index < u64::MAX / file_blocks).collect();
        let claim = folder.load(CLAIM_FILE)?.and_then(|bytes| bytes.try_into().ok());
        let claimed = claim.map_or(0, u64::from_le_bytes);
        let has = |file| names.iter().any(|name| name == file);
        if has(compact::DRAFT_FILE) {
            folder.remove(compact::DRAFT_FILE)?;
        }
        let is_renaming = has(compact::RENAMING_FILE);
        let state = State {
            segments,
            claimed,
            is_renaming,
            archiving: archived::Archiving::load(&names, file_blocks),
            aside: aside::load(&folder)?,
            loose: loose::load(&folder, &names)?,
            branches: branches::load(id.0, &folder, &names, &caches)?,
            ..State::default()
        };
        let (writing, opening, state) = (Mutex::new(()), RwLock::new(()), Mutex::new(state));
        let length = Length::open(&folder, LENGTH_FILE)?;
        let shared = Shared { id, folder, file_blocks, caches, writing, opening, length, state };
        let store = Self(Arc::new(shared), None);
        store.find_tail()?;
        Ok(store)
    }

    pub fn owner(&self) -> NodeId {
        self.0.id.0
    }

    /// How many blocks share a file: [`crate::SEGMENT_BLOCKS`], on any real disk.
    pub fn file_blocks(&self) -> u64 {
        self.0.file_blocks
    }

    /// When the file system made a file that changes with each block, and that the store never replaces.
    pub fn born(&self) -> Option<SystemTime> {
        self.0.folder.born(LENGTH_FILE)
    }

    /// The label of the last block, which is durable.
    pub fn tail(&self) -> Option<Label> {
        self.0.state.lock().tail.clone()
    }

    pub fn head(&self) -> Option<Signed<Head>> {
        self.tail().map(|label| label.head)
    }

    /// Every block from this one to the tail is stored. [`LogStore::survey`] may find more.
    pub fn whole_from(&self) -> u64 {
        self.0.state.lock().whole_from
    }

    /// Blocks before this one need not be kept: they have expired or may, or are [archived](archived).
    pub fn floor(&self) -> u64 {
        self.0.state.lock().kept_from()
    }

    /// The last block that is known to be damaged and is not yet repaired.
    pub fn last_damaged(&self) -> Option<u64> {
        self.0.state.lock().damaged.last().copied()
    }

    /// Whether the disk is known to have lost a block with this number or a later one.
    pub fn has_lost_from(&self, number: u64) -> bool {
        let kept = self.head().map_or(0, |head| head.body.blocks);
        self.0.length.count() > kept.max(number) || self.last_damaged() >= Some(number)
    }

    /// The blocks that reads have found damaged since the last call.
    pub fn take_damage(&self) -> Vec<u64> {
        std::mem::take(&mut self.0.state.lock().newly_damaged)
    }

    /// The witnesses that were last said to keep this log.
    pub fn keepers(&self) -> Vec<NodeId> {
        self.0.state.lock().keepers.clone()
    }

    /// Kept in memory only: after a restart, the seal and the owner say it again.
    pub fn set_keepers(&self, keepers: Vec<NodeId>) {
        self.0.state.lock().keepers = keepers;
    }

    /// The most that has been passed to [`LogStore::claim`].
    pub fn claimed(&self) -> u64 {
        self.0.state.lock().claimed
    }

    /// Notes that a process means to continue the log after this many blocks. After a failure, the
    /// note lasts only as long as this process.
    pub fn claim(&self, blocks: u64) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        if blocks > self.claimed() {
            self.0.state.lock().claimed = blocks;
            self.0.folder.save(CLAIM_FILE, &blocks.to_le_bytes())?;
        }
        Ok(())
    }

    /// What was last passed to [`LogStore::keep_last_row`].
    pub fn last_row(&self) -> io::Result<Option<Vec<u8>>> {
        self.0.folder.load(LAST_ROW_FILE)
    }

    /// Saves the proof of where the seal has ended this log.
    pub fn keep_last_row(&self, proof: &[u8]) -> io::Result<()> {
        self.0.folder.save(LAST_ROW_FILE, proof)
    }

    /// What was last passed to [`LogStore::keep_held_row`].
    pub fn held_row(&self) -> io::Result<Option<Vec<u8>>> {
        self.0.folder.load(HELD_ROW_FILE)
    }

    /// Saves the proof that a block of this copy is sealed.
    pub fn keep_held_row(&self, proof: &[u8]) -> io::Result<()> {
        self.0.folder.save(HELD_ROW_FILE, proof)
    }

    /// What was last passed to [`LogStore::keep_lower_rows`].
    pub fn lower_rows(&self) -> io::Result<Option<Vec<u8>>> {
        self.0.folder.load(LOWER_ROWS_FILE)
    }

    /// Saves the proofs that blocks below a gap in this copy are sealed.
    pub fn keep_lower_rows(&self, proofs: &[u8]) -> io::Result<()> {
        self.0.folder.save(LOWER_ROWS_FILE, proofs)
    }

    /// See [`Shelf::find_inherited`](crate::Shelf::find_inherited).
    pub fn inherited(&self) -> u64 {
        self.0.state.lock().inherited
    }

    pub(crate) fn set_inherited(&self, blocks: u64) {
        self.0.state.lock().inherited = blocks;
    }

    /// What was last passed to [`LogStore::keep_scrubbed`].
    pub fn scrubbed(&self) -> io::Result<Option<Vec<u8>>> {
        self.0.folder.load(SCRUBBED_FILE)
    }

    /// Saves how far the search for damage has come.
    pub fn keep_scrubbed(&self, place: &[u8]) -> io::Result<()> {
        self.0.folder.save(SCRUBBED_FILE, place)
    }

    /// A file of blocks that somebody has deleted. While it is open, reads and writes would not show that.
    pub fn deleted_file(&self) -> Option<PathBuf> {
        let missing = || {
            let segments = self.0.state.lock().segments.clone();
            let names = match self.0.folder.list() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
                listed => listed.ok()?,
            };
            segments.into_iter().map(segment_name).find(|it| names.binary_search(it).is_err())
        };
        // The first look may have met an expiry.
        let name = missing().and_then(|_| self.0.writing.try_lock().and_then(|_writing| missing()));
        let own = name.map(|name| self.0.folder.path().join(name));
        own.or_else(|| self.branches().find_map(|branch| branch.deleted_file()))
    }

    /// The file for a block, if there is one.
    fn segment(&self, number: u64) -> io::Result<Option<Segment>> {
        let index = number / self.file_blocks();
        if !self.0.state.lock().segments.contains(&index) {
            return Ok(None);
        }
        let _opening = self.0.opening.read();
        let open = || {
            Ok(self
                .0
                .folder
                .existing(&segment_name(index))?
                .map(|it| Segment(it, self.file_blocks())))
        };
        self.0.caches.segment(self.0.id, index, open)
    }
}

fn short_hash(hash: &Hash) -> u64 {
    u64::from_le_bytes(hash.0.as_chunks().0[0])
}

fn segment_name(index: u64) -> String {
    format!("{index:08}.blocks")
}
