//! One file of a log: a table of slots, then frames in the order in which they were written.
//!
//! Slot `number % SEGMENT_BLOCKS` holds the offset of that block's frame, or 0. So blocks can be
//! stored in any order, and a repair appends a frame and moves the slot. All integers are
//! little-endian. A frame is:
//!
//! | bytes | content |
//! |---|---|
//! | 4 | CRC-32 of the rest of the frame |
//! | 4 | the number of parts, `n` |
//! | 4 × (`n` + 1) | where each part starts within the frame, and where the last one ends |
//! | part 0 | the [`Label`], then its own CRC-32 |
//! | part `i` + 1 | page `i`, as packed |
//!
//! A file that has been compacted has 8 bytes before its first frame: how many of its slots that
//! covered, and then `u32::MAX`.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use inquest_log::{MAX_PAGE_BYTES, Packed, Page, PageId};

use self::Miss::Absent;
use crate::cold::Stored;
use crate::folder::{intact, with_checksum};
use crate::{DiskFile, Label, MAX_BLOCK_BYTES, SignedBlock};

/// How many blocks share a file, and expire together.
pub const SEGMENT_BLOCKS: u64 = 4096;

const SLOT_BYTES: u64 = 8;
const FRAME_HEADER_BYTES: u64 = 8;
const COMPACTED: u64 = u32::MAX as u64;
const MAX_OFFSET: u64 = 1 << 62;
const MAX_SALVAGED_PAGES: u64 = 1 << 18;

/// With the number of its slots.
#[derive(Clone)]
pub(crate) struct Segment(pub Arc<dyn DiskFile>, pub u64);

/// Why a read gave nothing.
pub(crate) enum Miss {
    /// What is on the disk is not it: it was never stored, or is torn or damaged.
    Absent,
    /// The disk gave an error, which says nothing of what it holds.
    Failed(io::Error),
}

pub(crate) type Found<T> = Result<T, Miss>;

impl From<io::Error> for Miss {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::UnexpectedEof { Self::Absent } else { Self::Failed(error) }
    }
}

/// For a caller that must not take a failure for absence.
pub(crate) fn for_certain<T>(found: Found<T>) -> io::Result<Option<T>> {
    match found {
        Ok(found) => Ok(Some(found)),
        Err(Miss::Absent) => Ok(None),
        Err(Miss::Failed(error)) => Err(error),
    }
}

impl Segment {
    /// Empties the file, which then says that its first `slots` are compacted.
    pub fn into_draft(self, slots: u64) -> io::Result<Self> {
        self.0.resize(0)?;
        self.0.write(self.table_bytes(), &(COMPACTED << 32 | slots).to_le_bytes())?;
        Ok(self)
    }

    /// How many slots the last compaction covered.
    pub fn compacted(&self) -> Found<u64> {
        let (slots, mark) = self.pair(self.table_bytes(), 0)?;
        (mark == COMPACTED).then_some(slots).ok_or(Absent)
    }

    /// The offset in each slot.
    pub fn slots(&self) -> Found<Vec<u64>> {
        let table = self.read(0, self.table_bytes())?;
        Ok(table.as_chunks().0.iter().map(|slot| u64::from_le_bytes(*slot)).collect())
    }

    /// The offset of a block's frame.
    pub fn frame(&self, number: u64) -> Found<u64> {
        let mut slot = [0; SLOT_BYTES as usize];
        self.0.read(self.slot_offset(number), &mut slot)?;
        Some(u64::from_le_bytes(slot)).filter(|&offset| offset != 0).ok_or(Absent)
    }

    pub fn label(&self, number: u64) -> Found<Label> {
        self.label_at(self.frame(number)?, number)
    }

    pub fn label_at(&self, frame: u64, number: u64) -> Found<Label> {
        decode_label(&self.part(frame, 0)?, number).ok_or(Absent)
    }

    /// Unchecked: the caller has the page's hash.
    pub fn page(&self, id: PageId) -> Found<Packed> {
        self.page_at(self.frame(id.block)?, id)
    }

