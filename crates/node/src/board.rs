//! What a node's threads publish for one another.

use std::sync::Arc;

use inquest_check::{Certified, Cluster};
use inquest_proto::copies::Replays;
use inquest_proto::{Phase, Status};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;

pub(crate) struct Board {
    pub me: NodeId,
    pub cluster: watch::Sender<Arc<Cluster>>,
    pub status: watch::Sender<Status>,
    pub replays: Mutex<Replays>,
    /// The latest whole seal that any machine has put out.
    pub seal: watch::Sender<Option<Certified>>,
}

impl Board {
    pub fn new(me: NodeId, cluster: Arc<Cluster>) -> Self {
        let (status, replays, seal) = Default::default();
        Self { me, cluster: watch::Sender::new(cluster), status, replays, seal }
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.borrow().clone()
    }

    /// What keeps the node from recording as a member, if anything does.
    pub fn obstacle(&self) -> Option<String> {
        if !self.cluster.borrow().roster().is_active(self.me) {
            return Some("the roster does not list it as active".into());
        }
        let status = self.status.borrow();
        let waiting_for = status.waiting_for.as_deref().unwrap_or("its witnesses and a seal");
        (status.phase != Phase::Recording).then(|| format!("it is waiting for {waiting_for}"))
    }
}
