//! Many engines that take turns on one thread, under something like the standard load. Each finds
//! its rows gone from the nearer caches, as in a node.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_roster::NodeId;
use inquest_rules::{
    Cause, Engine, Event, IpNet, PREFETCHED_KEYS, Program, STANDARD, Tuple, Value,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Change;

const LINKS_PER_NEW_NODE: usize = 4;
const TEAM: usize = 4;
const TASKS: [(&str, &[usize]); 5] =
    [("m0", &[]), ("m1", &[]), ("r0", &[0, 1]), ("r1", &[0, 1]), ("out", &[2, 3])];

pub struct Fleet {
    program: Arc<Program>,
    nodes: Vec<Node>,
    rng: ChaCha8Rng,
    /// With their origins, most popular first.
    prefixes: Vec<(Tuple, usize)>,
    /// Withdrawn prefixes, by the tick at which they come back.
    away: VecDeque<Vec<usize>>,
    jobs: u64,
    pub events: u64,
    pub job_events: u64,
    pub spent: Duration,
    /// Of every event, to tell whether two builds agree.
    pub digest: DefaultHasher,
}

struct Node {
    engine: Engine,
    position: u64,
    inbox: Vec<Change>,
}

impl Fleet {
    /// A scale-free graph of mean degree 8, once every node has a route to every prefix.
    pub fn new(nodes: usize, prefixes: usize) -> Self {
        let program = Arc::new(Program::parse(STANDARD).unwrap());
        let node = |me| Node {
            engine: Engine::new(program.clone(), id(me)),
            position: 0,
            inbox: Vec::new(),
        };
        let mut fleet = Self {
            nodes: (0..nodes).map(node).collect(),
            program,
            rng: ChaCha8Rng::seed_from_u64(1),
            prefixes: Vec::new(),
            away: VecDeque::from(vec![Vec::new(); 40]),
            jobs: 0,
            events: 0,
            job_events: 0,
            spent: Duration::ZERO,
            digest: DefaultHasher::new(),
        };
        let mut ends = vec![0];
        for (new, _) in (1..nodes).flat_map(|new| [(new, ()); LINKS_PER_NEW_NODE]) {
            let (old, cost) =
                (ends[fleet.rng.random_range(0..ends.len())], fleet.rng.random_range(1..=20));
            for (here, there) in [(new, old), (old, new)].into_iter().filter(|_| old != new) {
                fleet.give(here, "link", &[Value::Node(id(there)), Value::Int(cost)], true);
            }
            ends.extend([new, old]);
        }
        for rank in 0..prefixes {
            let address = Ipv4Addr::from(fleet.rng.random_range(11 << 24..100 << 24));
            let net = Value::Prefix(IpNet::new(address.into(), 24).unwrap().trunc());
            let (tuple, origin) =
                (fleet.tuple("originate", &[net]), fleet.rng.random_range(0..nodes));
            fleet.nodes[origin].inbox.push((tuple.clone(), true));
            fleet.prefixes.push((tuple, origin));
            if rank % 50 == 0 {
                fleet.tick();
            }
        }
        (0..30).for_each(|_| fleet.tick());
        (fleet.events, fleet.job_events, fleet.spent) = Default::default();
        fleet
    }

    /// One tick at every node, after withdrawing so many prefixes and submitting so many jobs.
    pub fn load(&mut self, withdrawals: usize, jobs: usize) {
        for rank in self.away.pop_front().unwrap() {
            let (tuple, origin) = &self.prefixes[rank];
            self.nodes[*origin].inbox.push((tuple.clone(), true));
        }
        self.away.push_back(Vec::new());
        for _ in 0..withdrawals {
            let rank = (self.prefixes.len() as f64).powf(self.rng.random()) as usize - 1;
            let (tuple, origin) = &self.prefixes[rank];
            self.nodes[*origin].inbox.push((tuple.clone(), false));
            self.away[self.rng.random_range(4..40)].push(rank);
        }
        for _ in 0..jobs {
            self.jobs += 1;
            let at = self.jobs as usize % self.nodes.len();
            self.job(at, Value::Text(format!("load-{at}-{:x}", 0x1234_0000 + self.jobs)), true);
        }
        self.tick();
    }

    pub fn live_keys(&self) -> usize {
        self.nodes.iter().map(|node| node.engine.live_keys()).sum()
    }

    fn job(&mut self, at: usize, job: Value, present: bool) {
        let name = |task: usize| Value::Text(TASKS[task].0.into());
        let first = self.nodes[at].inbox.len();
        for (task, (_, parents)) in TASKS.iter().enumerate() {
            self.give(at, "task", &[job.clone(), name(task)], present);
            for &parent in *parents {
                self.give(at, "needs", &[job.clone(), name(task), name(parent)], present);
            }
        }
        for task in 0..TASKS.len() {
            let worker = Value::Node(id(at / TEAM * TEAM + (at + 1 + task % (TEAM - 1)) % TEAM));
            self.give(at, "place", &[job.clone(), name(task), worker, Value::Int(1)], present);
        }
        self.give(at, "job", &[job], present);
        if !present {
            self.nodes[at].inbox[first..].reverse();
        }
    }

    fn tick(&mut self) {
        let mut out = Vec::new();
        for me in 0..self.nodes.len() {
            let Node { engine, position, inbox } = &mut self.nodes[me];
            let start = Instant::now();
            for changes in inbox.chunks(PREFETCHED_KEYS) {
                engine.expect(changes.iter().map(|(tuple, _)| tuple));
                changes.iter().for_each(|it| crate::take(engine, *position, it, &mut out));
            }
            engine.flush(*position + out.len() as u64, &mut out);
            self.spent += start.elapsed();
            inbox.clear();
            *position += out.len() as u64;
            out.drain(..).for_each(|event| self.react(me, event));
        }
    }

    /// What the links and the applications do about an event.
    fn react(&mut self, me: usize, Event { tuple, present, cause }: Event) {
        let table = self.program.table(tuple.table()).unwrap();
        self.events += 1;
        self.job_events += u64::from(table.id > self.program.table_named("route").unwrap().id);
        tuple.hash(&mut self.digest);
        if let Cause::Rule { rule, trigger, support, replaces } = cause {
            (rule, trigger, support, replaces).hash(&mut self.digest);
        }
        let values = || Vec::from_iter(self.program.values(&tuple).into_iter().flatten());
        match (&*table.name, present) {
            _ if tuple.is_outgoing() => {
                self.nodes[tuple.peer().index()].inbox.push((tuple.mirrored(id(me)), present));
            }
            ("ready", true) => self.give(me, "finish", &values(), true),
            ("assigned", false) => self.give(me, "finish", &values()[..2], false),
            ("done", true) => self.job(me, values().remove(0), false),
            _ => {}
        }
    }

    fn give(&mut self, node: usize, table: &str, values: &[Value], present: bool) {
        let tuple = self.tuple(table, values);
        self.nodes[node].inbox.push((tuple, present));
    }

    fn tuple(&self, table: &str, values: &[Value]) -> Tuple {
        self.program.tuple(self.program.table_named(table).unwrap().id, values).unwrap()
    }
}

pub fn run(name: &str, withdrawals: usize, jobs: usize) {
    let mut fleet = Fleet::new(48, if withdrawals == 0 { 0 } else { 10_000 });
    (0..300).for_each(|_| fleet.load(withdrawals, jobs));
    let Fleet { events, job_events, spent, .. } = fleet;
    println!(
        "{name:<20} {events:>11} {:>9.0} {:>18} {:>10}    {}% from jobs, digest {:x}",
        spent.as_nanos() as f64 / events as f64,
        "",
        fleet.live_keys(),
        100 * job_events / events,
        fleet.digest.finish(),
    );
}

fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}
