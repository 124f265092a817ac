//! Getting a recent seal. Any later seal gives the same past, so the newest is always the best.

use std::sync::Arc;
use std::time::Duration;

use inquest_check::seal::Uncertified;
use inquest_check::{Certified, Cluster, Seal};
use inquest_net::{Client, Request, Response};
use inquest_roster::{NodeId, Time};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::hedge::{Race, Turn};

/// A seal that is older than this, and two seal intervals, may be a liar's pick.
const FRESH_MS: u64 = 1_000;
/// How long a seal that covers a question is used without asking for a newer one.
const REUSE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(40);
const HEAD_START: Duration = Duration::from_millis(60);
const PATIENCE: Duration = Duration::from_secs(2);
/// The most nodes that one refresh asks. Liars are under a third of the notaries.
const MAX_ASKED: usize = 16;

pub(crate) struct Seals {
    known: Mutex<Known>,
    /// Held during a refresh, so that many questions share one.
    refreshing: tokio::sync::Mutex<()>,
}

struct Known {
    cluster: Arc<Cluster>,
    seal: Option<Certified>,
    refreshed: Option<Instant>,
    /// The notary that last gave a newer seal.
    helpful: Option<NodeId>,
}

impl Seals {
    pub fn new(cluster: Cluster) -> Self {
        let known =
            Known { cluster: Arc::new(cluster), seal: None, refreshed: None, helpful: None };
        Self { known: Mutex::new(known), refreshing: tokio::sync::Mutex::default() }
    }

    /// The rosters, with any newer versions that a seal has led to.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.known.lock().cluster.clone()
    }

    /// A seal whose horizon is at or after `time` or, once `wait` has passed, the newest there is.
    pub async fn covering(&self, client: &Client, time: Time, wait: Duration) -> Option<Certified> {
        let deadline = Instant::now() + wait;
        let covers = |seal: &Certified| seal.horizon() >= time;
        if let Some(seal) = self.within(REUSE).filter(covers) {
            return Some(seal);
        }
        loop {
            let seal = self.latest(client).await;
            if seal.as_ref().is_none_or(covers) || Instant::now() >= deadline {
                return seal;
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// The newest seal that the notaries will give.
    pub async fn latest(&self, client: &Client) -> Option<Certified> {
        let _turn = self.refreshing.lock().await;
        if self.known.lock().refreshed.is_none_or(|at| at.elapsed() > POLL) {
            self.refresh(client).await;
            self.known.lock().refreshed = Some(Instant::now());
        }
        self.known.lock().seal.clone()
    }

    fn within(&self, age: Duration) -> Option<Certified> {
        let known = self.known.lock();
        known.seal.clone().filter(|_| known.refreshed.is_some_and(|at| at.elapsed() <= age))
    }

    async fn refresh(&self, client: &Client) {
        let (mut sources, after) = self.sources(client);
        let request = Request::Seal { after };
        let call = async |node| (node, client.call(node, &request).await);
        let mut race = Race::new();
        loop {
            match race.turn(!sources.is_empty()).await {
                Turn::Start => sources.pop().into_iter().for_each(|node| {
                    race.start(call(node), HEAD_START, PATIENCE);
                }),
                Turn::Reply((node, Ok(Response::Seal(seal)))) => {
                    if let Some(seal) = seal {
                        self.adopt(client, node, *seal).await;
                    }
                    if self.is_fresh() {
                        return;
                    }
                }
                Turn::Reply(_) => {}
                Turn::Over => return,
            }
        }
    }

    /// Whom to ask, the best last, and the height that is known already.
    fn sources(&self, client: &Client) -> (Vec<NodeId>, Option<u64>) {
        let known = self.known.lock();
        let mut notaries = known.cluster.rosters().duties().notaries().to_vec();
        notaries.shuffle(&mut rand::rng());
        notaries.sort_by_key(|&node| (client.lately_failed(node), Some(node) != known.helpful));
        notaries.truncate(MAX_ASKED);
        notaries.reverse();
        (notaries, known.seal.as_ref().map(Certified::height))
    }

    async fn adopt(&self, client: &Client, from: NodeId, seal: Seal) {
        let mut certified = seal.clone().certify(self.cluster().rosters());
        if let Err(Uncertified::UnknownVersion(_)) = certified
            && let Ok(Ok(_)) = tokio::time::timeout(PATIENCE, client.refresh_rosters(from)).await
            && let Ok(cluster) = Cluster::new(client.rosters())
        {
            certified = seal.certify(cluster.rosters());
            self.known.lock().cluster = Arc::new(cluster);
        }
        let mut known = self.known.lock();
        if let Ok(seal) = certified
            && let Seal { header, certificate, .. } = seal.seal()
            && certificate.has_correct_signer(header, known.cluster.rosters())
            && known.seal.as_ref().is_none_or(|old| old.height() < seal.height())
        {
            (known.seal, known.helpful) = (Some(seal), Some(from));
        }
    }

    fn is_fresh(&self) -> bool {
        let known = self.known.lock();
        let fresh_ms = FRESH_MS + 2 * known.cluster.roster().timing.seal_ms;
        known.seal.as_ref().is_some_and(|seal| Time::now().ms_since(seal.time()) <= fresh_ms)
    }
}
