//! The parts of a proof that come while its walk goes on, so that both ends check at once.
//!
//! They only save time. The whole proof has their pages, and so gives the same answer without them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use inquest_log::Parcel;
use inquest_lookups::{Finished, Task};
use inquest_proof::Verifier;
use inquest_roster::{NodeId, decode, encode};
use inquest_sealed::meter::MAX_WORK;
use inquest_sealed::{Certified, Cluster, Meter, Question};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::proof::Unpacked;
use super::{Proof, Rejected};

/// Further pages of one log, and tasks that they allow.
#[derive(Serialize, Deserialize)]
pub struct LogPart {
    node: NodeId,
    /// A [`Parcel`], which stays encoded until it is needed.
    pages: Bytes,
    tasks: Vec<Task>,
}

/// Those that have come for one question. They may come in any order, and on any thread.
pub struct Parts {
    verifier: Verifier,
    logs: Mutex<BTreeMap<NodeId, Early>>,
}

/// What came early of one log.
#[derive(Clone, Default)]
pub(super) struct Early {
    parcels: Vec<Bytes>,
    pub findings: Vec<Arc<Finished>>,
}

impl LogPart {
    pub fn new(node: NodeId, pages: &Parcel, tasks: Vec<Task>) -> Self {
        Self { node, pages: encode(pages).into(), tasks }
    }
}

impl Parts {
    /// `cluster` and `seal` are from [`Proof::certify`].
    pub fn new(
        cluster: Arc<Cluster>,
        seal: Certified,
        question: Question,
    ) -> Result<Self, Rejected> {
        let mut verifier = Verifier::new(cluster, seal, question)?;
        verifier.meter = Meter::for_proof(MAX_WORK);
        Ok(Self { verifier, logs: Mutex::default() })
    }

    /// Keeps the pages, and runs the tasks for which it has enough.
    pub fn add(&self, parts: Vec<LogPart>) {
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for LogPart { node, pages, tasks } in parts {
            if self.verifier.seal().row(node).is_some() {
                self.logs.lock().entry(node).or_default().parcels.push(pages);
                due.entry(node).or_default().extend(tasks);
            }
        }
        due.retain(|_, tasks| !tasks.is_empty());
        due.into_iter().for_each(|(node, tasks)| self.run(node, tasks));
    }

    fn run(&self, node: NodeId, tasks: Vec<Task>) {
        let Some(mut log) = self.verifier.open(node).filter(|it| it.is_open()) else { return };
        let parcels = self.logs.lock().entry(node).or_default().parcels.clone();
        let pages = Unpacked::of(decoded(&parcels), &log.meter);
        (log.collected, log.follows) = (Some(Vec::new()), false);
        self.verifier.assign(&mut log, tasks);
        log.run(&pages, &|| None);
        let findings = log.collected.take().into_iter().flatten().map(Arc::new);
        self.logs.lock().entry(node).or_default().findings.extend(findings);
    }
}

impl Early {
    pub fn parcels(&self) -> impl Iterator<Item = Parcel> {
        decoded(&self.parcels)
    }

    pub fn bytes(&self) -> usize {
        self.parcels.iter().map(Bytes::len).sum()
    }
}

impl std::fmt::Debug for Early {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Early")
    }
}

impl Proof {
    /// Makes the rest of a proof whole.
    pub fn put_back_parts(&mut self, parts: &Parts) {
        let all = std::mem::take(&mut *parts.logs.lock()).into_iter();
        let listed = all.filter(|(node, _)| self.logs.contains_key(node));
        self.early = listed.map(|(node, early)| (node, Arc::new(early))).collect();
    }
}

fn decoded(parcels: &[Bytes]) -> impl Iterator<Item = Parcel> {
    parcels.iter().filter_map(|bytes| decode(bytes).ok())
}
