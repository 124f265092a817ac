//! The bytes of the values that do not fit in a word.
//!
//! A long value is kept once, however many rows hold it, and a [sweep](Values::sweep) forgets those
//! that none holds. But finding out whether it is new misses the cache twice, and most paths are new
//! and gone within a second. So a path starts young, at the end of a nursery, and is looked up only
//! if a row still holds it when the nursery is full.

use std::cmp::Ordering;
use std::hash::{BuildHasher, Hasher};
use std::hint::black_box;
use std::ops::Range;

use foldhash::fast::RandomState;
use inquest_roster::short::{self, Short};

use super::slots::{NONE, Slots};
use super::word::{
    MAX_PLACE, SHORT_BYTES, Word, YOUNG, is_short, is_young, len, long_word, place, short_word,
};

/// Values are kept at multiples of this many bytes, each after its length.
const UNIT: usize = 16;
const LENGTH_BYTES: usize = 2;
/// No sweep is due until this many values are new.
const MIN_SWEEP_VALUES: usize = 32;
/// A sweep reads every row, so it waits for one new value for so many rows.
const ROWS_PER_NEW_VALUE: usize = 8;
/// The nursery is full at 8 bytes for each row, within these limits.
const NURSERY_BYTES: (usize, usize) = (256, 1 << 18);
/// It cannot be emptied within a tick. Past this size, no path starts young.
const MAX_NURSERY_BYTES: usize = 1 << 22;

#[derive(Default)]
pub(super) struct Values {
    nursery: Vec<u8>,
    bytes: Vec<u8>,
    /// Paths start young while the nursery has fewer bytes than this.
    young_until: usize,
    full_at: usize,
    /// The number of values at which a sweep is due.
    sweep_at: usize,
    places: Slots,
    hasher: RandomState,
    /// Unused runs of units, the lowest last.
    gaps: Vec<Range<usize>>,
}

impl Values {
    /// Says whether paths may start young. They may not if rules look rows up by a path.
    pub fn allow_young(&mut self, allowed: bool) {
        self.young_until = if allowed { MAX_NURSERY_BYTES } else { 0 };
    }

