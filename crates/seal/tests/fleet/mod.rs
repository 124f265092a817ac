//! A seeded fleet of reporters and notaries on a virtual network, for the tests and for
//! `examples/scale.rs`. Every run checks the promises in [`promises`] as it goes.
#![allow(dead_code, unused_imports, reason = "the tests and the example each use a part")]

pub mod changes;
mod lie;
mod machine;
mod promises;
mod recovery;

use std::collections::BTreeMap;

use inquest_roster::{Format, Member, NodeId, Roster, Rosters, SecretKey, Standing, Time, Timing};
use inquest_seal::Message;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

pub use lie::Lie;
pub use machine::{Machine, Pace, Usage, log_of};
pub use promises::Promises;

/// 2027-01-01, in microseconds.
const START_US: u64 = 1_798_761_600_000_000;

const PARALLEL_FROM: usize = 500;

pub struct Network {
    /// One way. Machines run in parallel within the least delay.
    pub delay_ms: std::ops::RangeInclusive<u64>,
    pub loss: f64,
    /// Whether a machine is busy for the CPU time that it really takes, and sends at 1 Gbit/s.
    /// Runs are then no longer reproducible.
    pub metered: bool,
}

pub struct Fleet {
    pub network: Network,
    pub rosters: Rosters,
    /// By node, and then the twins.
    pub machines: Vec<Machine>,
    pub promises: Promises,
    pub rng: ChaCha8Rng,
    /// When each link's last message arrives, so that the next one does not overtake it.
    links: BTreeMap<(usize, usize), u64>,
    twins: BTreeMap<NodeId, usize>,
    now_us: u64,
}

impl Fleet {
    /// Every machine is down until it is started.
    pub fn new(nodes: u16, seed: u64) -> Self {
        Self::with_history(nodes, seed, 0)
    }

    /// Every log starts with this many blocks, which sets the size of an extension.
    pub fn with_history(nodes: u16, seed: u64, blocks: u64) -> Self {
        Self::in_format(Format::LATEST, nodes, seed, blocks)
    }

    pub fn in_format(format: Format, nodes: u16, seed: u64, blocks: u64) -> Self {
        let roster = Roster {
            version: 0,
            nodes: (0..nodes).map(|node| member(NodeId(node))).collect(),
            operators: Vec::new(),
            program: String::new(),
            timing: Timing::default(),
        };
        let rosters = Rosters::found_in(format, &root(), roster).unwrap();
        let log = machine::log_of(blocks);
        Self {
            network: Network { delay_ms: 2..=20, loss: 0.0, metered: false },
            machines: (0..nodes).map(|node| Machine::new(NodeId(node), &rosters, &log)).collect(),
            rosters,
            promises: Promises::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            links: BTreeMap::new(),
            twins: BTreeMap::new(),
            now_us: START_US,
        }
    }

    /// Each log has a month's peaks, and notes in one block of so many. The machines share what they know
    /// of signatures, which makes a large fleet affordable.
    pub fn paced(nodes: u16, seed: u64, pace: Pace, blocks_per_input: u64) -> Self {
        let mut fleet = Self::with_history(nodes, seed, 0b111_1111_1110_0000);
        let rosters = fleet.rosters.clone().remembering_signatures();
        for machine in &mut fleet.machines {
            (machine.pace, machine.rosters) = (Some(pace), rosters.clone());
            (machine.has_notes, machine.blocks_per_input) = (true, Some(blocks_per_input));
        }
        fleet
    }

    /// The nodes take the sites in turn.
    pub fn in_sites(sites: u16, nodes: u16, seed: u64) -> Self {
        let mut fleet = Self::new(nodes, seed);
        let racks = (0..nodes).map(|node| (NodeId(node), format!("s{}", node % sites))).collect();
        let roster = fleet.rosters.latest().clone();
        fleet.rosters = Rosters::found_with_racks(&root(), roster, &racks).unwrap();
        fleet.machines.iter_mut().for_each(|machine| machine.set_rosters(&fleet.rosters));
        fleet
    }

    pub fn started(nodes: u16, seed: u64) -> Self {
        let mut fleet = Self::new(nodes, seed);
        fleet.start_all();
        fleet
    }

    pub fn healthy(nodes: u16, seed: u64) -> Self {
        let mut fleet = Self::started(nodes, seed);
        fleet.run_until(5_000, Self::is_healthy);
        fleet
    }

    pub fn now(&self) -> Time {
        Time(self.now_us / 1_000)
    }

    pub fn notaries(&self) -> Vec<NodeId> {
        self.rosters.duties().notaries().to_vec()
    }

    pub fn leader(&self) -> NodeId {
        self.promises.latest().header.leader
    }

