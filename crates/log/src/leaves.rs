//! What one reader remembers of the runs that it has searched.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;

use crate::directory::topic::Fingerprint;
use crate::header::{Located, Part};
use crate::tree::{Leaf, Tree};
use crate::{Pages, Read};

const MAX_REMEMBERED_RUNS: usize = 128;
const MAX_REMEMBERED_MASKS: usize = 1024;

/// The last two leaves of each run that passed their checks, the later first. The lookups of one
/// step are mostly about one job or prefix and about the node's links, so they return to these.
#[derive(Default)]
pub(crate) struct Leaves {
    runs: RwLock<HashMap<(u64, Part), Recent>>,
    /// What each block's directory has said of a group.
    masks: RwLock<HashMap<(u64, Fingerprint), u32>>,
}

type Recent = [Option<Arc<Leaf>>; 2];

impl Leaves {
    /// See [`Located::spans_with`].
    pub fn spans_with(&self, block: &Located, group: Fingerprint, pages: &dyn Pages) -> Read<u32> {
        let asked = (block.info.number, group);
        if let Some(&mask) = self.masks.read().get(&asked) {
            return Ok(mask);
        }
        let (mask, mut masks) = (block.spans_with(group, pages)?, self.masks.write());
        if masks.len() >= MAX_REMEMBERED_MASKS {
            masks.clear();
        }
        masks.insert(asked, mask);
        Ok(mask)
    }

    pub fn find(&self, run: (u64, Part), fits: impl Fn(&Leaf) -> bool) -> Option<Arc<Leaf>> {
        self.runs.read().get(&run)?.iter().flatten().find(|leaf| fits(leaf)).cloned()
    }

    pub fn keep(&self, run: (u64, Part), tree: &Tree, leaf: Leaf) -> Read<Arc<Leaf>> {
        tree.rows(&leaf)?;
        let (leaf, mut runs) = (Arc::new(leaf), self.runs.write());
        if runs.len() >= MAX_REMEMBERED_RUNS {
            runs.clear();
        }
        let [later, earlier] = runs.entry(run).or_default();
        *earlier = later.replace(leaf.clone());
        Ok(leaf)
    }
}
