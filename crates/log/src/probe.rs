//! Short reads that show a flaw in a block, so that evidence need not hold all of it.

use inquest_roster::Position;
use serde::{Deserialize, Serialize};

use crate::filed::reader::InOrder;
use crate::filing::filed;
use crate::header::{Located, Part};
use crate::page::Kind;
use crate::pages::require;
use crate::reader::SKIPS;
use crate::sequence::Sequence;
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
    /// The pages on the way to one leaf are well formed, and in a filed block so is the record at that place.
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
                let first = tree.first_position(&leaf)?;
                place.check_start(&tree, first)?;
                match tree.kind {
                    Kind::Sequence => self.check_sequenced(&block, tree.sequence(&leaf)?, place),
                    Kind::Filed => self.check_filed(&block, &place.key, place.position),
                    _ => Ok(()),
                }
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

    fn check_sequenced(&self, block: &Located, sequence: &Sequence, place: &Place) -> Read<()> {
        let position = place.position.clamp(sequence.first, sequence.end() - 1);
        InOrder::new(block.clone().into(), self.pages).record(sequence, position).map(drop)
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

impl Probe {
    /// Shows a stray record that [`Log::record_under`] has met.
    pub fn of_filed(block: u64, key: &[u8], position: Position) -> Self {
        let place = Place { part: Part::Own, key: filed(key)[..].into(), position };
        Self { block, target: Target::Leaf(place) }
    }
}

impl Place {
    pub fn start(part: Part) -> Self {
        Self { part, key: Key::new(), position: 0 }
    }

    /// The first chunk of a block is the only one whose start no separator fixes.
    pub fn check_start(&self, tree: &Tree, least: Position) -> Read<()> {
        let is_first = self.part == Part::Records && self.key.is_empty() && self.position == 0;
        if is_first && least != tree.positions.start { Err(SKIPS) } else { Ok(()) }
    }
}
