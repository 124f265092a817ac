//! The lies that the fleet has already proven, so that an answer can name a liar on its trail.
//!
//! A few notaries list the liars while a question is being answered. Evidence is fetched only for
//! those whose records an answer shows, and is checked once.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Answer, Cluster, Evidence, KnownLie};
use inquest_net::{Client, Request, Response};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout};

/// So many notaries are asked, and so many replies are waited for. Under a third of them lie.
const ASKED: usize = 6;
const AWAITED: usize = 3;
/// A list is renewed in the background after the first, and not used after the second.
const FRESH: Duration = Duration::from_millis(500);
const STALE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_millis(400);
/// No correct notary keeps more evidence against one node.
const MAX_PIECES: usize = 16;

pub(super) struct Lies {
    client: Client,
    listing: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    listed: Option<Instant>,
    /// By liar: the notaries that have evidence, and how many pieces each.
    offers: HashMap<NodeId, HashMap<NodeId, u8>>,
    /// By liar: its lies, and the size of the largest offer that has been taken up.
    proven: HashMap<NodeId, (Vec<Arc<KnownLie>>, u8)>,
    /// The notaries that offered evidence and gave none.
    unhelpful: HashMap<NodeId, Instant>,
}

impl Lies {
    pub fn new(client: Client) -> Arc<Self> {
        Arc::new(Self { client, listing: Default::default(), state: Mutex::default() })
    }

    /// Call this when a question starts.
    pub fn prepare(self: &Arc<Self>, cluster: &Arc<Cluster>) {
        if !self.is_listed_within(FRESH) && self.listing.try_lock().is_ok() {
            let (lies, cluster) = (self.clone(), cluster.clone());
            tokio::spawn(async move { lies.list(&cluster, FRESH).await });
        }
    }

    /// The lies of the nodes whose records an answer shows. `found` is the answer's own evidence.
    pub async fn of(
        &self,
        cluster: &Arc<Cluster>,
        answer: &Answer,
        found: &[Evidence],
    ) -> Vec<Arc<KnownLie>> {
        let vertices = answer.vertices.iter().map(|vertex| &vertex.node);
        let names: HashSet<_> =
            vertices.chain(&answer.nodes).chain(&answer.question.node).collect();
        let known = self.among(cluster, |node| names.contains(&cluster.roster().name(node))).await;
        // The next answer must not have to wait for the notaries to pass this on.
        for evidence in found {
            if !self.state.lock().proven.contains_key(&evidence.accused()) {
                self.keep(cluster, evidence.accused(), vec![evidence.clone()], 0).await;
            }
        }
        known
    }

    /// The lies of some nodes.
    pub async fn among(
        &self,
        cluster: &Arc<Cluster>,
        is_wanted: impl Fn(NodeId) -> bool,
    ) -> Vec<Arc<KnownLie>> {
        if !self.is_listed_within(STALE) {
            self.list(cluster, STALE).await;
        }
        let offered: Vec<_> =
            self.state.lock().offers.keys().copied().filter(|&liar| is_wanted(liar)).collect();
        join_all(offered.into_iter().map(|liar| self.fetch(cluster, liar))).await;
        let state = self.state.lock();
        let wanted = state.proven.iter().filter(|(liar, _)| is_wanted(**liar));
        wanted.flat_map(|(_, (lies, _))| lies.iter().cloned()).collect()
    }

    fn is_listed_within(&self, age: Duration) -> bool {
        self.state.lock().listed.is_some_and(|at| at.elapsed() < age)
    }

    async fn list(&self, cluster: &Cluster, unless_within: Duration) {
        let _turn = self.listing.lock().await;
        if self.is_listed_within(unless_within) {
            return;
        }
        let notaries = cluster.rosters().duties().notaries().iter().copied();
        let asked = notaries.choose_multiple(&mut rand::rng(), ASKED);
        let call = async |notary| match self.client.call(notary, &Request::Liars).await {
            Ok(Response::Liars(liars)) => Some((notary, liars)),
            _ => None,
        };
        let calls: FuturesUnordered<_> = asked.into_iter().map(call).collect();
        let note = async |(notary, liars): (NodeId, Vec<(NodeId, u8)>)| {
            let mut state = self.state.lock();
            for (liar, pieces) in liars.into_iter().take(cluster.roster().nodes.len()) {
                state.offers.entry(liar).or_default().insert(notary, pieces);
            }
        };
        let replies = calls.filter_map(std::future::ready).take(AWAITED).for_each(note);
        let _in_time = timeout(PATIENCE, replies).await;
        self.state.lock().listed = Some(Instant::now());
    }

    /// Takes up the best offer of evidence against a node, if that is more than has been had.
    async fn fetch(&self, cluster: &Arc<Cluster>, liar: NodeId) {
        for _ in 0..AWAITED {
            let Some((notary, pieces)) = self.state.lock().best_offer(liar) else { return };
            let reply = timeout(PATIENCE, self.client.call(notary, &Request::LiesOf(liar))).await;
            if let Ok(Ok(Response::Faults { evidence, .. })) = reply
                && self.keep(cluster, liar, evidence, pieces).await
            {
                return;
            }
            self.state.lock().unhelpful.insert(notary, Instant::now());
        }
    }

    /// Whether any of it proves a lie of that node.
    async fn keep(
        &self,
        cluster: &Arc<Cluster>,
        liar: NodeId,
        evidence: Vec<Evidence>,
        offered: u8,
    ) -> bool {
        let cluster = cluster.clone();
        let check = move || -> Vec<_> {
            let pieces = evidence.into_iter().take(MAX_PIECES).filter(|it| it.accused() == liar);
            pieces.filter_map(|it| KnownLie::check(it, &cluster)).map(Arc::new).collect()
        };
        let lies = tokio::task::spawn_blocking(check).await.unwrap_or_default();
        let is_proven = !lies.is_empty();
        if is_proven {
            // An offer counts for no more than it held, or a liar could outbid all others.
            let taken = offered.min(lies.len() as u8);
            let mut state = self.state.lock();
            let (known, had) = state.proven.entry(liar).or_default();
            if known.len() <= lies.len() {
                (*known, *had) = (lies, taken);
            }
        }
        is_proven
    }
}

impl State {
    fn best_offer(&mut self, liar: NodeId) -> Option<(NodeId, u8)> {
        self.unhelpful.retain(|_, since| since.elapsed() < Duration::from_secs(600));
        let had = self.proven.get(&liar).map_or(0, |(_, had)| *had);
        let offers = self.offers.get_mut(&liar)?;
        offers.retain(|notary, pieces| *pieces > had && !self.unhelpful.contains_key(notary));
        let notary = *offers.iter().max_by_key(|(_, pieces)| **pieces)?.0;
        offers.remove_entry(&notary)
    }
}
