//! The history tree: a Merkle mountain range over block headers.
//!
//! A block starts with the root page of its head (index 0), its header (1), and each fork that it
//! completes (1 + level). So the way to a block only passes through that block and later ones, and
//! expiry never breaks a proof.

use inquest_roster::{Hash, Position, Time};
use serde::{Deserialize, Serialize};

use crate::page::{Body, Kind, WRONG_KIND, content_of, hash_of};
use crate::pages::{fetch, require};
use crate::wire::Input;
use crate::{Head, Packed, Page, PageId, PageRef, PageSet, Pages, Read, Unread};

/// How many total losses a descent follows back.
const MAX_LOSSES: usize = 256;

/// A subtree, and where its last block ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub end: Position,
    pub closed: Time,
    pub hash: Hash,
}

impl Summary {
    pub fn of(head: &Head) -> Self {
        Self { end: head.end, closed: head.closed, hash: head.root }
    }

    fn precedes(&self, later: &Self) -> bool {
        self.end <= later.end && self.closed <= later.closed
    }

    fn ends_with(&self, other: &Self) -> bool {
        (self.end, self.closed) == (other.end, other.closed)
    }
}

/// A complete subtree of `2^level` blocks, whose last is block `blocks - 1`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subtree {
    pub blocks: u64,
    pub level: u32,
    pub summary: Summary,
}

impl Subtree {
    pub fn reference(&self) -> PageRef {
        let id = PageId::new(self.blocks - 1, 1 + self.level);
        PageRef { id, hash: self.summary.hash }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fork(pub Summary, pub Summary);

impl Fork {
    /// A third of all pages are forks, and this is quicker than keeping them decoded.
    pub fn decode(mut input: Input) -> Option<Self> {
        let mut half = || {
            let (end, closed) = (input.shortest_varint()?, Time(input.shortest_varint()?));
            Some(Summary { end, closed, hash: Hash(input.take(32)?.try_into().ok()?) })
        };
        Some(Self(half()?, half()?)).filter(|_| input.is_empty())
    }

    /// Where each half's hash starts in the content of a fork, as far as that decodes.
    pub fn hash_offsets(content: &[u8]) -> impl Iterator<Item = usize> {
        let mut input = Input(content.get(1..).unwrap_or_default());
        (0..2).map_while(move |_| {
            input.varint().and(input.varint()).and(input.take(size_of::<Hash>()))?;
            Some(content.len() - input.0.len() - size_of::<Hash>())
        })
    }

    /// The subtree that this fork makes, and the content of its page.
    pub fn seal(&self, blocks: u64, level: u32) -> (Subtree, Vec<u8>) {
        let content = content_of(Kind::Fork, self);
        let mut subtree = Subtree { blocks, level, summary: self.1 };
        subtree.summary.hash = hash_of(subtree.reference().id, &content);
        (subtree, content)
    }

    pub fn refs(&self, id: PageId) -> Vec<PageRef> {
        self.halves(id).iter().flatten().map(Subtree::reference).collect()
    }

    fn halves(&self, id: PageId) -> Option<[Subtree; 2]> {
        let (blocks, level) = (id.block.checked_add(1)?, id.index.checked_sub(2)?);
        let middle = id.block.checked_sub(1u64.checked_shl(level)?)? + 1;
        let half = |blocks, summary| Subtree { blocks, level, summary };
        Some([half(middle, self.0), half(blocks, self.1)])
    }
}

/// The content of a root page: all that is needed to append a block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Peaks {
    /// A head that was extended without any of its pages: its blocks, and its root.
    pub lost: Option<(u64, Summary)>,
    pub blocks: u64,
    /// One for each set bit in the number of blocks since `lost`, tallest first.
    pub peaks: Vec<Summary>,
}

impl Peaks {
    pub fn after_loss(head: &Head) -> Self {
        let lost = (head.blocks > 0).then(|| (head.blocks, Summary::of(head)));
        Self { lost, blocks: head.blocks, peaks: Vec::new() }
    }

    /// Must hold before any other method is called on peaks that came from outside.
    pub fn is_valid(&self) -> bool {
        let base = self.lost.iter().map(|(_, summary)| summary);
        self.lost.is_none_or(|(blocks, _)| (1..=self.blocks).contains(&blocks))
            && self.since_loss().count_ones() as usize == self.peaks.len()
            && base.chain(&self.peaks).is_sorted_by(|a, b| a.precedes(b))
    }

