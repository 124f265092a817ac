//! Reads the records of a filed block, by position and by key.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::Position;
use inquest_roster::short::{order, same};

use super::Filed;
use crate::filing::filed;
use crate::header::{Located, Part};
use crate::page::{Body, WRONG_KIND};
use crate::pages::require;
use crate::reader::{RECORD_WORK, SKIPS};
use crate::rows::Row;
use crate::sequence::{Sequence, UNFILED};
use crate::tree::{Leaf, Tree};
use crate::{Entry, Log, Page, Pages, Placed, Read, Record, Touched, Unread};

/// A correct node's largest block takes less than this. A liar's leaves can be full of strays.
const MAX_KEPT_BYTES: usize = 192 << 20;

pub(crate) const MISPLACED: Unread = Unread::Malformed("a record is not where its sequence has it");
pub(crate) const STRAY: Unread = Unread::Malformed("a run has a record that its sequence does not");
pub(crate) const MISFILED: Unread = Unread::Malformed("a record does not decode under its key");

impl Log<'_> {
    /// The record at `position`, which the index has under `key`. In a filed block this reads only the leaf
    /// that the lookup did, and so may give a [stray](crate::filed) record.
    pub fn record_under(&self, key: &[u8], position: Position) -> Read<Record> {
        let block = self.locate(position)?;
        let found = block.info.is_filed.then(|| self.filed_under(&block, &filed(key), position));
        found.transpose()?.flatten().map_or_else(|| self.record(position), Ok)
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

    /// The positions of the flushes in a span of one block. A filed block's header mostly has them.
    pub fn flushes(&self, span: Range<Position>) -> impl Iterator<Item = Read<Position>> {
        let listed = (!span.is_empty()).then(|| self.locate(span.start)).transpose().map(|block| {
            let block = block.filter(|it| span.end <= it.info.positions.end)?;
            Some(Vec::from_iter(block.dates().flushes()?.filter(|it| span.contains(it))))
        });
        let rest = if matches!(listed, Ok(None)) { span } else { 0..0 };
        let read = self.records(rest).filter_map(|record| {
            record.map(|it| (it.entry == Entry::Flush).then_some(it.position)).transpose()
        });
        let error = listed.as_ref().err().copied();
        error.map(Err).into_iter().chain(listed.into_iter().flatten().flatten().map(Ok)).chain(read)
    }

    /// Whether the record at `position` is a flush.
    pub fn is_flush(&self, position: Position) -> Read<bool> {
        match self.locate(position)?.dates().flushes() {
            Some(mut listed) => Ok(listed.any(|it| it == position)),
            None => Ok(self.record(position)?.entry == Entry::Flush),
        }
    }

    /// None unless the block's own run has an entry with that filed key and position.
    pub(crate) fn filed_under(
        &self,
        block: &Located,
        key: &[u8],
        position: Position,
    ) -> Read<Option<Record>> {
        self.pages.spend(RECORD_WORK)?;
        let Some(tree) = block.tree(Part::Own, self.pages) else { return Ok(None) };
        let leaf = self.leaves.floor(Part::Own, &tree, key, position)?;
        let filed = filed_in(&leaf.page)?;
        let is_before = |row: Row| order(row.key, key).then(row.position.cmp(&position)).is_lt();
        let index = filed.rows.partition_point(is_before);
        if !filed.rows.get(index).is_some_and(|row| row.position == position && same(row.key, key))
        {
            return Ok(None);
        }
        let record = filed.record(index).ok_or(MISFILED)?;
        let in_block = (block.info.positions.start..=position).contains(&record.step);
        let by_tick = block.dates().latest(position).is_none_or(|latest| record.time <= latest);
        require(in_block && by_tick, "a record's step or date does not fit its block")?;
        Ok(Some(record))
    }

    /// The record at a position of a `sequence` that has passed its checks.
    pub(crate) fn sequenced(&self, sequence: &Sequence, position: Position) -> Read<Record> {
        sequence.record(position, |number| {
            self.leaves.numbered(&*self.locate(position)?, number, self.pages)
        })
    }

    /// Malformed if the own run has a record at that filed key and position, and a read by position does not give it.
    pub(crate) fn check_filed(&self, block: &Located, key: &[u8], position: Position) -> Read<()> {
        match self.filed_under(block, key, position)? {
            Some(record) if self.record(position)? != record => Err(STRAY),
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
        self.check(leaf, &sequence.extent)?;
        let (sequence, span) = (&sequence.all, sequence.all.first..sequence.all.end());
        let listed = self.dates.flushes().map(|all| all.filter(|it| span.contains(it)));
        require(
            listed.is_none_or(|it| it.eq(sequence.flushes())),
            "a header misstates its flushes",
        )?;
        Ok(sequence)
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
