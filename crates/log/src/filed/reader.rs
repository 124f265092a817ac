//! Reads the records of a filed block.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::Position;
use inquest_roster::short::{order, same};
use smallvec::SmallVec;

use super::Filed;
use crate::filing::filed;
use crate::header::{Located, Part};
use crate::page::{Body, WRONG_KIND};
use crate::reader::{RECORD_WORK, SKIPS};
use crate::rows::Row;
use crate::sequence::{Sequence, UNFILED};
use crate::tree::{Leaf, Tree};
use crate::{Log, Page, Pages, Placed, Read, Record, Touched, Unread};

/// A correct node's largest block takes less than this. A liar's leaves can be full of strays.
pub(crate) const MAX_KEPT_BYTES: usize = 192 << 20;

pub(crate) const MISPLACED: Unread = Unread::Malformed("a record is not where its sequence has it");
pub(crate) const STRAY: Unread = Unread::Malformed("a run has a record that its sequence does not");
pub(crate) const MISFILED: Unread = Unread::Malformed("a record does not decode under its key");

type Flushes = SmallVec<[Position; 4]>;

impl Log<'_> {
    /// The record at `position`, which the index has under `key`. If it is another key's, and that entry is a
    /// [stray](crate::filed) record, the block is malformed.
    pub fn record_under(&self, key: &[u8], position: Position) -> Read<Record> {
        let record = self.record(position)?;
        let is_its_key = match record.entry.event() {
            Some(event) => same(event.tuple.key(), key),
            None => record.entry.key().is_some_and(|(own, _)| same(&own, key)),
        };
        if !is_its_key
            && let block = self.locate(position)?
            && block.info.is_filed
        {
            self.check_filed(&block, &filed(key), position)?;
        }
        Ok(record)
    }

    /// The date and step of the record at `position`. In a filed block this reads only the sequence.
    pub fn placed(&self, position: Position) -> Read<Placed> {
        self.pages.spend(RECORD_WORK)?;
        let page = self.leaf_at(position)?;
        match page.body()? {
            Body::Sequence(it) => it.all.at(position).map(|it| it.0),
            Body::Chunk(_, it) => it.all.placed(position),
            _ => None,
        }
        .ok_or(SKIPS)
    }

    /// The flushes in the leaf that has `position`, and where that leaf ends. In a filed block this reads only
    /// the sequence.
    pub fn flushes_around(&self, position: Position) -> Read<(Flushes, Position)> {
        self.pages.spend(RECORD_WORK)?;
        match self.leaf_at(position)?.body()? {
            Body::Sequence(it) => Ok((it.all.flushes().collect(), it.all.end())),
            Body::Chunk(_, it) => Ok((it.all.flushes().collect(), it.extent.most + 1)),
            _ => Err(WRONG_KIND),
        }
    }

    /// The record at a position of a `block`'s `sequence` that has passed its checks.
    pub(crate) fn sequenced(
        &self,
        block: u64,
        sequence: &Sequence,
        position: Position,
    ) -> Read<Record> {
        sequence.record(position, |number| {
            let read = || self.locate(position)?.numbered_leaf(number, self.pages);
            self.leaves.numbered((block, number), read)
        })
    }

    /// Malformed if the own run has a record at that filed key and position, and a read by position does not give it.
    pub(crate) fn check_filed(&self, block: &Located, key: &[u8], position: Position) -> Read<()> {
        self.pages.spend(RECORD_WORK)?;
        let Some(tree) = block.tree(Part::Own, self.pages) else { return Ok(()) };
        let leaf = self.leaves.floor(Part::Own, &tree, key, position)?;
        let filed = filed_in(&leaf.page)?;
        let is_before = |row: Row| order(row.key, key).then(row.position.cmp(&position)).is_lt();
        let index = filed.rows.partition_point(is_before);
        match filed.rows.get(index) {
            Some(row) if row.position == position && same(row.key, key) => {
                let record = filed.record(index).ok_or(MISFILED)?;
                if self.record(position)? == record { Ok(()) } else { Err(STRAY) }
            }
            _ => Ok(()),
        }
    }
}

