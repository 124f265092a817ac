//! What one reader remembers of the runs that it has searched.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;

use crate::Read;
use crate::header::Part;
use crate::tree::{Leaf, Tree};

const MAX_REMEMBERED_RUNS: usize = 128;

/// The last two leaves of each run that passed their checks, the later first. The lookups of one
/// step are mostly about one job or prefix and about the node's links, so they return to these.
#[derive(Default)]
pub(crate) struct Leaves(RwLock<HashMap<(u64, Part), Recent>>);

type Recent = [Option<Arc<Leaf>>; 2];

impl Leaves {
    pub fn find(&self, run: (u64, Part), fits: impl Fn(&Leaf) -> bool) -> Option<Arc<Leaf>> {
        self.0.read().get(&run)?.iter().flatten().find(|leaf| fits(leaf)).cloned()
    }

    pub fn keep(&self, run: (u64, Part), tree: &Tree, leaf: Leaf) -> Read<Arc<Leaf>> {
        tree.rows(&leaf)?;
        let (leaf, mut runs) = (Arc::new(leaf), self.0.write());
        if runs.len() >= MAX_REMEMBERED_RUNS {
            runs.clear();
        }
        let [later, earlier] = runs.entry(run).or_default();
        *earlier = later.replace(leaf.clone());
        Ok(leaf)
    }
}
