//! The signatures, ahead of their bodies.
#![allow(unused_variables, dead_code, clippy::todo)]

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use inquest_roster::{Hash, Incarnation, Position, Time};
use serde::{Deserialize, Serialize};

use crate::{Head, Key, Record};

/// The most that one page may hold, packed or unpacked.
pub const MAX_PAGE_BYTES: usize = 16 << 20;

/// A block's pages are numbered from 0 without gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    pub block: u64,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageRef {
    pub id: PageId,
    pub hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    pub id: PageId,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a packed page")]
pub struct Damaged;

#[derive(Debug)]
pub struct Page;
impl Page {
    /// Fails only if there is no content to hash. Nonsense content unpacks, and reads as `Malformed`.
    pub fn unpack(packed: &Packed) -> Result<Self, Damaged> {
        todo!()
    }
    pub fn id(&self) -> PageId {
        todo!()
    }
    /// Covers the id and the uncompressed content.
    pub fn hash(&self) -> Hash {
        todo!()
    }
    pub fn reference(&self) -> PageRef {
        todo!()
    }
    pub fn packed(&self) -> &Packed {
        todo!()
    }
    /// Bytes of memory, for caches.
    pub fn weight(&self) -> usize {
        todo!()
    }
}

pub type Read<T> = Result<T, Unread>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unread {
    #[error("missing")]
    Missing(PageRef),
    #[error("wrong")]
    Wrong(PageRef),
    #[error("unsealed")]
    Unsealed,
    #[error("malformed: {0}")]
    Malformed(&'static str),
    #[error("too large")]
    TooLarge,
}

/// Implemented for `&P` and `Arc<P>` too. The reader checks the hash of what it is given again.
pub trait Pages: Sync {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>>;
}
impl<P: Pages + ?Sized> Pages for &P {
    fn page(&self, r: &PageRef) -> Read<Arc<Page>> {
        (**self).page(r)
    }
}
impl<P: Pages + Send + ?Sized> Pages for Arc<P> {
    fn page(&self, r: &PageRef) -> Read<Arc<Page>> {
        (**self).page(r)
    }
}

/// Pages of ONE log. Unpacked on first use. Several pages may share an id, so junk never hides a good page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageSet(Vec<Packed>);
impl PageSet {
    pub fn new() -> Self {
        todo!()
    }
    /// Whether it was new. Takes `&self`: readers may be running.
    pub fn insert(&self, packed: Packed) -> bool {
        todo!()
    }
    pub fn insert_page(&self, page: Arc<Page>) -> bool {
        todo!()
    }
    pub fn contains(&self, id: PageId) -> bool {
        todo!()
    }
    /// In order of id.
    pub fn packed(&self) -> Vec<Packed> {
        todo!()
    }
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn packed_bytes(&self) -> usize {
        todo!()
    }
}
impl Pages for PageSet {
    fn page(&self, r: &PageRef) -> Read<Arc<Page>> {
        todo!()
    }
}
impl FromIterator<Packed> for PageSet {
    fn from_iter<I: IntoIterator<Item = Packed>>(pages: I) -> Self {
        todo!()
    }
}
impl Extend<Packed> for PageSet {
    fn extend<I: IntoIterator<Item = Packed>>(&mut self, pages: I) {
        todo!()
    }
}

pub struct Touched<P>(P);
impl<P: Pages> Touched<P> {
    pub fn new(pages: P) -> Self {
        todo!()
    }
    /// The pages read so far, in order of id.
    pub fn pages(&self) -> Vec<Arc<Page>> {
        todo!()
    }
    pub fn packed(&self) -> Vec<Packed> {
        todo!()
    }
    pub fn to_set(&self) -> PageSet {
        todo!()
    }
    pub fn packed_bytes(&self) -> usize {
        todo!()
    }
}
impl<P: Pages> Pages for Touched<P> {
    fn page(&self, r: &PageRef) -> Read<Arc<Page>> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockInfo {
    pub number: u64,
    pub incarnation: Incarnation,
    pub roster_version: u32,
    /// When the previous block closed.
    pub opened: Time,
    pub closed: Time,
    pub positions: Range<Position>,
    pub hash: Hash,
    pub has_snapshot: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub key: Key,
    pub position: Position,
    pub live: bool,
}

/// Where a replay can start: restore `records`, then replay from block `next_block`, position `end`.
pub struct Snapshot<'a> {
    /// None if the state starts empty: at the start of the log, or at a loss.
    pub block: Option<BlockInfo>,
    pub next_block: u64,
    pub end: Position,
    /// The live records, link records included, by position.
    pub records: Records<'a>,
}

/// Ends after its first error.
pub struct Records<'a>(&'a ());
impl Iterator for Records<'_> {
    type Item = Read<Record>;
    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}

