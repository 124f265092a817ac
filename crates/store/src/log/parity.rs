//! Mends damage in a compacted file. A [cold](crate::cold) block is rebuilt from the earlier ones of its
//! span, so one that is damaged in every copy would take the later ones with it.
//!
//! The frames of a span are laid end to end, and cut into rows of one width. The file `F.parity` has
//! the XOR of those rows. That gives back any frame whose columns have no other damage.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};

use super::LogStore;
use crate::segment::{Segment, decode_frame};

/// Rows are as wide as the largest frame after the snapshot, and at least as wide as a few sectors.
const MIN_ROW_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
struct Parity {
    frames: Vec<Frame>,
    row: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Frame {
    number: u64,
    offset: u64,
    size: usize,
    checksum: u32,
}

pub(super) fn file_name(index: u64) -> String {
    format!("{index:08}.parity")
}

impl LogStore {
    /// Stores a missing or damaged block again, if the parity gives it. Whether it did.
    pub fn mend(&self, number: u64) -> bool {
        let restored = || {
            let saved = self.0.folder.load(&file_name(number / self.file_blocks())).ok()??;
            let spans: Vec<Parity> = inquest_roster::decode(&saved).ok()?;
            let segment = self.segment(number).ok()??;
            decode_frame(&spans.iter().find_map(|it| it.restore(&segment, number))?.into(), number)
        };
        restored().is_some_and(|block| self.fill(&[block]).is_ok())
    }

    /// Removes the parity of the file that has this block if it is damaged, so that it is made again.
    pub fn check_parity(&self, number: u64) -> io::Result<()> {
        let (index, folder) = (number / self.file_blocks(), &self.0.folder);
        let name = file_name(index);
        if folder.existing(&name)?.is_some() && folder.load(&name)?.is_none() {
            folder.remove(&name)?;
            self.0.state.lock().compacted.remove(&index);
        }
        Ok(())
    }

    /// Makes the parity of a compacted file, unless it has one.
    pub(super) fn protect(&self, index: u64) -> io::Result<()> {
        let (start, name) = (index * self.file_blocks(), file_name(index));
        let is_due = self.0.folder.existing(&name)?.is_none();
        let Some(segment) = self.segment(start)?.filter(|_| is_due) else { return Ok(()) };
        let first_needed = |number| {
            let (first, _) = self.read(number, |it| it.block(number))?.recipe()?;
            Some((first.saturating_sub(1), number))
        };
        let spans: BTreeMap<_, _> =
            (start..start + self.file_blocks()).filter_map(first_needed).collect();
        let spans = spans.into_iter().filter_map(|(first, last)| Parity::of(&segment, first, last));
        let content = inquest_roster::encode(&spans.collect::<Vec<_>>());
        self.0.folder.save(&name, &content)?;
        let has_expired = !self.0.state.lock().segments.contains(&index);
        if has_expired { self.0.folder.remove(&name) } else { Ok(()) }
    }
}

impl Parity {
    /// None if one of the blocks is damaged.
    fn of(segment: &Segment, first: u64, last: u64) -> Option<Self> {
        let describe = |number| {
            let offset = segment.frame(number).ok()?;
            let bytes = segment.frame_bytes(offset).ok()?.into();
            decode_frame(&bytes, number)?;
            Some(Frame { number, offset, size: bytes.len(), checksum: crc32fast::hash(&bytes) })
        };
        let frames: Vec<_> = (first..=last).map(describe).collect::<Option<_>>()?;
        let sizes = || frames.iter().map(|frame| frame.size);
        let width = sizes().skip(1).fold(MIN_ROW_BYTES, usize::max).min(sizes().sum());
        let empty = Self { frames, row: vec![0; width] };
        Some(Self { row: empty.errors(segment), ..empty })
    }

    /// For each column, the XOR of the parity and of what the file has now.
    fn errors(&self, segment: &Segment) -> Vec<u8> {
        let mut row = self.row.clone();
        let bytes = self.frames.iter().flat_map(|frame| frame.read(segment));
        (0..row.len()).cycle().zip(bytes).for_each(|(column, byte)| row[column] ^= byte);
        row
    }

    /// A snapshot can fill many rows, and only its checksum tells which has the damage.
    fn restore(&self, segment: &Segment, number: u64) -> Option<Vec<u8>> {
        let place = self.frames.iter().position(|frame| frame.number == number)?;
        let before: usize = self.frames[..place].iter().map(|frame| frame.size).sum();
        let (frame, errors, width) = (&self.frames[place], self.errors(segment), self.row.len());
        let mut bytes = frame.read(segment);
        for start in (0..frame.size).step_by(width.div_ceil(2)) {
            let flip = |bytes: &mut [u8]| {
                let window = bytes.iter_mut().zip(before..).skip(start).take(width);
                window.for_each(|(byte, at)| *byte ^= errors[at % width]);
            };
            flip(&mut bytes);
            if crc32fast::hash(&bytes) == frame.checksum {
                return Some(bytes);
            }
            flip(&mut bytes);
        }
        None
    }
}

impl Frame {
    /// From its new place if it has been mended before. Zeros if the disk gives nothing.
    fn read(&self, segment: &Segment) -> Vec<u8> {
        let at = |offset| segment.read(offset, self.size as u64).ok();
        let moved = segment.frame(self.number).ok().filter(|&it| it != self.offset).and_then(at);
        let sound = moved.filter(|bytes| crc32fast::hash(bytes) == self.checksum);
        sound.or_else(|| at(self.offset)).unwrap_or_else(|| vec![0; self.size])
    }
}
