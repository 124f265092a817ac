//! All that happens in one run, drawn from its seed before it starts.

mod absences;
mod rollbacks;
mod unsealed;

use inquest_roster::NodeId;
use inquest_store::DiskFault;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::network::Weather;
use crate::cluster::node_id;
use crate::scheduler::Job;
use crate::topology::{Link, Topology};
use crate::workflow::{Task, Workflow};

/// How long writes, faults and lies go on before everything is healed.
pub(super) const TURMOIL_MS: u64 = 10_000;
pub(super) const PREFIXES: [&str; 4] =
    ["10.0.0.0/8", "10.4.0.0/16", "192.0.2.0/24", "2001:db8::/32"];
pub(super) const JOB: &str = "j";
const SKEWS_MS: [i64; 6] = [2_000, -2_000, 60_000, -60_000, 3_600_000, -3_600_000];

pub(super) struct Plan {
    pub topology: Topology,
    /// Wall clocks that are wrong from the start.
    pub skews: Vec<(NodeId, i64)>,
    /// By time since every node began to record.
    pub timeline: Vec<(u64, Action)>,
}

#[derive(Clone, Debug)]
pub(super) enum Action {
    Write {
        node: NodeId,
        tuple: String,
        present: bool,
    },
    Submit(NodeId, Job),
    StartLying,
    Ask,
    Stop(NodeId, Stop),
    Start(NodeId),
    Pause(NodeId, u64),
    Backup(NodeId),
    /// The fault comes after that many more operations.
    FailDisk(NodeId, u64, DiskFault),
    FillDisk(NodeId, bool),
    FlipBit(NodeId),
    DamageLastBlock(NodeId),
    /// From its next start, the node keeps no block in memory, as if it had a long backlog.
    RemoveReserve(NodeId),
    /// Freezes the node's process, and starts another on its backup.
    StartTwin(NodeId),
    /// Kills that one, and wakes the first.
    StopTwin(NodeId),
    StepClock(NodeId, i64),
    /// Sets the error that all wall clocks share.
    StepEveryClock(i64),
    Cut {
        side: Vec<NodeId>,
        one_way: bool,
    },
    Mend,
    Weather(Weather),
    /// Hands every node, each in its own time, a roster with one more rule.
    Upgrade,
    /// Takes a correct node out, unless that leaves too few to outvote a liar.
    Quarantine(NodeId),
    /// Restarts a correct node with a new key, which also lets it back in.
    Rotate(NodeId),
    /// A quorum of notaries starts again on its backups.
    RestoreQuorum(Stop),
    /// An operator runs `inquest recover`, if enough notaries answer.
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    Kill,
    /// A planned stop.
    Terminate,
    PowerLoss,
    Wipe,
    /// The disk goes back to its backup.
    Restore,
    /// The same, and the operator runs `inquest restore`.
    MarkedRestore,
    /// A byte is flipped in the last block of the node's own log.
    DamageLastBlock,
}

struct Draft<'a> {
    rng: &'a mut ChaCha8Rng,
    plan: Plan,
    /// Whether a disk may still lose data. Three copies survive only so much at once.
    may_lose_data: bool,
}

impl Plan {
    /// With `compound`, the same plan may gain faults of several steps.
    pub fn draw(rng: &mut ChaCha8Rng, compound: bool) -> Self {
        let nodes = match rng.random_range(0..100) {
            0..85 => rng.random_range(5..=9),
            85..98 => rng.random_range(10..=16),
            _ => 40,
        };
        Self::of_size(nodes, rng, compound)
    }

