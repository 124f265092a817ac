//! Spreads evidence to the notaries, and roster versions to everyone.
//!
//! A node that has evidence offers its list to a few notaries, often while something on it is new
//! and seldom after, and each asks for what it lacks. Notaries do the same among themselves.
//! Losses are also offered as soon as a notary connects, which may have missed them, and again once it
//! has the roster version that it needs to verify them.
//! Nothing is kept or passed on before it has been verified here.
//!
//! Nodes tell each other their roster version when they connect, when it changes and now and then,
//! and the one that is behind asks for the rest.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use inquest_check::{Evidence, FaultKind};
use inquest_net::{Lane, Mesh};
use inquest_roster::{Amendment, Never, NodeId, decode, encode};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::bounded;
use crate::faults::{FaultId, Faults};
use crate::inboxes::{GossipJob, Inboxes, STRANGERS};
use crate::roster::Adopter;

/// A notary that these rounds miss catches up in a slow one.
const EAGER_ROUNDS: u32 = 5;
const EAGER_FANOUT: usize = 3;
const EAGER_PERIOD: Duration = Duration::from_millis(250);
const SLOW_PERIOD: Duration = Duration::from_secs(4);
/// How often a peer is told the roster version, and a roster that could not be saved is tried again.
const REVIEW_PERIOD: Duration = Duration::from_secs(3);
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
    pub shelf: inquest_store::Shelf,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Gossip {
    Offer(Vec<FaultId>),
    Want(Vec<FaultId>),
    Evidence(FaultId, Box<Evidence>),
    Reserved3(Never),
    Reserved4(Never),
    Reserved5(Never),
    Latest(u32),
    WantAfter(u32),
    Amendments(u32, Vec<Amendment>),
    /// The sender's notary does not vote. Releases up to 0.5.0 drop this.
    Abstains,
}

struct Gossiper<'a> {
    node: &'a Handles,
    eager_rounds: u32,
    next_round: Instant,
    /// Those who may ask for evidence, and how many times.
    offered: HashMap<NodeId, usize>,
    /// When each peer will be back within its share.
    owing: HashMap<NodeId, Instant>,
}

/// Returns when the node stops.
pub(crate) fn gossip(node: &Handles) {
    let ((offered, owing), now) = (Default::default(), Instant::now());
    let mut gossiper = Gossiper { node, eager_rounds: 0, next_round: now, offered, owing };
    let (inbox, mut next_review) = (&node.inboxes.gossip, now + REVIEW_PERIOD);
    while inbox.wait(Some(match node.faults.count() {
        0 => next_review,
        _ => next_review.min(gossiper.next_round),
    })) {
        if next_review <= Instant::now() {
            next_review = Instant::now() + REVIEW_PERIOD;
            if let Some(file) = node.shelf.logs().iter().find_map(|log| log.deleted_file()) {
                let why =
                    format!("{} was deleted while the node ran; start it again", file.display());
                return node.rosters.stopper.stop(Err(why));
            }
            gossiper.review_roster();
            gossiper.tell_of_abstention();
            node.rosters.board.notes.save_if_due();
            if node.faults.retry() {
                gossiper.take(GossipJob::Spread);
            }
        }
        if let Some(job) = inbox.pop() {
            gossiper.take(job);
        }
        if gossiper.next_round <= Instant::now() && node.faults.count() > 0 {
            gossiper.offer();
        }
    }
    node.rosters.board.notes.save();
}

/// Verifies `evidence`, and saves and spreads it if it is news.
pub(crate) fn keep(node: &Handles, evidence: &Evidence) -> Result<(), String> {
    let cluster = node.rosters.cluster();
    let fault = evidence.kept().map_or_else(|| evidence.verify(&cluster), |it| it.check(&cluster));
    let fault = fault.map_err(|why| format!("not evidence: {why}"))?;
    let id = FaultId::of(&fault, evidence, &cluster);
    if node.faults.keep(id, evidence).map_err(|e| e.to_string())? {
        if evidence.kept().is_none() {
            let proven = if fault.kind == FaultKind::Lied { "fault" } else { "loss of data" };
            tracing::warn!("proven {proven}: {}", fault.summary);
        }
        node.inboxes.gossip.push_own(GossipJob::Spread);
    }
    Ok(())
}

