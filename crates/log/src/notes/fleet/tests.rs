use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time, decode, encode};
use inquest_rules::{Cause, Event, TableId, Tuple};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::notes::tests::{REPORT_BYTES, Writing};
use crate::notes::{Dated, Note, NotesProof, SealedNotes, pages_for};
use crate::{Entry, Key, Packed, PageId, PageSet, Touched, Unread};

const LIMITS: Limits = Limits {
    late_ms: 5_000,
    min_segment_ms: 3_000,
    node_bytes: REPORT_BYTES,
    fleet_bytes: 1 << 20,
    share_bytes: 1 << 10,
    open_bytes: 1 << 20,
    bytes_per_second: 8 << 10,
};

/// Logs with a block each second, and a seal for each.
struct Fleet {
    logs: Vec<Writing>,
    rows: BTreeMap<NodeId, (Time, Option<SealedNotes>)>,
    round: Round,
    builder: Builder,
    pages: PageSet,
    volumes: Vec<Volume>,
}

#[derive(Clone, Copy, PartialEq)]
enum Report {
    Whole,
    WithoutNotes,
    Silent,
}

impl Fleet {
    fn new(seed: u64, nodes: u64) -> Self {
        let (time, horizon) = (Time(0), Time(0));
        let mut logs = Vec::from_iter((0..nodes).map(|node| Writing::new(100 * seed + node)));
        logs.iter_mut().for_each(|log| log.plan.checkpoints_versions = true);
        Self {
            logs,
            rows: BTreeMap::new(),
            round: Round { height: 0, time, elapsed_ms: 1_000, horizon, limits: LIMITS },
            builder: Builder::new(horizon),
            pages: PageSet::new(),
            volumes: Vec::new(),
        }
    }

    fn write(&mut self) {
        for log in &mut self.logs {
            let entries = if self.round.height == 0 { Vec::new() } else { log.entries() };
            log.write(&entries);
        }
    }

    /// Every seal is also made by a builder that has come over the wire.
    fn seal(&mut self, mut report: impl FnMut(usize) -> Report) {
        let Round { height, time, .. } = self.round;
        self.round =
            Round { height: height + 1, time: time.plus_ms(1_000), horizon: time, ..self.round };
        let ends = Vec::from_iter(self.rows.iter().map(|(&node, row)| (node, row.0)));
        let mut arrivals = Vec::new();
        for (at, written) in self.logs.iter().enumerate() {
            let (node, log, report) = (NodeId(at as u16), written.log(), report(at));
            let (head, row) = (*log.head(), self.rows.get(&node).copied());
            let sealed = row.and_then(|row| row.1);
            let proof = NotesProof::of(&log, sealed.as_ref(), REPORT_BYTES).unwrap();
            let extension = log.extension(head.blocks - 1).unwrap();
            let proof = proof.filter(|_| report == Report::Whole);
            let (notes, pages) =
                proof.and_then(|it| it.check(sealed.as_ref(), &head, &extension)).unzip();
            if report != Report::Silent {
                arrivals.push(Arrival::new(node, row, head.closed, pages));
                self.rows.insert(node, (head.closed, notes.or(sealed)));
            }
        }
        let (next, volume) = self.builder.next(&self.round, ends.clone(), &arrivals);
        if let Some(head) = self.builder.head() {
            let carried = decode(&encode(&self.builder.carried())).unwrap();
            let other =
                Builder::checked(head, &carried).unwrap().next(&self.round, ends, &arrivals);
            assert_eq!((other.0.head(), &other.1), (next.head(), &volume));
        }
        self.pages.extend(next.pages().flat_map(|(_, pages)| pages.iter().cloned()));
        self.pages.extend(volume.iter().flat_map(pages_in));
        self.volumes.extend(volume);
        self.builder = next;
    }

    fn run(&mut self, seals: usize) {
        for _ in 0..seals {
            self.write();
            self.seal(|_| Report::Whole);
        }
    }

    fn lookup(&self, topics: &[Topic], [from, to]: [Time; 2]) -> Lookup {
        Lookup { head: self.builder.head().unwrap(), topics: topics.to_vec(), from, to }
    }

    fn all(&self, period: [Time; 2]) -> Found {
        let own = [
            Topic::Lags,
            Topic::Sessions,
            Topic::Plans,
            Topic::Versions,
            Topic::Inputs(Key::new()),
        ];
        let topics = Vec::from_iter(own.into_iter().chain((0..3).map(NodeId).map(Topic::Sent)));
        self.lookup(&topics, period).read(&self.pages).unwrap().unwrap()
    }

