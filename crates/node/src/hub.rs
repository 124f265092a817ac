//! All that a node's threads share. The machines and the gossip each borrow only their part of it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use inquest_check::{Certified, Cluster};
use inquest_net::{Mesh, Status};
use inquest_proto::{self as proto, Input, Phase};
use inquest_roster::{NodeId, SecretKey, Time};
use inquest_store::{Folder, Shelf};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::app::Writes;
use crate::clock::Clock;
use crate::faults::Faults;
use crate::inboxes::Inboxes;
use crate::subscription::Subscribers;
use crate::{driver, gossip, roster};

pub(crate) struct Hub {
    pub me: NodeId,
    pub key: SecretKey,
    pub clock: Clock,
    pub runtime: Handle,
    pub mesh: Mesh,
    pub folder: Folder,
    pub shelf: Shelf,
    pub inboxes: Arc<Inboxes>,
    pub writes: Writes,
    pub subscribers: Subscribers,
    pub faults: Faults,
    pub cluster: watch::Sender<Arc<Cluster>>,
    /// Held while the roster changes.
    pub adopting: parking_lot::Mutex<()>,
    pub status: watch::Sender<proto::Status>,
    pub replays: parking_lot::Mutex<proto::copies::Replays>,
    /// The highest whole seal that any machine has put out.
    pub seal: watch::Sender<Option<Certified>>,
    /// Set once: to `Ok` if the node was told to stop, otherwise to why it had to.
    pub stopped: watch::Sender<Option<Result<(), String>>>,
}

/// What takes a node's memory, by its own rough count, and how far its replays are behind.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Footprint {
    pub state_bytes: u64,
    pub replay_bytes: u64,
    pub cached_bytes: u64,
    pub unreplayed_blocks: u64,
}

impl Hub {
    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.borrow().clone()
    }

    pub fn tell(&self, input: &Input) {
        self.inboxes.tell(input);
    }

    pub fn for_driver(&self) -> driver::Handles<'_> {
        let Self {
            me,
            clock,
            mesh,
            inboxes,
            writes,
            subscribers,
            cluster,
            status,
            replays,
            seal,
            ..
        } = self;
        driver::Handles {
            me: *me,
            clock,
            mesh,
            inboxes,
            writes,
            subscribers,
            cluster,
            status,
            replays,
            seal,
        }
    }

    pub fn for_gossip(&self) -> gossip::Handles<'_> {
        let Self { me, mesh, inboxes, faults, .. } = self;
        gossip::Handles { me: *me, mesh, inbox: &inboxes.gossip, faults, rosters: self.adopter() }
    }

    pub fn adopter(&self) -> roster::Adopter<'_> {
        let Self { me, key, folder, mesh, inboxes, cluster, adopting, .. } = self;
        let stop = Box::new(|reason| self.stop(Err(reason)));
        roster::Adopter {
            me: *me,
            key: key.public(),
            folder,
            mesh,
            inboxes,
            cluster,
            adopting,
            stop,
        }
    }

    pub fn report(&self) -> Status {
        let (own, traffic) = (self.status.borrow().clone(), self.mesh.traffic());
        Status {
            clock: Time::now(),
            roster_version: self.cluster.borrow().roster().version,
            recording: own.phase == Phase::Recording,
            events: own.events,
            holders: own.holders,
            seal_height: own.seal_height,
            horizon: own.horizon,
            faults: self.faults.count() as u64,
            bytes_sent: traffic.bytes_sent.load(Relaxed),
            bytes_received: traffic.bytes_received.load(Relaxed),
        }
    }

    pub fn footprint(&self) -> Footprint {
        let replays = *self.replays.lock();
        Footprint {
            state_bytes: self.status.borrow().state_bytes as u64,
            replay_bytes: replays.bytes as u64,
            cached_bytes: self.shelf.cached_bytes(),
            unreplayed_blocks: replays.waiting_blocks,
        }
    }

    /// What keeps the node from recording as a member, if anything does.
    pub fn obstacle(&self) -> Option<String> {
        self.for_driver().obstacle()
    }

    /// Ends every thread. The first outcome stands.
    pub fn stop(&self, outcome: Result<(), String>) {
        self.stopped.send_modify(|stopped| _ = stopped.get_or_insert(outcome));
        self.inboxes.close();
        self.writes.close();
    }

    pub async fn until_stopped(&self) {
        let _ = self.stopped.subscribe().wait_for(Option::is_some).await;
    }
}