impl Gossiper<'_> {
    fn take(&mut self, job: GossipJob) {
        match job {
            GossipJob::Heard(from, bytes) => self.hear_within_share(from, || decode(&bytes).ok()),
            // Strangers cannot be told apart, so junk would use up a share of time for all of them.
            // An offer costs time in proportion to its length, and takes one turn in the queue.
            GossipJob::Offered(bytes) => {
                if let Some((known, versions)) = bounded::decode(&bytes) {
                    let _ = self.hear(STRANGERS, Gossip::Amendments(known, versions));
                }
            }
            GossipJob::Greet(peer) => {
                self.offer_losses_to(peer);
                self.tell_version(peer);
            }
            GossipJob::Announce => {
                self.node.mesh.connected_peers().into_iter().for_each(|to| self.tell_version(to));
                self.take(GossipJob::Spread);
            }
            GossipJob::HandedOver => drop(self.node.rosters.settle()),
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

    fn hear_within_share(&mut self, from: NodeId, read: impl FnOnce() -> Option<Gossip>) {
        let node = self.node;
        let knowledge = || (node.faults.count(), node.rosters.known().latest().version);
        let (known, started) = (knowledge(), Instant::now());
        let owing = self.owing.get(&from).map_or(started, |&until| until.max(started));
        if owing > started + CREDIT {
            return;
        }
        let heard = read().ok_or_else(|| "unreadable".to_owned());
        let (share, most) = match &heard {
            Ok(Gossip::Evidence(id, _)) if self.node.faults.wants(id) => {
                (SHARE_FOR_EVIDENCE, LONGEST_WAIT)
            }
            _ => (SHARE, CREDIT * 2),
        };
        if let Err(reason) = heard.and_then(|gossip| self.hear(from, gossip)) {
            tracing::debug!("gossip from node {}: {reason}", from.0);
        }
        if knowledge() == known {
            self.owing.insert(from, owing + (started.elapsed() * share).min(most));
        }
    }

    fn hear(&mut self, from: NodeId, gossip: Gossip) -> Result<(), String> {
        let (node, rosters) = (self.node, self.node.rosters.known());
        let own = rosters.latest().version;
        match gossip {
            Gossip::Offer(ids) => {
                let ids = ids.into_iter().take(MAX_OFFERED);
                let lacking = ids.filter(|id| node.faults.wants(id));
                let lacking: Vec<_> = lacking.take(MAX_WANTED).collect();
                if !lacking.is_empty() {
                    self.send(from, &Gossip::Want(lacking));
                }
            }
            Gossip::Want(ids) if self.offered.get(&from).is_some_and(|&times| times > 0) => {
                self.offered.entry(from).and_modify(|times| *times -= 1);
                for id in ids.into_iter().take(MAX_WANTED) {
                    if let Some((evidence, _)) = node.faults.load(&id) {
                        self.send(from, &Gossip::Evidence(id, Box::new(evidence)));
                    }
                }
            }
            Gossip::Evidence(id, evidence) if node.faults.wants(&id) => {
                keep(node, &evidence)?;
            }
            Gossip::Latest(version) => {
                if version <= own {
                    node.rosters.board.waking.lock().note_compared();
                }
                match version.cmp(&own) {
                    Ordering::Greater => self.send(from, &Gossip::WantAfter(own)),
                    Ordering::Less => self.tell_version(from),
                    Ordering::Equal => self.offer_losses_to(from),
                }
            }
            Gossip::WantAfter(known) if known < own => {
                self.send(from, &Gossip::Amendments(known, rosters.page_after(known)));
            }
            Gossip::Amendments(known, amendments) => {
                node.rosters.amend(known, &amendments)?;
                let reached = node.rosters.known().latest().version;
                if reached > own && from != STRANGERS {
                    self.send(from, &Gossip::WantAfter(reached));
                }
            }
            Gossip::Abstains => {
                node.rosters.board.voters.lock().note_abstention(from, Instant::now());
            }
            Gossip::Want(_) | Gossip::Evidence(..) | Gossip::WantAfter(_) => {}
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
            self.let_ask(notary, 1);
            self.send(notary, &offer);
        }
    }

    /// In parts, so that the notary can ask for all of them at once.
    fn offer_losses_to(&mut self, to: NodeId) {
        if !self.node.rosters.cluster().rosters().duties().is_notary(to) {
            return;
        }
        let mut ids = self.node.faults.losses();
        ids.truncate(MAX_OFFERED);
        self.let_ask(to, ids.len().div_ceil(MAX_WANTED));
        ids.chunks(MAX_WANTED).for_each(|part| self.send(to, &Gossip::Offer(part.to_vec())));
    }

    fn let_ask(&mut self, peer: NodeId, times: usize) {
        let allowed = self.offered.entry(peer).or_default();
        *allowed = times.max(*allowed);
    }

    /// Any message may be lost, and any write may fail.
    fn review_roster(&self) {
        let _ = self.node.rosters.settle();
        if let Some(&peer) = self.node.mesh.connected_peers().choose(&mut rand::rng()) {
            self.tell_version(peer);
        }
    }

    fn tell_of_abstention(&self) {
        let (board, cluster) = (&self.node.rosters.board, self.node.rosters.cluster());
        let duties = cluster.rosters().duties();
        if duties.is_notary(board.me) && board.abstention().is_some() {
            board.voters.lock().note_abstention(board.me, Instant::now());
            let others = duties.notaries().iter().filter(|&&notary| notary != board.me);
            others.for_each(|&notary| self.send(notary, &Gossip::Abstains));
        }
    }

    fn tell_version(&self, peer: NodeId) {
        self.send(peer, &Gossip::Latest(self.node.rosters.known().latest().version));
    }

    fn send(&self, to: NodeId, gossip: &Gossip) {
        self.node.mesh.send(to, Lane::Gossip, encode(gossip).into());
    }
}

#[cfg(test)]
mod tests;
