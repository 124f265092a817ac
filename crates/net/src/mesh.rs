//! A node's connections: to other nodes, and from operators.
//!
//! A connection to a node is made when there is something to send, serves both directions, and is
//! closed when idle. If both ends dial at once, each writes on the one that it got first.
//! Delivery is at most once: a full queue or a failed connection loses messages.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use inquest_roster::{Member, NodeId, Operator, PublicKey, Rosters, SecretKey};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::calls::{Call, Caller};
use crate::cuts;
use crate::directory::{Directory, Former, Party};
use crate::handshakes::Handshakes;
use crate::offers::{self, Arriving};
use crate::outbox::Outbox;
use crate::tls::{Accepted, Acceptor, Dialer, Stream, explain, is_other_key, reset};
use crate::wire::{Lane, MAX_MESSAGE_BYTES, Traffic, Wire};

const MAX_DIALS: usize = 256;
/// Connections that have not yet proved a key. The oldest gives way, so silent ones block nobody.
const MAX_STRANGERS: usize = 2_048;
const MAX_OPERATOR_CONNECTIONS: usize = 4_096;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// The longest wait before a node dials again.
pub const LONGEST_BACKOFF: Duration = Duration::from_secs(2);
/// How many notaries call addresses that the cluster has given up.
const CALLERS: usize = 4;
/// Messages for an unreachable node are dropped at this age; their senders repeat what matters.
const STALE: Duration = Duration::from_secs(1);
/// A connection closes after this long with nothing but gossip on it.
const IDLE: Duration = Duration::from_secs(12);
/// It is kept for longer after a link's message, and between notaries, which all need each other at once
/// when a leader fails.
const LONG_IDLE: Duration = Duration::from_secs(120);

/// Takes what arrives. Its methods run on the network thread, so they must not block.
pub trait Handler: Send + Sync + 'static {
    /// Returns whether there was room for the message.
    fn message(&self, from: NodeId, lane: Lane, message: Bytes) -> bool;
    /// The same from a node that is no longer active.
    fn message_of_former(&self, from: NodeId, former: Former, lane: Lane, message: Bytes) -> bool;
    fn connected(&self, peer: NodeId);
    fn call(&self, call: Call);
    /// From anybody at all: if it is correct, an encoded version number and the amendments after it.
    fn offered(&self, offer: Bytes);
}

/// Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Mesh(Arc<Shared>);

struct Shared {
    key: PublicKey,
    runtime: Handle,
    handler: Arc<dyn Handler>,
    directory: watch::Sender<Arc<Directory>>,
    dialer: Dialer,
    acceptor: Acceptor,
    dials: Semaphore,
    operators: Semaphore,
    arriving: Arriving,
    last_operator: AtomicU64,
    wire: Wire,
    peers: Mutex<HashMap<NodeId, Arc<Peer>>>,
}

#[derive(Default)]
struct Peer {
    outbox: Outbox,
    /// Held by the connection that drains the outbox.
    writing: tokio::sync::Mutex<()>,
    /// Changes with each connection from this peer, which ends the one before.
    accepted: watch::Sender<()>,
    /// Changes when a [cut](cuts) has ended, which ends all connections.
    mended: watch::Sender<()>,
    state: Mutex<PeerState>,
}

#[derive(Default)]
struct PeerState {
    connections: usize,
    dialing: bool,
    /// Whether to dial even with nothing to send, since the peer has something.
    is_awaited: bool,
    backoff: Duration,
    /// When the last message went either way, gossip apart, and the last of a link.
    used: Option<Instant>,
    linked: Option<Instant>,
}

impl Peer {
    fn note_use(&self, lane: Lane) {
        if lane != Lane::Gossip {
            let (state, now) = (&mut *self.state.lock(), Some(Instant::now()));
            (state.used, state.linked) =
                (now, if lane == Lane::Quick { now } else { state.linked });
        }
    }
}

impl Mesh {
    /// Call within the runtime that is to run the connections. `sealed` is the version whose
    /// notaries sign the next seal, as far as is known.
    pub fn new(
        key: SecretKey,
        rosters: Rosters,
        sealed: u32,
        handler: Arc<dyn Handler>,
    ) -> io::Result<Self> {
        let dialer = Dialer::new(key.clone(), rosters.cluster());
        let directory = watch::Sender::new(Arc::new(Directory::new(rosters, sealed)));
        Ok(Self(Arc::new(Shared {
            key: key.public(),
            runtime: Handle::current(),
            handler,
            dialer,
            acceptor: Acceptor::new(key, directory.subscribe())?,
            directory,
            dials: Semaphore::new(MAX_DIALS),
            operators: Semaphore::new(MAX_OPERATOR_CONNECTIONS),
            arriving: Arriving::default(),
            last_operator: AtomicU64::new(0),
            wire: Wire::default(),
            peers: Mutex::default(),
        })))
    }

