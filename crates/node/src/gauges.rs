//! What a node reads to report on itself.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use inquest_net::{Mesh, Status};
use inquest_proto::Phase;
use inquest_roster::Time;
use inquest_store::Shelf;

use crate::board::Board;
use crate::faults::Faults;

pub(crate) struct Gauges {
    pub board: Arc<Board>,
    pub mesh: Mesh,
    pub faults: Arc<Faults>,
    pub shelf: Shelf,
    pub data_path: PathBuf,
}

/// What takes a node's memory, by its own rough count, and how far its replays are behind.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Footprint {
    pub state_bytes: u64,
    pub replay_bytes: u64,
    pub cached_bytes: u64,
    pub unreplayed_blocks: u64,
}

impl Gauges {
    pub fn report(&self) -> Status {
        let (own, traffic) = (self.board.status.borrow().clone(), self.mesh.traffic());
        Status {
            clock: Time::now(),
            roster_version: self.board.cluster().roster().version,
            recording: own.phase == Phase::Recording,
            events: own.events,
            holders: own.holders,
            seal_height: own.seal_height,
            horizon: own.horizon,
            faults: self.faults.proven().len() as u64,
            bytes_sent: traffic.bytes_sent.load(Relaxed),
            bytes_received: traffic.bytes_received.load(Relaxed),
        }
    }

    pub fn footprint(&self) -> Footprint {
        let replays = *self.board.replays.lock();
        Footprint {
            state_bytes: self.board.status.borrow().state_bytes as u64,
            replay_bytes: replays.bytes as u64,
            cached_bytes: self.shelf.cached_bytes(),
            unreplayed_blocks: replays.waiting_blocks,
        }
    }
}
