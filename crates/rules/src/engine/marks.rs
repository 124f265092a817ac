//! The keys that may have to change, each with the changes that touched it.

use inquest_roster::NodeId;

use super::fact::same;
use super::origin::Origin;
use super::size::PendingSizes;
use super::values::Values;
use super::word::{Word, lead};
use crate::RuleId;

/// Keys to evaluate again: those of one derived table in this step, or the sends of this tick.
#[derive(Default)]
pub(super) struct Marks {
    pub marks: Vec<Mark>,
    pub stems: Vec<Stem>,
    /// The stems' columns, and the derivations that marks saw.
    pub words: Vec<Word>,
    /// Whether the state has changed behind the marks' back, so that what they saw may not hold.
    pub is_stale: bool,
    /// Kept for the sends alone.
    pub sizes: PendingSizes,
    /// Those that have marks. A table of the node's own counts as peer 0.
    peers: Vec<u16>,
    /// How many marks each peer has.
    counts: Vec<u32>,
    sorted: Vec<Mark>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    /// An index into the stems.
    pub stem: u32,
    /// An index into the engine's changes.
    pub change: u32,
    pub seen: Seen,
    pub peer: u16,
    /// A rule whose every derivation of this key reads the change's key, or `NO_RULE`.
    pub pins: u16,
}

pub(super) const NO_RULE: u16 = u16::MAX;

/// What became of a derivation of the key. Any other value says where in the words one that began is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Seen(u32);

/// A run of marks whose keys differ only in their peers.
#[derive(Clone, Copy)]
pub(super) struct Stem {
    /// The space and the first column, as far as they fit, which settle most comparisons.
    order: u64,
    start: u32,
    len: u8,
    first_mark: u32,
    marks: u32,
}

/// How far some marks went at one time.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    marks: usize,
    stems: usize,
    words: usize,
    sizes: PendingSizes,
}

/// A derivation of a known key: its rule and the length of its support, its values, its support.
#[derive(Clone, Copy)]
pub(super) struct Derived<'a> {
    pub values: &'a [Word],
    pub origin: Origin<'a>,
}

impl Mark {
    /// One that has seen nothing.
    pub fn unknown(change: u32, peer: u16) -> Self {
        Self { stem: 0, change, seen: Seen::SOMETHING, peer, pins: NO_RULE }
    }
}

impl Seen {
    pub const ENDED: Self = Self(u32::MAX);
    /// Only evaluating the key can tell.
    pub const SOMETHING: Self = Self(u32::MAX - 1);

    /// For a derivation that is about to be appended to the words.
    #[inline]
    pub fn beginning(marks: &Marks) -> Self {
        Self(marks.words.len() as u32)
    }
}

impl Stem {
    #[inline]
    pub fn space(&self) -> u8 {
        (self.order >> 56) as u8
    }

    #[inline]
    pub fn words<'a>(&self, words: &'a [Word]) -> &'a [Word] {
        &words[self.start as usize..][..usize::from(self.len)]
    }
}

impl<'a> Derived<'a> {
    /// The first word of a derivation.
    #[inline]
    pub fn header(rule: RuleId, values: usize, support: usize) -> Word {
        (support as Word) << 32 | (values as Word) << 16 | Word::from(rule.0)
    }

    #[inline]
    pub fn read(words: &'a [Word]) -> Option<Self> {
        let (&header, rest) = words.split_first()?;
        let (values, rest) = rest.split_at(usize::from((header >> 16) as u16));
        let origin =
            Origin { rule: RuleId(header as u16), support: &rest[..(header >> 32) as usize] };
        Some(Self { values, origin })
    }
}

impl Marks {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    /// Adds a mark, whose `stem` it fills in.
    #[inline(always)]
    pub fn push(
        &mut self,
        space: u8,
        stem: impl ExactSizeIterator<Item = Word> + Clone,
        mark: Mark,
    ) {
        match self.stems.last_mut() {
            Some(last) if last.space() == space && same(stem.clone(), last.words(&self.words)) => {
                last.marks += 1;
            }
            _ => {
                self.stems.push(Stem {
                    order: u64::from(space) << 56 | stem.clone().next().map_or(0, lead),
                    start: self.words.len() as u32,
                    len: stem.len() as u8,
                    first_mark: self.marks.len() as u32,
                    marks: 1,
                });
                stem.for_each(|word| self.words.push(word));
            }
        }
        self.marks.push(Mark { stem: self.stems.len() as u32 - 1, ..mark });
        let peer = usize::from(mark.peer);
        if self.counts.len() <= peer {
            self.counts.resize(peer + 1, 0);
        }
        if self.counts[peer] == 0 {
            self.peers.push(mark.peer);
        }
        self.counts[peer] += 1;
    }

