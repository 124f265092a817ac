//! Gathers the commitments that a log's replays rest on. They have few signers, and a batch unpacks
//! each key once.

use std::mem::take;
use std::sync::Arc;

use inquest_roster::NodeId;
use inquest_sealed::rule::{Replay, Session};
use inquest_sealed::{Cluster, Link};
use itertools::Itertools;
use parking_lot::Mutex;

/// A larger batch is hardly cheaper for each, and keeps other cores from sharing the work.
const BATCH: usize = 512;

pub(super) struct Unverified<'a> {
    node: NodeId,
    cluster: &'a Cluster,
    sessions: Mutex<Vec<Arc<Session>>>,
}

impl<'a> Unverified<'a> {
    pub fn new(node: NodeId, cluster: &'a Cluster) -> Self {
        Self { node, cluster, sessions: Mutex::default() }
    }

    pub fn add(&self, replay: &Replay) {
        let ends = replay.beliefs.iter().flat_map(|account| account.sessions.iter().flatten());
        let mut sessions = self.sessions.lock();
        sessions.extend(ends.dedup_by(|a, b| Arc::ptr_eq(a, b)).cloned());
        let full = (sessions.len() >= BATCH).then(|| take(&mut *sessions));
        drop(sessions);
        full.into_iter().for_each(|batch| self.verify(batch));
    }

    pub fn finish(&self) {
        self.verify(take(&mut *self.sessions.lock()));
    }

    fn verify(&self, sessions: Vec<Arc<Session>>) {
        let links = sessions.iter().filter_map(|session| session.link.as_ref());
        Link::check_all(links.sorted_by_key(|link| link.position), self.node, self.cluster);
    }
}
