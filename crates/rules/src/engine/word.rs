//! Column values as machine words, which is how the engine holds them.
//!
//! ```text
//! short = the value's 1 to 7 bytes, zeros, their number          from the top byte down
//! long  = the value's first 3 bytes, its place in `Values`, its length, the bit `LONG`
//! ```
//!
//! A long value is kept once, however many rows hold it. So two values are equal exactly when their
//! words are, and a join compares and hashes words alone. Short words sort as their values do.

use std::cmp::Ordering;
use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::fast::RandomState;
use inquest_roster::short::{self, Short};

use super::slots::{NONE, Slots};

pub(super) type Word = u64;

const SHORT_BYTES: usize = 7;
const LONG: Word = 0x80;
/// Long values are kept at multiples of this many bytes, each after its length.
const UNIT: usize = 16;
const LENGTH_BYTES: usize = 2;
const PLACE_SHIFT: u32 = 10;
const PLACE_MASK: Word = ((1 << 30) - 1) << PLACE_SHIFT;
/// No sweep is due until this many values are new.
const MIN_SWEEP_VALUES: usize = 32;
/// A sweep reads every row, so it waits for one new value for so many rows.
const ROWS_PER_NEW_VALUE: usize = 8;

/// The long values that the engine has met. Those that no row holds go at the next
/// [sweep](Self::sweep).
#[derive(Default)]
pub(super) struct Values {
    bytes: Vec<u8>,
    places: Slots,
    hasher: RandomState,
    /// Unused runs of units, the lowest last.
    gaps: Vec<Range<usize>>,
    /// The number of values at which a sweep is due.
    sweep_at: usize,
}

impl Values {
    /// The word for one value's bytes.
    #[inline]
    pub fn word(&mut self, bytes: &[u8]) -> Word {
        if bytes.len() <= SHORT_BYTES { short_word(bytes) } else { self.keep(bytes) }
    }

    /// As [`Self::word`], but `None` for a long value that no row can hold.
    #[inline]
    pub fn known(&self, bytes: &[u8]) -> Option<Word> {
        match bytes.len() <= SHORT_BYTES {
            true => Some(short_word(bytes)),
            false => self.find(self.hash(bytes), bytes),
        }
    }

    /// Lends a value's bytes to `read`.
    #[inline(always)]
    pub fn with<T>(&self, word: Word, read: impl FnOnce(&[u8]) -> T) -> T {
        let short = word.to_be_bytes();
        read(if is_short(word) { &short[..len(word)] } else { &self.bytes[span(word)] })
    }

    #[inline(always)]
    pub fn append(&self, word: Word, to: &mut Short) {
        match is_short(word) {
            true => to.append_leading(word.to_be_bytes(), len(word)),
            false => to.append(&self.bytes[span(word)]),
        }
    }

    /// Orders two values of one type. Their first bytes give their lengths, so a short and a long
    /// one differ there.
    #[inline]
    pub fn order(&self, a: Word, b: Word) -> Ordering {
        if is_short(a) || a == b || (a ^ b) >> 40 != 0 {
            return a.cmp(&b);
        }
        short::order(&self.bytes[span(a)], &self.bytes[span(b)])
    }

    /// Orders two runs of columns of the same types.
    #[inline]
    pub fn order_all(&self, a: impl IntoIterator<Item = Word>, b: &[Word]) -> Ordering {
        let differing = a.into_iter().zip(b).find(|(a, b)| a != *b);
        differing.map_or(Ordering::Equal, |(a, &b)| self.order(a, b))
    }

