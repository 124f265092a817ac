//! Writes the pages of one block.

use std::mem::take;

use bytes::Bytes;
use inquest_roster::Position;

use crate::branch::{self, Child};
use crate::bundle::{Bundle, Bundler};
use crate::chunk::ChunkWriter;
use crate::directory::leaf::{self, Bucket, FULL_BUCKETS};
use crate::header::Run;
use crate::page::{Kind, hash_of};
use crate::rows::Row;
use crate::run::Positions;
use crate::tree::{Link, Separator, Top};
use crate::{Entry, Packed, PageId, Record, run};

/// The trees of filed blocks and of roster formats 1 and 2, and those of other blocks. A proof has a hash for every
/// other child of each branch that it passes.
const WIDE: Shape = Shape { fanout: 6, bundle_height: 2 };
const NARROW: Shape = Shape { fanout: 4, bundle_height: 3 };
/// A bundle takes no leaf that would bring it past these bytes.
const FULL_BUNDLE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug)]
struct Shape {
    fanout: usize,
    /// A bundle is a subtree of this height.
    bundle_height: u8,
}

/// The trees' pages of one block, which come after those of the history tree.
#[derive(Clone, Debug)]
pub(crate) struct PageWriter {
    pub next: PageId,
    pub pages: Vec<Packed>,
    /// Whether it writes for roster format 3: bundles by column, narrow trees and commitments apart.
    pub is_supplemented: bool,
    pub is_filed: bool,
    pub is_compressing: bool,
}

impl PageWriter {
    pub fn run<'a>(&mut self, mut rows: impl Iterator<Item = Row<'a>>) -> Option<Run> {
        let (mut tree, mut spaces) = (TreeWriter::default(), 0);
        let (mut leaves, mut content) = (run::Encoder::default(), vec![Kind::Run as u8]);
        while let Some((first, own)) = leaves.append(&mut rows, Positions::BY_LAST, &mut content) {
            tree.push(first, own, &content, self);
            content.truncate(1);
            spaces |= own;
        }
        Some(Run { spaces, top: tree.finish(self)? })
    }

    /// The table of a directory.
    pub fn buckets(&mut self, buckets: &[Bucket]) -> Option<Top> {
        let (mut tree, mut content) = (TreeWriter::default(), Vec::new());
        let leaves = buckets.len().div_ceil(FULL_BUCKETS).max(1);
        for buckets in buckets.chunks(buckets.len().div_ceil(leaves).max(1)) {
            tree.push(leaf::encode(buckets, &mut content), 0, &content, self);
        }
        tree.finish(self)
    }

    /// What the pages from `first` on count for against the limit on a block, of which it may
    /// unpack to twice as much.
    pub fn load(&self, first: usize) -> usize {
        let pages = self.pages[first..].iter();
        let packed: usize = pages.clone().map(|page| page.bytes.len()).sum();
        packed.max(pages.map(Packed::content_bytes).sum::<usize>() / 2)
    }

    /// Keeps the pages that `write` adds only if the block then has a load of at most `limit`.
    pub fn within<T>(&mut self, limit: usize, write: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let (next, pages) = (self.next, self.pages.len());
        let written = Some(write(self)).filter(|_| self.load(0) <= limit);
        if written.is_none() {
            self.next = next;
            self.pages.truncate(pages);
        }
        written
    }

    fn shape(&self) -> Shape {
        if self.is_supplemented && !self.is_filed { NARROW } else { WIDE }
    }

    fn page(&mut self, content: &[u8]) -> Link {
        let id = self.store(content);
        Link { index: id.index, piece: 0, hash: hash_of(id, content) }
    }

    fn store(&mut self, content: &[u8]) -> PageId {
        let id = self.next;
        let by_column = self.is_supplemented && content.first() == Some(&(Kind::Bundle as u8));
        self.keep(match self.is_compressing {
            true if by_column => Packed::by_column(id, content),
            true => Packed::new(id, content),
            false => Packed::framed(id, content, None),
        });
        id
    }

    /// Adds a page that has the id `next`.
    pub fn keep(&mut self, page: Packed) {
        self.next.index += 1;
        self.pages.push(page);
    }
}

