//! Merkle B-trees within one block: of records, of a snapshot's copies, and of runs.
//!
//! A branch promises the exact first entry of each child, and that the child ends before the next
//! begins. Each page is held to that on the way down, so an entry is reachable by one path only,
//! and a scan and a point lookup cannot disagree.

use std::ops::Range;
use std::sync::Arc;

use inquest_roster::{Hash, Position, Time};
use serde::{Deserialize, Serialize};

use crate::page::{Body, Kind, WRONG_KIND};
use crate::pages::{fetch, require};
use crate::rows::Rows;
use crate::{Key, Page, PageId, PageRef, Pages, Read, Record};

const MAX_CHILDREN: usize = 16;
const MAX_HEIGHT: u8 = 10;

/// A page of the same block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Link {
    pub index: u32,
    pub hash: Hash,
}

impl Link {
    pub fn within(self, block: u64) -> PageRef {
        PageRef { id: PageId { block, index: self.index }, hash: self.hash }
    }
}

/// The top of a tree. At height 0 it is a leaf.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Top {
    pub height: u8,
    pub link: Link,
}

/// The first entry under a page. Chunks have no key, and runs no time or step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Separator {
    pub key: Key,
    pub position: Position,
    pub time: Time,
    /// The step that is open just before this record.
    pub step: Position,
}

impl Separator {
    pub fn of_key(key: &[u8], position: Position) -> Self {
        Self { key: Key::from_slice(key), position, ..Self::default() }
    }

    pub fn of_record(record: &Record, step: Position) -> Self {
        Self { key: Key::new(), position: record.position, time: record.time, step }
    }

    pub fn order(&self) -> (&[u8], Position) {
        (&self.key, self.position)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Child {
    pub first: Separator,
    pub link: Link,
}

pub(crate) type Branch = Vec<Child>;

pub(crate) fn is_ordered(branch: &Branch) -> bool {
    (1..=MAX_CHILDREN).contains(&branch.len())
        && branch.is_sorted_by(|a, b| a.first.order() < b.first.order())
}

/// What a leaf holds, in brief. Its entries ascend.
#[derive(Clone, Debug)]
pub(crate) struct Extent {
    pub first: Separator,
    /// In a chunk, `step` is that of the last record.
    pub last: Separator,
    pub least: Position,
    pub most: Position,
    pub count: usize,
}

impl Extent {
    pub fn of_chunk(first: Separator, most: Position, step: Position, count: usize) -> Self {
        let last = Separator { position: most, step, ..Separator::default() };
        Self { least: first.position, first, last, most, count }
    }
}

pub(crate) struct Tree<'a> {
    pub pages: &'a dyn Pages,
    pub block: u64,
    pub top: Top,
    /// The kind of its leaves.
    pub kind: Kind,
    /// Where its entries may point. A tree of records has exactly these.
    pub positions: Range<Position>,
}

/// A leaf, with what its ancestors promised of it.
pub(crate) struct Leaf {
    pub page: Arc<Page>,
    first: Option<Separator>,
    /// The first entry of the next leaf.
    pub next: Option<Separator>,
}

impl Tree<'_> {
    /// The leaf with the last entry that is at most `(key, position)`, or else the first leaf.
    pub fn floor(&self, key: &[u8], position: Position) -> Read<Leaf> {
        self.descend(|branch| branch.partition_point(|c| c.first.order() <= (key, position)))
    }

    /// `before` says how many of a branch's children start at or before the goal.
    pub fn descend(&self, before: impl Fn(&[Child]) -> usize) -> Read<Leaf> {
        require(self.top.height <= MAX_HEIGHT, "a tree is too tall")?;
        let page = fetch(self.pages, &self.top.link.within(self.block))?;
        let mut at = Leaf { page, first: None, next: None };
        for _ in 0..self.top.height {
            let Body::Branch(branch) = at.page.body()? else { return Err(WRONG_KIND) };
            at.admits(&branch[0].first, &branch[branch.len() - 1].first)?;
            let index = before(branch).saturating_sub(1);
            if index > 0 || at.first.is_none() {
                at.first = Some(branch[index].first.clone());
            }
            if let Some(sibling) = branch.get(index + 1) {
                at.next = Some(sibling.first.clone());
            }
            at.page = fetch(self.pages, &branch[index].link.within(self.block))?;
        }
        Ok(at)
    }

    /// The leaf's entries, once they are checked.
    pub fn rows<'l>(&self, leaf: &'l Leaf) -> Read<&'l Rows> {
        match leaf.page.body()? {
            Body::Leaf(kind, rows, extent) if *kind == self.kind => {
                self.check(leaf, extent).map(|()| rows)
            }
            _ => Err(WRONG_KIND),
        }
    }

    pub fn check(&self, leaf: &Leaf, extent: &Extent) -> Read<()> {
        let Range { start, end } = self.positions;
        leaf.admits(&extent.first, &extent.last)?;
        require(start <= extent.least && extent.most < end, "an entry is outside its tree's span")?;
        if self.kind == Kind::Records {
            let dense = extent.most - extent.least == extent.count as u64 - 1;
            let next = leaf.next.as_ref();
            let abuts = extent.most + 1 == next.map_or(end, |next| next.position);
            require(dense && abuts, "a block skips positions")?;
            let step = extent.first.step;
            let opens = step == start || start < step && step < extent.least;
            let carries = next.is_none_or(|next| next.step == extent.last.step);
            require(opens && carries, "a chunk misstates its step")?;
        }
        Ok(())
    }
}

impl Leaf {
    fn admits(&self, first: &Separator, last: &Separator) -> Read<()> {
        let starts = self.first.as_ref().is_none_or(|promised| promised == first);
        let ends = self.next.as_ref().is_none_or(|next| last.order() < next.order());
        require(starts && ends, "a page is not within its separators")
    }
}