    pub fn weight(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn is_sweep_due(&self) -> bool {
        self.places.len() > self.sweep_at
    }

    /// Forgets the long values that `held` does not show. It returns how many rows it has read.
    pub fn sweep(&mut self, held: impl FnOnce(&mut dyn FnMut(&[Word])) -> usize) {
        let mut used = vec![false; self.bytes.len() / UNIT];
        let units = |word| span(word).start / UNIT..span(word).end.div_ceil(UNIT);
        let rows = held(&mut |words| {
            for &word in words.iter().filter(|&&word| !is_short(word)) {
                if !used[units(word).start] {
                    used[units(word)].fill(true);
                }
            }
        });
        self.places.retain(|place| used[place as usize]);
        while used.pop_if(|used| !*used).is_some() {}
        self.bytes.truncate(used.len() * UNIT);
        self.bytes.shrink_to(4 * self.bytes.len());
        self.gaps.clear();
        let mut end = used.len();
        for run in used.chunk_by(|a, b| a == b).rev() {
            self.gaps.extend((!run[0]).then(|| end - run.len()..end));
            end -= run.len();
        }
        let kept = self.places.len();
        self.sweep_at = kept + kept.max(rows / ROWS_PER_NEW_VALUE).max(MIN_SWEEP_VALUES);
    }

    #[inline(never)]
    fn keep(&mut self, bytes: &[u8]) -> Word {
        let hash = self.hash(bytes);
        self.find(hash, bytes).unwrap_or_else(|| {
            let place = self.allot((LENGTH_BYTES + bytes.len()).div_ceil(UNIT));
            let (length, rest) = self.bytes[place * UNIT..].split_at_mut(LENGTH_BYTES);
            length.copy_from_slice(&(bytes.len() as u16).to_le_bytes());
            short::copy(rest, bytes);
            self.places.insert(hash, place as u32);
            long_word(bytes, place as u32)
        })
    }

    #[inline]
    fn find(&self, hash: u32, bytes: &[u8]) -> Option<Word> {
        let is_it = |place: u32| {
            let (length, rest) = self.bytes[place as usize * UNIT..].split_at(LENGTH_BYTES);
            length == (bytes.len() as u16).to_le_bytes() && short::same(&rest[..bytes.len()], bytes)
        };
        let place = self.places.find(hash, is_it);
        (place != NONE).then(|| long_word(bytes, place))
    }

    /// The first of so many free units. Gaps that are too small wait for the next sweep.
    fn allot(&mut self, units: usize) -> usize {
        while self.gaps.pop_if(|gap| gap.len() < units).is_some() {}
        if let Some(gap) = self.gaps.last_mut() {
            gap.start += units;
            return gap.start - units;
        }
        let first = self.bytes.len() / UNIT;
        assert!(first as Word <= PLACE_MASK >> PLACE_SHIFT, "long values have filled 16 GiB");
        self.bytes.resize((first + units) * UNIT, 0);
        first
    }

    #[inline]
    fn hash(&self, bytes: &[u8]) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(bytes);
        hasher.finish() as u32
    }
}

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
fn short_word(bytes: &[u8]) -> Word {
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

#[inline(always)]
fn long_word(bytes: &[u8], place: u32) -> Word {
    let (leading, len) =
        (u32::from_be_bytes([bytes[0], bytes[1], bytes[2], 0]), bytes.len() as Word);
    Word::from(leading) << 32
        | Word::from(place) << PLACE_SHIFT
        | (len & 0x180) << 1
        | LONG
        | len & 0x7f
}

#[inline(always)]
fn span(word: Word) -> Range<usize> {
    let start = ((word & PLACE_MASK) >> PLACE_SHIFT) as usize * UNIT + LENGTH_BYTES;
    start..start + len(word)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn words_keep_their_values_and_their_order_through_sweeps() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut values, mut held) = (Values::default(), Vec::<(Word, Vec<u8>)>::new());
        for _ in 0..20_000 {
            let nodes = [0, 1, 3, 4, 7, 8, 64, 255][rng.random_range(0..8)];
            let path = (0..2 * usize::from(nodes)).map(|_| rng.random_range(254..=255));
            let bytes = Vec::from_iter([nodes].into_iter().chain(path));
            let word = values.word(&bytes);
            for (other, other_bytes) in &held {
                assert!(values.with(*other, |kept| kept == other_bytes));
                assert_eq!(values.order(word, *other), bytes.cmp(other_bytes));
                assert_eq!(word == *other, bytes == *other_bytes);
                assert!(lead(word) >= lead(*other) || bytes < *other_bytes);
            }
            held.push((word, bytes));
            if held.len() > 20 {
                held.swap_remove(rng.random_range(0..20));
            }
            if values.is_sweep_due() {
                values.sweep(|show| held.iter().map(|(word, _)| show(&[*word])).count());
            }
            assert!(values.places.len() < 60 && values.bytes.len() < 60 * 528);
        }
    }
}
