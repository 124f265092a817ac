//! The rows of several spaces, laid out by stem.
//!
//! Spaces that rules join on their whole stems make a family, and a family has one bucket for each
//! stem. So all that a step reads and writes about one prefix or one task lies in one run of memory,
//! found by one lookup.
//!
//! ```text
//! bucket = stem, extent of each member, each member's rows by peer
//! extent = where the member's rows start, how many there are
//! ```

use std::cell::Cell;
use std::hint::black_box;

use super::fact::{VALUES, same};
use super::marks::release;
use super::slots::{NONE, Slots};
use super::word::{Mixer, Word, is_young, to_node};

pub(super) const MAX_MEMBERS: usize = u16::BITS as usize;
/// An emptied family with no more buckets than this keeps their memory for the next rows.
const KEPT_BUCKETS: usize = 4_096;
/// An emptied bucket keeps this much memory for the next stem.
const KEPT_WORDS: usize = 256;
const WORDS_PER_CACHE_LINE: usize = 8;
/// Of a large bucket, only this many cache lines are read ahead.
const TOUCHED_LINES: usize = 16;

pub(super) struct Family {
    stem: usize,
    /// The words before a bucket's first row.
    header: usize,
    buckets: Vec<Bucket>,
    /// The bucket last found, which is mostly the next one wanted.
    recent: Cell<u32>,
    mixer: Mixer,
    by_stem: Slots,
    free: Vec<u32>,
    /// The buckets that may hold young words.
    young: Vec<u32>,
}

#[derive(Default)]
struct Bucket {
    /// Empty if the bucket is free.
    words: Vec<Word>,
    /// The members that have rows, one bit each.
    members: u16,
    hash: u32,
    is_young: bool,
}

/// A space as its family knows it.
#[derive(Clone, Copy)]
pub(super) struct Member {
    pub family: u8,
    pub number: u8,
    /// The words in a row.
    pub width: u8,
}

/// Where a key's row is or would go, until its bucket next changes.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// `NONE` if no row in the family has the stem.
    pub bucket: u32,
    start: u32,
    pub is_taken: bool,
}

impl Family {
    pub fn new(stem: usize, members: usize) -> Self {
        let (buckets, recent, mixer, by_stem, free, young) = Default::default();
        Self { stem, header: stem + members, buckets, recent, mixer, by_stem, free, young }
    }

    /// Buckets are numbered below this. Some are free, and have no rows.
    #[inline]
    pub fn buckets(&self) -> u32 {
        self.buckets.len() as u32
    }

    /// About the bytes that its buckets take besides their rows.
    pub fn weight(&self) -> usize {
        let slots = 2 * size_of::<u64>();
        self.by_stem.len() * (size_of::<Word>() * self.header + size_of::<Bucket>() + slots)
    }

    #[inline]
    pub fn hash(&self, stem: impl Iterator<Item = Word>) -> u32 {
        self.mixer.hash(stem)
    }

    #[inline]
    pub fn slots(&self) -> &Slots {
        &self.by_stem
    }

    /// The bucket with this stem, or `NONE`.
    #[inline(always)]
    pub fn bucket_of(&self, stem: impl Iterator<Item = Word> + Clone) -> u32 {
        let is_it =
            |id: u32| matches!(self.words(id), words @ [_, ..] if same(stem.clone(), words));
        if is_it(self.recent.get()) {
            return self.recent.get();
        }
        let found = self.by_stem.find(self.hash(stem.clone()), is_it);
        self.recent.set(found);
        found
    }

    pub fn prefetch(&self, buckets: impl Iterator<Item = u32> + Clone) {
        touch(buckets.map(|id| self.words(id)));
    }

    /// Says that this bucket is likely to be wanted next.
    #[inline(always)]
    pub fn remember(&self, id: u32) {
        self.recent.set(id);
    }

    /// Empty for a free bucket, and for `NONE`.
    #[inline(always)]
    pub fn words(&self, id: u32) -> &[Word] {
        self.buckets.get(id as usize).map_or(&[], |bucket| &bucket.words)
    }

    /// For a bucket that is not free.
    #[inline(always)]
    pub fn stem(&self, id: u32) -> &[Word] {
        &self.words(id)[..self.stem]
    }

    /// The first bucket from `first` on in which a member has rows, or `NONE`.
    #[inline]
    pub fn next_with(&self, member: Member, first: u32) -> u32 {
        let mut later = self.buckets.iter().skip(first as usize);
        later
            .position(|it| it.members >> member.number & 1 == 1)
            .map_or(NONE, |at| first + at as u32)
    }

    /// The cells of all of a member's rows in a bucket, which may be free or `NONE`.
    #[inline(always)]
    pub fn rows(&self, member: Member, id: u32) -> &[Word] {
        let words = self.words(id);
        let (start, rows) = self.extent(member, words);
        &words[start..start + rows * usize::from(member.width)]
    }

    #[inline(always)]
    pub fn place(&self, member: Member, bucket: u32, peer: u16) -> Place {
        let (words, width) = (self.words(bucket), usize::from(member.width));
        let (mut start, mut left) = self.extent(member, words);
        if left == 0 {
            return Place { bucket, start: start as u32, is_taken: false };
        }
        while left > 1 {
            let middle = start + left / 2 * width;
            start = std::hint::select_unpredictable(to_node(words[middle]) <= peer, middle, start);
            left -= left / 2;
        }
        let found = to_node(words[start]);
        Place {
            bucket,
            start: (start + width * usize::from(found < peer)) as u32,
            is_taken: found == peer,
        }
    }

    /// The stem and cells of the row at `place`.
    #[inline(always)]
    pub fn at(&self, member: Member, place: Place) -> Option<(&[Word], &[Word])> {
        let words = place.is_taken.then(|| self.words(place.bucket))?;
        Some((&words[..self.stem], &words[place.start as usize..][..usize::from(member.width)]))
    }