/// A tree of chunks.
#[derive(Clone, Debug)]
pub(crate) struct ChunkTree {
    chunk: ChunkWriter,
    tree: TreeWriter,
}

impl ChunkTree {
    pub fn new(kind: Kind) -> Self {
        Self { chunk: ChunkWriter::new(kind), tree: TreeWriter::default() }
    }

    pub fn push(&mut self, record: &Record, open_step: Position, out: &mut PageWriter) {
        // A commitment does not compress, and is seldom read together with its neighbours.
        let is_apart =
            out.is_supplemented && matches!(record.entry, Entry::Batch(_) | Entry::Ack(_));
        if is_apart {
            self.cut(out);
        }
        self.chunk.push(record, open_step);
        if is_apart || self.chunk.is_full() {
            self.cut(out);
        }
    }

    /// None if there were no records. The tree is empty again afterwards.
    pub fn finish(&mut self, out: &mut PageWriter) -> Option<Top> {
        self.cut(out);
        self.tree.finish(out)
    }

    fn cut(&mut self, out: &mut PageWriter) {
        if let Some((first, content)) = self.chunk.take() {
            self.tree.push(first, 0, content, out);
        }
    }
}

/// Takes leaves in order, and packs each bundle as soon as it is full.
#[derive(Clone, Debug, Default)]
pub(crate) struct TreeWriter {
    /// The open bundle. Its leaves have no links.
    open: Bundler,
    leaves: Vec<Child>,
    bundles: Vec<Child>,
    /// Set by the first leaf. A block can change its format while it is open, and all leaves need one depth.
    shape: Option<Shape>,
}

impl TreeWriter {
    pub fn push(&mut self, first: Separator, spaces: u64, content: &[u8], out: &mut PageWriter) {
        let Shape { fanout, bundle_height } = *self.shape.get_or_insert(out.shape());
        let is_full = self.leaves.len() == fanout.pow(bundle_height.into())
            || self.open.0.len() + content.len() > FULL_BUNDLE_BYTES;
        if is_full {
            self.close(bundle_height, fanout, out);
        }
        self.open.push(0, content);
        self.leaves.push(Child { first, spaces, link: Link::default() });
    }

    pub fn finish(&mut self, out: &mut PageWriter) -> Option<Top> {
        let Shape { fanout, bundle_height } = self.shape.take()?;
        let is_enough = |height: &u8| self.leaves.len() <= fanout.pow((*height).into());
        let lower = (0..bundle_height).find(is_enough).filter(|_| self.bundles.is_empty());
        let mut height = lower.unwrap_or(bundle_height);
        self.close(height, fanout, out);
        let mut level = take(&mut self.bundles);
        while level.len() > 1 {
            level = parents(&level, fanout, |children| {
                let (links, mut content) = (children.iter().map(|child| child.link), Vec::new());
                out.page(branch::assemble(links, &branch::separators(children), &mut content))
            });
            height += 1;
        }
        Some(Top { height, link: level.pop()?.link })
    }

    /// Stores the open bundle, if it has a leaf, as a subtree of that height.
    fn close(&mut self, height: u8, fanout: usize, out: &mut PageWriter) {
        let mut level = take(&mut self.leaves);
        for _ in 0..height {
            level = parents(&level, fanout, |children| {
                self.open.push(children.len(), &branch::separators(children));
                Link::default()
            });
        }
        let Some(top) = level.pop() else { return };
        let content = Bytes::from(take(&mut self.open).0);
        let bundle = Bundle::decode(out.store(&content), content);
        self.bundles.push(Child { link: bundle.expect("we wrote this bundle").top(), ..top });
    }
}

/// Even branches keep proofs smaller than full ones and a remainder do.
fn parents(level: &[Child], fanout: usize, mut write: impl FnMut(&[Child]) -> Link) -> Vec<Child> {
    let width = level.len().div_ceil(level.len().div_ceil(fanout).max(1)).max(1);
    let parent = |children: &[Child]| Child {
        first: children[0].first.clone(),
        spaces: branch::spaces(children),
        link: write(children),
    };
    level.chunks(width).map(parent).collect()
}