impl Sequence {
    /// `leaf` gives the leaf with a number, once that has passed its checks.
    fn record(
        &self,
        position: Position,
        leaf: impl FnOnce(u32) -> Read<Arc<Page>>,
    ) -> Read<Record> {
        match self.at(position).ok_or(SKIPS)? {
            (_, UNFILED) => Ok(self.unfiled_record(position)),
            (_, number) => {
                let page = leaf(number)?;
                let filed = filed_in(&page)?;
                filed.record(self.place_in(filed, position)?).ok_or(MISFILED)
            }
        }
    }

    /// The row with the record at one of its positions, in the leaf that it names for that.
    #[inline]
    pub(crate) fn place_in(&self, leaf: &Filed, position: Position) -> Read<usize> {
        let placed = self.at(position).map(|it| (it.0, self.opens_step(position)));
        leaf.place_of(position).filter(|&index| Some(leaf.placed(index)) == placed).ok_or(MISPLACED)
    }
}

impl Located {
    /// The leaf of its own run with this number, once that is checked.
    pub fn numbered_leaf(&self, number: u32, pages: &dyn Pages) -> Read<Arc<Page>> {
        let (tree, number) = (self.tree(Part::Own, pages).ok_or(MISPLACED)?, u64::from(number));
        let leaf =
            tree.descend(|all| all.iter().take_while(|it| it.first.step <= number).count())?;
        let Body::Filed(filed) = leaf.page.body()? else { return Err(WRONG_KIND) };
        tree.check(&leaf, &filed.extent)?;
        (filed.extent.first.step == number).then(|| leaf.page.clone()).ok_or(MISPLACED)
    }
}

impl Tree<'_> {
    /// A leaf of a sequence, once it is checked.
    pub fn sequence<'l>(&self, leaf: &'l Leaf) -> Read<&'l Sequence> {
        let Body::Sequence(sequence) = leaf.page.body()? else { return Err(WRONG_KIND) };
        self.check(leaf, &sequence.extent).map(|()| &sequence.all)
    }
}

/// Reads many records of one filed block, and keeps the pages of its own run meanwhile.
pub(crate) struct InOrder<'a> {
    pub block: Arc<Located>,
    /// How many records it has read.
    pub taken: u64,
    source: &'a dyn Pages,
    pages: Touched<&'a dyn Pages>,
    leaves: HashMap<u32, Arc<Page>>,
    leaf_bytes: usize,
}

impl<'a> InOrder<'a> {
    pub fn new(block: Arc<Located>, source: &'a dyn Pages) -> Self {
        let (pages, leaves) = (Touched::new(source), HashMap::default());
        Self { block, taken: 0, source, pages, leaves, leaf_bytes: 0 }
    }

    pub fn record(&mut self, sequence: &Sequence, position: Position) -> Read<Record> {
        self.taken += 1;
        sequence.record(position, |number| match self.leaves.get(&number) {
            Some(page) => Ok(page.clone()),
            None => self.fetch(number),
        })
    }

    fn fetch(&mut self, number: u32) -> Read<Arc<Page>> {
        if self.leaf_bytes + self.pages.packed_bytes() > MAX_KEPT_BYTES {
            *self = Self { taken: self.taken, ..Self::new(self.block.clone(), self.source) };
        }
        let page = self.block.numbered_leaf(number, &self.pages)?;
        self.leaf_bytes += page.weight();
        Ok(self.leaves.entry(number).or_insert(page).clone())
    }
}

fn filed_in(page: &Page) -> Read<&Filed> {
    let Body::Filed(filed) = page.body()? else { return Err(WRONG_KIND) };
    Ok(&filed.all)
}
