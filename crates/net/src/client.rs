//! An operator's calls to nodes.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use inquest_roster::{Member, NodeId, Rosters, SecretKey};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use crate::calls::{PING, bare, lane_for, split_number};
use crate::outbox::Outbox;
use crate::tls::{Dialer, explain};
use crate::wire::{Lane, MAX_MESSAGE_BYTES, Wire};
use crate::{Refusal, Request, Response, Tunnel};

/// For this long after a failure, calls fail without another attempt to connect.
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How often [`Client::lately_failed`] looks whether a node is back.
const PROBE_AFTER: Duration = Duration::from_secs(1);

/// Calls nodes over one warm connection each, or through a gateway. Cheap to clone; clones share the
/// connections.
#[derive(Clone)]
pub struct Client {
    /// Each line ends when this is dropped, or no longer lists its node as it did.
    rosters: Arc<watch::Sender<Rosters>>,
    way: Way,
}

#[derive(Clone)]
enum Way {
    Direct(Arc<Pool>),
    Relayed(Tunnel),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ClientOptions {
    /// Added to every round trip, handshakes included, to measure a wide network on one machine.
    pub round_trip: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("unreachable: {0}")]
    Unreachable(String),
    #[error("sent a reply that cannot be read")]
    Garbled,
    #[error(transparent)]
    Refused(Refusal),
}

/// A reply that has arrived.
pub struct Exchange {
    /// Moved both ways.
    pub bytes: usize,
    /// When its last byte was read, which may be long before its caller had time for it.
    pub arrived: Instant,
    reply: Bytes,
}

/// A reply, and when it came.
pub(crate) type Arrival = (Bytes, Instant);

struct Pool {
    rosters: watch::Receiver<Rosters>,
    lines: RwLock<HashMap<NodeId, Arc<Line>>>,
    transport: Arc<Transport>,
}

struct Transport {
    dialer: Dialer,
    wire: Wire,
    options: ClientOptions,
}

/// One connection, from the first attempt until it fails.
#[derive(Default)]
struct Line {
    outbox: Outbox,
    state: Mutex<LineState>,
}

#[derive(Default)]
struct LineState {
    last_number: u32,
    waiting: HashMap<u32, oneshot::Sender<Arrival>>,
    /// Messages sent and not answered.
    owed: u64,
    /// When it was pinged, if nothing has come from the node since, on this line or an earlier one.
    pinged: Option<Instant>,
    listeners: Vec<oneshot::Sender<()>>,
    /// Whether the line before this one failed, and this one is not yet up.
    doubtful: bool,
    failed: Option<(Instant, CallError)>,
}

/// Cancels a call when its caller does.
struct Waiting<'a>(&'a Line, u32);

impl Client {
    pub fn new(rosters: Rosters, key: SecretKey) -> Self {
        Self::with_options(rosters, key, ClientOptions::default())
    }

    pub fn with_options(rosters: Rosters, key: SecretKey, options: ClientOptions) -> Self {
        let dialer = Dialer::new(key, rosters.cluster());
        let transport = Arc::new(Transport { dialer, wire: Wire::default(), options });
        let (sender, rosters) = watch::channel(rosters);
        let pool = Pool { rosters, lines: RwLock::default(), transport };
        Self { rosters: sender.into(), way: Way::Direct(pool.into()) }
    }

    /// One that needs no key, and can only read. Its replies may be the gateway's inventions.
    pub fn relayed(rosters: Rosters, tunnel: Tunnel) -> Self {
        Self { rosters: watch::Sender::new(rosters).into(), way: Way::Relayed(tunnel) }
    }

    /// Fails at once for a node that is down, but waits for a slow one as long as the caller does.
    /// Dropping the future cancels the call.
    pub async fn call(&self, node: NodeId, request: &Request) -> Result<Response, CallError> {
        self.exchange(node, request).await?.open()
    }

