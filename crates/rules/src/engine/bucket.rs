//! The rows that share a stem, packed together.
//!
//! A stem is a key without its peer. So one bucket has what all peers say about one thing, which a
//! selection reads in a few cache lines. In a table of the node's own, a bucket has one row.
//!
//! ```text
//! bucket = stem, (peer, end of entry) for each row, entries      in ascending order of peer
//! entry  = length of tail, tail, position, origin
//! tail   = the tuple's bytes after the stem
//! origin = nothing | rule, how far back each record of the support lies
//! ```

use std::ops::Range;

use inquest_roster::{Position, short};
use smallvec::SmallVec;

use crate::row::Row;
use crate::value::{push_int, read_int};
use crate::{RuleId, Type};

const LINE_BYTES: usize = 6;
/// An emptied bucket keeps this much memory for the next stem.
const KEPT_BYTES: usize = 1024;

#[derive(Default)]
#[repr(align(64))]
pub(super) struct Bucket {
    bytes: SmallVec<[u8; 48]>,
    rows: u32,
    stem_len: u16,
    /// 2 in a message table, and otherwise 0.
    peer_len: u8,
}

/// The rule and support of a row.
#[derive(Clone, Copy)]
pub(super) struct Origin<'a> {
    pub rule: RuleId,
    position: Position,
    distances: &'a [u8],
}

impl Bucket {
    /// Gives an empty bucket its stem.
    pub fn start(&mut self, stem: &[u8], peer_len: usize) {
        self.bytes.clear();
        self.bytes.reserve_exact(stem.len());
        self.bytes.extend_from_slice(stem);
        (self.stem_len, self.peer_len) = (stem.len() as u16, peer_len as u8);
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows as usize
    }

    #[inline]
    pub fn stem(&self) -> &[u8] {
        &self.bytes[..usize::from(self.stem_len)]
    }

    /// The number of `peer`'s row, or the number that it would get.
    #[inline]
    pub fn find(&self, peer: u16) -> Result<usize, usize> {
        self.lines().binary_search_by_key(&peer, peer_of)
    }

    /// Reads a few bytes, spread so that a bucket of usual size ends up in the cache.
    #[inline]
    pub fn touch(&self) -> u8 {
        let (bytes, last) = (&self.bytes[..], self.bytes.len().saturating_sub(1));
        (0..=3).fold(0, |sum, part| sum ^ bytes.get(last * part / 3).copied().unwrap_or(0))
    }

    pub fn peers(&self) -> impl Iterator<Item = u16> {
        self.lines().iter().map(peer_of)
    }

    #[inline]
    pub fn row(&self, number: usize) -> Row<'_> {
        self.read(number).0
    }

    #[inline]
    pub fn row_with_origin(&self, number: usize) -> (Row<'_>, Option<Origin<'_>>) {
        let (row, origin) = self.read(number);
        let origin = origin.split_first_chunk().map(|(&rule, distances)| Origin {
            rule: RuleId(u16::from_le_bytes(rule)),
            position: row.position,
            distances,
        });
        (row, origin)
    }

    /// Stores an entry from [`encode`] at the `place` that [`Self::find`] gave for `peer`.
    pub fn put(&mut self, place: Result<usize, usize>, peer: u16, entry: &[u8]) {
        let number = place.unwrap_or_else(|number| {
            let (line, [low, high]) = (self.line_at(number), peer.to_le_bytes());
            let [a, b, c, d] = (self.start_of(number) as u32).to_le_bytes();
            self.splice(line..line, &[low, high, a, b, c, d], entry.len());
            self.rows += 1;
            number
        });
        self.replace(number, entry);
    }

    pub fn remove(&mut self, number: usize) {
        self.replace(number, &[]);
        self.splice(self.line_at(number)..self.line_at(number + 1), &[], 0);
        self.rows -= 1;
    }

    pub fn release(&mut self) {
        if self.bytes.capacity() > KEPT_BYTES {
            *self = Self::default();
        }
    }

    #[inline]
    fn read(&self, number: usize) -> (Row<'_>, &[u8]) {
        let entry = &self.bytes[self.entry_at(number)];
        let (tail, rest) =
            entry[2..].split_at(usize::from(u16::from_le_bytes([entry[0], entry[1]])));
        let (&position, origin) = rest.split_first_chunk().expect("an entry has a position");
        let (position, peer_len) = (u64::from_le_bytes(position), usize::from(self.peer_len));
        (Row { position, stem: self.stem(), tail, peer_len }, origin)
    }

    fn replace(&mut self, number: usize, entry: &[u8]) {
        let old = self.entry_at(number);
        let growth = (entry.len() as u32).wrapping_sub(old.len() as u32);
        self.splice(old, entry, 0);
        if growth != 0 {
            let later = self.line_at(number)..self.line_at(self.len());
            for [_, _, end @ ..] in self.bytes[later].as_chunks_mut::<LINE_BYTES>().0 {
                *end = u32::from_le_bytes(*end).wrapping_add(growth).to_le_bytes();
            }
        }
    }

    /// Replaces some bytes. If that takes more memory, it makes room for `coming` bytes as well.
    fn splice(&mut self, old: Range<usize>, new: &[u8], coming: usize) {
        let len = self.bytes.len();
        let (kept, added) = new.split_at(new.len().min(old.len()));
        short::copy(&mut self.bytes[old.start..], kept);
        if !added.is_empty() {
            if len + added.len() > self.bytes.capacity() {
                self.bytes.reserve_exact(added.len() + coming + len / 4);
            }
            self.bytes.insert_from_slice(old.end, added);
        } else if new.len() < old.len() {
            self.bytes.copy_within(old.end.., old.start + new.len());
            self.bytes.truncate(len - (old.len() - new.len()));
        }
    }

    #[inline]
    fn lines(&self) -> &[[u8; LINE_BYTES]] {
        self.bytes[self.line_at(0)..self.line_at(self.len())].as_chunks().0
    }

    #[inline]
    fn line_at(&self, number: usize) -> usize {
        usize::from(self.stem_len) + LINE_BYTES * number
    }

    /// Counted from the first entry.
    #[inline]
    fn start_of(&self, number: usize) -> usize {
        number.checked_sub(1).map_or(0, |previous| {
            let [_, _, end @ ..] = self.lines()[previous];
            u32::from_le_bytes(end) as usize
        })
    }

    #[inline]
    fn entry_at(&self, number: usize) -> Range<usize> {
        let entries = self.line_at(self.len());
        entries + self.start_of(number)..entries + self.start_of(number + 1)
    }
}

impl Origin<'_> {
    pub fn support(&self) -> impl Iterator<Item = Position> {
        let mut rest = self.distances;
        std::iter::from_fn(move || {
            Some(self.position.wrapping_sub(read_int(Type::Int.take(&mut rest)?)))
        })
    }
}

/// Overwrites `entry` with that of a row.
pub(super) fn encode(
    entry: &mut Vec<u8>,
    tail: &[u8],
    position: Position,
    origin: Option<(RuleId, &[Position])>,
) {
    entry.clear();
    entry.extend_from_slice(&(tail.len() as u16).to_le_bytes());
    entry.extend_from_slice(tail);
    entry.extend_from_slice(&position.to_le_bytes());
    if let Some((rule, support)) = origin {
        entry.extend_from_slice(&rule.0.to_le_bytes());
        support.iter().for_each(|&cited| push_int(entry, position.wrapping_sub(cited)));
    }
}

fn peer_of(&[low, high, ..]: &[u8; LINE_BYTES]) -> u16 {
    u16::from_le_bytes([low, high])
}
