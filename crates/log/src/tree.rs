//! Merkle B-trees within one block: of records, of a snapshot's copies, and of runs.
//!
//! A branch promises the exact first entry of each child, and that the child ends before the next
//! begins. Each page is held to that on the way down, so an entry is reachable by one path only,
//! and a scan and a point lookup cannot disagree.

use std::ops::Range;
use std::sync::Arc;

use inquest_roster::short::{self, Short};
use inquest_roster::{Hash, Position, Time};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::branch::{self, Child};
use crate::chunk::Chunk;
use crate::filed::SESSIONS_BIT;
use crate::filing::Stretch;
use crate::page::{Body, Kind, WRONG_KIND};
use crate::pages::{fetch, require};
use crate::rows::Rows;
use crate::ticks::Dates;
use crate::{Page, PageId, PageRef, Pages, Read, Record};

const MAX_HEIGHT: u8 = 12;

/// A page of the same block.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Link {
    pub index: u32,
    pub piece: u8,
    pub hash: Hash,
}

impl Link {
    pub fn within(self, block: u64) -> PageRef {
        PageRef { id: PageId { block, index: self.index, piece: self.piece }, hash: self.hash }
    }
}

/// The top of a tree. At height 0 it is a leaf.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Top {
    pub height: u8,
    pub link: Link,
}

/// The first entry under a page. Chunks have no key, and runs no time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Separator {
    pub key: Short,
    pub position: Position,
    pub time: Time,
    /// The step that is open just before this record. In a run, the number of its leaf if that is filed, or 0.
    pub step: Position,
}

impl Separator {
    pub fn of_key(key: &[u8], position: Position) -> Self {
        Self { key: key.into(), position, ..Self::default() }
    }

    pub fn of_record(record: &Record, step: Position) -> Self {
        Self { key: Short::new(), position: record.position, time: record.time, step }
    }

    #[inline]
    pub fn is_at_most(&self, key: &[u8], position: Position) -> bool {
        short::order(&self.key, key).then(self.position.cmp(&position)).is_le()
    }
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
    pub spaces: u64,
    pub rises: Rises,
}

/// The records of a chunk that are dated after all before them.
pub(crate) type Rises = SmallVec<[(Position, Time); 2]>;

impl Extent {
    pub fn of_chunk(
        first: Separator,
        most: Position,
        step: Position,
        count: usize,
        rises: Rises,
    ) -> Self {
        let last = Separator { position: most, step, ..Separator::default() };
        Self { least: first.position, first, last, most, count, spaces: 0, rises }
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
    pub dates: Dates,
}

/// A leaf, with what its ancestors promised of it.
pub(crate) struct Leaf {
    pub page: Arc<Page>,
    /// With the spaces under it. Nothing is promised of the top of a tree.
    first: Option<(Separator, u64)>,
    is_first: bool,
    /// The first entry of the next leaf.
    pub next: Option<Separator>,
}

/// A page on the way to one, which borrows those promises.
struct Node<'p> {
    page: Arc<Page>,
    first: Option<(&'p Separator, u64)>,
    is_first: bool,
    next: Option<&'p Separator>,
}

/// The entries that a scan has a use for.
pub(crate) struct Wanted {
    pub positions: Range<Position>,
    /// Of those, only the last of each key, or only where sessions start and end.
    pub only_last: bool,
    pub only_sessions: bool,
}

impl Wanted {
    fn may_be_in(&self, stretch: &Stretch, branch: &[Child], index: usize) -> bool {
        let (Child { first, spaces, .. }, next) = (&branch[index], branch.get(index + 1));
        let is_one_key = stretch.is_one_key() || next.is_some_and(|it| it.first.key == first.key);
        let key = if stretch.is_one_key() { &stretch.start } else { &first.key };
        let last = self.positions.end.saturating_sub(1);
        let first_wanted = if self.only_last { last } else { self.positions.start };
        let is_outside = next.is_some_and(|next| next.first.is_at_most(key, first_wanted))
            || !first.is_at_most(key, last);
        !(is_one_key && is_outside) && self.may_have(*spaces)
    }

    fn may_have(&self, spaces: u64) -> bool {
        !self.only_sessions || spaces & SESSIONS_BIT != 0
    }
}

type Enters<'a> = &'a mut dyn FnMut(&[Child], usize) -> bool;

impl Tree<'_> {
    /// The leaf with the last entry that is at most `(key, position)`, or else the first leaf.
    pub fn floor(&self, key: &[u8], position: Position) -> Read<Leaf> {
        self.descend(|branch| branch.partition_point(|c| c.first.is_at_most(key, position)))
    }

    /// `before` says how many of a branch's children start at or before the goal.
    pub fn descend(&self, before: impl Fn(&[Child]) -> usize) -> Read<Leaf> {
        self.descend_under(self.top()?, self.top.height, &before)
    }

