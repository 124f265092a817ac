//! The live tuples, with a hash index on each set of columns that a plan looks up.
//!
//! Rows come back in no particular order. Whatever the engine emits is sorted first.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use inquest_roster::{NodeId, Position};
use smallvec::SmallVec;

use crate::expr::Env;
use crate::plan::{Probe, Step};
use crate::solve::{Rows, Source};
use crate::{Kind, Program, RuleId, Support, Table, Tuple, Type};

const NONE: u32 = u32::MAX;

/// A space's byte, and then some columns of a tuple.
type Projection = SmallVec<[u8; 64]>;

pub(super) struct Store {
    spaces: Vec<Space>,
}

/// The tuples of one table in one direction.
#[derive(Default)]
pub(super) struct Space {
    /// A free row has an empty key.
    rows: Vec<Row>,
    /// Beside `rows`, where rules give the tuples.
    origins: Vec<Origin>,
    free: Vec<u32>,
    by_key: HashTable<u32>,
    indexes: Vec<Index>,
    hasher: RandomState,
}

pub(super) struct Row {
    pub tuple: Tuple,
    pub position: Position,
}

#[derive(Clone)]
pub(super) struct Origin {
    pub rule: RuleId,
    pub support: Support,
}

/// Threads the rows that agree in some columns on a doubly linked list.
struct Index {
    mask: u32,
    /// The types up to the last column in `mask`.
    types: Vec<Type>,
    covers_values: bool,
    groups: HashTable<Group>,
    /// Beside the space's rows.
    links: Vec<Link>,
    hasher: RandomState,
}

struct Group {
    hash: u32,
    first: u32,
    size: u32,
}

#[derive(Clone, Copy)]
struct Link {
    previous: u32,
    next: u32,
}

/// One row, or the rest of a group.
pub(super) struct Cursor<'a> {
    rows: &'a [Row],
    links: &'a [Link],
    next: u32,
}

impl Store {
    pub fn new(program: &Program) -> Self {
        let mut spaces: Vec<Space> = Vec::new();
        spaces.resize_with(program.writers.len(), Space::default);
        let by_key = program.rules.iter().map(|rule| &rule.by_key);
        let plans = by_key.chain(program.readers.iter().flatten().map(|reader| &reader.plan));
        let joins = plans.flatten().filter_map(Step::probe);
        let filters = program.rules.iter().flat_map(|rule| &rule.body.filters);
        for probe in joins.chain(filters.flat_map(|filter| filter.check.probes())) {
            let space = probe.atom.space;
            spaces[usize::from(space)].add_index(program.table_at(space), probe.index);
        }
        for table in program.tables.iter().filter(|table| table.kind == Kind::Message) {
            for space in [table.space(), table.head_space()] {
                spaces[usize::from(space)].add_index(table, peer_mask(table));
            }
        }
        Self { spaces }
    }

    /// For a space of the program's.
    pub fn space(&self, space: u8) -> &Space {
        &self.spaces[usize::from(space)]
    }

    pub fn space_mut(&mut self, space: u8) -> &mut Space {
        &mut self.spaces[usize::from(space)]
    }

    pub fn spaces(&self) -> &[Space] {
        &self.spaces
    }

    pub fn row(&self, key: &[u8]) -> Option<&Row> {
        let space = self.spaces.get(usize::from(*key.first()?))?;
        space.find(key).map(|id| space.row(id))
    }

    /// The messages in `space` whose other end is `peer`.
    pub fn with_peer(&self, table: &Table, space: u8, peer: NodeId) -> Cursor<'_> {
        let [high, low] = peer.0.to_be_bytes();
        self.space(space).lookup(table.key_columns, peer_mask(table), &[space, high, low]).0
    }

    #[inline]
    fn probe(&self, probe: &Probe, env: &Env) -> (Cursor<'_>, usize) {
        let space = self.space(probe.atom.space);
        if space.by_key.is_empty() {
            return (Cursor { rows: &[], links: &[], next: NONE }, 0);
        }
        let mut columns = Projection::new();
        probe.atom.project(probe.index, env, &mut columns);
        space.lookup(probe.atom.key_columns, probe.index, &columns)
    }
}