    /// The word for a path's bytes, which may be young.
    #[inline]
    pub fn path(&mut self, bytes: &[u8]) -> Word {
        let place = self.nursery.len();
        if bytes.len() <= SHORT_BYTES || place >= self.young_until {
            return self.word(bytes);
        }
        self.nursery.extend_from_slice(bytes);
        word_at(bytes, place) | YOUNG
    }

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
        read(if is_short(word) { &short[..len(word)] } else { self.long(word) })
    }

    #[inline(always)]
    pub fn append(&self, word: Word, to: &mut Short) {
        match is_short(word) {
            true => to.append_leading(word.to_be_bytes(), len(word)),
            false => to.append(self.long(word)),
        }
    }

    /// Orders two values of one type. Their first bytes give their lengths, so a short and a long
    /// one differ there.
    #[inline]
    pub fn order(&self, a: Word, b: Word) -> Ordering {
        if is_short(a) || a == b || (a ^ b) >> 40 != 0 {
            return a.cmp(&b);
        }
        short::order(self.long(a), self.long(b))
    }

    #[inline(always)]
    pub fn equal(&self, a: Word, b: Word) -> bool {
        a == b || (is_young(a) | is_young(b)) && self.order(a, b).is_eq()
    }

    /// Orders two runs of columns of the same types.
    #[inline]
    pub fn order_all(&self, a: impl IntoIterator<Item = Word>, b: &[Word]) -> Ordering {
        let differing = a.into_iter().zip(b).filter(|(a, b)| a != *b);
        differing.map(|(a, &b)| self.order(a, b)).find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    }

    pub fn weight(&self) -> usize {
        self.bytes.len() + self.nursery.len()
    }

    #[inline]
    pub fn is_nursery_full(&self) -> bool {
        self.nursery.len() > self.full_at
    }

    /// Replaces young words by lasting ones.
    pub fn tenure(&mut self, words: &mut [Word]) {
        let slots = words.chunk_by(Word::eq).map(|run| self.hash(self.long(run[0])));
        let hashes: smallvec::SmallVec<[_; 64]> = slots.collect();
        black_box(hashes.iter().fold(0, |sum, &hash| sum ^ self.places.touch(hash)));
        let nursery = std::mem::take(&mut self.nursery);
        for (run, hash) in words.chunk_by_mut(Word::eq).zip(hashes) {
            run.fill(self.keep_hashed(&nursery[place(run[0])..][..len(run[0])], hash));
        }
        self.nursery = nursery;
    }

    /// Once none of so many `rows` holds a young word.
    pub fn empty_nursery(&mut self, rows: usize) {
        self.full_at = (8 * rows).clamp(NURSERY_BYTES.0, NURSERY_BYTES.1);
        self.nursery.clear();
        self.nursery.shrink_to(2 * self.full_at);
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
            for &word in words.iter().filter(|&&word| !is_short(word) && !is_young(word)) {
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

    #[inline(always)]
    fn long(&self, word: Word) -> &[u8] {
        match word & YOUNG == 0 {
            true => &self.bytes[span(word)],
            false => &self.nursery[place(word)..][..len(word)],
        }
    }

    #[inline(never)]
    fn keep(&mut self, bytes: &[u8]) -> Word {
        self.keep_hashed(bytes, self.hash(bytes))
    }

    #[inline(always)]
    fn keep_hashed(&mut self, bytes: &[u8], hash: u32) -> Word {
        self.find(hash, bytes).unwrap_or_else(|| {
            let place = self.allot((LENGTH_BYTES + bytes.len()).div_ceil(UNIT));
            let (length, rest) = self.bytes[place * UNIT..].split_at_mut(LENGTH_BYTES);
            length.copy_from_slice(&(bytes.len() as u16).to_le_bytes());
            short::copy(rest, bytes);
            self.places.insert(hash, place as u32);
            word_at(bytes, place)
        })
    }

    #[inline]
    fn find(&self, hash: u32, bytes: &[u8]) -> Option<Word> {
        let is_it = |place: u32| {
            let (length, rest) = self.bytes[place as usize * UNIT..].split_at(LENGTH_BYTES);
            length == (bytes.len() as u16).to_le_bytes() && short::same(&rest[..bytes.len()], bytes)
        };
        let place = self.places.find(hash, is_it);
        (place != NONE).then(|| word_at(bytes, place as usize))
    }

    /// The first of so many free units. Gaps that are too small wait for the next sweep.
    fn allot(&mut self, units: usize) -> usize {
        while self.gaps.pop_if(|gap| gap.len() < units).is_some() {}
        if let Some(gap) = self.gaps.last_mut() {
            gap.start += units;
            return gap.start - units;
        }
        let first = self.bytes.len() / UNIT;
        assert!(first <= MAX_PLACE, "long values have filled 8 GiB");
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

/// Where a value that is neither short nor young is kept.
#[inline(always)]
fn span(word: Word) -> Range<usize> {
    let start = place(word) * UNIT + LENGTH_BYTES;
    start..start + len(word)
}

#[inline(always)]
fn word_at(bytes: &[u8], place: usize) -> Word {
    long_word([bytes[0], bytes[1], bytes[2]], bytes.len(), place)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::engine::word::lead;

    #[test]
    fn words_keep_their_values_and_their_order_through_sweeps() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut values, mut held) = (Values::default(), Vec::<(Word, Vec<u8>)>::new());
        values.allow_young(true);
        for _ in 0..20_000 {
            let nodes = [0, 1, 3, 4, 7, 8, 64, 255][rng.random_range(0..8)];
            let path = (0..2 * usize::from(nodes)).map(|_| rng.random_range(254..=255));
            let bytes = Vec::from_iter([nodes].into_iter().chain(path));
            let word = if rng.random() { values.word(&bytes) } else { values.path(&bytes) };
            for (other, other_bytes) in &held {
                assert!(values.with(*other, |kept| kept == other_bytes));
                assert_eq!(values.order(word, *other), bytes.cmp(other_bytes));
                assert_eq!(values.equal(word, *other), bytes == *other_bytes);
                assert!(lead(word) >= lead(*other) || bytes < *other_bytes);
            }
            held.push((word, bytes));
            if held.len() > 20 {
                held.swap_remove(rng.random_range(0..20));
            }
            if values.is_nursery_full() && rng.random_ratio(1, 4) {
                let young = held.iter_mut().filter(|(word, _)| is_young(*word));
                young.for_each(|(word, _)| values.tenure(std::slice::from_mut(word)));
                values.empty_nursery(0);
            }
            if values.is_sweep_due() {
                values.sweep(|show| held.iter().map(|(word, _)| show(&[*word])).count());
            }
            assert!(values.places.len() < 60 && values.bytes.len() < 60 * 528);
        }
    }
}