/// The way from a head to one page of a block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probe {
    pub block: u64,
}

/// `Sync`. It remembers block headers, so use a fresh one with each `Touched`.
pub struct Log<'a>(&'a dyn Pages);
impl<'a> Log<'a> {
    pub fn new(head: &Head, pages: &'a dyn Pages) -> Self {
        todo!()
    }
    /// Lowers the number of index entries that one lookup may pass before it is `TooLarge`.
    pub fn with_limit(self, entries: usize) -> Self {
        todo!()
    }
    pub fn head(&self) -> &Head {
        todo!()
    }
    pub fn record(&self, position: Position) -> Read<Record> {
        todo!()
    }
    pub fn records(&self, positions: Range<Position>) -> Records<'_> {
        todo!()
    }
    /// The copy in the last snapshot before `as_of` if it has one, else the record itself.
    pub fn standing(&self, position: Position, as_of: Position) -> Read<Record> {
        todo!()
    }
    pub fn block(&self, number: u64) -> Read<BlockInfo> {
        todo!()
    }
    pub fn block_at(&self, position: Position) -> Read<BlockInfo> {
        todo!()
    }
    pub fn position_after(&self, time: Time) -> Read<Position> {
        todo!()
    }
    /// Live keys only. For a whole key, `version` is much cheaper.
    pub fn state(&self, prefix: &[u8], before: Position) -> Read<Vec<Version>> {
        todo!()
    }
    /// None unless the key is live.
    pub fn version(&self, key: &[u8], before: Position) -> Read<Option<Version>> {
        todo!()
    }
    /// The key's last version in `not_before..before`, tombstone or not.
    pub fn last_change(
        &self,
        key: &[u8],
        before: Position,
        not_before: Position,
    ) -> Read<Option<Version>> {
        todo!()
    }
    /// Reads one run for each snapshot in `not_before..before`, so keep the span short.
    pub fn last_changes(
        &self,
        prefix: &[u8],
        before: Position,
        not_before: Position,
    ) -> Read<Vec<Version>> {
        todo!()
    }
    /// The newest `limit` versions, by ascending position.
    pub fn changes(
        &self,
        prefix: &[u8],
        positions: Range<Position>,
        limit: usize,
    ) -> Read<Vec<Version>> {
        todo!()
    }
    /// The last snapshot that ends at or before `position`.
    pub fn snapshot_before(&self, position: Position) -> Read<Snapshot<'_>> {
        todo!()
    }
    /// The head that the log had at that many blocks.
    pub fn head_at(&self, blocks: u64) -> Read<Head> {
        todo!()
    }
    /// Proves this head to a notary whose row has `base` blocks, or is one of the latest heads.
    pub fn extension(&self, base: u64) -> Read<Extension> {
        todo!()
    }
    /// Blocks before this one may be deleted, if no question is about a time before `time`.
    pub fn oldest_needed(&self, time: Time) -> Read<u64> {
        todo!()
    }
    /// Reads and checks every page of a block.
    pub fn open(&self, number: u64) -> Read<Opened> {
        todo!()
    }
    /// If `open` is `Malformed`, the short way there.
    pub fn find_flaw(&self, number: u64) -> Read<Option<Probe>> {
        todo!()
    }
    pub fn probe(&self, probe: &Probe) -> Read<()> {
        todo!()
    }
}

