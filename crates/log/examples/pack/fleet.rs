//! Real engines on a scale-free network under a virtual clock, as a source of realistic records.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use inquest_log::{Commitment, Cursor, Entry, Message, Record, Span};
use inquest_roster::{Incarnation, NodeId, Signature, Signed, Time};
use inquest_rules::{Engine, Event, IpNet, Program, STANDARD, Value};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

pub const TICK_MS: u64 = 50;
const EVENTS_PER_TICK: u64 = 1_000;
const NODES: usize = 24;
const PREFIXES: usize = 10_000;
/// A job is a small shuffle. Jobs make about a fifth of the events.
const TASKS: [(&str, &[&str]); 5] = [
    ("m0", &[]),
    ("m1", &[]),
    ("r0", &["m0", "m1"]),
    ("r1", &["m0", "m1"]),
    ("out", &["r0", "r1"]),
];

pub struct Fleet {
    program: Arc<Program>,
    rng: ChaCha8Rng,
    nodes: Vec<Node>,
    pub degrees: Vec<usize>,
    prefixes: Vec<(IpNet, usize)>,
    popularity: WeightedIndex<f64>,
    originated: usize,
    /// Withdrawn prefixes, with the tick at which each returns.
    away: BTreeMap<usize, u64>,
    draws: f64,
    ticks: u64,
}

struct Node {
    engine: Engine,
    now: Time,
    next: u64,
    records: Vec<Record>,
    inbox: Vec<(Signed<Commitment>, Vec<Message>)>,
    /// Tuples that appeared or went in the last tick, for the job application to act on.
    news: Vec<Event>,
}

impl Fleet {
    pub fn new(seed: u64) -> Self {
        let program = Arc::new(Program::parse(STANDARD).expect("the standard program parses"));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let nodes = (0..NODES).map(|me| Node::new(Engine::new(program.clone(), id(me)))).collect();
        let prefixes =
            (0..PREFIXES).map(|_| (prefix(&mut rng), rng.random_range(0..NODES))).collect();
        let popularity = WeightedIndex::new((1..=PREFIXES).map(|rank| (rank as f64).powf(-1.1)));
        let (popularity, degrees, away) = (popularity.unwrap(), vec![0; NODES], BTreeMap::new());
        let mut fleet = Self {
            program,
            rng,
            nodes,
            degrees,
            prefixes,
            popularity,
            away,
            originated: 0,
            draws: 8.0,
            ticks: 0,
        };
        fleet.connect();
        fleet
    }

    /// Runs every node for one tick, and gives the records of each.
    pub fn tick(&mut self) -> Vec<Vec<Record>> {
        self.ticks += 1;
        for node in &mut self.nodes {
            node.now = Time(1_800_000_000_000 + self.ticks * TICK_MS);
        }
        self.churn();
        (0..NODES).for_each(|me| self.run_jobs(me));
        let mut all = Vec::new();
        let nodes = self.nodes.par_iter_mut().enumerate();
        let sent: Vec<_> = nodes.map(|(me, node)| node.tick(id(me))).collect();
        for (me, batches) in sent.into_iter().enumerate() {
            for (peer, messages) in batches {
                let commitment = self.commitment(me, peer, &messages);
                self.nodes[peer.index()].inbox.push((commitment, messages));
            }
            all.push(std::mem::take(&mut self.nodes[me].records));
        }
        let rate = all.iter().map(Vec::len).sum::<usize>() as f64 / NODES as f64;
        if self.originated == PREFIXES {
            self.draws *= (EVENTS_PER_TICK as f64 / rate).powf(0.02);
        }
        all
    }

    /// Preferential attachment, four links for each new node.
    fn connect(&mut self) {
        let mut ends = vec![0];
        for me in 1..NODES {
            let mut peers = BTreeSet::new();
            while peers.len() < me.min(4) {
                peers.insert(ends[self.rng.random_range(0..ends.len())]);
            }
            for peer in peers {
                let cost = Value::Int(self.rng.random_range(1..=20));
                for (near, far) in [(me, peer), (peer, me)] {
                    self.put(near, "link", &[Value::Node(id(far)), cost.clone()], true);
                    self.degrees[near] += 1;
                    ends.push(near);
                }
            }
        }
    }

    fn churn(&mut self) {
        let filled = (self.originated + 50).min(PREFIXES);
        let mut changes: Vec<_> = (self.originated..filled).map(|index| (index, true)).collect();
        self.originated = filled;
        let draws = if changes.is_empty() { self.draws + self.rng.random::<f64>() } else { 0.0 };
        for _ in 0..draws as usize {
            let index = self.popularity.sample(&mut self.rng);
            let was_away = self.away.remove(&index).is_some();
            if !was_away {
                self.away.insert(index, self.ticks + self.rng.random_range(4..40));
            }
            changes.push((index, was_away));
        }
        let due = self.away.extract_if(.., |_, &mut until| until <= self.ticks);
        changes.extend(due.map(|(index, _)| (index, true)));
        for (index, present) in changes {
            let (prefix, origin) = self.prefixes[index];
            self.put(origin, "originate", &[Value::Prefix(prefix)], present);
        }
    }