impl Source for Store {
    type Rows<'a> = Cursor<'a>;

    fn rows(&self, probe: &Probe, env: &Env) -> Cursor<'_> {
        self.probe(probe, env).0
    }

    fn group_size(&self, probe: &Probe, env: &Env) -> Option<usize> {
        Some(self.probe(probe, env).1)
    }

    fn get(&self, key: &[u8]) -> Option<&Tuple> {
        self.row(key).map(|row| &row.tuple)
    }
}

impl Space {
    pub fn len(&self) -> usize {
        self.by_key.len()
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<u32> {
        let is_it = |&id: &u32| self.row(id).tuple.key() == key;
        self.by_key.find(self.hasher.hash_one(key), is_it).copied()
    }

    pub fn row(&self, id: u32) -> &Row {
        &self.rows[id as usize]
    }

    pub fn origin(&self, id: u32) -> Option<&Origin> {
        self.origins.get(id as usize)
    }

    pub fn live(&self) -> impl Iterator<Item = (&Row, Option<&Origin>)> {
        let rows = self.rows.iter().enumerate().filter(|(_, row)| !row.tuple.key().is_empty());
        rows.map(|(id, row)| (row, self.origins.get(id)))
    }

    /// The rows under the narrowest index that needs only the `given` columns, if there is one.
    pub fn narrowed(&self, space: u8, given: &[Option<&[u8]>]) -> Option<Cursor<'_>> {
        let groups = self.indexes.iter().filter_map(|index| {
            let mut columns = Projection::from_slice(&[space]);
            for column in (0..index.types.len()).filter(|column| index.mask >> column & 1 == 1) {
                columns.extend_from_slice((*given.get(column)?)?);
            }
            Some(index.group(&self.rows, &columns))
        });
        groups.min_by_key(|&(_, size)| size).map(|(cursor, _)| cursor)
    }

    /// Stores `row`. `held` is what [`Self::find`] gives for its key. A space's rows either all
    /// have an origin, or none has.
    pub fn put(&mut self, held: Option<u32>, row: Row, origin: Option<Origin>) {
        let moves = |index: &&mut Index| held.is_none() || index.covers_values;
        let id = held.or_else(|| self.free.pop()).unwrap_or(self.rows.len() as u32);
        if held.is_some() {
            self.indexes.iter_mut().filter(moves).for_each(|index| index.remove(&self.rows, id));
        }
        set(&mut self.rows, id, row);
        if let Some(origin) = origin {
            set(&mut self.origins, id, origin);
        }
        if held.is_none() {
            let hash = |&id: &u32| self.hasher.hash_one(self.rows[id as usize].tuple.key());
            self.by_key.insert_unique(hash(&id), id, hash);
        }
        self.indexes.iter_mut().filter(moves).for_each(|index| index.insert(&self.rows, id));
    }

    pub fn remove(&mut self, id: u32) {
        self.indexes.iter_mut().for_each(|index| index.remove(&self.rows, id));
        let tuple = std::mem::replace(&mut self.rows[id as usize].tuple, Tuple::new(&[], &[]));
        if let Ok(entry) = self.by_key.find_entry(self.hasher.hash_one(tuple.key()), |&it| it == id)
        {
            entry.remove();
        }
        if let Some(origin) = self.origins.get_mut(id as usize) {
            origin.support = Support::new();
        }
        self.free.push(id);
    }

    fn add_index(&mut self, table: &Table, mask: u32) {
        let key_mask = (1 << table.key_columns) - 1;
        if mask != key_mask && self.indexes.iter().all(|index| index.mask != mask) {
            let types = table.types[..(u32::BITS - mask.leading_zeros()) as usize].to_vec();
            let (groups, links, hasher) = Default::default();
            self.indexes.push(Index {
                mask,
                types,
                covers_values: mask > key_mask,
                groups,
                links,
                hasher,
            });
        }
    }

