//! Column values as machine words, which is how the engine holds them.
//!
//! ```text
//! short = the value's 1 to 7 bytes, zeros, their number          from the top byte down
//! long  = the value's first 3 bytes, the bit `YOUNG`, its place, its length, the bit `LONG`
//! ```
//!
//! Unless one is [young](super::values), two values are equal exactly when their words are. So a
//! join compares and hashes words alone. Short words sort as their values do.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::fast::RandomState;

pub(super) type Word = u64;

pub(super) const SHORT_BYTES: usize = 7;
pub(super) const YOUNG: Word = 1 << 39;
pub(super) const MAX_PLACE: usize = (1 << 29) - 1;
const LONG: Word = 0x80;
const PLACE_SHIFT: u32 = 10;

/// Hashes runs of words. Its seed is drawn for each process, so peers cannot aim at one slot.
#[derive(Clone, Copy)]
pub(super) struct Mixer(u64);

impl Default for Mixer {
    fn default() -> Self {
        static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::default().hash_one(0));
        Self(*SEED)
    }
}

impl Mixer {
    #[inline(always)]
    pub fn hash(self, words: impl Iterator<Item = Word>) -> u32 {
        let fold = |word: u64| {
            let product = u128::from(word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        };
        fold(words.fold(self.0, |hash, word| fold(hash ^ word))) as u32
    }
}

#[inline(always)]
pub(super) fn is_short(word: Word) -> bool {
    word & LONG == 0
}

/// How many bytes the value has.
#[inline(always)]
pub(super) fn len(word: Word) -> usize {
    (if is_short(word) { word & 7 } else { word & 0x7f | word >> 1 & 0x180 }) as usize
}

/// The length of a text or a path.
#[inline(always)]
pub(super) fn first_byte(word: Word) -> u8 {
    (word >> 56) as u8
}

/// As much of the value as the word shows, in 56 bits. Values whose leads differ sort by them.
#[inline(always)]
pub(super) fn lead(word: Word) -> u64 {
    if is_short(word) { word >> 8 } else { word >> 40 << 32 }
}

#[inline(always)]
pub(super) const fn from_node(node: u16) -> Word {
    (node as Word) << 48 | 2
}

#[inline(always)]
pub(super) fn to_node(word: Word) -> u16 {
    (word >> 48) as u16
}

#[inline(always)]
pub(super) fn short_word(bytes: &[u8]) -> Word {
    let len = bytes.len();
    let at = |at: usize| Word::from(bytes[at]) << (56 - 8 * at);
    let leading = match bytes.first_chunk().zip(bytes.last_chunk()) {
        Some((&first, &last)) => {
            let [first, last] = [first, last].map(|four| Word::from(u32::from_be_bytes(four)));
            first << 32 | last << (64 - 8 * len)
        }
        None => at(0) | at(len / 2) | at(len - 1),
    };
    leading | len as Word
}

/// The word of a long value that has `len` bytes and starts with `leading`.
#[inline(always)]
pub(super) fn long_word([a, b, c]: [u8; 3], len: usize, place: usize) -> Word {
    let (leading, len) = (Word::from_be_bytes([a, b, c, 0, 0, 0, 0, 0]), len as Word);
    leading | (place as Word) << PLACE_SHIFT | (len & 0x180) << 1 | LONG | len & 0x7f
}

/// For a long word.
#[inline(always)]
pub(super) fn place(word: Word) -> usize {
    (word >> PLACE_SHIFT) as usize & MAX_PLACE
}

#[inline(always)]
pub(super) fn is_young(word: Word) -> bool {
    word & (LONG | YOUNG) == LONG | YOUNG
}