    /// Like [`Client::call`], leaving it to the caller where a long reply is decoded.
    pub async fn exchange(&self, node: NodeId, request: &Request) -> Result<Exchange, CallError> {
        let request_bytes = Bytes::from(inquest_roster::encode(request));
        let sent = request_bytes.len();
        let (reply, arrived) = self.pass_on(node, request_bytes, request.can_wait()).await?;
        Ok(Exchange { bytes: sent + reply.len(), arrived, reply })
    }

    /// The same for a request that is encoded already.
    pub(crate) async fn pass_on(
        &self,
        node: NodeId,
        request: Bytes,
        can_wait: bool,
    ) -> Result<Arrival, CallError> {
        if size_of::<u32>() + request.len() > MAX_MESSAGE_BYTES {
            let reason = "the request is over the length limit; send less at a time";
            return Err(CallError::Refused(Refusal::Invalid(reason.into())));
        }
        match &self.way {
            Way::Direct(pool) => {
                let reply = pool.line(node, RETRY_AFTER).call(request, can_wait).await;
                pool.transport.travel(1).await;
                reply.map(|(reply, at)| (reply, at + pool.transport.options.round_trip))
            }
            Way::Relayed(tunnel) => tunnel.call(node, request, can_wait).await,
        }
    }

    /// Starts connecting, so that a later call does not wait for the handshake.
    pub fn warm(&self, node: NodeId) {
        if let Way::Direct(pool) = &self.way {
            pool.line(node, RETRY_AFTER);
        }
    }

    /// Asks for a sign of life, unless one is owed already.
    pub fn ping(&self, node: NodeId) {
        match &self.way {
            Way::Direct(pool) => pool.line(node, RETRY_AFTER).ping(None),
            Way::Relayed(tunnel) => tunnel.ping(node),
        }
    }

    /// Pings, and returns once something has come from `node`. A relay is not relayed itself, so only
    /// a direct client ever returns.
    pub(crate) async fn sign_of_life(&self, node: NodeId) {
        let Way::Direct(pool) = &self.way else { return std::future::pending().await };
        loop {
            let (listener, heard) = oneshot::channel();
            pool.line(node, RETRY_AFTER).ping(Some(listener));
            if heard.await.is_ok() {
                return;
            }
            sleep(PROBE_AFTER).await;
        }
    }

    /// How long a ping has gone without anything coming from `node`.
    pub fn silence(&self, node: NodeId) -> Duration {
        let pinged = match &self.way {
            Way::Direct(pool) => pool.lines.read().get(&node).and_then(|it| it.state.lock().pinged),
            Way::Relayed(tunnel) => tunnel.silent_since(node),
        };
        pinged.map(|at| at.elapsed()).unwrap_or_default()
    }

    /// The nodes that it has ever tried to connect to. Through a gateway there are none, since that watches them all.
    pub fn called(&self) -> Vec<NodeId> {
        match &self.way {
            Way::Direct(pool) => pool.lines.read().keys().copied().collect(),
            Way::Relayed(_) => Vec::new(),
        }
    }

    /// Whether the last connection to `node`, or attempt at one, failed. If so it tries again in
    /// the background, so a caller that avoids the node still learns when it is back.
    /// Through a gateway, it also holds for a node that the gateway would ask last.
    pub fn lately_failed(&self, node: NodeId) -> bool {
        let pool = match &self.way {
            Way::Direct(pool) => pool,
            Way::Relayed(tunnel) => return tunnel.avoids(node),
        };
        let failed = pool.lines.read().get(&node).is_some_and(|line| {
            let state = line.state.lock();
            state.doubtful || state.failed.is_some()
        });
        if failed && Handle::try_current().is_ok() {
            pool.line(node, PROBE_AFTER);
        }
        failed
    }

    pub fn rosters(&self) -> Rosters {
        self.rosters.borrow().clone()
    }

    /// Whether the roster lists `node`.
    pub(crate) fn knows(&self, node: NodeId) -> bool {
        self.rosters.borrow().latest().member(node).is_some()
    }

