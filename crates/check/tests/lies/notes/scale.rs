//! What the notes of a full fleet cost. Run it in a release build, with `--ignored --nocapture`.

use std::sync::Arc;
use std::time::Duration;

use inquest_check::notes::{Chains, NotesQuery, NotesReply, Span};
use inquest_check::{Cluster, Question, Subject};
use inquest_find::Walk;
use inquest_log::Entry;
use inquest_log::notes::{NoteShelf, NotesPage};
use inquest_roster::{decode, encode};
use inquest_rules::STANDARD;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use crate::stage::{Stage, id};

const NODES: usize = 2_400;
const PREFIXES: usize = 10_000;
const CHANGES_PER_SECOND: usize = 50;
/// As often as at the full rate.
const SNAPSHOT_EVERY_S: usize = 68;
const SECONDS: usize = 900;

fn prefix(rank: usize) -> String {
    format!("originate(11.{}.{}.0/24)", rank / 256, rank % 256)
}

/// Inputs and first sends as under the standard load. No message is delivered.
fn fleet() -> Stage {
    let (mut rng, mut stage) =
        (rand_chacha::ChaCha8Rng::seed_from_u64(1), Stage::of(NODES, STANDARD, &[]));
    let mut ends = vec![0];
    for node in 1..NODES {
        for peer in Vec::from_iter(ends.choose_multiple(&mut rng, 4).copied()) {
            stage.put(node, &format!("link(r-{peer}, 5)"));
            stage.put(peer, &format!("link(r-{node}, 5)"));
            ends.push(node);
            ends.extend((ends.iter().filter(|&&it| it == peer).count() < 64).then_some(peer));
        }
    }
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
    let stage = fleet();
    let seal = stage.start(stage.question(Subject::Members)).seal().clone();
    let (notary, mut all) = (NoteShelf::new(usize::MAX), (0, 0));
    for row in seal.rows() {
        let (node, mut next) = (row.head.signer, row.notes.map(|notes| notes.last));
        while let Some(page) =
            next.map(|it| NotesPage::read(&stage.nodes[node.index()].pages, &it).unwrap())
        {
            (next, all) = (page.previous(), (all.0 + 1, all.1 + page.size()));
            notary.insert(node, page);
        }
    }
    println!("a second adds {} pages and {} bytes", all.0 / SECONDS, all.1 / SECONDS);
    for age_s in [2, 60, 600] {
        let to = stage.now.minus_ms(age_s * 1_000);
        let (from, since) = (to.minus_ms(60_000), to.minus_ms(stage.lookback_ms));
        let cluster = Arc::new(Cluster::new(stage.cluster.rosters().clone()).unwrap());
        let span = Span::under(&seal, [from, to], since);
        let request =
            Chains::request(&[Chains::on_shelf(&cluster, &seal, span)], &cluster).unwrap();
        let (reply, serving) =
            timed(|| encode(&request.serve(|node, page| notary.get(node, page))));
        let (pages, accepting) =
            timed(|| request.accept(&decode::<NotesReply>(&reply).unwrap(), cluster.notes()));
        let ask = |keys: &[&str], from| {
            let query = NotesQuery {
                keys: keys.iter().map(|it| stage.pattern(it)).collect(),
                since,
                from,
                to,
            };
            let subject = Subject::WhyNot { node: id(0), pattern: query.keys[0].clone() };
            let question = Question { subject, ..stage.question(Subject::Members) };
            let mut walk = Walk::new(cluster.clone(), seal.clone(), question).unwrap();
            let (notes, took) = timed(|| walk.fleet_notes(&query));
            (notes.map(|it| it.earlier.len() + it.changes.len()), took)
        };
        println!(
            "{age_s} s ago: {pages} pages, {} bytes; notary {serving:.1?}, unpacking {accepting:.1?}; \
             links {:.1?}, again {:.1?}, another period {:.1?}; a prefix {:.1?}, an address {:.1?}",
            reply.len(),
            ask(&["link(_)"], from),
            ask(&["link(_)"], from),
            ask(&["link(_)"], from.plus_ms(1)),
            ask(&[&prefix(0), "deny(_, 11.0.0.0/24)"], from),
            ask(&["originate(11.0.9.1)", "deny(_, 11.0.9.1)"], from),
        );
    }
}