    /// With the copy that sorting makes.
    #[inline(always)]
    pub fn bytes(&self) -> usize {
        2 * size_of_val(&self.marks[..])
            + size_of_val(&self.stems[..])
            + size_of_val(&self.words[..])
    }

    #[inline]
    pub fn extent(&self) -> Extent {
        let (marks, stems, words) = (self.marks.len(), self.stems.len(), self.words.len());
        Extent { marks, stems, words, sizes: self.sizes }
    }

    /// Forgets the marks that were added since `extent`.
    pub fn truncate(&mut self, extent: Extent) {
        for mark in self.marks.drain(extent.marks.min(self.marks.len())..) {
            self.counts[usize::from(mark.peer)] -= 1;
        }
        self.peers.retain(|&peer| self.counts[usize::from(peer)] > 0);
        self.stems.truncate(extent.stems);
        self.words.truncate(extent.words);
        self.sizes = extent.sizes;
        if let Some(last) = self.stems.last_mut() {
            last.marks = self.marks.len() as u32 - last.first_mark;
        }
        if self.is_empty() {
            self.clear();
        }
    }

    /// The derivation that a mark saw begin.
    #[inline]
    pub fn began(words: &[Word], seen: Seen) -> Option<Derived<'_>> {
        Derived::read(words.get(seen.0 as usize..)?)
    }

    /// The peers of marked sends, ascending.
    pub fn peers(&self) -> Vec<NodeId> {
        let mut peers: Vec<_> = self.peers.iter().map(|&peer| NodeId(peer)).collect();
        peers.sort_unstable();
        peers
    }

    /// Puts the marks in order of peer, key and age, and leaves each stem once. No more may be added.
    ///
    /// Only the stems are compared. Their marks are then dealt out to the peers.
    #[inline]
    pub fn sort(&mut self, values: &Values) {
        if self.stems.len() > 1 || self.peers.len() > 1 {
            self.sort_many(values);
        }
    }

    fn sort_many(&mut self, values: &Values) {
        let Self { marks, stems, words, peers, counts, sorted, .. } = self;
        let by_key = |a: &Stem, b: &Stem| {
            let columns = || values.order_all(a.words(words).iter().copied(), b.words(words));
            a.order.cmp(&b.order).then_with(columns)
        };
        stems.sort_unstable_by(|a, b| by_key(a, b).then(a.first_mark.cmp(&b.first_mark)));
        peers.sort_unstable();
        peers.iter().fold(0, |start, &peer| {
            start + std::mem::replace(&mut counts[usize::from(peer)], start)
        });
        sorted.resize(marks.len(), Mark::default());
        let mut kept = 0;
        for at in 0..stems.len() {
            let stem = stems[at];
            kept += usize::from(by_key(&stems[kept], &stem).is_ne());
            stems[kept] = stem;
            for mark in &marks[stem.first_mark as usize..][..stem.marks as usize] {
                let next = &mut counts[usize::from(mark.peer)];
                sorted[*next as usize] = Mark { stem: kept as u32, ..*mark };
                *next += 1;
            }
        }
        stems.truncate(kept + 1);
        std::mem::swap(marks, sorted);
        release(sorted);
    }

    #[inline]
    pub fn clear(&mut self) {
        self.peers.iter().for_each(|&peer| self.counts[usize::from(peer)] = 0);
        self.peers.clear();
        release(&mut self.marks);
        release(&mut self.stems);
        release(&mut self.words);
        (self.is_stale, self.sizes) = (false, PendingSizes::default());
    }
}

/// Empties a buffer, and gives back the memory that one huge step took.
#[inline]
pub(super) fn release<T>(buffer: &mut Vec<T>) {
    const KEPT_BYTES: usize = 1 << 18;
    buffer.clear();
    buffer.shrink_to(KEPT_BYTES / size_of::<T>());
}