    fn run_jobs(&mut self, me: usize) {
        for event in std::mem::take(&mut self.nodes[me].news) {
            let values: Vec<_> = self.program.values(&event.tuple).into_iter().flatten().collect();
            match (&*self.program.table(event.tuple.table()).unwrap().name, event.present) {
                ("ready", true) => self.put(me, "finish", &values, true),
                ("assigned", false) => self.put(me, "finish", &values[..2], false),
                ("done", true) => self.set_job(me, &values[0], false),
                _ => {}
            }
        }
        if self.rng.random_ratio(5, 6) {
            let name = Value::Text(format!("load-{me}-{:x}", 0x5e00_0000 + self.ticks));
            self.set_job(me, &name, true);
        }
    }

    fn set_job(&mut self, me: usize, job: &Value, present: bool) {
        self.put(me, "job", std::slice::from_ref(job), present);
        for (index, (task, parents)) in TASKS.into_iter().enumerate() {
            let mut values = vec![job.clone(), Value::Text(task.into())];
            self.put(me, "task", &values, present);
            for &parent in parents {
                self.put(
                    me,
                    "needs",
                    &[&values[..], &[Value::Text(parent.into())]].concat(),
                    present,
                );
            }
            let worker = me / 4 * 4 + (me + 1 + (index + self.ticks as usize) % 3) % 4;
            values.extend([Value::Node(id(worker)), Value::Int(1)].into_iter().filter(|_| present));
            self.put(me, "place", &values, present);
        }
    }

    fn put(&mut self, me: usize, table: &str, values: &[Value], present: bool) {
        let tuple =
            self.program.tuple(self.program.table_named(table).unwrap().id, values).unwrap();
        let (node, mut events) = (&mut self.nodes[me], Vec::new());
        let _refused = match table {
            "place" | "finish" => node.engine.choose(node.next, tuple, present, &mut events),
            _ => node.engine.input(node.next, tuple, present, &mut events),
        };
        node.log_events(events);
    }

    /// Random bytes stand in for the signature and the hash: they compress just as badly.
    fn commitment(&mut self, me: usize, to: NodeId, messages: &[Message]) -> Signed<Commitment> {
        let Node { now: time, next: position, .. } = self.nodes[me];
        let (count, hash) = (messages.len() as u32, inquest_roster::Hash(self.rng.random()));
        let from = position.saturating_sub(self.rng.random_range(500..1_500));
        let sent = Some(Span { session: 9, from, until: position, count, hash });
        let received = Some(Cursor { session: 9, until: self.nodes[to.index()].next });
        Signed {
            signer: id(me),
            roster_version: 0,
            incarnation: Incarnation(ChaCha8Rng::seed_from_u64(me as u64).random()),
            body: Commitment { to, time, position, sent, received },
            signature: Signature(self.rng.random()),
        }
    }
}

impl Node {
    fn new(engine: Engine) -> Self {
        let (records, inbox, news) = Default::default();
        Self { engine, now: Time(1_800_000_000_000), next: 0, records, inbox, news }
    }

    fn tick(&mut self, me: NodeId) -> BTreeMap<NodeId, Vec<Message>> {
        for (commitment, messages) in std::mem::take(&mut self.inbox) {
            self.now = self.now.plus_ms(1);
            self.log(Entry::Batch(Box::new(commitment)));
            for Message { tuple, present, sent_at } in messages {
                let mut events = Vec::new();
                self.engine.receive(self.next, tuple, present, sent_at, &mut events);
                self.log_events(events);
            }
        }
        self.log(Entry::Flush);
        let (mut sends, mut batches) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        self.engine.flush(self.next, &mut sends);
        for (Event { tuple, present, .. }, sent_at) in sends.iter().zip(self.next..) {
            let message = Message { tuple: tuple.mirrored(me), present: *present, sent_at };
            batches.entry(tuple.peer()).or_default().push(message);
        }
        self.log_events(sends);
        batches
    }

    fn log_events(&mut self, events: Vec<Event>) {
        for event in events {
            let table = &self.engine.program().table(event.tuple.table()).unwrap().name;
            if ["ready", "assigned", "done"].contains(&table.as_str()) {
                self.news.push(event.clone());
            }
            self.log(Entry::Event { event, note: None });
        }
    }

    fn log(&mut self, entry: Entry) {
        let position = self.next;
        let step = self.records.last().filter(|_| !entry.opens_step()).map_or(position, |r| r.step);
        self.records.push(Record { position, time: self.now, step, entry });
        self.next += 1;
    }
}

fn id(index: usize) -> NodeId {
    NodeId(index as u16)
}

/// One in eight is IPv6.
fn prefix(rng: &mut ChaCha8Rng) -> IpNet {
    let (address, length) = match rng.random_ratio(1, 8) {
        true => (Ipv6Addr::from(0x24 << 120 | rng.random::<u128>() >> 8).into(), 32..=48),
        false => (Ipv4Addr::from_bits(rng.random_range(11 << 24..100 << 24)).into(), 18..=24),
    };
    IpNet::new_assert(address, rng.random_range(length)).trunc()
}