    fn descend_under(
        &self,
        at: Node,
        height: u8,
        before: &impl Fn(&[Child]) -> usize,
    ) -> Read<Leaf> {
        let Some(lower) = height.checked_sub(1) else { return Ok(at.into_leaf()) };
        let branch = at.branch(self.kind)?;
        let child = self.child(&at, branch, before(branch).saturating_sub(1))?;
        self.descend_under(child, lower, before)
    }

    /// Visits, in order, the leaves that can have keys of the stretch. If they are filed, and so large, it
    /// passes over some that have no `wanted` entry.
    pub fn leaves(
        &self,
        (stretch, wanted): (&Stretch, &Wanted),
        visit: &mut dyn FnMut(Leaf) -> Read<()>,
    ) -> Read<()> {
        let mut enters = |branch: &[Child], index: usize| {
            may_have(stretch, branch, index)
                && (self.kind != Kind::Filed || wanted.may_be_in(stretch, branch, index))
        };
        self.walk(&mut enters, visit)
    }

    /// For a leaf that [covers](Leaf::covers) the stretch. A scan must find the same, whether or not it has that at hand.
    pub fn would_visit(&self, leaf: &Leaf, (stretch, wanted): (&Stretch, &Wanted)) -> bool {
        leaf.first.as_ref().is_none_or(|&(_, spaces)| {
            spaces & stretch.spaces() != 0 && (self.kind != Kind::Filed || wanted.may_have(spaces))
        })
    }

    /// Visits the content of at least those leaves, a whole bundle at a time. This makes no page of
    /// a piece, and holds no leaf to its separators, so what it finds proves nothing.
    pub fn stored_leaves(
        &self,
        stretch: &Stretch,
        mut visit: impl FnMut(&[u8]) -> Read<()>,
    ) -> Read<()> {
        let mut pending = vec![self.top.link];
        // Links that meet again would otherwise make the walk endless.
        for _ in 0..(self.positions.end - self.positions.start).saturating_mul(2) {
            let Some(link) = pending.pop() else { break };
            let page = fetch(self.pages, &link.within(self.block))?;
            if let Some(leaves) = page.leaves() {
                leaves.into_iter().try_for_each(&mut visit)?;
                continue;
            }
            let Body::Branch(branch) = page.body()? else { return Err(WRONG_KIND) };
            let entered = (0..branch.len()).filter(|&index| may_have(stretch, branch, index));
            pending.extend(entered.map(|index| branch[index].link));
        }
        require(pending.is_empty(), "a tree has more pages than entries")
    }

    /// Visits leaves in order. `enters` is asked just before the way down to each child.
    pub fn walk(&self, enters: Enters, visit: &mut dyn FnMut(Leaf) -> Read<()>) -> Read<()> {
        self.walk_under(self.top()?, self.top.height, enters, visit)
    }

    fn walk_under(
        &self,
        at: Node,
        height: u8,
        enters: Enters,
        visit: &mut dyn FnMut(Leaf) -> Read<()>,
    ) -> Read<()> {
        let Some(lower) = height.checked_sub(1) else { return visit(at.into_leaf()) };
        let branch = at.branch(self.kind)?;
        for index in 0..branch.len() {
            if enters(branch, index) {
                self.walk_under(self.child(&at, branch, index)?, lower, enters, visit)?;
            }
        }
        Ok(())
    }

    /// Visits, in order, each leaf to which the way is sound.
    pub fn sound_leaves(&self, visit: &mut dyn FnMut(Leaf)) {
        self.top().into_iter().for_each(|top| self.sound_leaves_under(top, self.top.height, visit));
    }

    fn sound_leaves_under(&self, at: Node, height: u8, visit: &mut dyn FnMut(Leaf)) {
        let Some(lower) = height.checked_sub(1) else { return visit(at.into_leaf()) };
        let Ok(branch) = at.branch(self.kind) else { return };
        let children = (0..branch.len()).flat_map(|index| self.child(&at, branch, index));
        children.for_each(|child| self.sound_leaves_under(child, lower, visit));
    }

