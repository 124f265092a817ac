//! Measures the leader and one other notary of a fleet that is too large to simulate whole.
//!
//!     cargo run --release -p inquest-seal --example leader -- NODES SECONDS
//!
//! Only those two run the protocol, each on one core and 1 Gbit/s, as in `scale`. Every node closes
//! and signs real blocks. The other notaries pass on reports as carriers do, and vote when the real one does.

#[path = "../tests/fleet/mod.rs"]
mod fleet;

use std::collections::BTreeMap;
use std::sync::Arc;

use fleet::{Fleet, Usage, key};
use inquest_check::seal::Vote;
use inquest_roster::{Incarnation, NodeId, Signer, Time, encode};
use inquest_seal::{Item, Message, Report, Standing};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS: u64 = 0b111_1111_1110_0000;
const BLOCKS_PER_INPUT: u64 = 4;
const STEP_MS: u64 = 5;
/// How often a carrier forwards, in a fleet of this size.
const BATCH_MS: u64 = 250;
const WARM_UP_MS: u64 = 15_000;
const BYTES_PER_US: u64 = 125;

struct Stage {
    fleet: Fleet,
    signers: Vec<Signer>,
    notaries: Vec<NodeId>,
    follower: NodeId,
    leader: Option<NodeId>,
    /// What each carrier has yet to forward.
    carried: BTreeMap<NodeId, Vec<Arc<Report>>>,
    /// What the leader has last given its relays, and when that had left it.
    relayed: Vec<(Item, u64, Message)>,
    sealed: u64,
    has_wished: bool,
}

fn main() {
    let number = |index| std::env::args().nth(index).and_then(|text| text.parse().ok());
    let (nodes, seconds): (u16, u16) =
        number(1).zip(number(2)).expect("usage: leader NODES SECONDS");
    let mut stage = Stage::new(nodes);
    let (start_ms, mut lags_ms) = (stage.fleet.now().0, Vec::new());
    stage.fleet.start(stage.follower);
    for ms in (0..WARM_UP_MS + u64::from(seconds) * 1_000).step_by(STEP_MS as usize) {
        if ms == WARM_UP_MS {
            stage.fleet.machines.iter_mut().for_each(|machine| machine.usage = Usage::default());
        }
        stage.step(start_ms + ms);
        let seal = stage.fleet.machine(stage.follower).latest().filter(|_| ms >= WARM_UP_MS);
        lags_ms.extend(seal.map(|seal| Time(start_ms + ms).ms_since(seal.header.horizon)));
    }
    let seal = stage.fleet.machine(stage.follower).latest().expect("nothing was sealed").clone();
    let current = seal.table.rows().filter(|row| row.head.body.closed >= seal.header.horizon);
    println!("{nodes} nodes, {} notaries", stage.notaries.len());
    println!("{} seals, the last with {} nodes on time", seal.header.height, current.count());
    lags_ms.sort_unstable();
    let (median, worst) = (lags_ms[lags_ms.len() / 2], lags_ms[lags_ms.len() - 1]);
    println!("horizon behind: median {median} ms, worst {worst} ms");
    let changes = stage.relayed.iter().find(|it| matches!(it.0, Item::Changes(_)));
    println!("the last changes took {} bytes", changes.map_or(0, |it| encode(&it.2).len()));
    for (name, node) in [("notary", stage.follower), ("leader", seal.header.leader)] {
        let Usage { cpu_us, sent_bytes, .. } = stage.fleet.machine(node).usage;
        let (percent, mb) = (cpu_us as f64 / 1e4, sent_bytes as f64 / 1e6);
        let seconds = f64::from(seconds);
        println!("{name} {:.1}% of a core, sends {:.1} MB/s", percent / seconds, mb / seconds);
    }
}

impl Stage {
    fn new(nodes: u16) -> Self {
        let mut fleet = Fleet::with_history(nodes, 1, BLOCKS);
        for machine in &mut fleet.machines {
            (machine.has_notes, machine.blocks_per_input) = (true, Some(BLOCKS_PER_INPUT));
        }
        let signer = |node| Signer::new(key(node), &fleet.rosters, node, Incarnation::default());
        let (signers, notaries) = ((0..nodes).map(NodeId).map(signer).collect(), fleet.notaries());
        let (carried, relayed, leader, sealed, has_wished) = Default::default();
        Self {
            fleet,
            signers,
            follower: notaries[0],
            notaries,
            leader,
            carried,
            relayed,
            sealed,
            has_wished,
        }
    }

    fn is_real(&self, node: NodeId) -> bool {
        node == self.follower || Some(node) == self.leader
    }