    /// Holds what the log says of a node against the node's own chain.
    fn check(&self, node: NodeId, found: &Found, [from, to]: [Time; 2]) {
        let log = self.logs[node.index()].log();
        let last = log.last_notes(log.head().blocks - 1).unwrap().unwrap();
        let period =
            pages_for(last, [from, to], usize::MAX, |it| log.notes_page(it)).unwrap().unwrap();
        let (book, changes) = period.read().unwrap();
        let notes = book.list.notes.iter().chain(changes.iter().flat_map(|it| &it.notes));
        let (earlier, mut later): (Vec<_>, Vec<_>) =
            notes.filter(|it| it.time <= to).partition(|it| it.time <= from);
        let mut standing = BTreeMap::from_iter(earlier.into_iter().map(|it| (it.what.key(), it)));
        standing.retain(|_, it| !matches!(it.what, Note::Opened { .. }));
        later.sort_by_key(|it| it.what.key());
        let own =
            |all: &'_ [Filed]| Vec::from_iter(all.iter().filter(|it| it.node == node).cloned());
        let (own_standing, own_later) = (own(&found.standing), own(&found.later));
        let note =
            |it: &Filed| if let Fact::Note(note) = &it.fact { Some(note.clone()) } else { None };
        let filed: Vec<Dated> = own_standing.iter().filter_map(note).collect();
        assert_eq!(Vec::from_iter(&filed), Vec::from_iter(standing.into_values()));
        assert_eq!(Vec::from_iter(own_later.iter().filter_map(Filed::change)), later);
        assert!(
            own_standing.iter().any(|it| it.fact == Fact::Plan(book.tables.clone().into()))
                || from <= Time(1_000)
        );
        for list in changes.into_iter().chain([&book.list]) {
            for (peer, table) in
                list.sent.iter().flat_map(|it| it.1.iter().map(|table| (it.0, table)))
            {
                let marks = |it: &Filed| matches!(it.fact, Fact::Sent(to, all) if to == peer && all.has(table));
                assert!(own_standing.iter().chain(&own_later).any(marks));
            }
        }
    }
}

fn pages_in(volume: &Volume) -> Vec<Packed> {
    let page = |index| volume.page_in_memory(PageId::new(volume.reference.height, index)).unwrap();
    (0..VolumeHeader::of(&volume.bytes).unwrap().pages).map(page).collect()
}

fn input(key: &[u8], present: bool) -> Entry {
    let event = Event { tuple: Tuple::new(key, &[]), present, cause: Cause::Input };
    Entry::Event { event, note: None }
}

#[test]
fn it_has_each_nodes_notes_outside_its_lags_and_its_past_never_changes() {
    for seed in 0..3 {
        let (mut fleet, mut rng) = (Fleet::new(seed, 12), ChaCha8Rng::seed_from_u64(seed));
        let (mut silent_until, mut said) = ([0; 12], Vec::new());
        fleet.run(2);
        for second in 0..400 {
            for log in &mut fleet.logs {
                match log.rng.random_range(0..300) {
                    0 => {
                        log.plan.tables =
                            [log.rng.random_range(1..=3), 2, 4].map(TableId).into_iter().collect()
                    }
                    1 => log.plan.max_bytes = 60,
                    2..40 => log.plan.max_bytes = REPORT_BYTES / 4,
                    _ => {}
                }
            }
            fleet.write();
            fleet.seal(|node| match rng.random_range(0..150) {
                _ if silent_until[node] > second => Report::Silent,
                0 => {
                    silent_until[node] = second + rng.random_range(1..20);
                    Report::Silent
                }
                1 => Report::WithoutNotes,
                _ => Report::Whole,
            });
            let to = fleet.round.time.minus_ms(rng.random_range(0..3_000));
            let period = [to.minus_ms(rng.random_range(0..8_000)).max(Time(1_001)).min(to), to];
            let sealed = fleet.rows.iter().filter(|it| it.1.0 >= to).map(|it| *it.0);
            said.push((period, Vec::from_iter(sealed), fleet.all(period)));
        }
        assert!(fleet.volumes.len() > 8, "{}", fleet.volumes.len());
        let (mut checked, mut frozen) = (0, 0);
        for (period, sealed, then) in said {
            let now = fleet.all(period);
            let lags = now.lags();
            for lag in
                lags.iter().filter(|it| it.is_frozen && it.after < period[0] && it.until.is_none())
            {
                fleet.check(lag.node, &now, [lag.after; 2]);
                frozen += 1;
            }
            let of_sealed = |mut found: Found| {
                found.standing.retain(|it| sealed.contains(&it.node));
                found.later.retain(|it| sealed.contains(&it.node));
                found
            };
            for &node in sealed.iter().filter(|&&node| lags.iter().all(|it| it.node != node)) {
                fleet.check(node, &now, period);
                checked += 1;
            }
            assert_eq!(of_sealed(now), of_sealed(then), "seed {seed}");
        }
        assert!(checked > 2_000 && frozen > 10, "{checked}, {frozen}");
    }
}

