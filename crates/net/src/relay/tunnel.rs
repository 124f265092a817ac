//! The client's end.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use foldhash::HashMap;
use inquest_check::{Evidence, Question};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{SetOnce, oneshot};
use tokio::task::AbortHandle;

use super::{CONTROL, Down, Outcome, Up, converse, message, split};
use crate::calls::lane_for;
use crate::client::Arrival;
use crate::outbox::Outbox;
use crate::wire::{Lane, Wire};
use crate::{CallError, Refusal};

/// The connection ends once nothing has come over it at so many looks in a row. That is sooner than an
/// asker gives a node up, so a frozen gateway does not make gaps. A pause of this process is only one look.
const SILENT_LOOKS: u32 = 8;
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A connection to a gateway's relay. Cheap to clone, and it ends with the last clone.
#[derive(Clone)]
pub struct Tunnel(Arc<Running>);

/// A question that the gateway has been told of. Dropping it tells the gateway its `outcome`.
pub struct Announced {
    pub outcome: Outcome,
    shared: Arc<Shared>,
    number: u32,
}

struct Running {
    shared: Arc<Shared>,
    task: AbortHandle,
}

#[derive(Default)]
struct Shared {
    outbox: Outbox,
    state: Mutex<State>,
    closed: SetOnce<()>,
}

#[derive(Default)]
struct State {
    last_number: u32,
    /// An echo has no node.
    waiting: HashMap<u32, (Option<NodeId>, oneshot::Sender<Option<Arrival>>)>,
    /// When each node was pinged, if nothing has come from it since.
    pinged: HashMap<NodeId, Instant>,
    /// The gateway's advice, and since when it has found each node silent.
    avoided: HashMap<NodeId, Option<Instant>>,
}

/// Cancels a call when its caller does.
struct Waiting<'a> {
    shared: &'a Shared,
    number: u32,
    /// That of the call, which the news of its end must not overtake.
    lane: Lane,
}

/// Fails every call when it is dropped, even by a runtime that shuts down.
struct Closing(Arc<Shared>);

impl Tunnel {
    pub fn open(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let shared = Arc::<Shared>::default();
        let task = tokio::spawn(Closing(shared.clone()).run(stream)).abort_handle();
        Self(Arc::new(Running { shared, task }))
    }

    pub fn is_closed(&self) -> bool {
        self.0.shared.closed.initialized()
    }

    /// Returns once the connection has failed.
    pub async fn closed(&self) {
        self.0.shared.closed.wait().await;
    }

    /// Returns once the gateway has taken all that it was told. False if the connection has failed.
    pub async fn echo(&self) -> bool {
        let shared = &self.0.shared;
        let (waiting, reply) = shared.await_reply(None, CONTROL);
        shared.tell(&Up::Echo(waiting.number));
        reply.await.is_ok()
    }

    pub fn announce(&self, question: &Question) -> Announced {
        let shared = self.0.shared.clone();
        let number = shared.state.lock().next_number();
        shared.tell(&Up::Began(number, question.clone().into()));
        Announced { outcome: Outcome::Abandoned, shared, number }
    }

    /// Hands evidence to the gateway, which publishes it if it holds.
    pub fn report(&self, evidence: Evidence) {
        self.0.shared.tell(&Up::Found(evidence.into()));
    }

    pub(crate) async fn call(
        &self,
        node: NodeId,
        request: Bytes,
        can_wait: bool,
    ) -> Result<Arrival, CallError> {
        let shared = &self.0.shared;
        let (waiting, reply) = shared.await_reply(Some(node), lane_for(request.len(), can_wait));
        let message = message(&Up::Call { number: waiting.number, node }, &request);
        drop(request);
        if !shared.outbox.push(waiting.lane, message.into()) && !self.is_closed() {
            return Err(CallError::Refused(Refusal::Busy));
        }
        let unreachable = || CallError::Unreachable("not through the gateway".into());
        reply.await.ok().flatten().ok_or_else(unreachable)
    }

