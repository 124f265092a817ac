//! Writes the pages of one block.

use inquest_roster::Position;

use crate::branch::{self, Child};
use crate::chunk::ChunkWriter;
use crate::header::Run;
use crate::page::{Kind, hash_of};
use crate::rows::Row;
use crate::tree::{Link, Top};
use crate::{Packed, PageId, Record, run};

const FANOUT: usize = 8;

/// The trees' pages of one block, which come after those of the history tree.
#[derive(Clone, Debug)]
pub(crate) struct PageWriter {
    pub next: PageId,
    pub pages: Vec<Packed>,
}

impl PageWriter {
    pub fn run<'a>(&mut self, mut rows: impl Iterator<Item = Row<'a>>) -> Option<Run> {
        let mut leaves = Vec::new();
        while let Some((first, spaces, content)) = run::encode(&mut rows) {
            leaves.push(Child { first, spaces, link: self.page(&content) });
        }
        Some(Run { spaces: branch::spaces(&leaves), top: self.tree(leaves)? })
    }

    fn tree(&mut self, mut level: Vec<Child>) -> Option<Top> {
        let mut height = 0;
        while level.len() > 1 {
            // Even branches keep proofs smaller than full ones and a remainder do.
            let width = level.len().div_ceil(level.len().div_ceil(FANOUT));
            let branch = |children: &[Child]| Child {
                first: children[0].first.clone(),
                spaces: branch::spaces(children),
                link: self.page(&branch::encode(children)),
            };
            level = level.chunks(width).map(branch).collect();
            height += 1;
        }
        Some(Top { height, link: level.pop()?.link })
    }

    fn page(&mut self, content: &[u8]) -> Link {
        let id = self.next;
        self.next.index += 1;
        self.pages.push(Packed::new(id, content));
        Link { index: id.index, hash: hash_of(id, content) }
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
        let child =
            |(first, content): (_, Vec<u8>)| Child { first, spaces: 0, link: out.page(&content) };
        self.leaves.extend(self.chunk.take().map(child));
    }
}