    pub fn of_size(nodes: usize, rng: &mut ChaCha8Rng, compound: bool) -> Self {
        let plan =
            Self { topology: sparse_graph(nodes, rng), skews: Vec::new(), timeline: Vec::new() };
        let mut draft = Draft { rng, plan, may_lose_data: true };
        draft.routing();
        draft.job();
        let start = draft.rng.random_range(0..TURMOIL_MS / 3);
        draft.at(start, Action::StartLying);
        draft.at(TURMOIL_MS * 7 / 10, Action::Ask);
        draft.at(TURMOIL_MS - 1, Action::Ask);
        for _ in 0..draft.rng.random_range(0..=4) {
            draft.fault();
        }
        if compound {
            draft.compound_faults();
        }
        draft.plan.timeline.sort_by_key(|(time, _)| *time);
        draft.plan
    }
}

impl Draft<'_> {
    fn at(&mut self, time: u64, action: Action) {
        self.plan.timeline.push((time, action));
    }

    fn write(&mut self, time: u64, node: usize, tuple: String, present: bool) {
        self.at(time, Action::Write { node: node_id(node), tuple, present });
    }

    fn any_node(&mut self) -> usize {
        self.rng.random_range(0..self.plan.topology.names.len())
    }

    fn any_time(&mut self) -> u64 {
        self.rng.random_range(0..TURMOIL_MS)
    }

    fn link(&mut self, time: u64, Link { a, b, cost }: Link, present: bool) {
        for (node, peer) in [(a, b), (b, a)] {
            let cost = if present { format!(", {cost}") } else { String::new() };
            self.write(time, node, format!("link(r-{peer}{cost})"), present);
        }
    }

    fn routing(&mut self) {
        let links = self.plan.topology.links.clone();
        links.iter().for_each(|&link| self.link(0, link, true));
        let origins: Vec<_> =
            (0..6).map(|i| (self.any_node(), PREFIXES[i % PREFIXES.len()])).collect();
        for &(node, prefix) in &origins {
            self.write(0, node, format!("originate({prefix})"), true);
        }
        for _ in 0..16 {
            let (time, later) = (self.any_time(), self.rng.random_range(1..3_000));
            let link = *links.choose(self.rng).expect("a graph has links");
            let (node, prefix) = *origins.choose(self.rng).expect("there are origins");
            match self.rng.random_range(0..8) {
                0..4 => {
                    self.write(time, node, format!("originate({prefix})"), false);
                    self.write(time + later, node, format!("originate({prefix})"), true);
                }
                4..7 => {
                    let cost = self.rng.random_range(1..=9);
                    self.link(time, link, false);
                    self.link(time + later, Link { cost, ..link }, true);
                }
                _ => self.write(time, link.a, format!("deny(r-{}, {prefix})", link.b), true),
            }
        }
    }

    /// A diamond of four tasks, one of whose outputs is evicted from a worker.
    fn job(&mut self) {
        let parents = [vec![], vec![0], vec![0], vec![1, 2]].into_iter().enumerate();
        let tasks =
            parents.map(|(index, parents)| Task::new(format!("t{index}"), parents, None)).collect();
        let workers: Vec<_> = (0..3).map(|_| self.any_node()).collect();
        let (coordinator, time) = (node_id(self.any_node()), self.any_time() / 2);
        let (name, ids) = (JOB.to_owned(), workers.iter().copied().map(node_id).collect());
        let job =
            Job { name, workflow: Workflow { tasks }, workers: ids, retry: true, passing: false };
        self.at(time, Action::Submit(coordinator, job));
        let later = time + self.any_time() / 2;
        self.write(later, workers[0], format!("evict({JOB}, t0)"), true);
    }

    fn fault(&mut self) {
        let (node, time) = (node_id(self.any_node()), self.any_time());
        let lasts = *[50, 700, 2_500, 8_000].choose(self.rng).expect("not empty");
        let (end, operations) = (time + lasts, self.rng.random_range(0..12));
        let outage = |draft: &mut Self, stop| {
            // A write that is at risk, and that nothing else makes or takes back.
            let tuple = format!("evict(risk, t{time})");
            draft.write(time.saturating_sub(10 * operations), node.index(), tuple, true);
            draft.at(time, Action::Stop(node, stop));
            draft.at(end, Action::Start(node));
        };
        match self.rng.random_range(0..15) {
            0 if operations % 2 == 0 => outage(self, Stop::Terminate),
            0 => outage(self, Stop::Kill),
            1 => {
                self.at(
                    time.saturating_sub(600),
                    Action::FailDisk(node, operations, DiskFault::PowerLoss),
                );
                outage(self, Stop::PowerLoss);
            }
            2 if std::mem::take(&mut self.may_lose_data) => outage(self, Stop::Wipe),
            3 if std::mem::take(&mut self.may_lose_data) => {
                self.at(time / 2, Action::Backup(node));
                outage(self, Stop::Restore);
            }
            4 if std::mem::take(&mut self.may_lose_data) => self.at(time, Action::FlipBit(node)),
            5 => self.at(time, Action::FailDisk(node, operations, DiskFault::FailedSync)),
            6 => {
                self.at(time, Action::FillDisk(node, true));
                self.at(end, Action::FillDisk(node, false));
            }
            7 if operations % 2 == 0 => {
                for node in (0..self.plan.topology.names.len()).map(node_id) {
                    self.at(time, Action::Pause(node, lasts));
                    self.at(end, Action::Start(node));
                }
            }
            7 => {
                self.at(time, Action::Pause(node, lasts));
                self.at(end, Action::Start(node));
            }
            8 => self.skew(node, time),
            9 | 10 => self.cut(time, end),
            11 => self.storm(time, end),
            12 => self.blackout(time, end),
            13 => self.at(time, Action::Upgrade),
            _ => outage(self, Stop::PowerLoss),
        }
    }

    /// One wrong clock at most: the seal's time is right only while most notaries' clocks are.
    fn skew(&mut self, node: NodeId, time: u64) {
        if self.plan.skews.is_empty() {
            let skew_ms = *SKEWS_MS.choose(self.rng).expect("not empty");
            let from_the_start = self.rng.random();
            self.plan.skews.push((node, if from_the_start { skew_ms } else { 0 }));
            self.at(time, Action::StepClock(node, skew_ms));
        }
    }

    fn cut(&mut self, time: u64, end: u64) {
        let mut side: Vec<_> = (0..self.plan.topology.names.len()).map(node_id).collect();
        side.shuffle(self.rng);
        side.truncate(self.rng.random_range(1..side.len()));
        let one_way = self.rng.random_bool(0.3);
        self.at(time, Action::Cut { side, one_way });
        self.at(end, Action::Mend);
    }

    fn storm(&mut self, time: u64, end: u64) {
        let (delay_ms, jitter_ms) = (self.rng.random_range(1..60), self.rng.random_range(0..200));
        let (loss, duplication) =
            (self.rng.random_range(0.0..0.2), self.rng.random_range(0.0..0.2));
        self.at(time, Action::Weather(Weather { delay_ms, jitter_ms, loss, duplication }));
        self.at(end + 2_000, Action::Weather(Weather::FAIR));
    }

    /// The whole fleet loses power, and starts cold.
    fn blackout(&mut self, time: u64, end: u64) {
        for node in (0..self.plan.topology.names.len()).map(node_id) {
            let stagger = self.rng.random_range(0..500);
            self.at(time, Action::Stop(node, Stop::PowerLoss));
            self.at(end + stagger, Action::Start(node));
        }
    }
}

/// A random tree with some chords, so that explanations are several hops deep.
fn sparse_graph(nodes: usize, rng: &mut ChaCha8Rng) -> Topology {
    let mut ends: Vec<_> = (1..nodes).map(|b| (rng.random_range(0..b), b)).collect();
    for _ in 0..nodes / 2 + 1 {
        let b = rng.random_range(1..nodes);
        ends.push((rng.random_range(0..b), b));
    }
    ends.sort_unstable();
    ends.dedup();
    let links =
        ends.into_iter().map(|(a, b)| Link { a, b, cost: rng.random_range(1..=9) }).collect();
    Topology { names: (0..nodes).map(|index| format!("r-{index}")).collect(), links }
}
