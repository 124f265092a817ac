//! The pages and signed statements that an asker keeps between questions.

use std::sync::Arc;

use inquest_check::{Attestation, Task};
use inquest_log::{Page, PageId};
use inquest_roster::{Hash, NodeId, Signed, encode};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

const PAGE_BYTES: u64 = 1 << 30;
const ATTESTATION_BYTES: u64 = 128 << 20;
const EXPECTED_ITEMS: usize = 1 << 16;
/// What an attestation takes in memory for each byte of its encoding, its key included.
const PER_ENCODED_BYTE: u64 = 4;

pub(crate) struct Shared {
    pages: Cache<(NodeId, PageId), Arc<Page>, ByMemory>,
    attestations: Cache<(Hash, Task), Weighed, ByMemory>,
    seen: Cache<Hash, ()>,
}

type Weighed = (Arc<Signed<Attestation>>, u64);

#[derive(Clone)]
struct ByMemory;

impl<K> Weighter<K, Arc<Page>> for ByMemory {
    fn weight(&self, _: &K, page: &Arc<Page>) -> u64 {
        page.weight() as u64
    }
}

impl<K> Weighter<K, Weighed> for ByMemory {
    fn weight(&self, _: &K, (_, weight): &Weighed) -> u64 {
        *weight
    }
}

impl Default for Shared {
    fn default() -> Self {
        Self {
            pages: Cache::with_weighter(EXPECTED_ITEMS, PAGE_BYTES, ByMemory),
            seen: Cache::new(EXPECTED_ITEMS),
            attestations: Cache::with_weighter(EXPECTED_ITEMS, ATTESTATION_BYTES, ByMemory),
        }
    }
}

impl inquest_find::Cache for Shared {
    fn page(&self, log: NodeId, id: PageId) -> Option<Arc<Page>> {
        self.pages.get(&(log, id))
    }

    fn keep_page(&self, log: NodeId, page: Arc<Page>) {
        self.pages.insert((log, page.id()), page);
    }

    fn is_new(&self, what: Hash) -> bool {
        self.seen.get(&what).is_none().then(|| self.seen.insert(what, ())).is_some()
    }

    fn attestation(&self, root: Hash, task: &Task) -> Option<Arc<Signed<Attestation>>> {
        Some(self.attestations.get(&(root, task.clone()))?.0)
    }

    fn keep_attestation(&self, tasks: Vec<Task>, attestation: &Signed<Attestation>) {
        let (root, weight) = (attestation.body.root, encode(attestation).len() as u64);
        let kept = (Arc::new(attestation.clone()), weight * PER_ENCODED_BYTE);
        tasks.into_iter().for_each(|task| self.attestations.insert((root, task), kept.clone()));
    }
}
