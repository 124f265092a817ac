//! The live rows of every table.
//!
//! Rows come back in no particular order. Whatever the engine emits is sorted first.

use std::hint::black_box;

use inquest_roster::Position;

use super::PREFETCHED_KEYS;
use super::fact::{Fact, Row};
use super::family::{Family, Place, touch};
use super::index::Index;
use super::layout::lay_out;
use super::origin::Origin;
use super::size::{Size, Totals};
use super::slots::NONE;
use super::space::{Rows, Space};
use super::values::Values;
use super::word::{Word, from_node};
use crate::{Pattern, Program, Tuple};

pub(super) struct Store {
    /// From space 2 on. The outgoing space of a table that is not a message stays empty.
    spaces: Vec<Space>,
    families: Vec<Family>,
    /// The tables with rows that rules can read, one bit each.
    pub filled: u128,
    pub totals: Totals,
    /// Stems on their way into the cache: the family, and the hash or, later, the bucket.
    coming: Vec<(u8, u32)>,
}

impl Store {
    pub fn new(program: &Program) -> Self {
        let (spaces, families) = lay_out(program);
        Self { spaces, families, filled: 0, totals: Totals::default(), coming: Vec::new() }
    }

    pub fn spaces(&self) -> impl Iterator<Item = Rows<'_>> {
        self.spaces.iter().map(|space| self.rows_of(space))
    }

    /// For a space of the program's.
    #[inline(always)]
    pub fn space(&self, space: u8) -> &Space {
        &self.spaces[usize::from(space) - 2]
    }

    /// For a space of the program's.
    #[inline(always)]
    pub fn rows(&self, space: u8) -> Rows<'_> {
        self.rows_of(self.space(space))
    }

    /// The space of a key, which may be any bytes.
    #[inline]
    pub fn rows_for(&self, key: &[u8]) -> Option<Rows<'_>> {
        let space = self.spaces.get(usize::from(*key.first()?).checked_sub(2)?)?;
        (space.shape.is_message() || space.shape.space.is_multiple_of(2))
            .then(|| self.rows_of(space))
    }

    /// Where a key is, which may be any bytes. `None` if no row can have it.
    pub fn find(&self, key: &[u8], values: &Values) -> Option<(Rows<'_>, Place)> {
        let (rows, mut fact) = (self.rows_for(key)?, Fact::default());
        rows.shape().read_key(&key[1..], &mut fact, |_, bytes| values.known(bytes))?;
        Some((rows, rows.place_of(fact.row())))
    }

    /// The number of an empty space's index on some columns, which is made if there is none.
    pub fn index(&mut self, space: u8, mask: u32) -> usize {
        let Space { indexes, shape, member, .. } = &mut self.spaces[usize::from(space) - 2];
        indexes.iter().position(|index| index.mask == mask).unwrap_or_else(|| {
            indexes.push(Index::new(shape, *member, mask));
            indexes.len() - 1
        })
    }

    /// See [`Space::buckets_of`].
    pub fn buckets_of(&mut self, space: u8, peer: u16) -> Vec<u32> {
        let space = &mut self.spaces[usize::from(space) - 2];
        space.buckets_of(&self.families[usize::from(space.member.family)], peer)
    }

    /// Stores a row at the `place` of its key, or empties that.
    pub fn set(&mut self, number: u8, place: Place, row: Option<Row>, origin: Option<Origin>) {
        let space = &mut self.spaces[usize::from(number) - 2];
        let (family, was_empty) =
            (&mut self.families[usize::from(space.member.family)], space.len() == 0);
        let shape = &space.shape;
        let size = |row: Row| {
            Size::of(shape, row.stem.iter().copied(), shape.values_of(row).iter().copied())
        };
        self.totals.change(shape, Rows { space, family }.at(place).map(size), row.map(size));
        match row {
            Some(row) => space.put(family, place, row, origin),
            None => space.remove(family, place),
        }
        if was_empty != (space.len() == 0) && number.is_multiple_of(2) {
            self.filled ^= 1 << (number / 2);
        }
    }

    /// The rows that match a pattern of the program's, found by the narrowest index that there is.
    pub fn select(&self, pattern: &Pattern, values: &Values) -> Vec<(Position, Tuple)> {
        let rows = self.rows(pattern.space());
        let given = pattern.given().enumerate().filter_map(|(column, it)| Some((column, it?)));
        // A young path has no word that could be looked up.
        let is_loose =
            |column| column >= rows.shape().key_columns() && rows.shape().is_path(column);
        let has_loose = given.clone().any(|(column, _)| is_loose(column));
        let given = given
            .filter(|&(column, _)| !is_loose(column))
            .map(|(column, bytes)| Some((column, values.known(bytes)?)));
        let Some(given) = given.collect::<Option<smallvec::SmallVec<[_; 4]>>>() else {
            return Vec::new();
        };
        let columns = |mask: u32| {
            let words = given.iter().filter(move |(column, _)| mask >> column & 1 == 1);
            (words.clone().count() == mask.count_ones() as usize).then(|| words.map(|it| it.1))
        };
        let indexes = rows.space.indexes.iter();
        let groups = indexes.filter_map(|it| Some((it, it.first(rows.family, columns(it.mask)?))));
        let narrowest = groups.min_by_key(|(index, first)| index.size(*first));
        let buckets: &mut dyn Iterator<Item = u32> =
            match (columns((1 << rows.shape().stem()) - 1), narrowest) {
                (Some(stem), _) => &mut [rows.family.bucket_of(stem)].into_iter(),
                (None, Some((index, first))) => &mut std::iter::successors(Some(first), |&id| {
                    (id != NONE).then(|| index.next(id))
                }),
                (None, None) => &mut rows.buckets(),
            };
        let column =
            |row: &Row, column| match rows.shape().offset(column).checked_sub(row.stem.len()) {
                None => row.stem[column],
                Some(0) => from_node(row.peer()),
                Some(cell) => row.cells[cell],
            };
        let matches = |row: &Row| given.iter().all(|&(at, word)| column(row, at) == word);
        let found = buckets.flat_map(|id| rows.in_bucket(id)).filter(matches);
        let mut found: Vec<_> =
            found.map(|row| (row.position(), rows.shape().tuple_of(row, values))).collect();
        found.retain(|(_, tuple)| !has_loose || pattern.matches(tuple));
        found.sort_unstable_by(|(_, a), (_, b)| a.key().cmp(b.key()));
        found
    }

    /// About the bytes that its rows and buckets take.
    pub fn weight(&self) -> usize {
        self.spaces.iter().map(Space::weight).chain(self.families.iter().map(Family::weight)).sum()
    }

    /// Shows every value that a row holds, and returns about how many rows that read.
    pub fn show_values(&self, show: &mut dyn FnMut(&[Word])) -> usize {
        for (number, family) in (0..=u8::MAX).zip(&self.families) {
            let members =
                self.spaces().filter(|it| it.space.member.family == number && it.space.len() > 0);
            let members: Vec<_> = members.collect();
            for id in (0..family.buckets()).filter(|&id| !family.words(id).is_empty()) {
                show(family.stem(id));
                for rows in &members {
                    rows.in_bucket(id).for_each(|row| show(rows.shape().values_of(row)));
                }
            }
        }
        let buckets = self.families.iter().map(|family| family.buckets() as usize);
        self.spaces.iter().map(Space::len).chain(buckets).sum()
    }

    /// Empties the nursery. Nothing but rows may hold a word.
    pub fn tenure(&mut self, values: &mut Values) {
        let mut young = Vec::new();
        for (number, family) in (0..=u8::MAX).zip(&mut self.families) {
            let members =
                self.spaces.iter().filter(|it| it.member.family == number && it.len() > 0);
            let members: Vec<_> = members.map(|it| (it.member, it.shape.values())).collect();
            for buckets in family.take_young().chunks(PREFETCHED_KEYS) {
                family.prefetch(buckets.iter().copied());
                young.clear();
                family.each_young(buckets, &members, |word| young.push(*word));
                values.tenure(&mut young);
                let mut lasting = young.iter();
                family
                    .each_young(buckets, &members, |word| *word = *lasting.next().unwrap_or(word));
            }
        }
        values.empty_nursery(self.spaces.iter().map(Space::len).sum());
    }

    /// Adds a stem's bucket to those that [`Self::prefetch`] will read.
    #[inline]
    pub fn expect(&mut self, space: u8, stem: &[Word]) {
        let family = self.space(space).member.family;
        self.coming.push((family, self.families[usize::from(family)].hash(stem.iter().copied())));
    }

    /// Brings the expected buckets into the processor's cache.
    ///
    /// Finding one row misses the cache three times, each after the last. Here each loop is short
    /// and has no such chain, so the misses of all the buckets overlap.
    pub fn prefetch(&mut self) {
        let Self { families, coming, .. } = self;
        let family = |number: u8| &families[usize::from(number)];
        black_box(coming.iter().fold(0, |sum, &(it, hash)| sum ^ family(it).slots().touch(hash)));
        coming.iter_mut().for_each(|(it, hash)| *hash = family(*it).slots().find(*hash, |_| true));
        touch(coming.iter().map(|&(it, id)| family(it).words(id)));
        coming.clear();
    }

    #[inline(always)]
    fn rows_of<'a>(&'a self, space: &'a Space) -> Rows<'a> {
        Rows { space, family: &self.families[usize::from(space.member.family)] }
    }
}
