//! What the outside world saw during a run.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::{Certified, Evidence};
use inquest_log::Batch;
use inquest_net::Change;
use inquest_proto::{LinkMessage, Message, Phase};
use inquest_roster::{Incarnation, NodeId, Time, encode};

use super::host::Host;
use super::truth::{SealedLog, Wire};

#[derive(Default)]
pub(super) struct History {
    /// The writes that applications were told are saved, with their log time.
    pub confirmed: Vec<(NodeId, Time, Vec<Change>)>,
    /// Every batch of messages that a correct node signed.
    pub batches: Vec<Batch>,
    pub wire: Wire,
    /// Evidence that nodes published unasked: when, and who.
    pub published: Vec<(Time, NodeId, Evidence)>,
    /// The roster version that began the latest era with a seal.
    era: u32,
    /// Each seal of that era by height, and when it first appeared.
    pub seals: BTreeMap<u64, (Time, Certified)>,
    /// For each overdue node and end of its log, the latest horizon that passed it by, in any era.
    pub passed_by: BTreeMap<(NodeId, Time), Time>,
    /// The heights at which two different seals appeared.
    pub forks: BTreeSet<u64>,
    /// Nodes whose disk was wiped, rolled back or damaged.
    pub damaged: BTreeSet<NodeId>,
    /// Those of them that have got an old or empty disk since the last recovery.
    pub restored: BTreeSet<NodeId>,
    /// Those of them that were put back without `inquest restore`.
    pub unmarked: BTreeSet<NodeId>,
    pub first_backup: Option<Time>,
    /// From a restore of a quorum until the next era has a seal.
    pub is_rolled_back: bool,
    pub rollback: Option<Rollback>,
    /// By node, if a quorum was restored: the longest copy of that log at a correct node that kept its disk.
    pub survivors: Vec<SealedLog>,
    /// Progress that should have been made, and was not.
    pub stalls: Vec<String>,
    /// If they are wanted: the latest message of each kind, encoded after its sender and receiver.
    pub samples: Option<BTreeMap<[u8; 2], Vec<u8>>>,
}

/// The restore of a quorum, as it really went.
pub(super) struct Rollback {
    last_seal: Option<Certified>,
    pub is_marked: bool,
    /// When the latest era since then had its first seal.
    pub ended: Time,
    /// The nodes that were down, paused or excluded during a recovery.
    pub unheard: BTreeSet<NodeId>,
    /// The processes that recorded and had the last seal, and ran on through every recovery.
    pub steady: BTreeMap<NodeId, Incarnation>,
}

impl Rollback {
    /// How far a log had been sealed before.
    pub fn sealed_until(&self, node: NodeId) -> Time {
        let row = self.last_seal.as_ref().and_then(|seal| seal.row(node));
        row.map_or(Time(0), |row| row.head.body.closed)
    }
}

impl History {
    pub fn saw_message(&mut self, from: NodeId, to: NodeId, message: &Message) {
        if let Some(samples) = &mut self.samples {
            let bytes = encode(&(from.0 as u8, to.0 as u8, message));
            samples.insert([bytes[2], bytes[3]], bytes);
        }
        if let Message::Link(LinkMessage::Batch(envelope)) = message
            && !envelope.batch.messages.is_empty()
        {
            self.batches.push(envelope.batch.clone());
        }
    }

    pub fn saw_seal(&mut self, now: Time, era: u32, seal: Certified) {
        if era < self.era {
            return;
        }
        if std::mem::replace(&mut self.era, era) < era {
            self.seals.clear();
            self.is_rolled_back = false;
            self.rollback.iter_mut().for_each(|rollback| rollback.ended = now);
        }
        for row in seal.rows().filter(|row| seal.is_overdue(row.head.signer)) {
            let latest = self.passed_by.entry((row.head.signer, row.head.body.closed)).or_default();
            *latest = seal.horizon().max(*latest);
        }
        let (_, known) = self.seals.entry(seal.height()).or_insert_with(|| (now, seal.clone()));
        if known.seal().header != seal.seal().header && !self.is_rolled_back {
            self.forks.insert(seal.height());
        }
    }

    pub fn roll_back(&mut self, survivors: Vec<SealedLog>, hosts: &[Host], is_marked: bool) {
        let last_seal = self.latest_seal().cloned();
        let if_current = |host: &Host| {
            let process = host.process.as_ref()?;
            let is_current = process.seal.as_ref()?.height() == last_seal.as_ref()?.height();
            (is_current && process.status.phase == Phase::Recording)
                .then_some((host.me, process.status.incarnation))
        };
        let (steady, unheard) = (hosts.iter().filter_map(if_current).collect(), BTreeSet::new());
        self.rollback =
            Some(Rollback { last_seal, is_marked, ended: Time(u64::MAX), unheard, steady });
        (self.is_rolled_back, self.survivors) = (true, survivors);
    }

    pub fn latest_seal(&self) -> Option<&Certified> {
        self.seals.values().next_back().map(|(_, seal)| seal)
    }
}
