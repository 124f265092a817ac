//! Short reads that show a flaw in a block, so that evidence need not hold all of it.

use inquest_roster::Position;
use serde::{Deserialize, Serialize};

use crate::header::{Located, Part};
use crate::page::Kind;
use crate::pages::require;
use crate::reader::SKIPS;
use crate::tree::Tree;
use crate::{Key, Log, Read, Unread};

/// How many directories are tried at each end of a span, for one that leaves a record out.
const MAX_TRIED: u64 = 64;

/// A check of one spot in a block. On an honest log, none is `Malformed`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probe {
    pub block: u64,
    pub(crate) target: Target,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Target {
    /// The pages on the way to one leaf are well formed.
    Leaf(Place),
    /// The header's epoch, origin and lanes go on from those of the last block with records.
    Succession,
    /// If the snapshot has a copy at this position, its run has that record as live.
    Copy(Position),
    /// The directory has the record at this position, if it goes back so far.
    Listed(Position),
}

/// A place in one of a block's trees.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Place {
    pub part: Part,
    pub key: Key,
    pub position: Position,
}

impl Log<'_> {
    pub fn probe(&self, probe: &Probe) -> Read<()> {
        let (_, block) = self.numbered(probe.block)?;
        match &probe.target {
            Target::Leaf(place) => {
                let Some(tree) = block.tree(place.part, self.pages) else { return Ok(()) };
                let leaf = tree.floor(&place.key, place.position)?;
                let first = match tree.kind {
                    Kind::Run => tree.rows(&leaf)?.at(0).position,
                    Kind::Buckets => tree.buckets(&leaf)?[0].0.into(),
                    _ => tree.chunk(&leaf)?.first_position(),
                };
                place.check_start(&tree, first)
            }
            Target::Succession => self.check_succession(&block),
            Target::Listed(position) => self.check_listed(&block, *position),
            Target::Copy(position) => {
                let Some(copy) = self.find(&block, Part::Copies, *position)? else { return Ok(()) };
                let key = copy.entry.key().map(|(key, _)| key).unwrap_or_default();
                let live = self.version(&key, block.info.positions.end)?;
                let stands = live.is_some_and(|live| live.position == *position);
                require(stands, "a snapshot has a copy of a record that does not stand")
            }
        }
    }

    /// Whether the block that holds `position` has a directory.
    pub fn has_directory(&self, position: Position) -> Read<bool> {
        Ok(self.locate(position)?.directory().is_some())
    }

    /// A probe of a directory that hides the record at `position` from a search that starts by `before`.
    pub fn hiding(&self, position: Position, before: Position) -> Read<Option<Probe>> {
        let first = self.locate(position)?.info.number;
        let end = self.locate(before.saturating_sub(1))?.info.number.saturating_add(1);
        let near = first.saturating_add(MAX_TRIED).min(end);
        for block in (first..near).chain(end.saturating_sub(MAX_TRIED).max(near)..end) {
            self.pages.spend(1)?;
            let probe = Probe { block, target: Target::Listed(position) };
            match self.probe(&probe) {
                Err(Unread::Malformed(_)) => return Ok(Some(probe)),
                read => read?,
            }
        }
        Ok(None)
    }

    fn check_succession(&self, block: &Located) -> Read<()> {
        let start = block.info.positions.start;
        let goes_on = block.info.positions.is_empty()
            || block.info.origin == start
            || self.epoch(start)? == (block.epoch, block.info.origin);
        require(goes_on, "a header misplaces the last snapshot or loss")?;
        let keeps_lanes = block.directory().is_none()
            || block.info.origin == start
            || block.keeps_lanes_of(&*self.locate(start - 1)?);
        require(keeps_lanes, "a directory forgets a change that the one before it has")
    }
}

impl Place {
    pub fn start(part: Part) -> Self {
        Self { part, key: Key::new(), position: 0 }
    }

    /// The first chunk of a block is the only one whose start no separator fixes.
    pub fn check_start(&self, tree: &Tree, least: Position) -> Read<()> {
        let is_first = tree.kind == Kind::Records && self.key.is_empty() && self.position == 0;
        if is_first && least != tree.positions.start { Err(SKIPS) } else { Ok(()) }
    }
}
