//! A block's header, and the trees that hang from it.

use std::ops::Range;
use std::sync::Arc;

use inquest_roster::{Hash, Incarnation, Never, Position, Time};
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::page::Kind;
use crate::pages::require;
use crate::ticks::{Dates, Ticks};
use crate::tree::{Top, Tree};
use crate::{PageRef, Pages, Read, filed};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockInfo {
    pub number: u64,
    pub incarnation: Incarnation,
    pub roster_version: u32,
    /// When the previous block closed.
    pub opened: Time,
    pub closed: Time,
    pub positions: Range<Position>,
    /// The hash of the header page.
    pub hash: Hash,
    pub has_snapshot: bool,
    /// Whether its records lie by key, and not by position.
    pub is_filed: bool,
    /// Where the state last started empty: 0, or the position of an `Entry::Lost`.
    pub origin: Position,
}

impl BlockInfo {
    /// Whether the state after this block can be read without any earlier block.
    pub fn is_self_contained(&self) -> bool {
        let starts_empty = !self.positions.is_empty() && self.origin == self.positions.start;
        self.has_snapshot || starts_empty || self.number == 0
    }
}

/// A block's positions and times are not here, but in the history tree above it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub incarnation: Incarnation,
    pub roster_version: u32,
    pub events_before: u64,
    pub origin: Position,
    /// None in a block without records, which lookups never visit.
    pub contents: Option<Contents>,
}

/// What follows the header's own fields, in blocks under roster format 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Supplement {
    #[serde(skip)]
    pub ticks: Ticks,
    /// Whether the block is [filed](crate::filed).
    #[serde(skip)]
    pub is_filed: bool,
    /// None in a block without records.
    pub directory: Option<Directory>,
    /// The latest page of notes, or [`PageRef::NONE`]. It must come last: see [`hash_of`](crate::page::hash_of).
    pub notes: PageRef,
}

/// A supplement as it is encoded.
#[derive(Serialize, Deserialize)]
pub(crate) enum Tagged {
    Reserved(Never),
    Plain(Supplement),
    WithTicks(Ticks, Supplement),
    /// Readers pass over the bytes, and we write none.
    Filed(Ticks, Option<bytes::Bytes>, Supplement),
}

impl From<Tagged> for Supplement {
    fn from(tagged: Tagged) -> Self {
        match tagged {
            Tagged::Plain(supplement) => supplement,
            Tagged::WithTicks(ticks, rest) => Self { ticks, ..rest },
            Tagged::Filed(ticks, _, rest) => Self { ticks, is_filed: true, ..rest },
        }
    }
}

impl Supplement {
    /// The pages that it points at, in the block with this number.
    pub fn refs(&self, block: u64) -> Vec<PageRef> {
        let table = self.directory.as_ref().and_then(|directory| directory.table);
        let notes = Some(self.notes).filter(|notes| notes.id.block == block);
        table.map(|top| top.link.within(block)).into_iter().chain(notes).collect()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The end of the previous snapshot, or `origin` if there has been none since.
    pub epoch: Position,
    pub records: Top,
    /// Every version of every key in this block.
    pub own: Option<Run>,
    pub digest: Digest,
}

/// The last version of each key over more than one block, up to the end of this one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Digest {
    None,
    /// The keys that changed at or after `from`.
    Merged {
        from: Position,
        run: Option<Run>,
    },
    /// Every live key, the tombstones since `epoch`, and a copy of each live record.
    Snapshot {
        run: Option<Run>,
        copies: Option<Top>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    /// The union of the space bits of its keys, so that lookups in other tables skip it.
    pub spaces: u64,
    pub top: Top,
}

/// One of a block's trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Part {
    Records,
    Own,
    Digest,
    Copies,
    Directory,
}

impl Header {
    pub fn tops(&self) -> impl Iterator<Item = Top> {
        let parts = [Part::Records, Part::Own, Part::Digest, Part::Copies];
        parts.into_iter().filter_map(|part| self.top(part))
    }

    pub fn run(&self, part: Part) -> Option<Run> {
        match (part, self.contents?.digest) {
            (Part::Own, _) => self.contents?.own,
            (Part::Digest, Digest::Merged { run, .. } | Digest::Snapshot { run, .. }) => run,
            _ => None,
        }
    }

    fn top(&self, part: Part) -> Option<Top> {
        match (part, self.contents?.digest) {
            (Part::Records, _) => Some(self.contents?.records),
            (Part::Copies, Digest::Snapshot { copies, .. }) => copies,
            _ => self.run(part).map(|run| run.top),
        }
    }
}

/// A header that has been checked against its place in the history tree.
#[derive(Clone, Debug)]
pub(crate) struct Located {
    pub info: BlockInfo,
    pub header: Arc<Header>,
    pub supplement: Option<Arc<Supplement>>,
    /// As in the contents. An empty block has no use for these.
    pub epoch: Position,
    pub digest: Digest,
}

impl Located {
    pub fn new(
        mut info: BlockInfo,
        header: Arc<Header>,
        supplement: Option<Arc<Supplement>>,
    ) -> Read<Self> {
        let start = info.positions.start;
        let empty = info.positions.is_empty();
        require(header.contents.is_none() == empty, "a header disagrees with its positions")?;
        let (epoch, digest) =
            header.contents.map_or((start, Digest::None), |c| (c.epoch, c.digest));
        let from = if let Digest::Merged { from, .. } = digest { from } else { start };
        let ordered = [header.origin, epoch, from, start].is_sorted();
        require(ordered, "a header's spans are out of order")?;
        let directory = supplement.as_ref().and_then(|it| it.directory.as_ref());
        let fits = directory.is_none_or(|it| !empty && it.fits(&info.positions, epoch));
        require(fits, "a directory does not fit its block")?;
        info.is_filed = supplement.as_ref().is_some_and(|it| it.is_filed);
        let is_small = info.positions.end - start <= filed::MAX_BLOCK_RECORDS;
        require(is_small || !info.is_filed, "a filed block has too many records")?;
        info.has_snapshot = matches!(digest, Digest::Snapshot { .. });
        Ok(Self { info, header, supplement, epoch, digest })
    }

    pub fn last_notes(&self) -> Option<PageRef> {
        Some(self.supplement.as_ref()?.notes).filter(|notes| *notes != PageRef::NONE)
    }

    pub fn tree<'a>(&self, part: Part, pages: &'a dyn Pages) -> Option<Tree<'a>> {
        let (kind, start) = match (part, self.digest) {
            (Part::Records, _) if self.info.is_filed => (Kind::Sequence, self.info.positions.start),
            (Part::Own, _) if self.info.is_filed => (Kind::Filed, self.info.positions.start),
            (Part::Records, _) => (Kind::Records, self.info.positions.start),
            (Part::Own, _) => (Kind::Run, self.info.positions.start),
            (Part::Digest, Digest::Merged { from, .. }) => (Kind::Run, from),
            (Part::Digest, _) => (Kind::Run, self.info.origin),
            (Part::Copies, _) => (Kind::Copies, self.info.origin),
            (Part::Directory, _) => {
                let (block, top) = (self.info.number, self.directory()?.table?);
                return Some(Tree {
                    pages,
                    block,
                    top,
                    kind: Kind::Buckets,
                    positions: 0..1 << 32,
                    dates: Dates::default(),
                });
            }
        };
        let (block, positions) = (self.info.number, start..self.info.positions.end);
        let dates = if part == Part::Records { self.dates() } else { Dates::default() };
        Some(Tree { pages, block, top: self.header.top(part)?, kind, positions, dates })
    }
}