    pub fn page_at(&self, frame: u64, id: PageId) -> Found<Packed> {
        Ok(Packed { id, bytes: self.part(frame, u64::from(id.index) + 1)?.into() })
    }

    /// Whatever a damaged frame has in place of each page, unchecked.
    pub fn pages(&self, number: u64) -> Found<Vec<Packed>> {
        let frame = self.frame(number)?;
        // Either of the two may be what is damaged.
        let (parts, label_start) = self.pair(frame, 4)?;
        let counts = [parts.saturating_sub(1), (label_start / 4).saturating_sub(4)];
        let count = counts.into_iter().filter(|&it| it <= MAX_SALVAGED_PAGES).max().unwrap_or(0);
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for index in 0..count as u32 {
            let page = for_certain(self.page_at(frame, PageId::new(number, index)))?;
            bytes += page.as_ref().map_or(0, |it| it.bytes.len());
            if bytes > MAX_BLOCK_BYTES {
                break;
            }
            pages.extend(page.filter(|it| Page::unpack(it).is_ok()));
        }
        Ok(pages)
    }

    pub fn block(&self, number: u64) -> Found<Stored> {
        self.block_at(self.frame(number)?, number)
    }

    pub fn block_at(&self, frame: u64, number: u64) -> Found<Stored> {
        decode_frame(&self.frame_bytes(frame)?.into(), number).map(Stored).ok_or(Absent)
    }

    /// Unchecked.
    pub fn frame_bytes(&self, frame: u64) -> Found<Vec<u8>> {
        let (_, parts) = self.pair(frame, 0)?;
        let (_, size) = self.bounds(frame, parts.checked_sub(1).ok_or(Absent)?)?;
        if size > MAX_BLOCK_BYTES as u64 || frame.saturating_add(size) > self.0.size()? {
            return Err(Absent);
        }
        self.read(frame, size)
    }

    /// Stores a block with one sync. A power loss can leave its slot pointing at a torn frame, so
    /// this is only for the last block of a log, which is checked on opening.
    pub fn write_last(&self, block: &SignedBlock) -> io::Result<()> {
        self.extend(std::slice::from_ref(block), |frames| self.point(frames))
    }

    /// Stores blocks with two syncs, so that no slot ever points at a torn frame.
    pub fn write_inner(&self, blocks: &[SignedBlock]) -> io::Result<()> {
        self.extend(blocks, |frames| self.0.sync().and_then(|()| self.point(frames)))
    }

    /// For a draft, which nobody reads before its last sync.
    pub fn write_unsynced(&self, block: &SignedBlock) -> io::Result<()> {
        self.extend(std::slice::from_ref(block), |frames| self.point_unsynced(frames))
    }

    pub fn point_unsynced(&self, frames: &[(u64, u64)]) -> io::Result<()> {
        frames
            .iter()
            .try_for_each(|&(number, at)| self.0.write(self.slot_offset(number), &at.to_le_bytes()))
    }

    /// Empties slots, durably. Their frames stay until the segment expires.
    pub fn clear(&self, numbers: Range<u64>) -> io::Result<()> {
        let zeros = vec![0; ((numbers.end - numbers.start) * SLOT_BYTES) as usize];
        self.0.write(self.slot_offset(numbers.start), &zeros)?;
        self.0.sync()
    }

    /// Appends frames and lets `commit` make them count. After a failure, none of them does.
    fn extend(
        &self,
        blocks: &[SignedBlock],
        commit: impl Fn(&[(u64, u64)]) -> io::Result<()>,
    ) -> io::Result<()> {
        let start = self.0.size()?.max(self.table_bytes());
        let (mut bytes, mut frames) = (Vec::new(), Vec::new());
        for block in blocks {
            frames.push((block.number(), start + bytes.len() as u64));
            encode_frame(block, &mut bytes)?;
        }
        self.0.write(start, &bytes).and_then(|()| commit(&frames)).inspect_err(|_| {
            // What a failed sync covered can still be read, and must not pass for stored.
            for &(number, _) in frames.iter().filter(|&&(n, at)| self.frame(n).ok() == Some(at)) {
                let _ = self.0.write(self.slot_offset(number), &[0; SLOT_BYTES as usize]);
            }
            let _ = self.0.resize(start);
        })
    }

