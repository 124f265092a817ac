//! The evidence that a node keeps: a file for each piece, and an index of them in memory.

use std::io;

use inquest_check::{Cluster, Evidence, Fault, FaultKind};
use inquest_roster::{Hash, NodeId, PublicKey, decode, encode};
use inquest_store::Folder;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const INDEX: &str = "index";
/// How many pieces of each kind are kept against one node while it has one key. A liar can make
/// evidence against itself without end.
const MAX_PIECES: usize = 3;

/// Names a fault, whichever witness found it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FaultId {
    node: NodeId,
    kind: FaultKind,
    digest: [u8; 8],
}

pub(crate) struct Faults {
    folder: Folder,
    /// In the order of keeping, each with the key that the accused had then.
    index: Mutex<Vec<(FaultId, Option<PublicKey>)>>,
    /// Held while the files change, so that readers of the index never wait for the disk.
    saving: Mutex<()>,
}

impl FaultId {
    pub fn of(fault: &Fault) -> Self {
        let hash = Hash::of_value("fault", &(fault.offence, &fault.disproves));
        let digest = *hash.0.first_chunk().expect("a hash has 32 bytes");
        Self { node: fault.node, kind: fault.kind, digest }
    }

    fn file_name(&self) -> String {
        format!("{}-{}-{:016x}", self.node.0, self.kind as u8, u64::from_be_bytes(self.digest))
    }
}

impl Faults {
    pub fn open(folder: Folder) -> io::Result<Self> {
        let index = folder.load(INDEX)?.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Ok(Self { folder, index: Mutex::new(index), saving: Mutex::default() })
    }

    pub fn count(&self) -> usize {
        self.index.lock().len()
    }

    pub fn ids(&self) -> Vec<FaultId> {
        self.index.lock().iter().map(|&(id, _)| id).collect()
    }

    /// How many nodes have a fault of this kind under the key that they have now.
    pub fn nodes_with(&self, kind: FaultKind, cluster: &Cluster) -> usize {
        let index = self.index.lock();
        let current = index.iter().filter(|(id, key)| {
            id.kind == kind
                && *key == key_of(id.node, cluster)
                && cluster.roster().is_active(id.node)
        });
        current.map(|(id, _)| id.node).collect::<foldhash::HashSet<_>>().len()
    }

    pub fn wants(&self, id: &FaultId, cluster: &Cluster) -> bool {
        let (index, key) = (self.index.lock(), key_of(id.node, cluster));
        let alike =
            || index.iter().filter(|(kept, _)| (kept.node, kept.kind) == (id.node, id.kind));
        alike().all(|(kept, _)| kept != id)
            && alike().filter(|(_, then)| *then == key).count() < MAX_PIECES
    }

    /// Saves evidence that proves the fault `id`, if that is wanted. Returns whether it was.
    pub fn keep(&self, id: FaultId, evidence: &Evidence, cluster: &Cluster) -> io::Result<bool> {
        let _saving = self.saving.lock();
        if !self.wants(&id, cluster) {
            return Ok(false);
        }
        self.folder.save(&id.file_name(), &encode(evidence))?;
        let mut index = self.index.lock().clone();
        index.push((id, key_of(id.node, cluster)));
        self.folder.save(INDEX, &encode(&index))?;
        *self.index.lock() = index;
        Ok(true)
    }

    /// A piece whose file is damaged is forgotten, so that gossip brings it again.
    pub fn load(&self, id: &FaultId) -> Option<(Evidence, usize)> {
        let bytes = self.folder.load(&id.file_name()).ok()?;
        let loaded = bytes.and_then(|bytes| Some((decode(&bytes).ok()?, bytes.len())));
        if loaded.is_none() {
            self.index.lock().retain(|(kept, _)| kept != id);
        }
        loaded
    }

    /// The pieces after the first `skip`, until they fill `bytes`; and how many there are in all.
    pub fn list(&self, skip: u64, mut bytes: usize) -> (Vec<Evidence>, u64) {
        let mut pieces = Vec::new();
        for id in self.ids().iter().skip(usize::try_from(skip).unwrap_or(usize::MAX)) {
            let Some((evidence, length)) = self.load(id) else { continue };
            pieces.push(evidence);
            let Some(left) = bytes.checked_sub(length) else { break };
            bytes = left;
        }
        (pieces, self.count() as u64)
    }
}

fn key_of(node: NodeId, cluster: &Cluster) -> Option<PublicKey> {
    cluster.roster().member(node).map(|member| member.key)
}
