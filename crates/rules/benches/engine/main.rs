//! The engine alone, on one thread: `cargo bench -p inquest-rules [WORKLOAD]`.
//!
//! Tuples are built beforehand, so the figures cover only the engine's own calls.

mod fleet;

use std::alloc::System;
use std::sync::Arc;
use std::time::Instant;

use inquest_roster::NodeId;
use inquest_rules::{
    Cause, Engine, Event, IpNet, Kind, PREFETCHED_KEYS, Program, STANDARD, Tuple, Value,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const ME: NodeId = NodeId(0);
/// About what arrives in a 50 ms tick at 20,000 events a second.
const CHANGES_A_TICK: usize = 400;

type Change = (Tuple, bool);

fn main() {
    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    println!("workload                  events  ns/event  allocations/event  live keys  bytes/key");
    let workloads: [(_, fn()); 8] = [
        ("fleet", || fleet::run("fleet", 4, 20)),
        ("fleet-routes", || fleet::run("fleet: routes", 4, 0)),
        ("fleet-jobs", || fleet::run("fleet: jobs", 0, 20)),
        ("churn", || churn("churn", 8, 10_000, 2_000_000)),
        ("hub", || churn("hub", 600, 500, 1_000_000)),
        ("flap", flap),
        ("jobs", jobs),
        ("check", check),
    ];
    for (name, run) in workloads {
        if wanted.as_ref().is_none_or(|wanted| wanted == name) {
            run();
        }
    }
}

/// Peers change and withdraw their adverts, for prefixes drawn by a Zipf law with exponent 1.
fn churn(name: &str, peers: u16, prefixes: u32, changes: usize) {
    let mut bench = Bench::routing(peers, prefixes);
    let changes = bench.churn(peers, prefixes, changes);
    bench.measure(name, &changes);
}

/// The link to the best peer for a million prefixes goes down and comes up.
fn flap() {
    let mut bench = Bench::routing(3, 0);
    for (peer, prefix) in (1..3).flat_map(|peer| (0..1_000_000).map(move |prefix| (peer, prefix))) {
        let advert = bench.advert(peer, prefix, 100 * u64::from(peer));
        bench.run(&[(advert, true)], |_| ());
    }
    let link = bench.tuple("link", &[Value::Node(NodeId(1)), Value::Int(1)]);
    bench.measure("flap: down", &[(link.key_only(), false)]);
    bench.measure("flap: up", &[(link, true)]);
    let records = bench.records();
    bench.report("flap: restore", |bench| bench.restored(&records).live_keys() as u64);
}

/// A coordinator places 50,000 tasks on 300 workers, each reading two others, and hears them finish.
fn jobs() {
    let mut bench = Bench::routing(0, 0);
    let job = || Value::Text("montage".into());
    let task = |index: u32| Value::Text(format!("mProject_{index:08}"));
    let worker = |index: u32| Value::Node(NodeId(1 + (index % 300) as u16));
    let mut tuples = Vec::new();
    for index in 0..50_000 {
        tuples.push(bench.tuple("task", &[job(), task(index)]));
        tuples.extend(
            [2, 3].map(|part| bench.tuple("needs", &[job(), task(index), task(index / part)])),
        );
    }
    tuples.push(bench.tuple("job", &[job()]));
    tuples.extend(
        (0..50_000).map(|it| bench.tuple("place", &[job(), task(it), worker(it), Value::Int(1)])),
    );
    for table in ["accepted", "stored"] {
        tuples.extend(
            (0..50_000).map(|it| bench.tuple(table, &[worker(it), job(), task(it), Value::Int(1)])),
        );
    }
    bench.measure("jobs", &Vec::from_iter(tuples.into_iter().map(|tuple| (tuple, true))));
    assert!(bench.engine.get(bench.tuple("done", &[job()]).key()).is_some());
    bench.report("jobs: restart", |Bench { engine, position, out, .. }| {
        for worker in (1..=300).map(NodeId) {
            engine.reset(*position + out.len() as u64, worker, *position, out);
            engine.reopen(worker, *position);
        }
        engine.flush(*position + out.len() as u64, out);
        out.len() as u64
    });
}

/// What a checker spends on the rules for each derived event of `churn`.
fn check() {
    let (mut bench, mut log) = (Bench::routing(0, 0), Vec::new());
    let changes = [bench.network(8, 10_000), bench.churn(8, 10_000, 100_000)].concat();
    bench.run(&changes, |event| log.push(event));
    let program = bench.engine.program().clone();
    let derived =
        Vec::from_iter(log.iter().filter(|event| matches!(event.cause, Cause::Rule { .. })));
    bench.report("check: follows", |_| {
        let follows =
            |event: &&&Event| program.follows(ME, event, |at| log.get(at as usize)).is_ok();
        derived.iter().filter(follows).count() as u64
    });
    bench.report("check: evaluate", |bench| {
        let keys = derived.iter().filter_map(|event| program.pattern_of_key(event.tuple.key()));
        keys.filter(|key| program.evaluate(ME, key, &mut bench.engine).is_ok()).count() as u64
    });
}

/// Gives a change to an engine whose events from position `first` on are in `out`.
fn take(engine: &mut Engine, first: u64, (tuple, present): &Change, out: &mut Vec<Event>) {
    let (at, tuple) = (first + out.len() as u64, tuple.clone());
    match engine.program().table(tuple.table()).unwrap().kind {
        Kind::Input => engine.input(at, tuple, *present, out).unwrap(),
        Kind::Choice => engine.choose(at, tuple, *present, out).unwrap(),
        _ => engine.receive(at, tuple, *present, 0, out),
    }
}

struct Bench {
    engine: Engine,
    position: u64,
    rng: ChaCha8Rng,
    out: Vec<Event>,
}

impl Bench {
    /// A node whose peers all offer every prefix.
    fn routing(peers: u16, prefixes: u32) -> Self {
        let engine = Engine::new(Arc::new(Program::parse(STANDARD).unwrap()), ME);
        let mut bench =
            Self { engine, position: 0, rng: ChaCha8Rng::seed_from_u64(1), out: Vec::new() };
        let changes = bench.network(peers, prefixes);
        bench.run(&changes, |_| ());
        bench
    }

    fn network(&mut self, peers: u16, prefixes: u32) -> Vec<Change> {
        let mut changes = Vec::new();
        for peer in 1..=peers {
            changes.push((self.tuple("link", &[Value::Node(NodeId(peer)), Value::Int(1)]), true));
        }
        for (prefix, peer) in
            (0..prefixes).flat_map(|prefix| (1..=peers).map(move |peer| (prefix, peer)))
        {
            let cost = self.rng.random_range(10..60);
            changes.push((self.advert(peer, prefix, cost), true));
        }
        changes
    }

    fn churn(&mut self, peers: u16, prefixes: u32, changes: usize) -> Vec<Change> {
        let change = |_| {
            let prefix = f64::from(prefixes).powf(self.rng.random()) as u32 - 1;
            let (peer, cost) = (self.rng.random_range(1..=peers), self.rng.random_range(10..60));
            let advert = self.advert(peer, prefix, cost);
            if self.rng.random_bool(0.7) { (advert, true) } else { (advert.key_only(), false) }
        };
        (0..changes).map(change).collect()
    }

    fn advert(&mut self, peer: u16, prefix: u32, cost: u64) -> Tuple {
        let net = IpNet::new(std::net::Ipv4Addr::from(prefix << 8).into(), 24).unwrap();
        let far =
            (0..self.rng.random_range(1..6)).map(|_| NodeId(self.rng.random_range(1_000..2_400)));
        let path = [NodeId(peer)].into_iter().chain(far).collect();
        self.tuple(
            "advert",
            &[Value::Node(NodeId(peer)), Value::Prefix(net), Value::Int(cost), Value::Path(path)],
        )
    }

    fn tuple(&self, table: &str, values: &[Value]) -> Tuple {
        let program = self.engine.program();
        program.tuple(program.table_named(table).unwrap().id, values).unwrap()
    }

    fn run(&mut self, changes: &[Change], mut log: impl FnMut(Event)) {
        let Self { engine, position, out, .. } = self;
        for tick in changes.chunks(CHANGES_A_TICK) {
            for (index, change) in tick.iter().enumerate() {
                if index % PREFETCHED_KEYS == 0 {
                    engine.expect(tick[index..].iter().take(PREFETCHED_KEYS).map(|it| &it.0));
                }
                take(engine, *position, change, out);
            }
            engine.flush(*position + out.len() as u64, out);
            *position += out.len() as u64;
            out.drain(..).for_each(&mut log);
        }
    }

    fn measure(&mut self, name: &str, changes: &[Change]) {
        self.report(name, |bench| {
            let before = bench.position;
            bench.run(changes, |_| ());
            bench.position - before
        });
    }

    /// `work` returns how many events it handled. Bytes are those allocated, not those touched.
    fn report(&mut self, name: &str, work: impl FnOnce(&mut Self) -> u64) {
        let (region, start) = (Region::new(ALLOCATOR), Instant::now());
        let events = work(self);
        let (ns, used) = (start.elapsed().as_nanos() as f64, region.change());
        let allocations = (used.allocations + used.reallocations) as f64 / events as f64;
        let keys = self.engine.live_keys();
        let bytes = self.bytes_held() / keys;
        println!(
            "{name:<20} {events:>11} {:>9.0} {allocations:>18.3} {keys:>10} {bytes:>10}",
            ns / events as f64
        );
    }

    /// The size of an engine with the same tuples.
    fn bytes_held(&self) -> usize {
        let (records, region) = (self.records(), Region::new(ALLOCATOR));
        let _copy = self.restored(&records);
        region.change().bytes_allocated - region.change().bytes_deallocated
    }

    /// A record for each live tuple, in key order as in a snapshot.
    fn records(&self) -> Vec<(u64, Event)> {
        let (program, mut records) = (self.engine.program(), Vec::new());
        for table in program.tables() {
            let all = program.pattern(table.id, &[]).unwrap();
            let sent = (table.kind == Kind::Message).then(|| all.outgoing());
            for (at, tuple) in [all].iter().chain(&sent).flat_map(|it| self.engine.select(it)) {
                let (rule, support) = (inquest_rules::RuleId(0), [at, at].into_iter().collect());
                let cause = match table.kind == Kind::Derived || tuple.is_outgoing() {
                    true => Cause::Rule { rule, trigger: at, support, replaces: None },
                    false => Cause::Input,
                };
                records.push((at, Event { tuple, present: true, cause }));
            }
        }
        records
    }

    fn restored(&self, records: &[(u64, Event)]) -> Engine {
        let mut copy = Engine::new(self.engine.program().clone(), ME);
        for records in records.chunks(PREFETCHED_KEYS) {
            copy.expect(records.iter().map(|(_, event)| &event.tuple));
            records.iter().for_each(|(at, event)| copy.restore(*at, event));
        }
        copy
    }
}