    pub(crate) fn ping(&self, node: NodeId) {
        let shared = &self.0.shared;
        shared.state.lock().pinged.entry(node).or_insert_with(|| {
            shared.tell(&Up::Ping(node));
            Instant::now()
        });
    }

    pub(crate) fn silent_since(&self, node: NodeId) -> Option<Instant> {
        let State { pinged, avoided, .. } = &*self.0.shared.state.lock();
        pinged.get(&node).into_iter().chain(avoided.get(&node).into_iter().flatten()).min().copied()
    }

    pub(crate) fn avoids(&self, node: NodeId) -> bool {
        self.0.shared.state.lock().avoided.contains_key(&node)
    }
}

impl Shared {
    /// The receiver fails at once if the connection has.
    fn await_reply(
        &self,
        node: Option<NodeId>,
        lane: Lane,
    ) -> (Waiting<'_>, oneshot::Receiver<Option<Arrival>>) {
        let ((sender, reply), state) = (oneshot::channel(), &mut *self.state.lock());
        let number = state.next_number();
        if !self.closed.initialized() {
            state.waiting.insert(number, (node, sender));
        }
        (Waiting { shared: self, number, lane }, reply)
    }

    fn tell(&self, news: &Up) {
        self.outbox.push(CONTROL, message(news, &[]).into());
    }

    fn take(&self, message: &Bytes) -> io::Result<()> {
        let (header, rest) = split(message)?;
        let mut state = self.state.lock();
        let (number, reply) = match header {
            Down::Reply(number) => (number, Some((rest, Instant::now()))),
            Down::Unreachable(number) => (number, None),
            Down::Alive(node) => {
                state.note_heard(node);
                return Ok(());
            }
            Down::Avoid(nodes) => {
                let now = Instant::now();
                let since = |silence: Duration| now.checked_sub(silence).filter(|&it| it < now);
                state.avoided = nodes.into_iter().map(|(node, it)| (node, since(it))).collect();
                return Ok(());
            }
        };
        let Some((node, caller)) = state.waiting.remove(&number) else { return Ok(()) };
        match node {
            Some(node) if reply.is_some() => state.note_heard(node),
            Some(node) => _ = state.avoided.entry(node).or_default(),
            None => {}
        }
        drop(state);
        let _may_have_left = caller.send(reply);
        Ok(())
    }
}

impl State {
    fn next_number(&mut self) -> u32 {
        self.last_number = self.last_number.wrapping_add(1);
        self.last_number
    }

    fn note_heard(&mut self, node: NodeId) {
        self.pinged.remove(&node);
        self.avoided.entry(node).and_modify(|since| *since = None);
    }
}

impl Closing {
    async fn run(self, stream: impl AsyncRead + AsyncWrite) {
        let (wire, shared) = (Wire::default(), &self.0);
        let stall = async {
            let (mut silent_looks, mut received) = (0, 0);
            while silent_looks < SILENT_LOOKS {
                tokio::time::sleep(LOOK_EVERY).await;
                let before =
                    std::mem::replace(&mut received, wire.traffic.bytes_received.load(Relaxed));
                silent_looks = if received == before { silent_looks + 1 } else { 0 };
            }
        };
        tokio::select! {
            biased;
            _failed = converse(&wire, stream, &shared.outbox, |_, message| shared.take(&message)) => {}
            () = stall => {}
        }
    }
}

impl Drop for Closing {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        let _first = self.0.closed.set(());
        state.waiting.clear();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Self { shared, number, lane } = *self;
        if shared.state.lock().waiting.remove(&number).is_some() {
            let cancel = Bytes::from(message(&Up::Cancel(number), &[]));
            shared.outbox.push_counted_elsewhere(lane, cancel.chain(Bytes::new()));
        }
    }
}

impl Drop for Announced {
    fn drop(&mut self) {
        self.shared.tell(&Up::Ended(self.number, self.outcome));
    }
}
