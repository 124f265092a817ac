//! What a node's threads share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use inquest_check::{Certified, Cluster};
use inquest_net::{Call, Handler, Lane, Mesh, Status};
use inquest_proto::{self as proto, Input, Now, Phase, Role};
use inquest_roster::{NodeId, SecretKey, Time};
use inquest_store::{Folder, Shelf};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::app::Writes;
use crate::driver::{self, Job};
use crate::faults::Faults;
use crate::gossip::Chore;
use crate::queue::FairQueue;
use crate::subscription::Subscribers;

/// The sender of such a batch may soon be waiting for its acknowledgement.
const LARGE_BATCH_BYTES: usize = 32 << 10;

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
pub struct Burden {
    pub state_bytes: u64,
    pub replay_bytes: u64,
    pub cached_bytes: u64,
    pub unreplayed_blocks: u64,
}

/// Each thread's queue.
#[derive(Default)]
pub(crate) struct Inboxes {
    machines: [FairQueue<Job>; Role::ALL.len()],
    /// Links' messages for the owner, which takes them in rounds while it is busy.
    pub links: FairQueue<Job>,
    /// Whether the owner will wake soon by itself.
    pub dozing: AtomicBool,
    pub calls: FairQueue<Call>,
    /// The calls that said that they can wait.
    pub patient_calls: FairQueue<Call>,
    pub gossip: FairQueue<Chore>,
}

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: Duration,
    wall_at_start: Time,
}

impl Hub {
    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.borrow().clone()
    }

    /// Hands `input` to each machine that takes it.
    pub fn tell(&self, input: &Input) {
        for &role in input.roles() {
            self.inboxes.machine(role).push_own(Job::Input(input.clone()));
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

    pub fn burden(&self) -> Burden {
        let replays = *self.replays.lock();
        Burden {
            state_bytes: self.status.borrow().state_bytes as u64,
            replay_bytes: replays.bytes as u64,
            cached_bytes: self.shelf.cached_bytes(),
            unreplayed_blocks: replays.waiting_blocks,
        }
    }

    /// What keeps the node from recording as a member, if anything does.
    pub fn obstacle(&self) -> Option<String> {
        if !self.cluster().roster().is_active(self.me) {
            return Some("the roster does not list it as active".into());
        }
        let status = self.status.borrow();
        let waiting_for = status.waiting_for.as_deref().unwrap_or("its witnesses and a seal");
        (status.phase != Phase::Recording).then(|| format!("it is waiting for {waiting_for}"))
    }

    /// Ends every thread. The first outcome stands.
    pub fn stop(&self, outcome: Result<(), String>) {
        self.stopped.send_modify(|stopped| _ = stopped.get_or_insert(outcome));
        self.inboxes.machines.iter().for_each(FairQueue::close);
        self.inboxes.calls.close();
        self.inboxes.patient_calls.close();
        self.inboxes.gossip.close();
        self.writes.close();
    }

    pub async fn until_stopped(&self) {
        let _ = self.stopped.subscribe().wait_for(Option::is_some).await;
    }
}

impl Inboxes {
    pub fn machine(&self, role: Role) -> &FairQueue<Job> {
        &self.machines[role as usize]
    }

    /// Has the owner look at its links and writes: at once, or else in its next round.
    pub fn nudge(&self, urgent: bool) {
        if urgent {
            self.dozing.store(false, SeqCst);
        }
        if !self.dozing.load(SeqCst) {
            self.machine(Role::Owner).rouse();
        }
    }
}

impl Handler for Inboxes {
    fn message(&self, from: NodeId, lane: Lane, message: Bytes) -> bool {
        // A peer's blocks and its link batches count as two senders, so that neither crowds out
        // the other.
        let (sender, length) = (u64::from(from.0) << 8 | lane as u64, message.len());
        if lane == Lane::Gossip {
            return self.gossip.push(sender, length, Chore::Heard(from, message)).is_ok();
        }
        if lane == Lane::Quick {
            let fitted = self.links.push(sender, length, Job::Message { from, framed: message });
            self.nudge(length >= LARGE_BATCH_BYTES);
            return fitted.is_ok();
        }
        driver::addressees(&message).fold(true, |fitted, role| {
            let job = Job::Message { from, framed: message.clone() };
            self.machine(role).push(sender, length, job).is_ok() && fitted
        })
    }

    fn connected(&self, peer: NodeId) {
        let _ = self.gossip.push(peer.0.into(), 0, Chore::Greet(peer));
    }

    fn call(&self, call: Call) {
        if let Err(call) = self.calls.push(call.connection, call.request.len(), call) {
            call.responder.send(&inquest_net::Response::Refused(inquest_net::Refusal::Busy));
        }
    }
}

impl Clock {
    pub fn new() -> Self {
        Self { wall_at_start: Time::now(), started: uptime() }
    }

    pub fn now(&self) -> Now {
        let elapsed_ms = (uptime() - self.started).as_millis() as u64;
        Now { steady: self.wall_at_start.plus_ms(elapsed_ms), wall: Time::now() }
    }

    /// When the steady clock shows `time`, unless that is never.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        let due =
            self.started.checked_add(Duration::from_millis(time.ms_since(self.wall_at_start)))?;
        let left = due.saturating_sub(uptime());
        Instant::now().checked_add(left)
    }
}

/// Unlike an [`Instant`], this goes on while the machine is suspended, so waking is no clock step.
fn uptime() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    Duration::try_from(time).unwrap_or_default()
}