    /// Takes `rosters` if it is a longer form of the chain that this client has.
    pub fn adopt(&self, rosters: &Rosters) -> bool {
        let before = self.rosters();
        let longer = self.rosters.send_if_modified(|own| {
            let longer = rosters.supersedes(own);
            if longer {
                *own = rosters.clone();
            }
            longer
        });
        // The next call to a node that has changed must not meet the failure of the last.
        let (before, after) = (before.latest(), rosters.latest());
        if let Way::Direct(pool) = &self.way {
            let stays = |node| !longer || !has_moved(before.member(node), after.member(node));
            pool.lines.write().retain(|&node, _| stays(node));
        }
        longer
    }

    /// Asks `node` for roster versions that this client lacks, and adopts them if the root signed
    /// them. Returns the longer chain, if there is one.
    pub async fn refresh_rosters(&self, node: NodeId) -> Result<Option<Rosters>, CallError> {
        let known = self.rosters.borrow().latest().version;
        // Adopting a page may end the line, so all are fetched first.
        let mut chain = self.rosters();
        loop {
            match self.versions_after(node, &chain).await {
                Ok(longer) if longer.supersedes(&chain) => chain = longer,
                Err(error) if chain.latest().version == known => return Err(error),
                _ => break,
            }
        }
        self.adopt(&chain);
        Ok(Some(self.rosters()).filter(|own| own.latest().version > known))
    }

    /// `chain`, with as many later versions as `node` gives in one reply.
    async fn versions_after(&self, node: NodeId, chain: &Rosters) -> Result<Rosters, CallError> {
        let known = chain.latest().version;
        match self.call(node, &Request::Amendments { known }).await? {
            Response::Amendments(amendments) => chain.amended_after(known, &amendments).ok(),
            _ => None,
        }
        .ok_or(CallError::Garbled)
    }
}

impl Pool {
    /// The line to `node`; a new one if there is none, or the last failed `patience` ago.
    fn line(&self, node: NodeId, patience: Duration) -> Arc<Line> {
        let usable = |line: &&Arc<Line>| {
            line.state.lock().failed.as_ref().is_none_or(|(at, _)| at.elapsed() < patience)
        };
        if let Some(line) = self.lines.read().get(&node).filter(usable) {
            return line.clone();
        }
        let mut lines = self.lines.write();
        if let Some(line) = lines.get(&node).filter(usable) {
            return line.clone();
        }
        let line = Arc::new(Line::default());
        if let Some(failed) = lines.insert(node, line.clone()) {
            let mut state = line.state.lock();
            (state.doubtful, state.pinged) = (true, failed.state.lock().pinged);
            if state.pinged.is_some() {
                line.send_bare(&mut state, PING);
            }
        }
        drop(lines);
        let (rosters, transport) = (self.rosters.clone(), self.transport.clone());
        tokio::spawn(Running(line.clone()).run(node, rosters, transport));
        line
    }
}

/// Whether a node's key or address differs between two versions.
fn has_moved(before: Option<&Member>, after: Option<&Member>) -> bool {
    before.map(|old| (old.key, &old.address)) != after.map(|new| (new.key, &new.address))
}

impl Exchange {
    /// Without decoding a reply that may be long.
    pub fn is(&self, refusal: Refusal) -> bool {
        self.reply == inquest_roster::encode(&Response::Refused(refusal))
    }

    pub fn open(&self) -> Result<Response, CallError> {
        match inquest_roster::decode(&self.reply).map_err(|_| CallError::Garbled)? {
            Response::Refused(refusal) => Err(CallError::Refused(refusal)),
            response => Ok(response),
        }
    }
}

impl Transport {
    async fn travel(&self, round_trips: u32) {
        if !self.options.round_trip.is_zero() {
            sleep(self.options.round_trip * round_trips).await;
        }
    }
}

/// Fails its line when dropped, even by a runtime that shuts down.
struct Running(Arc<Line>);

