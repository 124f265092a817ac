//! What the notes of a full fleet cost. Run it in a release build, with `--ignored --nocapture`.

use std::sync::Arc;
use std::time::Duration;

use inquest_check::notes::{FleetFetch, NotesQuery};
use inquest_check::{Answer, Cluster, Subject};
use inquest_find::Walk;
use inquest_log::{Entry, PageSet};
use inquest_roster::Time;
use inquest_rules::STANDARD;
use itertools::Itertools;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use crate::stage::{Conduct, Stage, id};

const NODES: usize = 2_400;
const PREFIXES: usize = 10_000;
const CHANGES_PER_SECOND: usize = 50;
/// As often as at the full rate.
const SNAPSHOT_EVERY_S: usize = 68;
const SECONDS: usize = 400;
/// Every node ends a block so often, or it would lag.
const BLOCK_EVERY_S: usize = 16;

fn prefix(rank: usize) -> String {
    format!("originate(11.{}.{}.0/24)", rank / 256, rank % 256)
}

/// A scale-free topology of mean degree 8, with its links.
fn linked(rng: &mut impl Rng) -> (Stage, Vec<[usize; 2]>) {
    let (mut stage, mut ends, mut links) = (Stage::of(NODES, STANDARD, &[]), vec![0], Vec::new());
    for node in 1..NODES {
        for peer in Vec::from_iter(ends.choose_multiple(rng, 4).copied()) {
            set_cost(&mut stage, [node, peer], rng.random_range(1..=20));
            links.push([node, peer]);
            ends.push(node);
            ends.extend((ends.iter().filter(|&&it| it == peer).count() < 64).then_some(peer));
        }
    }
    (stage, links)
}

fn set_cost(stage: &mut Stage, [one, other]: [usize; 2], cost: u32) {
    stage.put(one, &format!("link(r-{other}, {cost})"));
    stage.put(other, &format!("link(r-{one}, {cost})"));
}

/// Inputs and first sends as under the standard load, one new cost a second, and some new filters. No message is delivered.
fn fleet(filters_per_second: usize) -> Stage {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut stage, links) = linked(&mut rng);
    let owners = Vec::from_iter((0..PREFIXES).map(|_| rng.random_range(0..NODES)));
    owners.iter().enumerate().for_each(|(rank, &node)| _ = stage.put(node, &prefix(rank)));
    for node in 0..NODES {
        stage.flush(node);
        stage.nodes[node].packer = stage.nodes[node].packer.clone().with_snapshot_floor(u64::MAX);
    }
    stage.close(1_000);
    let popularity = WeightedIndex::new((1..=PREFIXES).map(|it| (it as f64).powf(-1.1))).unwrap();
    let mut is_away = vec![false; PREFIXES];
    for second in 0..SECONDS {
        let mut changed =
            Vec::from_iter((second % SNAPSHOT_EVERY_S..NODES).step_by(SNAPSHOT_EVERY_S));
        for &node in &changed {
            let due = stage.nodes[node].packer.clone().with_snapshot_floor(1);
            let live = stage.nodes[node].engine.live_keys() + 70;
            stage.nodes[node].packer = due;
            (0..8 * live).for_each(|_| _ = stage.log(node, Entry::Flush));
            stage.nodes[node].records.clear();
        }
        for rank in Vec::from_iter((&popularity).sample_iter(&mut rng).take(CHANGES_PER_SECOND)) {
            is_away[rank] ^= true;
            let write = if is_away[rank] { Stage::retract } else { Stage::put };
            write(&mut stage, owners[rank], &prefix(rank));
            changed.push(owners[rank]);
        }
        for _ in 0..filters_per_second {
            let ([node, peer], [a, b]) =
                (*links.choose(&mut rng).unwrap(), rng.random::<[u8; 2]>());
            stage.put(node, &format!("deny(r-{peer}, 100.{a}.{b}.0/24)"));
            changed.push(node);
        }
        let ends = *links.choose(&mut rng).unwrap();
        set_cost(&mut stage, ends, rng.random_range(1..=20));
        changed.extend((second % BLOCK_EVERY_S..NODES).step_by(BLOCK_EVERY_S).chain(ends));
        stage.now = stage.now.plus_ms(999);
        changed.sort_unstable();
        changed.dedup();
        changed.into_iter().for_each(|node| stage.close_block(node, stage.now));
        stage.now = stage.now.plus_ms(1);
    }
    stage.close(1_000);
    stage
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let started = cpu();
    (work(), cpu() - started)
}

#[test]
#[ignore = "a measurement"]
fn measure_the_notes_of_2400_nodes() {
    measure_notes(&fleet(0));
}

