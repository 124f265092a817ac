//! Spreads evidence to the notaries, and roster versions to everyone.
//!
//! A node that has evidence offers its list to a few notaries, often while something on it is new
//! and seldom after, and each asks for what it lacks. Notaries do the same among themselves.
//! Nothing is kept or passed on before it has been verified here.
//!
//! Nodes tell each other their roster version when they connect and when it changes, and the one
//! that is behind asks for the rest.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use inquest_check::Evidence;
use inquest_net::{Lane, Mesh};
use inquest_roster::{NodeId, decode, encode};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::faults::{FaultId, Faults};
use crate::inboxes::{GossipJob, Inboxes};
use crate::roster::Adopter;

/// A notary that these rounds miss catches up in a slow one.
const EAGER_ROUNDS: u32 = 5;
const EAGER_FANOUT: usize = 3;
const EAGER_PERIOD: Duration = Duration::from_millis(250);
const SLOW_PERIOD: Duration = Duration::from_secs(4);
const MAX_OFFERED: usize = 4_096;
/// The most pieces that go out for one offer.
const MAX_WANTED: usize = 32;
/// A peer that brings nothing new gets one part in this many of the thread's time.
const SHARE: u32 = 20;
/// A correct node sends only evidence that it has verified and was asked for. So checking a piece
/// that brings nothing new is charged at this rate, and one costly piece uses up the longest wait.
const SHARE_FOR_EVIDENCE: u32 = 1_000;
const LONGEST_WAIT: Duration = Duration::from_secs(600);
/// How far ahead of its share a peer may get before it goes unheard.
const CREDIT: Duration = Duration::from_secs(2);

pub(crate) struct Handles {
    pub me: NodeId,
    pub mesh: Mesh,
    pub inboxes: Arc<Inboxes>,
    pub faults: Arc<Faults>,
    pub rosters: Adopter,
}

#[derive(Serialize, Deserialize)]
enum Gossip {
    Offer(Vec<FaultId>),
    Want(Vec<FaultId>),
    Evidence(FaultId, Box<Evidence>),
    Version(u32),
    WantRosters,
    Rosters(String),
}

struct Gossiper<'a> {
    node: &'a Handles,
    eager_rounds: u32,
    next_round: Instant,
    /// Those who may ask for evidence, once each.
    offered: HashSet<NodeId>,
    /// When each peer will be back within its share.
    owing: HashMap<NodeId, Instant>,
}

/// Returns when the node stops.
pub(crate) fn gossip(node: &Handles) {
    let (offered, owing) = Default::default();
    let mut gossiper =
        Gossiper { node, eager_rounds: 0, next_round: Instant::now(), offered, owing };
    let inbox = &node.inboxes.gossip;
    while inbox.wait((node.faults.count() > 0).then_some(gossiper.next_round)) {
        if let Some(job) = inbox.pop() {
            gossiper.take(job);
        }
        if gossiper.next_round <= Instant::now() && node.faults.count() > 0 {
            gossiper.offer();
        }
    }
}

/// Verifies `evidence`, and saves and spreads it if it is news.
pub(crate) fn keep(node: &Handles, evidence: &Evidence) -> Result<(), String> {
    let cluster = node.rosters.cluster();
    let fault = evidence.verify(&cluster).map_err(|why| format!("not evidence: {why}"))?;
    let id = FaultId::of(&fault, evidence, &cluster);
    if node.faults.keep(id, evidence).map_err(|e| e.to_string())? {
        tracing::warn!("proven fault: {}", fault.summary);
        node.inboxes.gossip.push_own(GossipJob::Spread);
    }
    Ok(())
}

