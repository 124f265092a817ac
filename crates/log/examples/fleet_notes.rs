//! Measures what the log of the fleet's notes costs a notary and a question.
//!
//!     cargo run --release -p inquest-log --example fleet_notes -- NODES SECONDS [liars]
//!
//! Each node has 8 links and 4 prefixes. The fleet makes a change a second for each 4 nodes: one in 100 to a
//! link, and the rest to prefixes by Zipf 1.1. With `liars`, 5% of the nodes fill each block's notes.
//! Positions are small here. In logs at the full rate they add about 2 bytes to each of a snapshot's notes.

use std::sync::Arc;

use inquest_log::notes::fleet::{Arrival, Builder, Limits, Lookup, Round, Topic, VolumeHeader};
use inquest_log::notes::{NotesPage, Plan, report_bytes};
use inquest_log::{Entry, Key, Packer, PageId, PageSet, Record, Touched};
use inquest_roster::{Incarnation, Member, NodeId, Roster, SecretKey, Standing, Time, encode};
use inquest_rules::{Cause, Event, RuleId, TableId, Tuple};
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

const START: Time = Time(1_798_761_600_000);
const LINK: u8 = 2;
const ORIGIN: u8 = 4;
const ADVERT: u8 = 9;
const LINKS: usize = 8;
const PREFIXES: usize = 4;

struct Load {
    rng: ChaCha8Rng,
    packers: Vec<Packer>,
    peers: Vec<[u16; LINKS]>,
    /// By rank: the origin, the key, and whether it stands.
    prefixes: Vec<(usize, [u8; 5], bool)>,
    ranks: WeightedIndex<f64>,
    liars: usize,
    plan: Plan,
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |index| arguments.get(index).and_then(|text: &String| text.parse().ok());
    let (nodes, seconds): (usize, usize) =
        number(0).zip(number(1)).expect("usage: fleet_notes NODES SECONDS [liars]");
    let roster = roster_of(nodes);
    let mut load = Load::new(&roster, if arguments.len() > 2 { nodes / 20 } else { 0 });
    let (mut builder, pages) = (Builder::new(Time(0)), PageSet::new());
    let (mut cpu_us, mut volumes, mut carried_bytes) = (Vec::new(), Vec::new(), 0);
    for second in 0..seconds as u64 {
        let closed = START.plus_ms(1_000 * second);
        let arrivals = load.blocks(second, closed);
        let (time, horizon) = (closed.plus_ms(1_000), closed.minus_ms(1_000));
        let limits = Limits::of(&roster);
        let round = Round { height: second + 1, time, elapsed_ms: 1_000, horizon, limits };
        let ends = arrivals.iter().filter_map(|it| Some((it.node, it.after?)));
        let before_us = thread_us();
        let volume;
        (builder, volume) = builder.next(&round, ends, &arrivals);
        drop(arrivals);
        cpu_us.push(thread_us() - before_us);
        carried_bytes = carried_bytes.max(encode(&builder.carried()).len());
        if let Some(volume) = volume {
            for index in 0..VolumeHeader::of(&volume.bytes).unwrap().pages {
                pages.insert(volume.page_in_memory(PageId::new(round.height, index)).unwrap());
            }
            volumes.push((volume.reference.time, volume.bytes.len()));
        }
    }
    builder.pages().flat_map(|it| it.1.iter()).for_each(|page| _ = pages.insert(page.clone()));

    let steady = &cpu_us[10..];
    let (mean_us, most_us) =
        (steady.iter().sum::<u64>() / steady.len() as u64, steady.iter().max());
    println!("a seal: {mean_us} µs as a mean, and at most {} µs", most_us.unwrap());
    let (carried, before_us) = (builder.carried(), thread_us());
    Builder::checked(builder.head().unwrap(), &carried).unwrap();
    println!(
        "with the ledger: up to {carried_bytes} bytes, checked in {} µs",
        thread_us() - before_us
    );
    if let [first, later @ ..] = &volumes[..]
        && let Some(last) = later.last()
    {
        let (bytes, ms) =
            (later.iter().map(|it| it.1).sum::<usize>() as f64, last.0.ms_since(first.0));
        let (each_s, gigabytes) = (ms / 1_000 / later.len() as u64, bytes / ms as f64 * 2.592);
        println!("disk: a volume each {each_s} s, {gigabytes:.1} GB in 30 days by extrapolation");
    }
    println!("lagging: {} nodes, with {} liars", builder.lagging().count(), load.liars);
    let origin = |rank: usize| Topic::Inputs(Key::from_slice(&load.prefixes[rank].1));
    let all_links = vec![Topic::Plans, Topic::Inputs(Key::from_slice(&[LINK]))];
    for (name, mut topics) in [
        ("a quiet prefix", vec![origin(nodes)]),
        ("the 10th busiest", vec![origin(9)]),
        ("the busiest", vec![origin(0)]),
        ("senders to 11 nodes", (0..11).map(|it| Topic::Sent(NodeId(it * 7))).collect()),
        ("links and plans", all_links),
    ] {
        topics.extend([Topic::Lags, Topic::Sessions]);
        let cost = |second: usize| {
            let (to, head) = (START.plus_ms(1_000 * second as u64), builder.head().unwrap());
            let lookup = Lookup { head, topics: topics.clone(), from: to.minus_ms(20_000), to };
            let touched = Touched::new(&pages);
            lookup.touch(&touched).unwrap();
            let before_us = thread_us();
            lookup.read(&touched).unwrap();
            format!("{} bytes and {} µs", touched.packed_bytes(), thread_us() - before_us)
        };
        println!("{name}: {} now, {} earlier", cost(seconds - 1), cost(seconds / 2));
    }
}

