//! Finds the buckets that agree in some columns, by threading them on a doubly linked list.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use inquest_roster::short::{Short, same};

use super::bucket::Bucket;
use crate::{Table, Type};

pub(super) const NONE: u32 = u32::MAX;

/// A space's byte, and then some columns of a tuple.
pub(super) type Projection = Short;

pub(super) struct Index {
    pub columns: Columns,
    /// Whether a new value can move a row to another group.
    pub covers_values: bool,
    /// Beside the space's buckets.
    pub links: Vec<Link>,
    groups: HashTable<Group>,
    hasher: RandomState,
}

pub(super) struct Columns {
    pub mask: u32,
    /// The types up to the last column in `mask`.
    types: Vec<Type>,
}

#[derive(Clone, Copy)]
pub(super) struct Link {
    previous: u32,
    pub next: u32,
}

struct Group {
    hash: u32,
    first: u32,
    size: u32,
}

impl Index {
    pub fn new(table: &Table, mask: u32) -> Self {
        let types = table.types[..(u32::BITS - mask.leading_zeros()) as usize].to_vec();
        let covers_values = types.len() > table.key_columns;
        let (links, groups, hasher) = Default::default();
        Self { columns: Columns { mask, types }, covers_values, links, groups, hasher }
    }

    /// The first bucket that has these columns, and how many there are.
    pub fn group(&self, buckets: &[Bucket], wanted: &[u8]) -> (u32, usize) {
        let hash = self.hasher.hash_one(wanted) as u32;
        let is_it = |group: &Group| {
            group.hash == hash && same(&self.columns.of(buckets, group.first), wanted)
        };
        self.groups.find(spread(hash), is_it).map_or((NONE, 0), |it| (it.first, it.size as usize))
    }

    /// For a bucket that has a row.
    pub fn insert(&mut self, buckets: &[Bucket], id: u32) {
        let (hash, entry) = self.entry(buckets, id);
        let group = entry.or_insert(Group { hash, first: NONE, size: 0 }).into_mut();
        let next = std::mem::replace(&mut group.first, id);
        group.size += 1;
        self.links.resize(buckets.len(), Link { previous: NONE, next: NONE });
        self.links[id as usize] = Link { previous: NONE, next };
        if let Some(link) = self.links.get_mut(next as usize) {
            link.previous = id;
        }
    }

    /// For a bucket that still has a row.
    pub fn remove(&mut self, buckets: &[Bucket], id: u32) {
        let Link { previous, next } = self.links[id as usize];
        if let (_, Entry::Occupied(mut entry)) = self.entry(buckets, id) {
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

    /// The group that bucket `id` belongs in.
    fn entry(&mut self, buckets: &[Bucket], id: u32) -> (u32, Entry<'_, Group>) {
        let wanted = self.columns.of(buckets, id);
        let hash = self.hasher.hash_one(&wanted[..]) as u32;
        let is_it = |group: &Group| {
            group.first == id
                || (group.hash == hash && self.columns.of(buckets, group.first) == wanted)
        };
        (hash, self.groups.entry(spread(hash), is_it, |group| spread(group.hash)))
    }
}

impl Columns {
    fn of(&self, buckets: &[Bucket], id: u32) -> Projection {
        let row = buckets[id as usize].row(0);
        let (mut projection, mut columns) = (Projection::from(&row.stem[..1]), row.columns());
        for (column, &ty) in self.types.iter().enumerate() {
            let bytes = columns.take(ty).unwrap_or_default();
            if self.mask >> column & 1 == 1 {
                projection.append(bytes);
            }
        }
        projection
    }
}

/// The table takes its slot from a hash's low bits, and a tag from the high ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