impl Gossiper<'_> {
    fn take(&mut self, job: GossipJob) {
        match job {
            GossipJob::Heard(from, bytes) => self.hear_within_share(from, &bytes),
            GossipJob::Greet(peer) => self.tell_version(peer),
            GossipJob::Announce => {
                self.node.mesh.connected_peers().into_iter().for_each(|to| self.tell_version(to));
                self.take(GossipJob::Spread);
            }
            GossipJob::Found(evidence) => {
                if let Err(reason) = keep(self.node, &evidence) {
                    tracing::error!("cannot keep what this node found: {reason}");
                }
            }
            GossipJob::Spread => {
                if self.eager_rounds == 0 {
                    self.next_round = Instant::now();
                }
                self.eager_rounds = EAGER_ROUNDS;
            }
        }
    }

    fn hear_within_share(&mut self, from: NodeId, bytes: &[u8]) {
        let (started, known) = (Instant::now(), self.node.faults.count());
        let owing = self.owing.get(&from).map_or(started, |&until| until.max(started));
        if owing > started + CREDIT {
            return;
        }
        let heard = decode(bytes).map_err(|error| error.to_string());
        let (share, most) = match &heard {
            Ok(Gossip::Evidence(id, _)) if self.node.faults.wants(id) => {
                (SHARE_FOR_EVIDENCE, LONGEST_WAIT)
            }
            _ => (SHARE, CREDIT * 2),
        };
        if let Err(reason) = heard.and_then(|gossip| self.hear(from, gossip)) {
            tracing::debug!("gossip from node {}: {reason}", from.0);
        }
        if self.node.faults.count() == known {
            self.owing.insert(from, owing + (started.elapsed() * share).min(most));
        }
    }

    fn hear(&mut self, from: NodeId, gossip: Gossip) -> Result<(), String> {
        let (node, cluster) = (self.node, self.node.rosters.cluster());
        match gossip {
            Gossip::Offer(ids) => {
                let ids = ids.into_iter().take(MAX_OFFERED);
                let lacking = ids.filter(|id| node.faults.wants(id));
                let lacking: Vec<_> = lacking.take(MAX_WANTED).collect();
                if !lacking.is_empty() {
                    self.send(from, &Gossip::Want(lacking));
                }
            }
            Gossip::Want(ids) if self.offered.remove(&from) => {
                for id in ids.into_iter().take(MAX_WANTED) {
                    if let Some((evidence, _)) = node.faults.load(&id) {
                        self.send(from, &Gossip::Evidence(id, Box::new(evidence)));
                    }
                }
            }
            Gossip::Evidence(id, evidence) if node.faults.wants(&id) => {
                keep(node, &evidence)?;
            }
            Gossip::Version(version) if version > cluster.roster().version => {
                self.send(from, &Gossip::WantRosters);
            }
            Gossip::WantRosters => {
                self.send(from, &Gossip::Rosters(cluster.rosters().to_json()));
            }
            Gossip::Rosters(text) => node.rosters.adopt(&text)?,
            Gossip::Want(_) | Gossip::Evidence(..) | Gossip::Version(_) => {}
        }
        Ok(())
    }

    fn offer(&mut self) {
        let eager = self.eager_rounds > 0;
        self.eager_rounds = self.eager_rounds.saturating_sub(1);
        let (fanout, period) = if eager { (EAGER_FANOUT, EAGER_PERIOD) } else { (1, SLOW_PERIOD) };
        self.next_round = Instant::now() + period;

        let (cluster, offer) = (self.node.rosters.cluster(), Gossip::Offer(self.node.faults.ids()));
        let notaries = cluster.rosters().duties().notaries().iter().copied();
        let others: Vec<_> = notaries.filter(|&notary| notary != self.node.me).collect();
        for &notary in others.choose_multiple(&mut rand::rng(), fanout) {
            self.offered.insert(notary);
            self.send(notary, &offer);
        }
    }

    fn tell_version(&self, peer: NodeId) {
        let version = self.node.rosters.cluster().roster().version;
        if version > 0 {
            self.send(peer, &Gossip::Version(version));
        }
    }

    fn send(&self, to: NodeId, gossip: &Gossip) {
        self.node.mesh.send(to, Lane::Gossip, encode(gossip).into());
    }
}
