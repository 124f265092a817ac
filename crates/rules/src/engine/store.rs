//! The live tuples, with an index on each set of columns that a plan looks up.
//!
//! Rows come back in no particular order. Whatever the engine emits is sorted first.

use std::hint::black_box;

use super::bucket::Bucket;
use super::index::{Index, NONE, Projection};
use super::space::{Cursor, Onward, Space, hash_stem, split_peer};
use crate::Program;
use crate::expr::Env;
use crate::plan::{Probe, Step};
use crate::row::Row;
use crate::solve::{Size, Source};

pub(super) struct Store {
    pub spaces: Vec<Space>,
    /// Buckets on their way into the cache, by space and number.
    coming: Vec<(u8, u32)>,
}

impl Store {
    pub fn new(program: &Program) -> Self {
        let tables = program.tables.iter().flat_map(|table| [table, table]);
        let links = [Space::default(), Space::default()];
        let mut spaces: Vec<_> = links.into_iter().chain(tables.map(Space::new)).collect();
        let by_key = program.rules.iter().map(|rule| &rule.by_key);
        let plans = by_key.chain(program.readers.iter().flatten().map(|reader| &reader.plan));
        let joins = plans.flatten().filter_map(Step::probe);
        let filters = program.rules.iter().flat_map(|rule| &rule.body.filters);
        for probe in joins.chain(filters.flat_map(|filter| filter.check.probes())) {
            let space = &mut spaces[usize::from(probe.atom.space)];
            let mask = space.without_peer(probe.index);
            let is_served = mask == 0 || mask == space.stem_mask;
            if !is_served && space.indexes.iter().all(|index| index.columns.mask != mask) {
                space.indexes.push(Index::new(program.table_at(probe.atom.space), mask));
            }
        }
        for rule in &program.rules {
            let head = &rule.head;
            let alike = rule.body.atoms.iter().filter(|atom| atom.stem() == head.stem());
            for atom in alike.filter(|_| !head.is_message) {
                for (one, other) in [(atom.space, head.space), (head.space, atom.space)] {
                    let companions = &mut spaces[usize::from(one)].companions;
                    companions.extend((!companions.contains(&other)).then_some(other));
                }
            }
        }
        Self { spaces, coming: Vec::new() }
    }

    /// Brings the rows that a change to these keys will read into the processor's cache.
    ///
    /// Finding one row misses the cache three times, each after the last. Here the misses of all
    /// the keys overlap. The keys may be any bytes.
    pub fn prefetch<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) {
        let Self { spaces, coming } = self;
        coming.clear();
        for key in keys {
            let Some(own) = key.first().and_then(|&own| spaces.get(usize::from(own))) else {
                continue;
            };
            let hash = hash_stem(split_peer(key, own.peer_len != 0).0);
            for &space in [key[0]].iter().chain(&own.companions) {
                let likely = spaces[usize::from(space)].by_stem.find(hash, |_| true);
                coming.extend(likely.map(|&id| (space, id)));
            }
        }
        let buckets =
            coming.iter().map(|&(space, id)| &spaces[usize::from(space)].buckets[id as usize]);
        black_box(buckets.clone().map(Bucket::len).sum::<usize>());
        black_box(buckets.fold(0, |sum, bucket| sum ^ bucket.touch()));
    }

    /// For a space of the program's.
    #[inline]
    pub fn space(&self, space: u8) -> &Space {
        &self.spaces[usize::from(space)]
    }

    pub fn space_mut(&mut self, space: u8) -> &mut Space {
        &mut self.spaces[usize::from(space)]
    }

    #[inline]
    fn probe(&self, probe: &Probe, env: &Env) -> (Cursor<'_>, usize) {
        let space = self.space(probe.atom.space);
        if space.len() == 0 {
            return (space.cursor(NONE, Onward::Stop, None), 0);
        }
        let mut columns = Projection::new();
        probe.atom.project(probe.index, env, &mut columns);
        space.lookup(probe.index, &columns)
    }
}

impl Source for Store {
    type Rows<'a> = Cursor<'a>;

    #[inline]
    fn rows(&self, probe: &Probe, env: &Env) -> Cursor<'_> {
        self.probe(probe, env).0
    }

    fn size(&self, probe: &Probe, env: &Env) -> Option<Size> {
        let (cursor, rows) = self.probe(probe, env);
        let counts_buckets = probe.atom.is_message && matches!(cursor.onward, Onward::Linked(_));
        Some(Size { rows, is_exact: !counts_buckets })
    }

    fn get(&self, key: &[u8]) -> Option<Row<'_>> {
        let space = self.spaces.get(usize::from(*key.first()?))?;
        space.at(space.find(key)).map(|(row, _)| row)
    }
}