    pub fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.index()]
    }

    pub fn start(&mut self, node: NodeId) {
        self.machines[node.index()].start(self.now_us, self.rng.random());
    }

    pub fn start_all(&mut self) {
        for machine in self.machines.iter_mut().filter(|machine| !machine.is_up()) {
            machine.start(self.now_us, self.rng.random());
        }
    }

    /// Between two seals, when the nodes have heard of the last one and no vote is cast on the next.
    pub fn crash_after_a_seal(&mut self, nodes: &[NodeId]) {
        let height = self.promises.height();
        self.run_until(2_000, |fleet| fleet.promises.height() > height);
        self.run(400);
        nodes.iter().for_each(|&node| self.machine(node).crash());
    }

    pub fn send(&mut self, from: NodeId, to: &[NodeId], message: &Message) {
        to.iter()
            .for_each(|to| self.machines[to.index()].deliver(self.now_us, from, message.clone()));
    }

    pub fn set_clocks(&mut self, error_ms: i64) {
        self.machines.iter_mut().for_each(|machine| machine.clock_error_ms = error_ms);
    }

    /// Runs a second notary on the same key. On two sides of a cut, the pair proposes and votes twice.
    pub fn add_twin(&mut self, node: NodeId) {
        self.machine(node).lie = Some(Lie::Twin);
        self.twins.insert(node, self.machines.len());
        let mut twin = Machine::new(node, &self.rosters, &machine::log_of(0));
        twin.lie = Some(Lie::Twin);
        self.machines.push(twin);
    }

    /// Signs the next roster, and gives it to each machine within two seconds.
    pub fn change_roster(&mut self, change: impl FnOnce(&mut Roster)) {
        self.sign_roster(change);
        let turns: Vec<u32> = self.machines.iter().map(|_| self.rng.random_range(0..4)).collect();
        for turn in 0..4 {
            let machines = self.machines.iter_mut().zip(&turns).filter(|(_, own)| **own == turn);
            machines.for_each(|(machine, _)| machine.set_rosters(&self.rosters));
            self.run(500);
        }
    }

    /// Signs the next roster, and gives it only to the machines that it adds.
    pub fn sign_roster(&mut self, change: impl FnOnce(&mut Roster)) {
        let mut next = self.rosters.latest().clone();
        next.version += 1;
        change(&mut next);
        let known = self.machines.len();
        self.rosters = self.rosters.extended_in(Format::LATEST, &root(), next).unwrap();
        for (node, _) in self.rosters.latest().members().skip(known) {
            self.machines.push(Machine::new(node, &self.rosters, &machine::log_of(0)));
        }
    }

    /// Returns how far the horizon was behind at worst.
    pub fn run(&mut self, ms: u64) -> u64 {
        let end_us = self.now_us + ms * 1_000;
        let mut worst_ms = 0;
        while self.now_us < end_us {
            self.step(end_us);
            worst_ms = worst_ms.max(self.lag_ms());
        }
        worst_ms
    }

    /// Returns how long it took. Panics after `limit_ms`.
    pub fn run_until(&mut self, limit_ms: u64, done: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now();
        while !done(self) {
            assert!(self.now().ms_since(start) < limit_ms, "not done within {limit_ms} ms");
            self.run(20);
        }
        self.now().ms_since(start)
    }

    pub fn lag_ms(&self) -> u64 {
        self.now().ms_since(self.promises.horizon())
    }

    /// Whether the horizon is recent, and every correct node that is up has been sealed beyond it.
    pub fn is_healthy(&self) -> bool {
        self.lag_ms() < 5_000 && self.worst_row_lag_ms() < 5_000
    }

    pub fn worst_row_lag_ms(&self) -> u64 {
        let correct =
            self.machines.iter().filter(|machine| machine.is_up() && machine.lie.is_none());
        let correct = correct.filter(|machine| self.rosters.latest().is_active(machine.node));
        let lags = correct.map(|machine| self.now().ms_since(self.promises.closed(machine.node)));
        lags.max().unwrap_or(0)
    }

    fn step(&mut self, end_us: u64) {
        let next_us = self.machines.iter().filter_map(Machine::next_us).min().unwrap_or(end_us);
        let until_us =
            (next_us.max(self.now_us) + self.network.delay_ms.start() * 1_000).min(end_us);
        let (from_us, metered) = (self.now_us, self.network.metered);
        let run = |machine: &mut Machine| machine.run(from_us..until_us, metered);
        let sent: Vec<_> = match metered || self.machines.len() > PARALLEL_FROM {
            true => self.machines.par_iter_mut().with_max_len(8).map(run).collect(),
            false => self.machines.iter_mut().map(run).collect(),
        };
        self.now_us = until_us;
        for (index, sends) in sent.into_iter().enumerate() {
            self.promises.observe(&self.machines[index], &sends);
            sends
                .into_iter()
                .for_each(|(at_us, to, message)| self.post(index, at_us, to, &message));
        }
    }

    fn post(&mut self, from: usize, at_us: u64, to: NodeId, message: &Message) {
        let (sender, side) = (self.machines[from].node, self.machines[from].side);
        for index in [Some(to.index()), self.twins.get(&to).copied()].into_iter().flatten() {
            let (one, other) = (&self.machines[from], &self.machines[index]);
            let connects = sender == to || (one.admits(other) && other.admits(one));
            if connects && other.side == side && !self.rng.random_bool(self.network.loss) {
                let delay_ms = self.rng.random_range(self.network.delay_ms.clone());
                let arrival_us = self.links.entry((from, index)).or_default();
                *arrival_us = (at_us + delay_ms * 1_000).max(*arrival_us);
                self.machines[index].deliver(*arrival_us, sender, message.clone());
            }
        }
    }
}

/// `SEAL_SEEDS=1000` runs that many seeds of each random test.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEAL_SEEDS").map_or(usual, |count| count.parse().unwrap())
}

pub fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed(inquest_roster::Hash::of_value("test key", &node).0)
}

pub fn member(node: NodeId) -> Member {
    let (name, address) = (format!("r-{}", node.0), format!("host-{}:1", node.0));
    Member { name, key: key(node).public(), address, standing: Standing::Active }
}

pub fn root() -> SecretKey {
    SecretKey::from_seed([0; 32])
}