    fn top(&self) -> Read<Node<'static>> {
        require(self.top.height <= MAX_HEIGHT, "a tree is too tall")?;
        let page = fetch(self.pages, &self.top.link.within(self.block))?;
        Ok(Node { page, first: None, is_first: true, next: None })
    }

    fn child<'p>(&self, parent: &Node<'p>, branch: &'p [Child], index: usize) -> Read<Node<'p>> {
        let Child { first, spaces, link } = &branch[index];
        Ok(Node {
            page: fetch(self.pages, &link.within(self.block))?,
            first: Some((first, *spaces)),
            is_first: parent.is_first && index == 0,
            next: branch.get(index + 1).map(|next| &next.first).or(parent.next),
        })
    }

    /// The entries of a run's leaf, once they are checked.
    pub fn rows<'l>(&self, leaf: &'l Leaf) -> Read<&'l Rows> {
        match leaf.page.body()? {
            Body::Run(run) if self.kind == Kind::Run => {
                self.check(leaf, &run.extent).map(|()| &run.all)
            }
            Body::Filed(filed) if self.kind == Kind::Filed => {
                self.check(leaf, &filed.extent).map(|()| &filed.all.rows)
            }
            _ => Err(WRONG_KIND),
        }
    }

    /// The same for a leaf of records.
    pub fn chunk<'l>(&self, leaf: &'l Leaf) -> Read<&'l Chunk> {
        match leaf.page.body()? {
            Body::Chunk(kind, chunk) if *kind == self.kind => {
                self.check(leaf, &chunk.extent).map(|()| &chunk.all)
            }
            _ => Err(WRONG_KIND),
        }
    }

    /// The position of any leaf's first entry, once the leaf is checked.
    pub fn first_position(&self, leaf: &Leaf) -> Read<Position> {
        Ok(match self.kind {
            Kind::Run | Kind::Filed => self.rows(leaf)?.at(0).position,
            Kind::Buckets => self.buckets(leaf)?[0].0.into(),
            Kind::Sequence => self.sequence(leaf)?.first,
            _ => self.chunk(leaf)?.first_position(),
        })
    }

    pub fn check(&self, leaf: &Leaf, extent: &Extent) -> Read<()> {
        let Range { start, end } = self.positions;
        let promised =
            (leaf.first.as_ref().map(|(first, spaces)| (first, *spaces)), leaf.next.as_ref());
        admits(promised, &extent.first, &extent.last, extent.spaces)?;
        require(start <= extent.least && extent.most < end, "an entry is outside its tree's span")?;
        if self.kind == Kind::Filed {
            let number = extent.first.step;
            let follows =
                leaf.next.as_ref().is_none_or(|next| Some(next.step) == number.checked_add(1));
            require(follows && (number == 1) == leaf.is_first, "a run misnumbers its leaves")?;
        }
        if matches!(self.kind, Kind::Records | Kind::Sequence) {
            let dense = extent.most - extent.least == extent.count as u64 - 1;
            let next = leaf.next.as_ref();
            let abuts = extent.most + 1 == next.map_or(end, |next| next.position);
            require(dense && abuts, "a block skips positions")?;
            let step = extent.first.step;
            let opens = step == start || start < step && step < extent.least;
            let carries = next.is_none_or(|next| next.step == extent.last.step);
            require(opens && carries, "a chunk misstates its step")?;
            let is_late =
                |&(at, time): &_| self.dates.latest(at).is_some_and(|latest| time > latest);
            require(!extent.rises.iter().any(is_late), "a record is dated after its tick")?;
        }
        Ok(())
    }
}

/// Whether a child of a branch can have keys of the stretch.
fn may_have(stretch: &Stretch, branch: &[Child], index: usize) -> bool {
    let (child, is_before) = (&branch[index], |it: &Child| it.first.is_at_most(&stretch.start, 0));
    child.spaces & stretch.spaces() != 0
        && !branch.get(index + 1).is_some_and(is_before)
        && (index == 0 || is_before(child) || child.first.key.starts_with(&stretch.start))
}

impl Leaf {
    /// Whether [`Tree::floor`] leads here.
    pub fn is_floor(&self, key: &[u8], position: Position) -> bool {
        (self.is_first || self.first.as_ref().is_some_and(|(at, _)| at.is_at_most(key, position)))
            && self.next.as_ref().is_none_or(|next| !next.is_at_most(key, position))
    }

    /// Whether [`Tree::leaves`] can lead to no other.
    pub fn covers(&self, stretch: &Stretch) -> bool {
        self.is_floor(&stretch.start, 0)
            && self.next.as_ref().is_none_or(|next| !next.key.starts_with(&stretch.start))
    }

    /// For a leaf that [`Tree::rows`] has checked.
    pub fn rows(&self) -> Read<&Rows> {
        match self.page.body()? {
            Body::Run(run) => Ok(&run.all),
            Body::Filed(filed) => Ok(&filed.all.rows),
            _ => Err(WRONG_KIND),
        }
    }
}

impl Node<'_> {
    fn into_leaf(self) -> Leaf {
        let Self { page, first, is_first, next } = self;
        let first = first.map(|(first, spaces)| (first.clone(), spaces));
        Leaf { page, first, is_first, next: next.cloned() }
    }

    fn branch(&self, leaves: Kind) -> Read<&[Child]> {
        let Body::Branch(branch) = self.page.body()? else { return Err(WRONG_KIND) };
        let (first, last) = (&branch[0].first, &branch[branch.len() - 1].first);
        require(
            leaves == Kind::Filed || branch[0].spaces == 0 || last.step == 0,
            "a run numbers its leaves",
        )?;
        admits((self.first, self.next), first, last, branch::spaces(branch)).map(|()| &branch[..])
    }
}

/// Whether a page's entries are within what was promised: its own first, and the next page's.
fn admits(
    (own, next): (Option<(&Separator, u64)>, Option<&Separator>),
    first: &Separator,
    last: &Separator,
    spaces: u64,
) -> Read<()> {
    let starts = own.is_none_or(|own| own == (first, spaces));
    let ends = next.is_none_or(|next| !next.is_at_most(&last.key, last.position));
    require(starts && ends, "a page is not within its separators")
}