    pub fn is_root_at(&self, id: PageId) -> bool {
        self.is_valid() && !self.peaks.is_empty() && id == self.root_id()
    }

    /// The tallest subtree that can be appended.
    pub fn room(&self) -> u32 {
        self.since_loss().trailing_zeros().min(63)
    }

    pub fn since_loss(&self) -> u64 {
        self.blocks - self.lost.map_or(0, |(blocks, _)| blocks)
    }

    /// Where the last block ends.
    pub fn last(&self) -> Summary {
        self.peaks.last().copied().or(self.lost.map(|(_, summary)| summary)).unwrap_or_default()
    }

    /// What a head over these blocks says.
    pub fn summary(&self) -> Summary {
        if self.peaks.is_empty() {
            return self.last();
        }
        Summary { hash: hash_of(self.root_id(), &content_of(Kind::Root, self)), ..self.last() }
    }

    pub fn head(&self, events: u64) -> Head {
        let Summary { end, closed, hash: root } = self.summary();
        Head { blocks: self.blocks, end, closed, root, events }
    }

    /// Appends a subtree, and hands out the fork pages that it completes. None if it does not fit.
    pub fn push(
        &mut self,
        level: u32,
        mut summary: Summary,
        mut fork_page: impl FnMut(PageId, &[u8]),
    ) -> Option<()> {
        (level <= self.room() && self.last().precedes(&summary)).then_some(())?;
        self.blocks = self.blocks.checked_add(1 << level)?;
        for taller in level + 1..=self.room() {
            let (subtree, content) = Fork(self.peaks.pop()?, summary).seal(self.blocks, taller);
            fork_page(subtree.reference().id, &content);
            summary = subtree.summary;
        }
        self.peaks.push(summary);
        Some(())
    }

    /// The head that ends with the last peak before that many `blocks`, without its count of events.
    pub fn head_before(&self, blocks: u64) -> Option<Head> {
        let mut earlier = Self { peaks: Vec::new(), ..*self };
        self.subtrees().filter(|it| it.blocks < blocks).for_each(|it| earlier.keep(&it));
        (!earlier.peaks.is_empty()).then(|| earlier.head(0))
    }

    pub fn refs(&self) -> Vec<PageRef> {
        let lost = self.lost.and_then(|lost| lost_head(lost).root_page());
        lost.into_iter().chain(self.subtrees().map(|peak| peak.reference())).collect()
    }

    fn root_id(&self) -> PageId {
        PageId::new(self.blocks - 1, 0)
    }

    fn subtrees(&self) -> impl Iterator<Item = Subtree> {
        let mut rest = self.since_loss();
        self.peaks.iter().map(move |&summary| {
            let level = rest.ilog2();
            rest -= 1 << level;
            Subtree { blocks: self.blocks - rest, level, summary }
        })
    }

