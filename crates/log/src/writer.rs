//! Writes the pages of one block.

use inquest_roster::Position;

use crate::chunk::ChunkWriter;
use crate::header::Run;
use crate::page::{Kind, content_of, hash_of};
use crate::rows::Row;
use crate::tree::{Child, Link, Separator, Top};
use crate::{Packed, PageId, Record, run};

const FANOUT: usize = 8;

/// The trees' pages of one block, which come after those of the history tree.
#[derive(Clone, Debug)]
pub(crate) struct PageWriter {
    pub next: PageId,
    pub pages: Vec<Packed>,
}

impl PageWriter {
    pub fn run<'a>(&mut self, rows: impl Iterator<Item = Row<'a>>) -> Option<Run> {
        let (mut spaces, mut leaves) = (0, Vec::new());
        let mut rest = rows.inspect(|row| spaces |= Run::spaces_of(row.key));
        while let Some(leaf) = run::encode(&mut rest) {
            leaves.push(self.child(leaf));
        }
        Some(Run { spaces, top: self.tree(leaves)? })
    }

    fn tree(&mut self, mut level: Vec<Child>) -> Option<Top> {
        let mut height = 0;
        while level.len() > 1 {
            // Even branches keep proofs smaller than full ones and a remainder do.
            let width = level.len().div_ceil(level.len().div_ceil(FANOUT));
            let branch = |children: &[Child]| {
                self.child((children[0].first.clone(), content_of(Kind::Branch, &children)))
            };
            level = level.chunks(width).map(branch).collect();
            height += 1;
        }
        Some(Top { height, link: level.pop()?.link })
    }

    fn child(&mut self, (first, content): (Separator, Vec<u8>)) -> Child {
        let id = self.next;
        self.next.index += 1;
        self.pages.push(Packed::new(id, &content));
        Child { first, link: Link { index: id.index, hash: hash_of(id, &content) } }
    }
}

/// A tree of chunks, each packed as soon as it is full.
#[derive(Clone, Debug)]
pub(crate) struct ChunkTree {
    chunk: ChunkWriter,
    leaves: Vec<Child>,
}

impl ChunkTree {
    pub fn new(kind: Kind) -> Self {
        Self { chunk: ChunkWriter::new(kind), leaves: Vec::new() }
    }

    pub fn push(&mut self, record: &Record, open_step: Position, out: &mut PageWriter) {
        self.chunk.push(record, open_step);
        if self.chunk.is_full() {
            self.cut(out);
        }
    }

    /// None if there were no records. The tree is empty again afterwards.
    pub fn finish(&mut self, out: &mut PageWriter) -> Option<Top> {
        self.cut(out);
        out.tree(std::mem::take(&mut self.leaves))
    }

    fn cut(&mut self, out: &mut PageWriter) {
        self.leaves.extend(self.chunk.take().map(|leaf| out.child(leaf)));
    }
}