#[test]
#[ignore = "a measurement"]
fn measure_the_notes_beside_200000_filters() {
    measure_notes(&fleet(200_000 / SECONDS));
}

fn measure_notes(stage: &Stage) {
    let seal = stage.start(stage.question(Subject::Members)).seal().clone();
    let notary = PageSet::from_iter(stage.fleet_log(&stage.rows()).1);
    let cluster = Arc::new(Cluster::new(stage.cluster.rosters().clone()).unwrap());
    let asked =
        [(2, prefix(0)), (3, prefix(5_000)), (4, "originate(11.9.9.1)".into()), (240, prefix(70))];
    for (age_s, origin) in asked {
        let pattern = stage.pattern(&origin.replace("originate", "route"));
        let mut question = stage.question(Subject::Burst { node: id(0), pattern });
        let to = stage.now.minus_ms(age_s * 1_000);
        let (from, since) = (to.minus_ms(60_000), to.minus_ms(stage.lookback_ms));
        (question.scope.from, question.scope.to) = (from.plus_ms(1), to);
        let mut walk = Walk::new(cluster.clone(), seal.clone(), question).unwrap();
        let (mut bytes, mut serving) = (0, Duration::ZERO);
        let ((), fetching) = timed(|| {
            let mut fetch = FleetFetch::new(&cluster, Vec::from_iter(walk.guesses().for_trials()));
            fetch.complete(&cluster, |request| {
                let (pages, took) = timed(|| request.serve(&notary));
                bytes += pages.iter().map(|it| it.bytes.len()).sum::<usize>();
                serving += took;
                pages
            });
        });
        let mut ask = |keys: &[&str], since| {
            let keys = keys.iter().map(|it| stage.pattern(it)).collect();
            let query = NotesQuery { keys, since, from, to };
            let (notes, took) = timed(|| walk.fleet_notes(&query));
            (notes.map(|it| it.earlier.len() + it.changes.len()), took)
        };
        let filters = origin.replace("originate(", "deny(_, ");
        let (links, own) = (ask(&["link(_)"], since), ask(&[&origin, &filters], from));
        println!(
            "{origin}, {age_s} s ago: {bytes} bytes fetched in {:.1?}, notary {serving:.1?}; \
             links {links:.1?}, its own {own:.1?}; {} bytes in the proof",
            fetching - serving,
            inquest_roster::encode(&walk.proof()).len()
                - inquest_roster::encode(&walk.proof().seal).len(),
        );
    }
}

/// One prefix is really routed, beside new costs and a dead node. Each question has another window.
#[test]
#[ignore = "a measurement"]
fn measure_flips_on_2400_nodes() {
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut stage, links) = linked(rng);
    (0..12).for_each(|_| stage.close(10_000));
    let silent = NODES - 1;
    (stage.nodes[silent].is_dead, stage.nodes[silent].conduct) =
        (true, Conduct::Paused(Time(u64::MAX)));
    (0..3).for_each(|_| stage.close(10_000));
    stage.cut_off(silent);
    stage.put(1_000, &prefix(0));
    let (route, from) =
        (stage.pattern(&prefix(0).replace("originate", "route")), stage.now.plus_ms(6_000));
    let routes =
        |stage: &Stage| Vec::from_iter(stage.nodes.iter().map(|it| it.engine.select(&route)));
    stage.wait(7);
    let before = routes(&stage);
    for _ in 0..20 {
        (0..3).for_each(|_| {
            set_cost(&mut stage, *links.choose(rng).unwrap(), rng.random_range(1..=20))
        });
        stage.wait(1);
    }
    let changed =
        Vec::from_iter(routes(&stage).iter().zip(&before).positions(|(new, old)| new != old));
    let seal = stage.start(stage.question(Subject::Members)).seal().clone();
    for (earlier_s, &node) in (0..6).cycle().zip(changed.choose_multiple(rng, 24)) {
        let mut question =
            stage.question(Subject::Burst { node: id(node), pattern: route.clone() });
        (question.scope.from, question.scope.to) =
            (from, question.scope.to.minus_ms(rng.random_range(0..2_000) * earlier_s));
        let mut serving = Duration::ZERO;
        let (verdict, took) = timed(|| {
            Walk::new(stage.cluster.clone(), seal.clone(), question).unwrap().run(
                |source, request| {
                    let (reply, took) = timed(|| stage.reply(source, request));
                    serving += took;
                    reply
                },
            )
        });
        let Answer { stats, vertices, complete, .. } = verdict.answer;
        println!(
            "r-{node}: {:.1?}, {} vertices, {stats:?}, {complete}",
            took - serving,
            vertices.len()
        );
    }
}