impl Head {
    /// The head of a log without blocks.
    pub const EMPTY: Self =
        Self { blocks: 0, end: 0, closed: Time(0), root: Hash([0; 32]), events: 0 };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub number: u64,
    pub head: Head,
    /// `pages[i].id` is `(number, i)`.
    pub pages: Vec<Packed>,
}
impl Block {
    /// Checks that the pages are exactly those that `head` commits to. Needs no earlier block.
    pub fn open(&self) -> Read<Opened> {
        todo!()
    }
    pub fn packed_bytes(&self) -> usize {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Opened {
    pub info: BlockInfo,
    pub records: Vec<Record>,
}
impl Opened {
    /// Whether this is the next block after `previous` (`Head::EMPTY` for block 0).
    pub fn follows(&self, previous: &Head) -> bool {
        todo!()
    }
}

/// Checks block after block that runs and snapshots are what the records give.
pub struct IndexAudit;
/// At `before`, the index answers wrongly for `key`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Discrepancy {
    pub key: Key,
    pub before: Position,
    /// The position of the key's true last record, if it has one.
    pub expected: Option<Position>,
    /// What the index has instead. The same position if only the live flag or the snapshot's copy differs.
    pub found: Option<Position>,
}
impl IndexAudit {
    #[allow(clippy::new_without_default)]
    pub fn new() -> Self {
        todo!()
    }
    /// Ready for the block numbered `next_block`.
    pub fn resume(log: &Log, next_block: u64) -> Read<Self> {
        todo!()
    }
    /// Takes the next block, whatever it finds.
    pub fn check(&mut self, block: &Opened) -> Option<Discrepancy> {
        todo!()
    }
}

pub struct Packer;
impl Packer {
    #[allow(clippy::new_without_default)]
    pub fn new() -> Self {
        todo!()
    }
    pub fn resume(log: &Log) -> Read<Self> {
        todo!()
    }
    /// Extends a head of which no page is left. Push `Entry::Lost` first.
    pub fn after_loss(head: &Head) -> Self {
        todo!()
    }
    /// Snapshots after this many records at the least. For tests.
    pub fn with_snapshot_floor(self, records: u64) -> Self {
        todo!()
    }
    /// As of the last closed block.
    pub fn head(&self) -> Head {
        todo!()
    }
    pub fn next_position(&self) -> Position {
        todo!()
    }
    /// True after an hour without a record: log a `Flush`, or old blocks can never expire.
    pub fn wants_record(&self, now: Time) -> bool {
        todo!()
    }
    /// `record.position` must be `next_position()`.
    pub fn push(&mut self, record: &Record) {
        todo!()
    }
    pub fn close(&mut self, closed: Time, incarnation: Incarnation, roster_version: u32) -> Block {
        todo!()
    }
    /// An extension based at `head()`, to `push` later blocks on.
    pub fn extension(&self) -> Extension {
        todo!()
    }
}

/// Bounded in size: it proves a head against its base, and against any of the 32 heads before the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {}
impl Extension {
    pub fn proves(&self, old: Option<&Head>, new: &Head) -> bool {
        todo!()
    }
    /// Adds the next block, which this node packed.
    pub fn push(&mut self, block: &Block) {
        todo!()
    }
    /// Moves the base up to `blocks`. False if that head is no longer provable: use `Log::extension`.
    pub fn rebase(&mut self, blocks: u64) -> bool {
        todo!()
    }
    pub fn base(&self) -> u64 {
        todo!()
    }
}

pub fn encode_records(records: &[Record]) -> Vec<u8> {
    todo!()
}
pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>, Damaged> {
    todo!()
}
