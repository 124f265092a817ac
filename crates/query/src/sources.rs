//! What an asker has learned of the nodes that it reads from: who is asked first, and how long each
//! is waited for. All of its questions share it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use inquest_log::Head;
use inquest_net::{CallError, Client};
use inquest_roster::{NodeId, Signed};
use parking_lot::{Mutex, MutexGuard};
use quick_cache::sync::Cache;
use tokio::time::{Instant, timeout, timeout_at};

use crate::fetch::Window;
use crate::latency::{Latency, very_late};
use crate::liveness::{DOUBT, Liveness};
use crate::read::{Served, bare_request, read};

/// How long a source that is up has to reply, and how long if it has let that time run out before.
const PATIENCE: Duration = Duration::from_secs(6);
const SHORT_PATIENCE: Duration = Duration::from_millis(100);
/// How long it has for a request that takes no work.
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// How long a node that ignored a request may still reply to it, and so be forgiven.
const AFTERTHOUGHT: Duration = Duration::from_secs(30);
/// A node whose ping takes longer than this, and than a reply should, does not count as working.
const PING_WAIT: Duration = Duration::from_millis(20);
/// How long a node that is not known to hold a log is believed when it says that it has no copy.
const REFUSAL_LASTS: Duration = Duration::from_secs(5);
const REFUSALS_KEPT: usize = 1 << 13;

pub(crate) type Reply = (NodeId, Result<Served, CallError>);

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Sources {
    client: Client,
    liveness: Liveness,
    window: Window,
    /// A node that keeps large questions waiting may be prompt with small ones.
    latency: Arc<[Mutex<Latency>; 2]>,
    /// By log and source.
    refusals: Arc<Cache<(NodeId, NodeId), Instant>>,
}

/// A call that has not been answered.
pub(crate) struct Call<'a> {
    sources: &'a Sources,
    is_large: bool,
    pub source: NodeId,
    pub started: Instant,
    pub tasks: usize,
    /// How long a correct node is likely to take.
    pub due: Duration,
    is_pinged: bool,
    is_counted: bool,
}

impl Sources {
    pub fn new(client: Client) -> Self {
        let refusals = Arc::new(Cache::new(REFUSALS_KEPT));
        let (liveness, window, latency) = Default::default();
        Self { client, liveness, window, latency, refusals }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    pub fn latency(&self, is_large: bool) -> MutexGuard<'_, Latency> {
        self.latency[usize::from(is_large)].lock()
    }