    fn step(&mut self, now_ms: u64) {
        let is_due = |node: NodeId, period_ms| {
            (now_ms / STEP_MS + u64::from(node.0)).is_multiple_of(period_ms / STEP_MS)
        };
        let now_us = now_ms * 1_000;
        for node in (0..self.signers.len() as u16).map(NodeId) {
            if is_due(node, 1_000) && !self.is_real(node) {
                self.report(node, now_us);
            }
        }
        if let Some(leader) = self.leader {
            for (carrier, reports) in self.carried.extract_if(.., |&it, _| is_due(it, BATCH_MS)) {
                self.fleet.machine(leader).deliver(now_us, carrier, Message::Forward(reports));
            }
        } else {
            self.carried.clear();
        }
        for node in [self.follower].into_iter().chain(self.leader) {
            let sends = self.fleet.machine(node).run(now_us..now_us + STEP_MS * 1_000, true);
            for (at_us, to, message) in sends {
                self.send(at_us + STEP_MS * 1_000, (node, to), message);
            }
        }
        let seal = self.fleet.machine(self.follower).latest().cloned();
        if let Some(seal) = seal.filter(|seal| seal.header.height > self.sealed) {
            self.sealed = seal.header.height;
            seal.table.rows().for_each(|row| self.fleet.machine(row.head.signer).rebase(row));
        }
    }

    fn report(&mut self, node: NodeId, now_us: u64) {
        let report = self.fleet.machine(node).next_report(&self.signers[node.index()], now_us);
        for carrier in [node.index(), node.index() * 7 + 1] {
            let carrier = self.notaries[carrier % self.notaries.len()];
            if self.is_real(carrier) {
                let machine = self.fleet.machine(carrier);
                machine.deliver(now_us, node, Message::Report(report.clone()));
                machine.deliver(now_us, node, Message::AskRow { node, after: self.sealed });
            } else {
                self.carried.entry(carrier).or_default().push(report.clone());
            }
        }
    }

    fn send(&mut self, at_us: u64, (from, to): (NodeId, NodeId), message: Message) {
        if self.leader.is_none() && matches!(message, Message::Forward(_)) && self.is_leading(to) {
            self.leader = Some(to);
            self.fleet.machine(to).start(at_us, 1);
        }
        if let Message::Vote(vote) = &message
            && from == self.follower
        {
            self.vote_alike(at_us, to, vote.body);
        }
        if self.is_real(to) {
            return self.fleet.machine(to).deliver(at_us, from, message);
        }
        if let Some((at_us, reply)) = self.reply(at_us, message) {
            self.fleet.machine(from).deliver(at_us + STEP_MS * 1_000, to, reply);
        }
    }

    /// A fleet that starts cold passes over its first leader.
    fn is_leading(&self, node: NodeId) -> bool {
        node != self.follower && self.has_wished
    }

    fn vote_alike(&mut self, at_us: u64, leader: NodeId, vote: Vote) {
        for &notary in &self.notaries {
            if !self.is_real(notary) {
                let vote = self.signers[notary.index()].sign(vote);
                self.fleet.machine(leader).deliver(at_us, notary, Message::Vote(vote));
            }
        }
    }

    fn reply(&mut self, at_us: u64, message: Message) -> Option<(u64, Message)> {
        let clock = Time(at_us / 1_000);
        let item = match &message {
            Message::Changes(_) => Item::Changes(Default::default()),
            Message::Quorum(phase, _) => Item::Quorum(*phase),
            &Message::Hello { nonce, height, .. } => {
                let standing =
                    Standing { nonce, clock, height, round: 0, locked: false, lock: None };
                return Some((at_us, Message::Standing(Box::new(standing))));
            }
            Message::AskSeen { .. } => return Some((at_us, Message::Seen(None))),
            &Message::AskTime { asked } => {
                return Some((at_us, Message::Time { asked, wall: Some(clock) }));
            }
            Message::Wish { height: 1, round: 1 } => {
                self.has_wished = true;
                return Some((at_us, message));
            }
            Message::Want { item, .. } => {
                let is_it = |it: &Item| {
                    it == item || matches!((it, item), (Item::Changes(_), Item::Changes(_)))
                };
                let (_, since_us, held) = self.relayed.iter().find(|it| is_it(&it.0))?;
                // A quorum has it once the relay has served two thirds of its followers.
                let bytes = encode(held).len() * self.notaries.len().isqrt() * 2 / 3;
                return Some((at_us.max(*since_us) + bytes as u64 / BYTES_PER_US, held.clone()));
            }
            _ => return None,
        };
        self.relayed.retain(|it| it.0 != item);
        self.relayed.push((item, at_us, message));
        None
    }
}