    /// Takes connections for as long as it is polled.
    pub async fn listen(self, listener: TcpListener) {
        let mut strangers = VecDeque::<oneshot::Sender<()>>::new();
        let mut handshakes = Handshakes::new(Instant::now());
        loop {
            let socket = match listener.accept().await {
                Ok((socket, from)) if handshakes.admit(from.ip(), Instant::now()) => socket,
                Ok(_) => continue,
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(LONGEST_BACKOFF / 10).await;
                    continue;
                }
            };
            if strangers.len() == MAX_STRANGERS {
                strangers.retain(|place| !place.is_closed());
            }
            if strangers.len() == MAX_STRANGERS {
                strangers.pop_front();
            }
            let (mesh, (place, displaced)) = (self.clone(), oneshot::channel());
            strangers.push_back(place);
            tokio::spawn(async move {
                let listed = tokio::select! {
                    listed = Box::pin(mesh.meet(socket)) => listed,
                    _ = displaced => return,
                };
                match listed {
                    Ok(Some((key, stream))) => mesh.welcome(key, stream).await,
                    Ok(None) => {}
                    Err(error) => tracing::debug!("turned a connection away: {error}"),
                }
            });
        }
    }

    /// Keeps offering the roster to the [stranded](Rosters::stranded), for as long as it is polled
    /// and `me` is among the first notaries.
    pub async fn call_stranded(self, me: NodeId) {
        let mut directory = self.0.directory.subscribe();
        loop {
            let rosters = directory.borrow_and_update().rosters.clone();
            let stranded = tokio::task::spawn_blocking(move || {
                let calls = rosters.duties().notaries().iter().take(CALLERS).any(|&it| it == me);
                if calls { rosters.stranded() } else { Vec::new() }
            });
            let mut calls = JoinSet::new();
            for (member, rosters) in stranded.await.unwrap_or_default() {
                let mesh = self.clone();
                calls.spawn(async move {
                    loop {
                        let _ = mesh.offer_rosters(&member, &rosters).await;
                        sleep(LONGEST_BACKOFF.mul_f64(rand::random_range(0.5..1.0))).await;
                    }
                });
            }
            let _ = directory.changed().await;
        }
    }

    /// Queues `message`, and connects if need be. Never blocks.
    pub fn send(&self, to: NodeId, lane: Lane, message: Bytes) {
        if message.len() > lane.limit_between_nodes() {
            return tracing::error!("a message of {} bytes is too long to send", message.len());
        }
        let peer = self.peer(to);
        peer.note_use(lane);
        if !peer.outbox.push(lane, message) {
            self.traffic().dropped.fetch_add(1, Relaxed);
        }
        self.dial_if_needed(to, &peer);
    }

    /// Like [`Mesh::send`] for each, but wakes the network thread once.
    pub fn send_all(&self, messages: Vec<(NodeId, Lane, Bytes)>) {
        let mesh = self.clone();
        self.0.runtime.spawn(async move {
            messages.into_iter().for_each(|(to, lane, message)| mesh.send(to, lane, message));
        });
    }

    /// Connections whose keys the new roster no longer admits are closed.
    pub fn set_rosters(&self, rosters: Rosters, sealed: u32) {
        self.0.directory.send_replace(Arc::new(Directory::new(rosters, sealed)));
    }

    pub fn connected_peers(&self) -> Vec<NodeId> {
        let peers = self.0.peers.lock();
        let connected = peers.iter().filter(|(_, peer)| peer.state.lock().connections > 0);
        connected.map(|(&node, _)| node).collect()
    }

    pub fn traffic(&self) -> &Traffic {
        &self.0.wire.traffic
    }

    fn peer(&self, node: NodeId) -> Arc<Peer> {
        self.0.peers.lock().entry(node).or_default().clone()
    }

    fn dial_if_needed(&self, node: NodeId, peer: &Arc<Peer>) {
        let mut state = peer.state.lock();
        if state.connections == 0 && !state.dialing && (state.is_awaited || !peer.outbox.is_empty())
        {
            (state.dialing, state.is_awaited) = (true, false);
            let wait = state.backoff.mul_f64(rand::random_range(0.5..1.0));
            drop(state);
            self.0.runtime.spawn(self.clone().dial(node, peer.clone(), wait));
        }
    }

    async fn dial(self, node: NodeId, peer: Arc<Peer>, wait: Duration) {
        if !wait.is_zero() {
            sleep(wait).await;
        }
        let directory = self.0.directory.borrow().clone();
        let member = directory.rosters.latest().member(node);
        let member = member.filter(|_| directory.former(node).is_none_or(|it| it.is_outgoing));
        let permit = self.0.dials.acquire().await;
        if peer.state.lock().connections == 0 {
            {
                // Reset by a connection that lasts, so that a peer which hangs up at once backs off.
                let backoff = &mut peer.state.lock().backoff;
                *backoff = (*backoff * 2).clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
            }
            if let Some(member) = member {
                let dialed = Box::pin(self.0.dialer.dial(member)).await;
                drop(permit);
                match dialed {
                    Ok(stream) => {
                        if !self.carry(node, member.key, &peer, stream, None).await {
                            let _ = self.offer_rosters(member, &directory.rosters).await;
                        }
                    }
                    Err(error) => {
                        tracing::debug!("{}: {}", member.name, explain(&error));
                        if is_other_key(&error) {
                            self.tell_former_key(node, member, &directory.rosters).await;
                        }
                    }
                }
            }
            peer.outbox.drop_older_than(STALE);
        }
        peer.state.lock().dialing = false;
        self.dial_if_needed(node, &peer);
    }

    /// The key that a new connection proves, unless it only brings roster versions.
    async fn meet(&self, socket: TcpStream) -> io::Result<Option<(PublicKey, Stream)>> {
        let Shared { acceptor, directory, handler, arriving, .. } = &*self.0;
        match acceptor.accept(socket).await? {
            Accepted::Listed(key, stream) => Ok(Some((key, stream))),
            Accepted::Offer(stream) => {
                let offered = |offer| handler.offered(offer);
                offers::take(stream, directory.subscribe(), arriving, offered).await?;
                Ok(None)
            }
        }
    }

    /// To a node that has hung up without a word, as one does whose roster lacks this node's key.
    async fn offer_rosters(&self, member: &Member, rosters: &Rosters) -> io::Result<()> {
        if rosters.latest().version == 0 {
            return Ok(());
        }
        offers::give(Box::pin(self.0.dialer.dial_to_offer(member)).await?, rosters).await
    }

    /// To a node that may have come back with a key that it had once. It is offered only the versions
    /// up to the one that replaced that key, which stops it.
    async fn tell_former_key(&self, node: NodeId, member: &Member, rosters: &Rosters) {
        let key_in = |version| Some(rosters.version(version)?.member(node)?.key);
        for version in (1..=rosters.latest().version).rev() {
            if let Some(key) = key_in(version - 1).filter(|&key| Some(key) != key_in(version))
                && let Some(rosters) = rosters.up_to(version)
            {
                let offered = self.offer_rosters(&Member { key, ..member.clone() }, &rosters).await;
                if !offered.is_err_and(|error| is_other_key(&error)) {
                    return;
                }
            }
        }
    }

    async fn welcome(&self, key: PublicKey, stream: Stream) {
        let party = self.0.directory.borrow().party(&key).cloned();
        match party {
            Some(Party::Node(node)) => {
                let peer = self.peer(node);
                peer.accepted.send_replace(());
                self.carry(node, key, &peer, stream, Some(peer.accepted.subscribe())).await;
                self.dial_if_needed(node, &peer);
            }
            Some(Party::Operator(operator)) => self.take_calls(operator, stream).await,
            None => {}
        }
    }

    /// Carries messages both ways until the connection ends. False if the peer may have refused this node.
    async fn carry(
        &self,
        node: NodeId,
        key: PublicKey,
        peer: &Peer,
        stream: Stream,
        mut accepted: Option<watch::Receiver<()>>,
    ) -> bool {
        let Shared { wire, handler, directory, .. } = &*self.0;
        peer.state.lock().connections += 1;
        wire.traffic.connections.fetch_add(1, Relaxed);
        handler.connected(node);

        let (mut reader, mut writer) = tokio::io::split(stream);
        let (opened, heard, mut mended) = (Instant::now(), Notify::new(), peer.mended.subscribe());
        let (mut has_spoken, mut was_cut) = (false, false);
        let read = wire.read(&mut reader, Lane::limit_between_nodes, |lane, message| {
            has_spoken = true;
            if lane == Lane::Quick {
                heard.notify_one();
            }
            peer.note_use(lane);
            let former = directory.borrow().former(node);
            Ok(match former {
                Some(former) => handler.message_of_former(node, former, lane, message),
                None => handler.message(node, lane, message),
            })
        });
        let write = async {
            let _turn = peer.writing.lock().await;
            wire.write(&mut writer, &peer.outbox).await
        };
        let idle = async {
            loop {
                let end = self.idle_at(node, peer, opened);
                if end <= Instant::now() && peer.outbox.is_empty() {
                    return;
                }
                sleep_until(end.max(Instant::now() + STALE)).await;
            }
        };
        tokio::select! {
            biased;
            // First, since a busy peer spends the task's whole budget, and then no later branch runs.
            () = self.revoked(key, Party::Node(node)) => {}
            Err(error) = write => tracing::debug!("node {}: {}", node.0, explain(&error)),
            Err(error) = read => tracing::debug!("node {}: {}", node.0, explain(&error)),
            Some(_) = async { Some(accepted.as_mut()?.changed().await) } => {}
            () = idle => {}
            _ = mended.changed() => was_cut = true,
            () = cuts::mended(&heard, || self.hold_ms(), || self.clone().probe(node)) => {
                peer.mended.send_replace(());
                was_cut = true;
            }
        }
        if was_cut {
            reset(reader.unsplit(writer));
        }

        wire.traffic.connections.fetch_sub(1, Relaxed);
        let mut state = peer.state.lock();
        state.connections -= 1;
        state.is_awaited |= was_cut;
        if opened.elapsed() > LONGEST_BACKOFF {
            state.backoff = Duration::ZERO;
        }
        has_spoken || was_cut
    }

    /// Returns only if the node's machine takes a connection, or refuses it.
    async fn probe(self, node: NodeId) {
        let directory = self.0.directory.borrow().clone();
        if let Some(member) = directory.rosters.latest().member(node) {
            let error = self.0.dialer.reach(member).await.err();
            if error.is_none_or(|it| it.kind() == io::ErrorKind::ConnectionRefused) {
                return;
            }
        }
        std::future::pending().await
    }

    fn hold_ms(&self) -> u64 {
        self.0.directory.borrow().rosters.latest().timing.hold_ms
    }

    /// When a connection to `node` will have been idle for long enough, if nothing more passes.
    fn idle_at(&self, node: NodeId, peer: &Peer, opened: Instant) -> Instant {
        let directory = self.0.directory.borrow().clone();
        let is_notary = |node| directory.rosters.duties().is_notary(node);
        let are_notaries = is_notary(node)
            && matches!(directory.party(&self.0.key), Some(&Party::Node(me)) if is_notary(me));
        let state = peer.state.lock();
        let used = state.used.map_or(opened, |used| used.max(opened));
        let end = used + if are_notaries { LONG_IDLE } else { IDLE };
        state.linked.map_or(end, |linked| end.max(linked + LONG_IDLE))
    }

    async fn take_calls(&self, operator: Arc<Operator>, stream: Stream) {
        let Shared { wire, handler, operators, last_operator, .. } = &*self.0;
        let Ok(_permit) = operators.try_acquire() else { return };
        let connection = last_operator.fetch_add(1, Relaxed);
        let caller = Arc::new(Caller::new(operator.clone(), self.0.directory.subscribe()));
        let (reader, writer) = tokio::io::split(stream);
        let read = wire.read(
            reader,
            |_| MAX_MESSAGE_BYTES,
            |_, message| {
                if let Some((request, responder)) = caller.take(message)? {
                    handler.call(Call {
                        operator: operator.clone(),
                        connection,
                        request,
                        responder,
                    });
                }
                Ok(true)
            },
        );
        tokio::select! {
            biased;
            () = self.revoked(operator.key, Party::Operator(operator.clone())) => {}
            _ = wire.write(writer, &caller.outbox) => {}
            _ = read => {}
        }
        caller.hang_up();
    }

    /// Returns once the roster no longer gives `key` to `party`.
    async fn revoked(&self, key: PublicKey, party: Party) {
        let mut directory = self.0.directory.subscribe();
        let _ = directory.wait_for(|directory| directory.party(&key) != Some(&party)).await;
    }
}