#[test]
fn a_lookup_reads_little_at_any_age_and_one_reply_brings_all_of_it() {
    let mut fleet = Fleet::new(1, 60);
    fleet.run(300);
    let topics = [Topic::Lags, Topic::Inputs(Key::from_slice(&[2, 3]))];
    let bytes = |time: Time| {
        let (lookup, touched) =
            (fleet.lookup(&topics, [time.minus_ms(500), time]), Touched::new(&fleet.pages));
        let found = lookup.read(&touched).unwrap();
        let reply = FleetRequest::new(vec![lookup.clone()], []).serve(&fleet.pages);
        assert_eq!(PageSet::from_iter(reply.clone()), touched.to_set());
        let (held, rest) = reply.split_at(reply.len() / 2);
        let request = FleetRequest::new(vec![lookup.clone()], held.iter().map(|it| it.id));
        assert_eq!(request.serve(&fleet.pages), rest);
        let is_asked =
            |it: &Filed| matches!(&it.fact, Fact::Note(it) if it.what.key()[..] == [2, 3]);
        let mut all = fleet.all([lookup.from, lookup.to]).standing;
        all.retain(is_asked);
        assert_eq!(found.unwrap().standing, all);
        for left_out in 0..reply.len() {
            let others =
                reply.iter().enumerate().filter(|it| it.0 != left_out).map(|it| it.1.clone());
            assert!(matches!(lookup.read(&PageSet::from_iter(others)), Err(Unread::Missing(_))));
        }
        touched.packed_bytes()
    };
    for time in [Time(30_000), Time(150_000), fleet.round.time] {
        assert!(bytes(time) < 20_000, "{} at {time:?}", bytes(time));
    }
}

#[test]
fn nodes_that_flood_lag_within_the_limit_and_a_busy_one_keeps_its_share() {
    let (mut fleet, seals) = (Fleet::new(2, 10), 200);
    fleet.round.limits.bytes_per_second = 2 << 10;
    fleet.run(1);
    for _ in 0..seals {
        for (node, log) in fleet.logs.iter_mut().enumerate() {
            let count = [200, 200, 200, 200, 30].get(node).copied().unwrap_or(1);
            log.write(&Vec::from_iter((0..count).map(|it| input(&[2, it / 2 % 4], it % 2 == 0))));
        }
        fleet.seal(|_| Report::Whole);
    }
    let found = fleet.all([Time(1_001), fleet.round.time]);
    let mut lagging = Vec::from_iter(found.lags().iter().map(|it| it.node.0));
    lagging.dedup();
    assert_eq!(lagging, [0, 1, 2, 3]);
    let allowed_bytes = seals * (2 << 10) + 5 * 2 * REPORT_BYTES;
    assert!(found.later.len() * 7 <= allowed_bytes, "{}", found.later.len());
    for _ in 0..60 {
        fleet.logs.iter_mut().for_each(|log| drop(log.write(&[])));
        fleet.seal(|_| Report::Whole);
    }
    assert_eq!(fleet.builder.lagging().count(), 0);
    let period = [fleet.round.time; 2];
    (0..10).for_each(|node| fleet.check(NodeId(node), &fleet.all(period), period));
}

#[test]
fn a_node_that_withholds_every_other_page_makes_few_lags() {
    let mut fleet = Fleet::new(6, 2);
    fleet.round.limits.min_segment_ms = 30_000;
    for second in 0..100 {
        fleet.write();
        fleet.seal(|node| [Report::Whole, Report::WithoutNotes][node * (second % 2)]);
    }
    let lags = fleet.all([Time(0), fleet.round.time]).lags();
    assert!(
        lags.iter().all(|it| it.node == NodeId(1)) && (2..=5).contains(&lags.len()),
        "{lags:?}"
    );
}

#[test]
fn a_log_that_begins_late_has_each_node_from_its_next_checkpoint() {
    let mut fleet = Fleet::new(3, 5);
    fleet.run(20);
    let began = fleet.round.time;
    fleet.builder = Builder::new(began);
    fleet.run(60);
    assert_eq!(fleet.lookup(&[Topic::Lags], [began; 2]).read(&fleet.pages), Ok(None));
    let lags = fleet.all([began.plus_ms(1), fleet.round.time]).lags();
    assert!(lags.len() == 5 && lags.iter().all(|it| it.after == began && !it.is_frozen));
    for lag in lags {
        let period = [lag.until.unwrap(), fleet.round.time];
        fleet.check(lag.node, &fleet.all(period), period);
    }
}

#[test]
fn only_the_builder_that_wrote_a_head_passes_for_it() {
    let mut fleet = Fleet::new(4, 8);
    fleet.run(60);
    let (head, bytes) = (fleet.builder.head().unwrap(), encode(&fleet.builder.carried()));
    for at in (0..bytes.len()).step_by(7).chain(bytes.len() - 40..bytes.len()) {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(!decode(&changed).is_ok_and(|it| Builder::checked(head, &it).is_ok()), "{at}");
    }
}

#[test]
fn an_idle_fleet_writes_nothing() {
    let mut fleet = Fleet::new(5, 3);
    fleet.run(1);
    let mut heads = Vec::new();
    for _ in 0..20 {
        fleet.logs.iter_mut().for_each(|log| drop(log.write(&[])));
        fleet.seal(|_| Report::Whole);
        heads.push(fleet.builder.head());
    }
    heads.dedup();
    assert_eq!(heads.len(), 1);
}
