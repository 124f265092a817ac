//! Tells a node that is away from one that is working on a request.
//!
//! A node answers a ping from its network thread, however busy it is otherwise. One that does not,
//! while most of the fleet does, is away until it is heard from again. Machines fail together, so
//! the first doubt about one node pings them all, and no question waits for each in turn.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::future::join_all;
use inquest_net::{Client, Request};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout};

/// How long a ping may go unanswered before all nodes are pinged, and before its node is away.
pub(crate) const DOUBT: Duration = Duration::from_millis(100);
const AWAY: Duration = Duration::from_secs(1);
/// How soon most of the fleet must answer, for one node's silence to mean anything.
const PROMPT: Duration = Duration::from_millis(250);
const SWEEP_EVERY: Duration = Duration::from_secs(2);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// An asker with few connections opens this many more to compare with.
const SAMPLE: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Liveness(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    swept: Option<Instant>,
    /// When a sweep last found most of the fleet prompt.
    was_prompt: Option<Instant>,
}

/// Whether a call to it would probably get no reply. This is only for choosing whom to ask first.
pub(crate) fn is_down(client: &Client, node: NodeId) -> bool {
    client.lately_failed(node) || client.silence(node) > DOUBT
}

/// So many of `nodes` by lot, with those that seem down only if there are too few others.
pub(crate) fn draw(client: &Client, mut nodes: Vec<NodeId>, count: usize) -> Vec<NodeId> {
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_cached_key(|&node| is_down(client, node));
    nodes.truncate(count);
    nodes
}

/// The same when most may be down. If there is a choice, it first calls all, and draws from those that reply.
pub(crate) async fn draw_in_reach(
    client: &Client,
    nodes: Vec<NodeId>,
    count: usize,
) -> Vec<NodeId> {
    if nodes.len() <= count {
        return nodes;
    }
    let probe = async |node| {
        let reply = timeout(PROBE_PATIENCE, client.call(node, &Request::Status)).await;
        matches!(reply, Ok(Ok(_))).then_some(node)
    };
    let replied = join_all(nodes.into_iter().map(probe)).await;
    draw(client, replied.into_iter().flatten().collect(), count)
}

impl Liveness {
    pub fn is_away(&self, client: &Client, node: NodeId) -> bool {
        let (silence, state) = (client.silence(node), &mut *self.0.lock());
        // A sweep since the ping tells as much as one just before it.
        let tells = |at: Instant| at.elapsed() < silence.max(2 * SWEEP_EVERY);
        let is_away = silence >= AWAY && state.was_prompt.is_some_and(tells);
        if silence > DOUBT && !is_away && state.swept.is_none_or(|at| at.elapsed() > SWEEP_EVERY) {
            state.swept = Some(Instant::now());
            tokio::spawn(self.clone().sweep(client.clone()));
        }
        is_away
    }

    async fn sweep(self, client: Client) {
        let sample = client.rosters().latest().active().choose_multiple(&mut rand::rng(), SAMPLE);
        let nodes: HashSet<_> = client.called().into_iter().chain(sample).collect();
        nodes.iter().for_each(|&node| client.ping(node));
        sleep(PROMPT).await;
        let silent = nodes.iter().filter(|&&node| client.silence(node) >= PROMPT).count();
        if 2 * silent < nodes.len() {
            self.0.lock().was_prompt = Some(Instant::now());
        }
    }
}