impl Load {
    fn new(roster: &Roster, liars: usize) -> Self {
        let (nodes, mut rng) = (roster.nodes.len(), ChaCha8Rng::seed_from_u64(1));
        let peers = |_| std::array::from_fn(|_| rng.random_range(0..nodes as u16));
        let peers = (0..nodes).map(peers).collect();
        let prefix = |rank: usize| {
            let [a, b, c] = rng.random();
            (liars + rank % (nodes - liars), [ORIGIN, rng.random_range(17..=24), a, b, c], true)
        };
        let prefixes = (0..PREFIXES * nodes).map(prefix).collect();
        let ranks = (1..=PREFIXES * nodes).map(|rank| (rank as f64).powf(-1.1));
        let tables = [LINK / 2, ORIGIN / 2, ADVERT / 2].map(TableId).into_iter().collect();
        let max_bytes = report_bytes(roster) / 4;
        Self {
            packers: vec![Packer::new(); nodes],
            plan: Plan {
                tables,
                keep_ms: u64::MAX,
                max_bytes,
                checkpoints_versions: true,
                edit: None,
            },
            ranks: WeightedIndex::new(ranks).unwrap(),
            rng,
            peers,
            prefixes,
            liars,
        }
    }

    fn blocks(&mut self, second: u64, closed: Time) -> Vec<Arrival> {
        let mut events = vec![Vec::new(); self.packers.len()];
        match second {
            0 => {}
            1 => self.set_up(&mut events),
            _ => self.churn(&mut events),
        }
        let block = |((node, packer), events): ((u16, &mut Packer), Vec<Event>)| {
            let (after, has_block) =
                ((second > 0).then(|| closed.minus_ms(1_000)), second < 2 || !events.is_empty());
            let mut times = Vec::from_iter(
                events.iter().map(|_| closed.minus_ms(self.rng.random_range(0..1_000))),
            );
            times.sort_unstable();
            for (event, time) in events.into_iter().zip(times) {
                packer.push(&Record {
                    position: 0,
                    time,
                    step: 0,
                    entry: Entry::Event { event, note: None },
                });
            }
            packer.plan_notes(Some(self.plan));
            let block = has_block.then(|| packer.close(closed, Incarnation::default(), 0));
            let pages =
                block.iter().flat_map(|it| &it.pages).filter_map(|it| NotesPage::unpack(it).ok());
            let pages = Some(pages.map(Arc::new).collect());
            Arrival {
                node: NodeId(node),
                after,
                closed,
                pages,
                goes_on: second > 0,
                is_bound: true,
            }
        };
        (0..).zip(&mut self.packers).zip(events).map(block).collect()
    }

    fn set_up(&self, events: &mut [Vec<Event>]) {
        for (events, peers) in events.iter_mut().zip(&self.peers) {
            for [high, low] in peers.map(u16::to_be_bytes) {
                let cause = Cause::Rule {
                    rule: RuleId(0),
                    trigger: 0,
                    support: <_>::default(),
                    replaces: None,
                };
                events.push(input(&[LINK, high, low], &[1 + low % 20], true));
                events.push(Event {
                    tuple: Tuple::new(&[ADVERT, 0, high, low], &[]),
                    present: true,
                    cause,
                });
            }
        }
        self.prefixes
            .iter()
            .for_each(|(origin, key, _)| events[*origin].push(input(key, &[], true)));
    }

    fn churn(&mut self, events: &mut [Vec<Event>]) {
        for _ in 0..events.len() / 4 {
            if self.rng.random_ratio(1, 100) {
                let node = self.rng.random_range(0..events.len());
                let [high, low] = self.peers[node][self.rng.random_range(0..LINKS)].to_be_bytes();
                events[node].push(input(
                    &[LINK, high, low],
                    &[self.rng.random_range(1..=20)],
                    true,
                ));
            } else {
                let (origin, key, stands) = &mut self.prefixes[self.rng.sample(&self.ranks)];
                *stands ^= true;
                events[*origin].push(input(key, &[], *stands));
            }
        }
        for events in &mut events[..self.liars] {
            let flips = (0..self.plan.max_bytes / 32)
                .map(|it| input(&[ORIGIN, 8, it as u8 / 2 % 8], &[], it % 2 == 0));
            events.extend(flips);
        }
    }
}

fn input(key: &[u8], value: &[u8], present: bool) -> Event {
    Event { tuple: Tuple::new(key, value), present, cause: Cause::Input }
}

fn roster_of(nodes: usize) -> Roster {
    let key = SecretKey::from_seed([1; 32]).public();
    let member =
        |_| Member { name: String::new(), address: String::new(), key, standing: Standing::Active };
    let (operators, program, timing) = Default::default();
    Roster { version: 0, nodes: (0..nodes).map(member).collect(), operators, program, timing }
}

fn thread_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}
