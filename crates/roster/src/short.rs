//! Byte strings of a few bytes, which is what nearly every key and column is.
//!
//! For these, a call to the C library's `memcpy` or `memcmp` costs more than the work. The functions
//! here inline to a pair of overlapping loads.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const INLINE_BYTES: usize = 38;

/// A growable byte string that allocates only when it is long. It compares, hashes and serializes
/// as a slice does.
#[derive(Clone)]
pub struct Short(Kept);

#[derive(Clone)]
enum Kept {
    Inline(u8, [u8; INLINE_BYTES]),
    Heap(Vec<u8>),
}

/// Overwrites the start of `to`, which must be long enough.
#[inline(always)]
pub fn copy(to: &mut [u8], from: &[u8]) {
    #[inline(always)]
    fn ends<const N: usize>(to: &mut [u8], from: &[u8]) {
        let last = from.len() - N;
        to[..N].copy_from_slice(&from[..N]);
        to[last..][..N].copy_from_slice(&from[last..][..N]);
    }
    let to = &mut to[..from.len()];
    match from.len() {
        0 => {}
        1 => to[0] = from[0],
        2..4 => ends::<2>(to, from),
        4..8 => ends::<4>(to, from),
        8..16 => ends::<8>(to, from),
        16..=32 => ends::<16>(to, from),
        _ => to.copy_from_slice(from),
    }
}

/// `a == b`
#[inline(always)]
pub fn same(a: &[u8], b: &[u8]) -> bool {
    #[inline(always)]
    fn ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        (a.first_chunk::<N>() == b.first_chunk()) & (a.last_chunk::<N>() == b.last_chunk())
    }
    a.len() == b.len()
        && match a.len() {
            0 => true,
            1 => a[0] == b[0],
            2..4 => ends::<2>(a, b),
            4..8 => ends::<4>(a, b),
            8..16 => ends::<8>(a, b),
            16..=32 => ends::<16>(a, b),
            _ => a == b,
        }
}

/// `a.cmp(b)`
#[inline]
pub fn order(a: &[u8], b: &[u8]) -> Ordering {
    let shared = shared_prefix(a, b);
    a.get(shared).cmp(&b.get(shared))
}

/// How many leading bytes agree.
#[inline]
pub fn shared_prefix(mut a: &[u8], mut b: &[u8]) -> usize {
    let mut shared = 0;
    while let Some(((x, more_a), (y, more_b))) = a.split_first_chunk().zip(b.split_first_chunk()) {
        let difference = u64::from_le_bytes(*x) ^ u64::from_le_bytes(*y);
        if difference != 0 {
            return shared + difference.trailing_zeros() as usize / 8;
        }
        (a, b, shared) = (more_a, more_b, shared + 8);
    }
    shared + a.iter().zip(b).take_while(|(x, y)| x == y).count()
}

impl Short {
    #[inline]
    pub const fn new() -> Self {
        Self(Kept::Inline(0, [0; INLINE_BYTES]))
    }

    #[inline]
    pub fn joined(front: &[u8], back: &[u8]) -> Self {
        let len = front.len() + back.len();
        if len > INLINE_BYTES {
            return Self(Kept::Heap([front, back].concat()));
        }
        let mut bytes = [0; INLINE_BYTES];
        copy(&mut bytes, front);
        copy(&mut bytes[front.len()..], back);
        Self(Kept::Inline(len as u8, bytes))
    }

    #[inline(always)]
    pub fn append(&mut self, more: &[u8]) {
        match &mut self.0 {
            Kept::Inline(len, bytes) if usize::from(*len) + more.len() <= INLINE_BYTES => {
                copy(&mut bytes[usize::from(*len)..], more);
                *len += more.len() as u8;
            }
            _ => self.append_on_heap(more),
        }
    }

    /// Appends the first `len` of eight bytes. It copies all eight, which takes no branch on `len`.
    #[inline(always)]
    pub fn append_leading(&mut self, eight: [u8; 8], len: usize) {
        match &mut self.0 {
            Kept::Inline(old, bytes) if usize::from(*old) + 8 <= INLINE_BYTES => {
                bytes[usize::from(*old)..][..8].copy_from_slice(&eight);
                *old += len.min(8) as u8;
            }
            _ => self.append_near_end(&eight[..len.min(8)]),
        }
    }

    #[inline(never)]
    fn append_near_end(&mut self, more: &[u8]) {
        self.append(more);
    }

    #[inline(never)]
    fn append_on_heap(&mut self, more: &[u8]) {
        if let Kept::Heap(bytes) = &mut self.0 {
            return bytes.extend_from_slice(more);
        }
        let mut bytes = Vec::with_capacity(self.len() + more.len() + 16);
        bytes.extend_from_slice(self);
        bytes.extend_from_slice(more);
        self.0 = Kept::Heap(bytes);
    }
}

impl Default for Short {
    fn default() -> Self {
        Self::new()
    }
}

impl From<&[u8]> for Short {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self::joined(bytes, &[])
    }
}

impl Deref for Short {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Kept::Inline(len, bytes) => &bytes[..usize::from(*len)],
            Kept::Heap(bytes) => bytes,
        }
    }
}

impl DerefMut for Short {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Kept::Inline(len, bytes) => &mut bytes[..usize::from(*len)],
            Kept::Heap(bytes) => bytes,
        }
    }
}

impl PartialEq for Short {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        same(self, other)
    }
}

impl Eq for Short {}

impl Ord for Short {
    fn cmp(&self, other: &Self) -> Ordering {
        order(self, other)
    }
}

impl PartialOrd for Short {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Short {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl fmt::Debug for Short {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

impl Serialize for Short {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Short {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(Self::new())
    }
}

impl<'de> Visitor<'de> for Short {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("bytes")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Self, E> {
        Ok(bytes.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut bytes: A) -> Result<Self, A::Error> {
        while let Some(byte) = bytes.next_element()? {
            self.append(&[byte]);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of each length, one string and all that differ from it in one byte.
    fn strings() -> Vec<Vec<u8>> {
        let changed = |len: u8, at: u8| (0..len).map(|i| if i == at { 200 } else { i }).collect();
        (0..42).flat_map(|len| (0..=len).map(move |at| changed(len, at))).collect()
    }

    #[test]
    fn comparisons_agree_with_those_of_slices() {
        let strings = strings();
        for (a, b) in strings.iter().flat_map(|a| strings.iter().map(move |b| (a, b))) {
            assert_eq!((same(a, b), order(a, b)), (a == b, a.cmp(b)), "{a:?} {b:?}");
        }
    }

    #[test]
    fn a_short_string_holds_and_encodes_what_a_vector_would() {
        for whole in strings() {
            let (front, back) = whole.split_at(whole.len() / 3);
            let mut grown = Short::from(front);
            grown.append(back);
            assert_eq!((&*grown, &*Short::joined(front, back)), (&whole[..], &whole[..]));
            let mut longer = grown.clone();
            longer.append_leading([7; 8], front.len() % 9);
            assert_eq!(*longer, [&whole[..], &[7; 8][..front.len() % 9]].concat());
            assert_eq!(crate::encode(&grown), crate::encode(&whole));
            assert_eq!(crate::decode(&crate::encode(&whole)), Ok(grown.clone()));
            let json = serde_json::to_string(&grown).unwrap();
            assert_eq!(serde_json::from_str::<Short>(&json).unwrap(), grown);
        }
    }
}
