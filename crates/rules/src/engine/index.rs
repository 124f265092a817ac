//! Finds the buckets that agree in some columns, by threading them on a doubly linked list.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::fact::Shape;
use super::word::{Mixer, Word};

pub(super) const NONE: u32 = u32::MAX;

/// A space's records, one for each bucket.
#[derive(Clone, Copy)]
pub(super) struct Records<'a> {
    pub words: &'a [Word],
    pub stride: usize,
}

pub(super) struct Index {
    /// Its columns, one bit each.
    pub mask: u32,
    /// Whether a new value can move a row to another group.
    pub covers_values: bool,
    /// Beside the space's buckets.
    pub links: Vec<Link>,
    /// Of its columns, in a record.
    offsets: Vec<usize>,
    groups: HashTable<Group>,
    mixer: Mixer,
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

impl<'a> Records<'a> {
    #[inline]
    fn columns(self, id: u32, offsets: &'a [usize]) -> impl Iterator<Item = Word> + Clone + 'a {
        let record = &self.words[id as usize * self.stride..];
        offsets.iter().map(|&offset| record[offset])
    }
}

impl Index {
    pub fn new(shape: &Shape, mask: u32) -> Self {
        let columns = (0..u32::BITS as usize).filter(|column| mask >> column & 1 == 1);
        let offsets = columns.map(|column| shape.offset(column)).collect();
        let (links, groups, mixer) = Default::default();
        Self {
            mask,
            covers_values: mask >> shape.key_columns() != 0,
            links,
            offsets,
            groups,
            mixer,
        }
    }

    /// The first bucket that has these columns, and how many there are.
    #[inline]
    pub fn group(
        &self,
        records: Records,
        wanted: impl Iterator<Item = Word> + Clone,
    ) -> (u32, usize) {
        let hash = self.mixer.hash(wanted.clone()) as u32;
        let is_it = |group: &Group| {
            group.hash == hash && records.columns(group.first, &self.offsets).eq(wanted.clone())
        };
        self.groups.find(spread(hash), is_it).map_or((NONE, 0), |it| (it.first, it.size as usize))
    }

    /// For a bucket whose record is filled in.
    pub fn insert(&mut self, records: Records, id: u32) {
        let (hash, entry) = self.entry(records, id);
        let group = entry.or_insert(Group { hash, first: NONE, size: 0 }).into_mut();
        let next = std::mem::replace(&mut group.first, id);
        group.size += 1;
        if self.links.len() <= id as usize {
            self.links.resize(id as usize + 1, Link { previous: NONE, next: NONE });
        }
        self.links[id as usize] = Link { previous: NONE, next };
        if let Some(link) = self.links.get_mut(next as usize) {
            link.previous = id;
        }
    }

    /// For a bucket whose record is still filled in.
    pub fn remove(&mut self, records: Records, id: u32) {
        let Link { previous, next } = self.links[id as usize];
        if let (_, Entry::Occupied(mut entry)) = self.entry(records, id) {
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
    #[inline]
    fn entry(&mut self, records: Records, id: u32) -> (u32, Entry<'_, Group>) {
        let wanted = records.columns(id, &self.offsets);
        let hash = self.mixer.hash(wanted.clone()) as u32;
        let is_it = |group: &Group| {
            group.hash == hash && records.columns(group.first, &self.offsets).eq(wanted.clone())
        };
        (hash, self.groups.entry(spread(hash), is_it, |group| spread(group.hash)))
    }
}

/// The table takes its slot from a hash's low bits, and a tag from the high ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