    fn keep(&mut self, subtree: &Subtree) {
        self.blocks = subtree.blocks;
        self.peaks.push(subtree.summary);
    }
}

fn lost_head((blocks, Summary { end, closed, hash: root }): (u64, Summary)) -> Head {
    Head { blocks, end, closed, root, events: 0 }
}

pub(crate) fn peaks_of(head: &Head, pages: &dyn Pages) -> Read<Peaks> {
    let peaks = match head.root_page() {
        None => Peaks::default(),
        Some(root) => match fetch(pages, &root)?.body()? {
            Body::Root(peaks) => Peaks::clone(peaks),
            _ => return Err(WRONG_KIND),
        },
    };
    require(peaks.last().ends_with(&Summary::of(head)), "a head disagrees with its root")?;
    Ok(peaks)
}

/// The root and the forks of the block that ends in `head`, worked out from the root of the `previous` head
/// and the hash of the header. The block's first three pages may each give that. Empty if `known` lacks them.
pub fn history_pages(previous: &Head, head: &Head, known: &PageSet) -> Vec<Packed> {
    let pages = known.packed().into_iter().filter_map(|it| Page::unpack(&it).ok());
    let references = pages.flat_map(|page| page.refs().into_iter().chain([page.reference()]));
    let mut headers = references.filter(|it| it.id == PageId::new(previous.blocks, 1));
    let with_header = |header: PageRef| {
        let (mut peaks, mut pages) = (peaks_of(previous, known).ok()?, Vec::new());
        let leaf = Summary { hash: header.hash, ..Summary::of(head) };
        peaks.push(0, leaf, |id, fork| pages.push(Packed::new(id, fork)))?;
        pages.push(Packed::new(peaks.root_id(), &content_of(Kind::Root, &peaks)));
        (peaks.summary() == Summary::of(head)).then_some(pages)
    };
    headers.find_map(with_header).unwrap_or_default()
}

/// Goes back over losses to the root under which the goal is first `reached`.
pub(crate) fn root_reaching(
    head: &Head,
    pages: &dyn Pages,
    reached: impl Fn(u64, &Summary) -> bool,
) -> Read<Peaks> {
    let mut root = peaks_of(head, pages)?;
    let mut losses = 0..MAX_LOSSES;
    while let Some(lost) = root.lost.filter(|(blocks, summary)| reached(*blocks, summary)) {
        losses.next().ok_or(Unread::TooLarge)?;
        root = peaks_of(&lost_head(lost), pages)?;
    }
    Ok(root)
}

/// Descends to the first subtree of `level` by whose end the goal is `reached`, and gives it with
/// the peaks of everything before it.
pub(crate) fn seek(
    head: &Head,
    pages: &dyn Pages,
    level: u32,
    reached: impl Fn(u64, &Summary) -> bool,
) -> Read<(Peaks, Subtree)> {
    let mut descent = Descent::default();
    let (_, found) = descent.go(head, pages, level, reached)?;
    Ok((descent.peaks(), found))
}

/// A way down from a root. The blocks of one lookup lie close together, so the next descent starts
/// from the last fork that they share, and costs the same in a log of any length.
#[derive(Default)]
pub(crate) struct Descent {
    /// The root's peaks before the one that it enters.
    left: Peaks,
    /// Each subtree, with where the block before it ends.
    path: Vec<(Summary, Subtree)>,
}

impl Descent {
    /// As [`seek`], but gives only where the block before the subtree ends. Always give the same
    /// `head` and `level`.
    pub fn go(
        &mut self,
        head: &Head,
        pages: &dyn Pages,
        level: u32,
        reached: impl Fn(u64, &Summary) -> bool,
    ) -> Read<(Summary, Subtree)> {
        let has_goal = |(before, it): &(Summary, Subtree)| {
            !reached(it.blocks - (1 << it.level), before) && reached(it.blocks, &it.summary)
        };
        self.path.truncate(self.path.iter().rposition(has_goal).map_or(0, |last| last + 1));
        let (mut before, mut at) = match self.path.last() {
            Some(&last) => last,
            None => self.enter(&root_reaching(head, pages, &reached)?, &reached)?,
        };
        while at.level > level {
            let page = fetch(pages, &at.reference())?;
            let fork = page.fork()?;
            let fits = fork.0.precedes(&fork.1) && fork.1.ends_with(&at.summary);
            require(fits, "a fork disagrees with its parent")?;
            let [left, right] = fork.halves(page.id()).ok_or(Unread::Unsealed)?;
            require(before.precedes(&left.summary), "history runs backwards")?;
            let is_left = reached(left.blocks, &left.summary);
            (before, at) = if is_left { (before, left) } else { (left.summary, right) };
            self.path.push((before, at));
        }
        Ok((before, at))
    }

    /// The peaks of everything before the subtree that it has come to.
    pub fn peaks(&self) -> Peaks {
        let mut peaks = self.left.clone();
        for ((_, parent), &(before, half)) in self.path.iter().zip(self.path.iter().skip(1)) {
            if half.blocks == parent.blocks {
                let blocks = half.blocks - (1 << half.level);
                peaks.keep(&Subtree { blocks, summary: before, ..half });
            }
        }
        peaks
    }

    fn enter(
        &mut self,
        root: &Peaks,
        reached: impl Fn(u64, &Summary) -> bool,
    ) -> Read<(Summary, Subtree)> {
        (self.left.lost, self.left.blocks) = (root.lost, root.blocks - root.since_loss());
        self.left.peaks.clear();
        for peak in root.subtrees() {
            if reached(peak.blocks, &peak.summary) {
                self.path.reserve(1 + peak.level as usize);
                self.path.push((self.left.last(), peak));
                return Ok((self.left.last(), peak));
            }
            self.left.keep(&peak);
        }
        Err(Unread::Unsealed)
    }
}
