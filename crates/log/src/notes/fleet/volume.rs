//! The pages that one seal adds for good: a closed segment's changes, the contents, and the next snapshot.
//!
//! ```text
//! header, where each page starts and where the last ends (u32 each), pages
//! ```
//!
//! Numbers are little-endian. Each volume names the one before, and the head names the last.

use bytes::Bytes;
use inquest_roster::{Hash, Time};
use serde::{Deserialize, Serialize};

use crate::{Packed, PageId};

/// More than a leaf takes with the largest entry.
const MAX_PAGE_BYTES: u32 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VolumeRef {
    /// Of the seal that added it, and so the block of its pages.
    pub height: u64,
    /// The time of its snapshot. No later time needs an earlier volume.
    pub time: Time,
    pub hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Volume {
    pub reference: VolumeRef,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug)]
pub struct VolumeHeader {
    pub previous: Option<VolumeRef>,
    pub pages: u32,
}

impl Volume {
    pub(super) fn new(
        height: u64,
        time: Time,
        previous: Option<VolumeRef>,
        pages: &[Packed],
    ) -> Self {
        let none = VolumeRef { height: 0, time: Time(0), hash: Hash::default() };
        let previous = previous.unwrap_or(none);
        let mut bytes = [previous.height, previous.time.0].map(u64::to_le_bytes).concat();
        bytes.extend(previous.hash.0);
        bytes.extend((pages.len() as u32).to_le_bytes());
        let mut start = VolumeHeader::BYTES + 4 * (pages.len() + 1);
        for length in pages.iter().map(|page| page.bytes.len()).chain([0]) {
            bytes.extend((start as u32).to_le_bytes());
            start += length;
        }
        pages.iter().for_each(|page| bytes.extend_from_slice(&page.bytes));
        Self { reference: VolumeRef { height, time, hash: hash_of(&bytes) }, bytes: bytes.into() }
    }

    /// None unless these are the bytes that it names.
    pub fn checked(reference: VolumeRef, bytes: Bytes) -> Option<Self> {
        (hash_of(&bytes) == reference.hash).then_some(Self { reference, bytes })
    }

    /// The page of a stored volume that has this id's index. `read` fills its buffer from an offset.
    pub fn page(id: PageId, read: impl Fn(u64, &mut [u8]) -> Option<()>) -> Option<Packed> {
        let mut ends = [[0; 4]; 2];
        read(VolumeHeader::BYTES as u64 + 4 * u64::from(id.index), ends.as_flattened_mut())?;
        let [start, end] = ends.map(u32::from_le_bytes);
        let length = end.checked_sub(start).filter(|&length| length <= MAX_PAGE_BYTES)?;
        let mut bytes = vec![0; length as usize];
        read(start.into(), &mut bytes)?;
        Some(Packed { id, bytes: bytes.into() })
    }

    pub fn page_in_memory(&self, id: PageId) -> Option<Packed> {
        Self::page(id, |offset, buffer| {
            buffer.copy_from_slice(self.bytes.get(offset as usize..)?.get(..buffer.len())?);
            Some(())
        })
    }
}

impl VolumeHeader {
    pub const BYTES: usize = 52;

    /// From the start of a volume.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let (height, rest) = bytes.split_first_chunk()?;
        let (time, rest) = rest.split_first_chunk()?;
        let (hash, rest) = rest.split_first_chunk()?;
        let [height, time] = [*height, *time].map(u64::from_le_bytes);
        let previous =
            (height > 0).then_some(VolumeRef { height, time: Time(time), hash: Hash(*hash) });
        Some(Self { previous, pages: u32::from_le_bytes(*rest.first_chunk()?) })
    }
}

fn hash_of(bytes: &[u8]) -> Hash {
    Hash::of("volume of notes", bytes)
}
