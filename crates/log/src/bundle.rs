//! Bundles: a subtree of small pages, stored as one.
//!
//! A proof wants small pages, and a disk wants large ones, which compress better and need fewer
//! hashes. So the bottom of each tree is stored in bundles, which leave out every link within them.
//! Unpacking one computes those again. Its top has the bundle's own id, and the other pages are its
//! *pieces*. They are ordinary pages, and each goes into a proof alone.

pub(crate) mod columns;

use std::ops::Range;

use bytes::Bytes;

use crate::page::{Kind, hash_of};
use crate::tree::Link;
use crate::wire::{Input, Put};
use crate::{PageId, branch};

/// A bundle may have this many pages, and one more for each [`BYTES_PER_PAGE`] of its content.
const FREE_PAGES: usize = 8;
const BYTES_PER_PAGE: usize = 32;
/// Those of a full bundle in a filed block.
const USUAL_PAGES: usize = 43;

/// The pages of a bundle, each child before its parent, and the top last.
#[derive(Debug)]
pub(crate) struct Bundle {
    content: Bytes,
    pages: Vec<Piece>,
}

#[derive(Debug)]
struct Piece {
    link: Link,
    /// Empty for a leaf.
    children: Range<usize>,
    /// Where the content is that its links leave.
    rest: Range<usize>,
}

/// The content of a bundle, while it is being written.
#[derive(Clone, Debug)]
pub(crate) struct Bundler(pub Vec<u8>);

impl Default for Bundler {
    fn default() -> Self {
        Self(vec![Kind::Bundle as u8])
    }
}

impl Bundler {
    /// Adds a leaf, or the separators of a branch over the first `children` pages without a parent.
    pub fn push(&mut self, children: usize, rest: &[u8]) {
        self.0.varint(children as u64);
        self.0.sized(rest);
    }
}

impl Bundle {
    pub fn decode(id: PageId, content: Bytes) -> Option<Self> {
        let mut input = Input(content.get(1..).filter(|_| id.piece == 0)?);
        let mut pages =
            Vec::<Piece>::with_capacity(USUAL_PAGES.min(FREE_PAGES + content.len() / 128));
        let (mut orphans, mut scratch) = (0_usize, Vec::new());
        while !input.is_empty() {
            let children = orphans..orphans.checked_add(input.number()?)?;
            let (rest, end) = (input.sized()?, content.len() - input.0.len());
            // A leaf points at nothing, so a bundle has all that is under it.
            let is_leaf = rest.first().is_some_and(|&kind| Kind::is_leaf(kind));
            let page = match pages.get(children.clone())? {
                [] => Some(rest).filter(|_| is_leaf)?,
                children => branch::assemble(children.iter().map(|c| c.link), rest, &mut scratch),
            };
            let piece = if input.is_empty() { 0 } else { u8::try_from(pages.len() + 1).ok()? };
            let link = Link { index: id.index, piece, hash: hash_of(PageId { piece, ..id }, page) };
            orphans = children.end;
            pages.push(Piece { link, children, rest: end - rest.len()..end });
            (pages.len() <= FREE_PAGES + content.len() / BYTES_PER_PAGE).then_some(())?;
        }
        (orphans + 1 == pages.len()).then_some(Self { content, pages })
    }

    pub fn top(&self) -> Link {
        self.pages[self.pages.len() - 1].link
    }

    /// The link of a piece, or of the top for 0, and that page as it is packed without compression.
    pub fn page(&self, piece: u8) -> Option<(Link, Vec<u8>)> {
        let at = usize::from(piece).checked_sub(1).unwrap_or(self.pages.len() - 1);
        let Piece { link, children, rest } =
            self.pages.get(at).filter(|p| p.link.piece == piece)?;
        let (children, rest) = (&self.pages[children.clone()], &self.content[rest.clone()]);
        let mut packed = Vec::with_capacity(1 + branch::most_bytes(children.len(), rest));
        packed.push(0);
        match children {
            [] => packed.extend_from_slice(rest),
            _ => branch::append(children.iter().map(|c| c.link), rest, &mut packed),
        }
        Some((*link, packed))
    }

    /// The content of each leaf, in no particular order.
    pub fn leaves(&self) -> impl Iterator<Item = &[u8]> {
        let leaves = self.pages.iter().filter(|page| page.children.is_empty());
        leaves.map(|page| &self.content[page.rest.clone()])
    }

    /// The content of the same bundle, with each leaf that `edit` gives another content for.
    pub fn edited(&self, mut edit: impl FnMut(&[u8]) -> Option<Vec<u8>>) -> Vec<u8> {
        let mut bundler = Bundler::default();
        for Piece { children, rest, .. } in &self.pages {
            let rest = &self.content[rest.clone()];
            let edited = children.is_empty().then(|| edit(rest)).flatten();
            bundler.push(children.len(), edited.as_deref().unwrap_or(rest));
        }
        bundler.0
    }

    pub fn weight(&self) -> usize {
        self.content.len() + self.pages.capacity() * size_of::<Piece>()
    }
}
