//! Copies of the branches that a recovery has left, each a store of its own in the folder `HASH.branch`.
//!
//! The log's store serves their pages and blocks by hash, as it does those that are aside.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use inquest_log::Head;
use inquest_roster::NodeId;

use super::{LogStore, short_hash};
use crate::shelf::Caches;
use crate::{Folder, SignedBlock};

const SUFFIX: &str = ".branch";
/// In the folder of one that is not yet to be shown or served.
const UNFINISHED_FILE: &str = "unfinished";

/// By the number in the name of each folder.
pub(super) type Branches = BTreeMap<u64, LogStore>;

pub(super) fn load(
    owner: NodeId,
    folder: &Folder,
    names: &[String],
    caches: &Arc<Caches>,
) -> io::Result<Branches> {
    let ids = names.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok());
    let mut branches = Branches::new();
    for id in ids {
        let branch = open(owner, id, folder, caches)?;
        if branch.0.folder.existing(UNFINISHED_FILE)?.is_none() {
            branches.insert(id, branch);
        }
    }
    Ok(branches)
}

impl LogStore {
    /// The store for the branch that ends in `head`, made if need be.
    pub fn open_branch(&self, head: &Head) -> io::Result<Self> {
        let _writing = self.0.writing.lock();
        if let Some(branch) = self.branch(head) {
            return Ok(branch);
        }
        let id = short_hash(&head.root);
        let branch = open(self.owner(), id, &self.0.folder, &self.0.caches)?;
        if branch.0.folder.existing(UNFINISHED_FILE)?.is_some() {
            branch.0.folder.remove(UNFINISHED_FILE)?;
        }
        self.0.state.lock().branches.insert(id, branch.clone());
        Ok(branch)
    }

    /// Makes the branch that ends in `last`, and has `fill` store the blocks before that. The log has the branch
    /// only afterwards, since its owner takes a block that a branch lacks for lost.
    pub fn add_branch(
        &self,
        last: &SignedBlock,
        fill: impl FnOnce(&Self) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.branch(last.head()).is_some() {
            return Ok(());
        }
        let id = short_hash(&last.head().root);
        let branch = open(self.owner(), id, &self.0.folder, &self.0.caches)?;
        branch.0.folder.file(UNFINISHED_FILE)?;
        if !branch.has(last.head()) {
            branch.append(last)?;
        }
        fill(&branch)?;
        self.open_branch(last.head()).map(drop)
    }

    pub fn branch(&self, head: &Head) -> Option<Self> {
        self.0.state.lock().branches.get(&short_hash(&head.root)).cloned()
    }

    pub fn branches(&self) -> impl Iterator<Item = Self> {
        let all = |store: &Self| Vec::from_iter(store.0.state.lock().branches.values().cloned());
        std::iter::once(self).flat_map(all)
    }
}

fn open(owner: NodeId, id: u64, folder: &Folder, caches: &Arc<Caches>) -> io::Result<LogStore> {
    LogStore::open((owner, Some(id)), folder.subfolder(&format!("{id}{SUFFIX}"))?, caches.clone())
}