    fn point(&self, frames: &[(u64, u64)]) -> io::Result<()> {
        self.point_unsynced(frames)?;
        self.0.sync()
    }

    fn part(&self, frame: u64, part: u64) -> Found<Vec<u8>> {
        let (start, end) = self.bounds(frame, part)?;
        let size = end.checked_sub(start).filter(|&size| size <= MAX_PAGE_BYTES as u64);
        self.read(frame + start, size.ok_or(Absent)?)
    }

    fn bounds(&self, frame: u64, part: u64) -> Found<(u64, u64)> {
        self.pair(frame, bounds_at(part))
    }

    /// Two `u32`s within a frame.
    fn pair(&self, frame: u64, offset: u64) -> Found<(u64, u64)> {
        // The system would refuse such an offset with an error, and only a damaged slot has one.
        if frame > MAX_OFFSET {
            return Err(Absent);
        }
        let mut bytes = [0; 8];
        self.0.read(frame + offset, &mut bytes)?;
        let both = u64::from_le_bytes(bytes);
        Ok((both & u64::from(u32::MAX), both >> 32))
    }

    pub fn read(&self, offset: u64, size: u64) -> Found<Vec<u8>> {
        let mut bytes = vec![0; size as usize];
        self.0.read(offset, &mut bytes)?;
        Ok(bytes)
    }

    fn table_bytes(&self) -> u64 {
        self.1 * SLOT_BYTES
    }

    fn slot_offset(&self, number: u64) -> u64 {
        number % self.1 * SLOT_BYTES
    }
}

/// Where a frame says where a part starts and ends.
pub(crate) fn bounds_at(part: u64) -> u64 {
    FRAME_HEADER_BYTES + 4 * part
}

pub(crate) fn encode_frame(block: &SignedBlock, out: &mut Vec<u8>) -> io::Result<()> {
    let label = with_checksum(&inquest_roster::encode(&block.label));
    let parts =
        || std::iter::once(&label[..]).chain(block.pages.iter().map(|page| &page.bytes[..]));
    let mut end = FRAME_HEADER_BYTES as usize + 4 * (block.pages.len() + 2);
    let size = end + label.len() + block.packed_bytes();
    if size > MAX_BLOCK_BYTES {
        return Err(io::Error::new(ErrorKind::FileTooLarge, "the block is over 1 GiB"));
    }

    let frame = out.len();
    out.reserve(size);
    out.extend([0, block.pages.len() as u32 + 1, end as u32].map(u32::to_le_bytes).as_flattened());
    for part in parts() {
        end += part.len();
        out.extend((end as u32).to_le_bytes());
    }
    parts().for_each(|part| out.extend_from_slice(part));
    assert_eq!((out.len() - frame, end), (size, size), "a frame ends where its table says");
    let checksum = crc32fast::hash(&out[frame + 4..]);
    out[frame..frame + 4].copy_from_slice(&checksum.to_le_bytes());
    Ok(())
}

pub(crate) fn decode_frame(bytes: &Bytes, number: u64) -> Option<SignedBlock> {
    let [checksum, parts] = bytes.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
    if crc32fast::hash(&bytes[4..]) != checksum {
        return None;
    }
    let starts = bytes.get(FRAME_HEADER_BYTES as usize..)?.as_chunks().0.get(..=parts as usize)?;
    let mut parts = starts.windows(2).map(|pair| {
        let range = u32::from_le_bytes(pair[0]) as usize..u32::from_le_bytes(pair[1]) as usize;
        bytes.get(range).map(|part| bytes.slice_ref(part))
    });
    let label = decode_label(&parts.next()??, number)?;
    let pages = parts
        .zip(0..)
        .map(|(bytes, index)| Some(Packed { id: PageId::new(number, index), bytes: bytes? }));
    Some(SignedBlock { label, pages: pages.collect::<Option<_>>()? })
}

fn decode_label(part: &[u8], number: u64) -> Option<Label> {
    let label: Label = inquest_roster::decode(intact(part)?).ok()?;
    (label.number() == number).then_some(label)
}
