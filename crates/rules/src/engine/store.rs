//! The live rows of every table.
//!
//! Rows come back in no particular order. Whatever the engine emits is sorted first.

use std::hint::black_box;

use inquest_roster::Position;

use super::fact::{Fact, Row, Shape};
use super::index::NONE;
use super::origin::{MAX_ROOM, Origin};
use super::space::{Place, Space};
use super::word::{Values, Word};
use crate::{Pattern, Program, Tuple};

/// A space with fewer buckets than this is likely to be in the cache.
const CACHED_BUCKETS: u32 = 512;
const WORDS_PER_CACHE_LINE: usize = 8;
/// Of a large bucket, only this many cache lines are read ahead.
const TOUCHED_LINES: usize = 8;

pub(super) struct Store {
    /// From space 2 on. The outgoing space of a table that is not a message stays empty.
    spaces: Vec<Space>,
    /// The tables with rows that rules can read, one bit each.
    pub filled: u128,
    /// Buckets on their way into the cache, by space and number.
    coming: Vec<(u8, u32)>,
}

impl Store {
    pub fn new(program: &Program) -> Self {
        let spaces = program.tables.iter().flat_map(|table| {
            [table.space(), table.space() + 1].map(|space| {
                let shape = Shape::new(table, space);
                let writers = program.writers_of(space).filter(|_| shape.is_derived());
                let usual =
                    writers.map(|it| it.body.atoms.len() + 2 * usize::from(it.body.gathers()));
                Space::new(shape, usual.max().unwrap_or(0).min(MAX_ROOM))
            })
        });
        Self { spaces: spaces.collect(), filled: 0, coming: Vec::new() }
    }

    pub fn spaces(&self) -> &[Space] {
        &self.spaces
    }

    /// For a space of the program's.
    #[inline(always)]
    pub fn space(&self, space: u8) -> &Space {
        &self.spaces[usize::from(space) - 2]
    }

    #[inline(always)]
    pub fn space_mut(&mut self, space: u8) -> &mut Space {
        &mut self.spaces[usize::from(space) - 2]
    }

    /// The space of a key, which may be any bytes.
    #[inline]
    pub fn space_of(&self, key: &[u8]) -> Option<&Space> {
        let space = self.spaces.get(usize::from(*key.first()?).checked_sub(2)?)?;
        (space.shape.is_message() || space.shape.space.is_multiple_of(2)).then_some(space)
    }

    /// Where a key is, which may be any bytes. `None` if no row can have it.
    pub fn find(&self, key: &[u8], values: &Values) -> Option<(&Space, Place)> {
        let (space, mut fact) = (self.space_of(key)?, Fact::default());
        space.shape.read_key(&key[1..], &mut fact, |bytes| values.known(bytes))?;
        Some((space, space.find(fact.row().stem, fact.row().peer())))
    }

    /// Stores a row at the `place` of its key, or empties that. Returns the stem's bucket.
    #[inline]
    pub fn set(
        &mut self,
        space: u8,
        place: Place,
        row: Option<Row>,
        origin: Option<Origin>,
    ) -> u32 {
        let rows = self.space_mut(space);
        let was_empty = rows.len() == 0;
        let bucket = match row {
            Some(row) => rows.put(place, row, origin),
            None => rows.remove(place),
        };
        if was_empty != (rows.len() == 0) && space.is_multiple_of(2) {
            self.filled ^= 1 << (space / 2);
        }
        bucket
    }

    /// The rows that match a pattern of the program's, found by the narrowest index that there is.
    pub fn select(&self, pattern: &Pattern, values: &Values) -> Vec<(Position, Tuple)> {
        let space = self.space(pattern.space);
        let given = pattern.given().enumerate().filter_map(|(column, it)| Some((column, it?)));
        let given = given.map(|(column, bytes)| Some((column, values.known(bytes)?)));
        let Some(given) = given.collect::<Option<Vec<_>>>() else { return Vec::new() };
        let columns = |mask: u32| {
            let words = given.iter().filter(move |(column, _)| mask >> column & 1 == 1);
            (words.clone().count() == mask.count_ones() as usize).then(|| words.map(|it| it.1))
        };
        let groups = space.indexes.iter().filter_map(|index| {
            Some((index.group(space.records(), columns(index.mask)?), &index.links))
        });
        let buckets: &mut dyn Iterator<Item = u32> =
            match (columns((1 << space.shape.stem) - 1), groups.min_by_key(|((_, size), _)| *size))
            {
                (Some(stem), _) => &mut [space.bucket_of(stem)].into_iter(),
                (None, Some(((first, _), links))) => {
                    &mut std::iter::successors(Some(first), |&id| {
                        links.get(id as usize).map(|link| link.next)
                    })
                }
                (None, None) => &mut (0..space.buckets()),
            };
        let matches = |row: &Row| {
            given.iter().all(|&(column, word)| {
                match space.shape.offset(column).checked_sub(row.stem.len()) {
                    None => row.stem[column] == word,
                    Some(0) => super::word::from_node(row.peer()) == word,
                    Some(cell) => row.cells[cell] == word,
                }
            })
        };
        let rows =
            buckets.filter(|&id| id != NONE).flat_map(|id| space.rows_in(id)).filter(matches);
        let mut found: Vec<_> =
            rows.map(|row| (row.position(), space.shape.tuple_of(row, values))).collect();
        found.sort_unstable_by(|(_, a), (_, b)| a.key().cmp(b.key()));
        found
    }

    /// Shows every value that a row holds, and returns about how many rows that read.
    pub fn show_values(&self, show: &mut dyn FnMut(&[Word])) -> usize {
        for space in &self.spaces {
            for bucket in 0..space.buckets() {
                let mut rows = space.rows_in(bucket).peekable();
                rows.peek().into_iter().for_each(|row| show(row.stem));
                rows.for_each(|row| show(space.shape.values_of(row)));
            }
        }
        self.spaces.iter().map(|space| space.len().max(space.buckets() as usize)).sum()
    }

    /// Whether it pays to read ahead in this space.
    #[inline]
    pub fn is_large(&self, space: u8) -> bool {
        self.space(space).buckets() >= CACHED_BUCKETS
    }

    /// Adds a stem's buckets in these spaces to those that [`Self::prefetch`] will read.
    #[inline]
    pub fn expect(&mut self, spaces: &[u8], stem: &[Word]) {
        for &space in spaces {
            let likely = self.space(space).likely_bucket(stem);
            self.coming.extend(likely.map(|bucket| (space, bucket)));
        }
    }

    #[inline]
    pub fn expect_bucket(&mut self, space: u8, bucket: u32) {
        if bucket < self.space(space).buckets() {
            self.coming.push((space, bucket));
        }
    }

    /// Brings the expected buckets into the processor's cache.
    ///
    /// Finding one row misses the cache three times, each after the last. Here the misses of all
    /// the buckets overlap.
    pub fn prefetch(&mut self) {
        let buckets = self.coming.iter().map(|&(space, id)| self.space(space).bucket(id));
        let record =
            |(stem, cells): (&[Word], &[Word])| stem.first().unwrap_or(&0) ^ cells.len() as u64;
        black_box(buckets.clone().fold(0, |sum, bucket| sum ^ record(bucket)));
        let lines = |cells: &[Word]| {
            let lines = cells.iter().step_by(WORDS_PER_CACHE_LINE).take(TOUCHED_LINES);
            lines.fold(*cells.last().unwrap_or(&0), |sum, word| sum ^ word)
        };
        black_box(buckets.fold(0, |sum, (_, cells)| sum ^ lines(cells)));
        self.coming.clear();
    }
}