impl Running {
    async fn run(
        self,
        node: NodeId,
        mut rosters: watch::Receiver<Rosters>,
        transport: Arc<Transport>,
    ) {
        let Some(member) = rosters.borrow().latest().member(node).cloned() else {
            return self.0.fail("not in the roster".into());
        };
        let moved = |rosters: &Rosters| has_moved(Some(&member), rosters.latest().member(node));
        tokio::select! {
            biased;
            error = self.0.connect(&member, &transport) => self.0.fail(explain(&error)),
            _ = rosters.wait_for(moved) => self.0.fail("its key or address has changed".into()),
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.fail("connection lost".into());
    }
}

impl Line {
    async fn call(&self, request: Bytes, can_wait: bool) -> Result<Arrival, CallError> {
        let (sender, reply) = oneshot::channel();
        let waiting = {
            let mut state = self.state.lock();
            if let Some((_, error)) = &state.failed {
                return Err(error.clone());
            }
            let number = state.last_number.wrapping_add(1).max(PING + 1);
            state.last_number = number;
            state.owed += 1;
            state.waiting.insert(number, sender);
            Waiting(self, number)
        };
        let message = [&waiting.1.to_le_bytes(), &request[..]].concat();
        drop(request);
        if !self.outbox.push(lane_for(message.len(), can_wait), message.into()) {
            return Err(CallError::Refused(Refusal::Busy));
        }
        reply.await.map_err(|_| {
            self.state.lock().failed.as_ref().map_or(CallError::Garbled, |(_, error)| error.clone())
        })
    }

    /// `listener` is told of the next message, or dropped if the line fails first.
    fn ping(&self, listener: Option<oneshot::Sender<()>>) {
        let state = &mut *self.state.lock();
        if state.failed.is_none() {
            state.listeners.retain(|it| !it.is_closed());
            state.listeners.extend(listener);
        }
        if state.pinged.is_none() {
            state.pinged = Some(Instant::now());
            self.send_bare(state, PING);
        }
    }

    async fn connect(&self, member: &Member, transport: &Transport) -> io::Error {
        transport.travel(2).await;
        let (reader, writer) = match Box::pin(transport.dialer.dial(member)).await {
            Ok(stream) => tokio::io::split(stream),
            Err(error) => return error,
        };
        self.state.lock().doubtful = false;
        let read =
            transport.wire.read(reader, |_| MAX_MESSAGE_BYTES, |_, message| self.deliver(message));
        let write = async {
            // If the node has refused our key, the reader is about to learn that.
            let failed = transport.wire.write(writer, &self.outbox).await;
            sleep(Duration::from_millis(10)).await;
            failed
        };
        let Err(error) = tokio::select! {
            biased;
            failed = write => failed,
            failed = read => failed,
        };
        error
    }

    fn deliver(&self, message: Bytes) -> io::Result<bool> {
        let (number, reply) = split_number(message)?;
        let mut state = self.state.lock();
        let unasked = || io::Error::other("sent replies that nobody asked for");
        state.owed = state.owed.checked_sub(1).ok_or_else(unasked)?;
        state.pinged = None;
        state.listeners.drain(..).for_each(|listener| _ = listener.send(()));
        let caller = state.waiting.remove(&number);
        drop(state);
        if let Some(caller) = caller {
            let _ = caller.send((reply, Instant::now()));
        }
        Ok(true)
    }

    fn send_bare(&self, state: &mut LineState, number: u32) {
        state.owed += 1;
        self.outbox.push(Lane::Quick, bare(number));
    }

    fn fail(&self, reason: String) {
        let mut state = self.state.lock();
        state.failed.get_or_insert((Instant::now(), CallError::Unreachable(reason)));
        state.waiting.clear();
        state.listeners.clear();
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        if state.waiting.remove(&self.1).is_some() {
            self.0.send_bare(&mut state, self.1);
        }
    }
}