    /// For a place that is taken.
    #[inline(always)]
    pub fn cells_mut(&mut self, member: Member, place: Place) -> &mut [Word] {
        let words = &mut self.buckets[place.bucket as usize].words;
        &mut words[place.start as usize..][..usize::from(member.width)]
    }

    /// Makes room for a row at a place that is not taken. Also tells whether it is the member's
    /// first in the bucket.
    #[inline]
    pub fn add(&mut self, member: Member, mut place: Place, stem: &[Word]) -> (Place, bool) {
        if place.bucket == NONE {
            (place.bucket, place.start) = (self.new_bucket(stem), self.header as u32);
        }
        let Bucket { words, members, .. } = &mut self.buckets[place.bucket as usize];
        let (len, start, width) = (words.len(), place.start as usize, usize::from(member.width));
        if len + width > words.capacity() {
            words.reserve_exact(width + len / 8);
        }
        words.resize(len + width, 0);
        if start < len {
            words.copy_within(start..len, start + width);
        }
        let (own, later) = extents(&mut words[self.stem..self.header], member);
        *own += 1;
        later.iter_mut().for_each(|extent| *extent += (width as Word) << 32);
        *members |= 1 << member.number;
        (Place { is_taken: true, ..place }, *own as u32 == 1)
    }

    /// Removes the row at a place that is taken.
    #[inline]
    pub fn remove(&mut self, member: Member, place: Place) {
        let Bucket { words, members, .. } = &mut self.buckets[place.bucket as usize];
        let (start, width) = (place.start as usize, usize::from(member.width));
        if start + width < words.len() {
            words.copy_within(start + width.., start);
        }
        words.truncate(words.len() - width);
        let (own, later) = extents(&mut words[self.stem..self.header], member);
        *own -= 1;
        later.iter_mut().for_each(|extent| *extent -= (width as Word) << 32);
        *members &= !(u16::from(*own as u32 == 0) << member.number);
        if *members == 0 {
            self.free_bucket(place.bucket);
        }
    }

    /// Says that a bucket has been given a young word.
    #[inline]
    pub fn note_young(&mut self, id: u32) {
        if !std::mem::replace(&mut self.buckets[id as usize].is_young, true) {
            self.young.push(id);
        }
    }

    /// The buckets that have been given young words since the last call.
    pub fn take_young(&mut self) -> Vec<u32> {
        self.young.iter().for_each(|&id| self.buckets[id as usize].is_young = false);
        std::mem::take(&mut self.young)
    }

    /// Visits the young values of some members, each of which comes with its number of values.
    pub fn each_young(
        &mut self,
        buckets: &[u32],
        members: &[(Member, usize)],
        mut visit: impl FnMut(&mut Word),
    ) {
        for (&id, &(member, values)) in
            buckets.iter().flat_map(|id| members.iter().map(move |it| (id, it)))
        {
            let (start, rows) = self.extent(member, self.words(id));
            let cells = self.buckets[id as usize].words[start..].chunks_mut(member.width.into());
            for row in cells.take(rows) {
                row[VALUES..][..values]
                    .iter_mut()
                    .filter(|word| is_young(**word))
                    .for_each(&mut visit);
            }
        }
    }

    #[inline(always)]
    fn extent(&self, member: Member, words: &[Word]) -> (usize, usize) {
        let extent = words.get(self.stem + usize::from(member.number)).map_or(0, |&extent| extent);
        ((extent >> 32) as usize, extent as u32 as usize)
    }

    fn new_bucket(&mut self, stem: &[Word]) -> u32 {
        let id = self.free.pop().unwrap_or_else(|| {
            self.buckets.push(Bucket::default());
            self.buckets.len() as u32 - 1
        });
        let Bucket { words, hash, .. } = &mut self.buckets[id as usize];
        words.reserve_exact(self.header + 4);
        stem.iter().for_each(|&word| words.push(word));
        words.resize(self.header, (self.header as Word) << 32);
        *hash = self.mixer.hash(stem.iter().copied());
        self.by_stem.insert(*hash, id);
        self.recent.set(id);
        id
    }

    fn free_bucket(&mut self, id: u32) {
        let Bucket { words, hash, .. } = &mut self.buckets[id as usize];
        self.by_stem.remove(*hash, id);
        words.clear();
        if words.capacity() > KEPT_WORDS {
            *words = Vec::new();
        }
        self.free.push(id);
        if self.by_stem.len() == 0 && self.buckets.len() > KEPT_BUCKETS {
            release(&mut self.buckets);
            release(&mut self.free);
            release(&mut self.young);
            self.by_stem = Slots::default();
        }
    }
}

/// Brings buckets into the processor's cache: first their addresses, then their pages, then the rest.
#[inline]
pub(super) fn touch<'a>(buckets: impl Iterator<Item = &'a [Word]> + Clone) {
    black_box(buckets.clone().fold(0, |sum, words| sum ^ words.len()));
    black_box(buckets.clone().fold(0, |sum, words| sum ^ words.last().unwrap_or(&0)));
    let lines = |words: &[Word]| {
        let lines = words.iter().step_by(WORDS_PER_CACHE_LINE).take(TOUCHED_LINES);
        lines.fold(0, |sum, word| sum ^ word)
    };
    black_box(buckets.fold(0, |sum, words| sum ^ lines(words)));
}

/// A member's extent, and those of the later members.
#[inline(always)]
fn extents(all: &mut [Word], member: Member) -> (&mut Word, &mut [Word]) {
    all[usize::from(member.number)..].split_first_mut().expect("each member has an extent")
}
