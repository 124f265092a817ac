//! What one reader remembers of the runs that it has searched.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::Position;
use parking_lot::RwLock;

use crate::directory::topic::Fingerprint;
use crate::header::{Located, Part};
use crate::tree::{Leaf, Tree};
use crate::{Page, Pages, Read};

const MAX_REMEMBERED_RUNS: usize = 128;
const MAX_REMEMBERED: usize = 1024;

/// The last two leaves of each run that passed their checks, the later first. The lookups of one
/// step are mostly about one job or prefix and about the node's links, so they return to these.
#[derive(Default)]
pub(crate) struct Leaves {
    runs: RwLock<HashMap<(u64, Part), Recent>>,
    /// What each block's directory has said of a group.
    masks: RwLock<HashMap<(u64, Fingerprint), u32>>,
    /// Filed leaves that have passed their checks, by block and number.
    numbered: RwLock<HashMap<(u64, u32), Arc<Page>>>,
}

type Recent = [Option<Arc<Leaf>>; 2];

impl Leaves {
    /// See [`Located::spans_with`].
    pub fn spans_with(&self, block: &Located, group: Fingerprint, pages: &dyn Pages) -> Read<u32> {
        remembered(&self.masks, (block.info.number, group), || block.spans_with(group, pages))
    }

    /// What [`Located::numbered_leaf`] gives for a block and a number.
    pub fn numbered(
        &self,
        leaf: (u64, u32),
        read: impl FnOnce() -> Read<Arc<Page>>,
    ) -> Read<Arc<Page>> {
        remembered(&self.numbered, leaf, read)
    }

    /// See [`Tree::floor`].
    pub fn floor(
        &self,
        part: Part,
        tree: &Tree,
        key: &[u8],
        position: Position,
    ) -> Read<Arc<Leaf>> {
        let run = (tree.block, part);
        let known = self.find(run, |leaf| leaf.is_floor(key, position));
        known.map_or_else(|| self.keep(run, tree, tree.floor(key, position)?), Ok)
    }

    pub fn find(&self, run: (u64, Part), fits: impl Fn(&Leaf) -> bool) -> Option<Arc<Leaf>> {
        self.runs.read().get(&run)?.iter().flatten().find(|leaf| fits(leaf)).cloned()
    }

    pub fn keep(&self, run: (u64, Part), tree: &Tree, leaf: Leaf) -> Read<Arc<Leaf>> {
        tree.first_position(&leaf)?;
        let (leaf, mut runs) = (Arc::new(leaf), self.runs.write());
        if runs.len() >= MAX_REMEMBERED_RUNS {
            runs.clear();
        }
        let [later, earlier] = runs.entry(run).or_default();
        *earlier = later.replace(leaf.clone());
        Ok(leaf)
    }
}

fn remembered<K: Eq + std::hash::Hash, V: Clone>(
    all: &RwLock<HashMap<K, V>>,
    key: K,
    read: impl FnOnce() -> Read<V>,
) -> Read<V> {
    if let Some(known) = all.read().get(&key) {
        return Ok(known.clone());
    }
    let (value, mut all) = (read()?, all.write());
    if all.len() >= MAX_REMEMBERED {
        all.clear();
    }
    all.insert(key, value.clone());
    Ok(value)
}