    /// Call this when a request is sent.
    pub fn call(&self, source: NodeId, tasks: usize, is_large: bool) -> Call<'_> {
        let (started, due) = (Instant::now(), self.latency(is_large).call(source, tasks));
        let (is_pinged, is_counted) = (false, false);
        Call { sources: self, is_large, source, started, tasks, due, is_pinged, is_counted }
    }

    /// Whether any other holder of a log is a better bet.
    pub fn comes_last(&self, node: NodeId, is_large: bool) -> bool {
        self.client.lately_failed(node)
            || self.liveness.is_away(&self.client, node)
            || self.any(is_large, |latency| latency.is_backed_off(node))
    }

    /// Whether another source should be asked at the same time.
    pub fn is_suspect(&self, node: NodeId, is_large: bool) -> bool {
        let is_out =
            |it: &Latency| it.ignoring.contains(&node) || it.head_start(node, DOUBT).is_zero();
        self.client.silence(node) > DOUBT || self.any(is_large, is_out)
    }

    pub fn note_refusal(&self, log: NodeId, source: NodeId) {
        self.refusals.insert((log, source), Instant::now());
    }

    /// Leaves out those that have just refused to serve the log.
    pub fn drop_empty_handed(&self, log: NodeId, sources: &mut Vec<NodeId>) {
        let refused = |source| self.refusals.get(&(log, source));
        sources.retain(|&source| refused(source).is_none_or(|at| at.elapsed() > REFUSAL_LASTS));
    }

    /// Sends each node a request that takes no work, about any log. One that ignores that while most
    /// reply is not busy with something long, so no question has to wait it out.
    pub fn probe(&self, mut nodes: Vec<NodeId>, head: &Signed<Head>) {
        let probe = |&node: &NodeId| {
            read(self.client.clone(), node, bare_request(head, Vec::new()), Vec::new())
        };
        let mut replies: FuturesUnordered<_> = nodes.iter().map(probe).collect();
        let (sources, started) = (self.clone(), Instant::now());
        let (deadline, due) = (started + PROBE_PATIENCE, self.latency(false).due(0));
        tokio::spawn(async move {
            let mut answered = 0;
            while let Ok(Some((node, reply))) = timeout_at(deadline, replies.next()).await {
                nodes.retain(|&other| other != node);
                if reply.is_ok() {
                    answered += 1;
                    let mut latency = sources.latency(false);
                    latency.ignoring.remove(&node);
                    latency.note_reply(node, started.elapsed(), due);
                }
            }
            nodes.iter().for_each(|&node| sources.client.ping(node));
            if answered > nodes.len() && !sources.latency(false).is_crowded() {
                sources.note_ignored(nodes, replies, false);
            }
        });
    }

    /// Lets a call that is no longer needed run on for a moment, to learn whether its node is slow or
    /// was only busy.
    pub fn hear_out(&self, call: &Call, reply: impl Future<Output = Reply> + Send + 'static) {
        let (sources, &Call { source, is_large, started, due, .. }) = (self.clone(), call);
        tokio::spawn(async move {
            if let Ok((_, Ok(_))) = timeout_at(started + very_late(due), reply).await {
                sources.forgive(source);
            }
            sources.latency(is_large).note_reply(source, started.elapsed(), due);
        });
    }

    /// No question waits long for these nodes again, until one of them replies after all.
    pub fn note_ignored(
        &self,
        mut nodes: Vec<NodeId>,
        mut replies: impl Stream<Item = Reply> + Unpin + Send + 'static,
        is_large: bool,
    ) {
        nodes.retain(|&node| !self.liveness.is_away(&self.client, node));
        if nodes.is_empty() {
            return;
        }
        self.latency(is_large).ignoring.extend(nodes);
        let sources = self.clone();
        tokio::spawn(timeout(AFTERTHOUGHT, async move {
            while let Some((node, _)) = replies.next().await {
                sources.forgive(node);
            }
        }));
    }

    pub fn forgive(&self, node: NodeId) {
        self.latency.iter().for_each(|latency| _ = latency.lock().ignoring.remove(&node));
    }

    /// What holds for small questions holds for large ones too.
    fn any(&self, is_large: bool, holds: impl Fn(&Latency) -> bool) -> bool {
        self.latency[..=usize::from(is_large)].iter().any(|latency| holds(&latency.lock()))
    }
}

impl Call<'_> {
    pub fn overdue(&self) -> Duration {
        self.started.elapsed().saturating_sub(self.due)
    }

    /// How long it is waited for before another source is asked too.
    pub fn head_start(&self) -> Duration {
        match self.sources.is_suspect(self.source, self.is_large) {
            true => Duration::ZERO,
            false => self.sources.latency(self.is_large).head_start(self.source, self.due),
        }
    }

    pub fn is_late_and_up(&self) -> bool {
        self.is_counted
    }

    pub fn has_answered_ping(&self) -> bool {
        self.is_pinged && self.sources.client.silence(self.source).is_zero()
    }

    /// Pings the source once it is late, and counts it towards a crowd once it proves to be up.
    pub fn watch(&mut self) {
        if self.overdue().is_zero() {
            return;
        }
        let client = &self.sources.client;
        if !std::mem::replace(&mut self.is_pinged, true) {
            client.ping(self.source);
        }
        // An overloaded asker reads the answer to a ping late too, so it counts until it is doubted.
        self.count(client.silence(self.source) <= PING_WAIT.max(self.due));
    }

    /// Whether the reply is still worth waiting for. In a crowd, that of any node that is up is.
    pub fn is_awaited(&self, is_crowded: bool) -> bool {
        let Self { sources, source, .. } = *self;
        if sources.liveness.is_away(&sources.client, source) {
            self.overdue().is_zero()
        } else if sources.any(self.is_large, |latency| latency.ignoring.contains(&source)) {
            self.overdue() < SHORT_PATIENCE
        } else {
            self.overdue() < PATIENCE || (is_crowded && self.is_counted)
        }
    }

    fn count(&mut self, is_late: bool) {
        if std::mem::replace(&mut self.is_counted, is_late) != is_late {
            let mut latency = self.sources.latency(self.is_large);
            if is_late { latency.begin_late(self.source) } else { latency.end_late(self.source) }
        }
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.count(false);
    }
}
