//! Finds the buckets whose rows agree in some columns, by threading them on a doubly linked list.

use super::fact::Shape;
use super::family::{Family, Member};
use super::slots::{NONE, Slots};
use super::word::Word;

/// An index on some of a space's stem columns or, in a table of the node's own, on values.
pub(super) struct Index {
    /// Its columns, one bit each.
    pub mask: u32,
    /// Whether a new value can move a row to another group.
    pub covers_values: bool,
    member: Member,
    /// Of its columns, in the stem or else in the cells.
    offsets: Box<[u8]>,
    /// The first bucket of each group.
    firsts: Slots,
    /// Beside the family's buckets.
    links: Vec<Link>,
}

#[derive(Clone, Copy, Default)]
struct Link {
    previous: u32,
    next: u32,
    /// Of the group, in its first bucket.
    size: u32,
    hash: u32,
}

impl Index {
    pub fn new(shape: &Shape, member: Member, mask: u32) -> Self {
        let covers_values = mask >> shape.key_columns() != 0;
        let columns = (0..u32::BITS as usize).filter(|column| mask >> column & 1 == 1);
        let skipped = if covers_values { shape.stem() } else { 0 };
        let offsets = columns.map(|column| (shape.offset(column) - skipped) as u8).collect();
        Self { mask, covers_values, member, offsets, firsts: Slots::default(), links: Vec::new() }
    }

    /// The first bucket that has these columns, or `NONE`.
    #[inline]
    pub fn first(&self, family: &Family, wanted: impl Iterator<Item = Word> + Clone) -> u32 {
        self.firsts
            .find(family.hash(wanted.clone()), |id| self.columns(family, id).eq(wanted.clone()))
    }

    /// How many buckets are in the group that starts with `first`.
    #[inline]
    pub fn size(&self, first: u32) -> usize {
        self.links.get(first as usize).map_or(0, |link| link.size as usize)
    }

    /// The next bucket in a group, or `NONE`.
    #[inline]
    pub fn next(&self, id: u32) -> u32 {
        self.links.get(id as usize).map_or(NONE, |link| link.next)
    }

    /// For a bucket that has a row.
    pub fn insert(&mut self, family: &Family, id: u32) {
        let wanted = self.columns(family, id);
        let (hash, first) = (family.hash(wanted.clone()), self.first(family, wanted));
        if self.links.len() <= id as usize {
            self.links.resize(id as usize + 1, Link::default());
        }
        let next = self.next(first);
        self.links[id as usize] = Link { previous: first, next, size: 1, hash };
        match self.links.get_mut(first as usize) {
            Some(link) => (link.next, link.size) = (id, link.size + 1),
            None => self.firsts.insert(hash, id),
        }
        if let Some(link) = self.links.get_mut(next as usize) {
            link.previous = id;
        }
    }

    /// For a bucket that still has the row.
    pub fn remove(&mut self, family: &Family, id: u32) {
        let Link { previous, next, size, hash } = self.links[id as usize];
        if let Some(link) = self.links.get_mut(next as usize) {
            (link.previous, link.size) = (previous, size.saturating_sub(1));
        }
        match (previous, next) {
            (NONE, NONE) => self.firsts.remove(hash, id),
            (NONE, _) => self.firsts.replace(hash, id, next),
            _ => {
                self.links[previous as usize].next = next;
                let first = self.first(family, self.columns(family, id));
                self.links[first as usize].size -= 1;
            }
        }
    }

    #[inline]
    fn columns<'a>(&'a self, family: &'a Family, id: u32) -> impl Iterator<Item = Word> + Clone {
        let words =
            if self.covers_values { family.rows(self.member, id) } else { family.words(id) };
        self.offsets.iter().map(|&offset| words[usize::from(offset)])
    }
}