    /// The rows that have these `columns`, and their number. `mask` is the key's or an index's.
    #[inline]
    fn lookup(&self, key_columns: usize, mask: u32, columns: &[u8]) -> (Cursor<'_>, usize) {
        if mask == (1 << key_columns) - 1 {
            let id = self.find(columns);
            let cursor = Cursor { rows: &self.rows, links: &[], next: id.unwrap_or(NONE) };
            return (cursor, usize::from(id.is_some()));
        }
        let index = self.indexes.iter().find(|index| index.mask == mask);
        index.expect("every probe of the engine's plans has an index").group(&self.rows, columns)
    }
}

impl Index {
    fn group<'a>(&'a self, rows: &'a [Row], columns: &[u8]) -> (Cursor<'a>, usize) {
        let hash = self.hasher.hash_one(columns) as u32;
        let is_it = |group: &Group| group.has(hash, columns, rows, &self.types, self.mask);
        let group = self.groups.find(spread(hash), is_it);
        let (next, size) = group.map_or((NONE, 0), |group| (group.first, group.size));
        (Cursor { rows, links: &self.links, next }, size as usize)
    }

    fn insert(&mut self, rows: &[Row], id: u32) {
        let (hash, entry) = self.entry(rows, id);
        let group = entry.or_insert(Group { hash, first: NONE, size: 0 }).into_mut();
        let next = std::mem::replace(&mut group.first, id);
        group.size += 1;
        set(&mut self.links, id, Link { previous: NONE, next });
        if let Some(link) = self.links.get_mut(next as usize) {
            link.previous = id;
        }
    }

    fn remove(&mut self, rows: &[Row], id: u32) {
        let Link { previous, next } = self.links[id as usize];
        if let (_, Entry::Occupied(mut entry)) = self.entry(rows, id) {
            let group = entry.get_mut();
            group.size -= 1;
            if group.size == 0 {
                entry.remove();
            } else if group.first == id {
                group.first = next;
            }
        }
        if let Some(link) = self.links.get_mut(previous as usize) {
            link.next = next;
        }
        if let Some(link) = self.links.get_mut(next as usize) {
            link.previous = previous;
        }
    }

    /// The group that row `id` belongs in.
    fn entry(&mut self, rows: &[Row], id: u32) -> (u32, Entry<'_, Group>) {
        let columns = project(&rows[id as usize].tuple, &self.types, self.mask);
        let hash = self.hasher.hash_one(&columns[..]) as u32;
        let is_it = |group: &Group| {
            group.first == id || group.has(hash, &columns, rows, &self.types, self.mask)
        };
        (hash, self.groups.entry(spread(hash), is_it, |group| spread(group.hash)))
    }
}

impl Group {
    fn has(&self, hash: u32, columns: &[u8], rows: &[Row], types: &[Type], mask: u32) -> bool {
        self.hash == hash && *project(&rows[self.first as usize].tuple, types, mask) == *columns
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = &'a Row;

    #[inline]
    fn next(&mut self) -> Option<&'a Row> {
        let row = self.rows.get(self.next as usize)?;
        self.next = self.links.get(self.next as usize).map_or(NONE, |link| link.next);
        Some(row)
    }
}

impl Rows for Cursor<'_> {
    #[inline]
    fn next_row(&mut self) -> Option<(Position, &Tuple)> {
        self.next().map(|row| (row.position, &row.tuple))
    }
}

fn peer_mask(table: &Table) -> u32 {
    1 << (table.key_columns - 1)
}

fn project(tuple: &Tuple, types: &[Type], mask: u32) -> Projection {
    let mut columns = Projection::new();
    columns.push(tuple.space());
    let mut rest = tuple.columns();
    for (column, ty) in types.iter().enumerate() {
        let bytes = ty.take(&mut rest).unwrap_or_default();
        if mask >> column & 1 == 1 {
            columns.extend_from_slice(bytes);
        }
    }
    columns
}

/// The table takes its bucket from a hash's low bits, and a tag from the high ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn set<T>(items: &mut Vec<T>, id: u32, item: T) {
    match items.get_mut(id as usize) {
        Some(place) => *place = item,
        None => items.push(item),
    }
}
