//! The form in which one file of a log is archived: its [frames](crate::segment) end to end, and a *catalog*.
//!
//! The catalog says where each frame is, and repeats each block's forks of the history tree. Keepers have it on
//! their own disks, so the way to an archived block costs no request. All integers are little-endian.
//!
//! | bytes | content |
//! |---|---|
//! | 12 × (`SEGMENT_BLOCKS` + 1) | for each block, and for the end: where its frame starts (8), and its forks (4) |
//! | the rest | each block's packed forks, as a list |
//!
//! A block that is not listed has an empty frame. Nothing in a catalog is believed, since pages have hashes.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use inquest_log::{MAX_PAGE_BYTES, Packed, Page, PageId};
use inquest_roster::{decode, encode};

use crate::SignedBlock;
use crate::segment::{bounds_at, decode_frame, encode_frame};

const ENTRY_BYTES: u64 = 12;
/// A block completes at most 64 forks, and one on average.
const MAX_FORKS_BYTES: u64 = 8 << 10;
pub const MAX_CATALOG_BYTES: u64 = 1 << 20;
/// No larger block is ever sealed.
const MAX_FRAME_BYTES: u64 = 256 << 20;
/// With the rest of what a frame has beside its pages and their offsets.
const MAX_LABEL_BYTES: usize = 1 << 10;
const FIRST_FORK: u32 = 2;

/// Gives exactly these bytes of something, or nothing.
pub type Ranges<'a> = &'a dyn Fn(Range<u64>) -> Option<Bytes>;

/// With the number of blocks in a file.
pub struct Catalog<'a>(pub Ranges<'a>, pub u64);

impl Catalog<'_> {
    /// Where the block is among the frames, if it is listed.
    pub fn frame(&self, number: u64) -> Option<Frame> {
        let (place, _) = self.entry(number)?;
        (place.end - place.start <= MAX_FRAME_BYTES).then_some(Frame { number, place })
    }

    pub fn forks(&self, number: u64) -> Option<Vec<Packed>> {
        let (_, place) = self.entry(number)?;
        (place.start < place.end && place.end - place.start <= MAX_FORKS_BYTES).then_some(())?;
        let forks: Vec<Bytes> = decode(&self.0(place)?).ok()?;
        let packed = |(bytes, index)| Packed { id: PageId::new(number, index), bytes };
        Some(forks.into_iter().zip(FIRST_FORK..).map(packed).collect())
    }

    /// None unless the page is a fork.
    pub fn fork(&self, id: PageId) -> Option<Packed> {
        let place = id.index.checked_sub(FIRST_FORK).filter(|&it| it < u64::BITS)?;
        self.forks(id.block)?.into_iter().nth(place as usize)
    }

    fn entry(&self, number: u64) -> Option<(Range<u64>, Range<u64>)> {
        let (at, table_bytes) = (number % self.1 * ENTRY_BYTES, (self.1 + 1) * ENTRY_BYTES);
        let both = self.0(at..at + 2 * ENTRY_BYTES)?;
        let starts = |entry: &[u8]| {
            let (frame, forks) = (entry.first_chunk()?, entry.last_chunk()?);
            Some((u64::from_le_bytes(*frame), table_bytes + u64::from(u32::from_le_bytes(*forks))))
        };
        let (this, next) = both.split_at_checked(ENTRY_BYTES as usize)?;
        let (this, next) = (starts(this)?, starts(next)?);
        (this.0 < next.0 && next.0 < 1 << 62).then_some((this.0..next.0, this.1..next.1))
    }
}

pub struct Frame {
    number: u64,
    place: Range<u64>,
}

impl Frame {
    /// Checked only against its checksum, and for bytes that belong to no page.
    pub fn block(&self, frames: Ranges) -> Option<SignedBlock> {
        let bytes = frames(self.place.clone())?;
        decode_frame(&bytes, self.number).filter(|block| {
            bytes.len() <= block.packed_bytes() + 4 * block.pages.len() + MAX_LABEL_BYTES
        })
    }

    /// Unchecked.
    pub fn page(&self, index: u32, frames: Ranges) -> Option<Packed> {
        let within = |start: u64, end: u64| {
            let fits = start < end && end - start <= MAX_PAGE_BYTES as u64;
            let place = self.place.start + start..self.place.start + end;
            (fits && place.end <= self.place.end).then(|| frames(place))?
        };
        let at = bounds_at(u64::from(index) + 1);
        let [start, end] = within(at, at + 8)?.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
        Some(Packed {
            id: PageId::new(self.number, index),
            bytes: within(start.into(), end.into())?,
        })
    }
}

/// Lays out the blocks of one file, in ascending order.
pub struct CatalogWriter {
    file_blocks: u64,
    table: Vec<u8>,
    forks: Vec<u8>,
    frame_bytes: u64,
}

impl CatalogWriter {
    pub fn new(file_blocks: u64) -> Self {
        Self { file_blocks, table: Vec::new(), forks: Vec::new(), frame_bytes: 0 }
    }

    /// Adds the block's frame to `frames`, of which the caller may have taken any away.
    pub fn push(&mut self, block: &SignedBlock, frames: &mut Vec<u8>) -> io::Result<()> {
        self.list_up_to(block.number() % self.file_blocks);
        let before = frames.len();
        encode_frame(block, frames)?;
        self.frame_bytes += (frames.len() - before) as u64;
        self.forks.extend(encode(&Vec::from_iter(block.forks().iter().map(|it| &it.bytes))));
        Ok(())
    }

    pub fn finish(mut self) -> Bytes {
        self.list_up_to(self.file_blocks);
        [self.table, self.forks].concat().into()
    }

    fn list_up_to(&mut self, slot: u64) {
        while self.table.len() as u64 <= slot * ENTRY_BYTES {
            self.table.extend(self.frame_bytes.to_le_bytes());
            self.table.extend((self.forks.len() as u32).to_le_bytes());
        }
    }
}

impl SignedBlock {
    /// The forks of the history tree that it completes. The tallest is the last peak of its root.
    pub fn forks(&self) -> &[Packed] {
        let root = self.pages.first().and_then(|root| Page::unpack(root).ok());
        let tallest = root.and_then(|root| root.refs().pop()).map_or(0, |peak| peak.id.index);
        self.pages.get(FIRST_FORK as usize..=tallest as usize).unwrap_or_default()
    }
}
