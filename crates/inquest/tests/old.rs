//! Real nodes on history that is past retention, which the production code wrote under a virtual clock.

mod common;

use std::path::PathBuf;

use common::{Cluster, eventually, vertex};
use inquest_check::answer::{Kind, Outcome};
use inquest_lab::cluster::{Blueprint, Lab, node_id};
use inquest_lab::sim::Past;
use inquest_lab::topology::Topology;
use inquest_net::{Dir, read_key};
use inquest_roster::{Time, Timing};

const MINUTE_MS: u64 = 60_000;
/// Files expire whole, and hold 4,096 blocks. Short blocks fill the first one soon.
const BLOCK_MS: u64 = 50;
const FIRST_FILE_MS: u64 = 4_200 * BLOCK_MS;
/// Longer than this test takes.
const RETENTION_MS: u64 = 10 * MINUTE_MS;
/// Only time in which the fleet runs ages a log. This is past retention, lookback and the margin.
const AGEING_MS: u64 = RETENTION_MS + 2 * MINUTE_MS;

/// A line of four nodes, whose links and first prefix are older than the retention that is to come.
/// Returns when that was, and a recent time at which a second prefix had just come.
fn write_past(cluster: &Cluster) -> (Time, Time) {
    let dir = Dir::new(cluster.dir());
    let links = cluster.file("links.txt", "r-0 r-1\nr-1 r-2\nr-2 r-3\n");
    let topology = Topology::read(links.as_ref()).unwrap();
    let timing = Timing { lookback_ms: 20_000, block_ms: BLOCK_MS, ..Timing::default() };
    Blueprint { timing, ..Blueprint::standard(topology, 1) }.write(&dir).unwrap();

    let (lab, began) = (
        Lab::open(&dir).unwrap(),
        Time::now().minus_ms(FIRST_FILE_MS + AGEING_MS + MINUTE_MS + 20_000),
    );
    let mut past = Past::begin(&lab, began, 0).unwrap();
    let put = |past: &mut Past, node, tuple: &str| {
        past.write(node_id(node), lab.changes(&[tuple.to_owned()], true).unwrap());
    };
    put(&mut past, 0, "originate(10.1.0.0/16)");
    put(&mut past, 2, "deny(r-3, 10.2.0.0/16)");
    past.run(FIRST_FILE_MS);
    // Enough records for a snapshot, without which no block can expire.
    let padding: Vec<_> = (0..2_500).map(|task| format!("evict(pad, t{task})")).collect();
    for present in [true, false] {
        (0..4).for_each(|node| past.write(node_id(node), lab.changes(&padding, present).unwrap()));
        past.run(1_000);
    }
    past.run(AGEING_MS);
    past.switch_on_at(past.now().plus_ms(MINUTE_MS)).unwrap();
    past.run(1_000);
    put(&mut past, 0, "originate(10.2.0.0/16)");
    past.run(2_000);
    let second_came = past.now();
    past.run(3_000);
    past.end().unwrap();
    (began, second_came)
}

/// The command takes only whole days.
fn shorten_retention(cluster: &Cluster) {
    let dir = Dir::new(cluster.dir());
    let (rosters, root) = (dir.rosters().unwrap(), read_key(&dir.root_key_path()).unwrap());
    let mut next = rosters.latest().clone();
    (next.version, next.timing.retention_ms) = (next.version + 1, RETENTION_MS);
    dir.keep_rosters(&rosters.extended(&root, next).unwrap()).unwrap();
    cluster.run(&["roster", "push"]).ok();
}

/// The first file of each log on each node.
fn first_files(cluster: &Cluster) -> Vec<PathBuf> {
    let logs = (0..4).map(|node| cluster.data_path(&format!("r-{node}")).join("logs"));
    let logs = logs.flat_map(|logs| std::fs::read_dir(logs).unwrap());
    let files = logs.map(|log| log.unwrap().path().join("00000000.blocks"));
    files.filter(|file| file.exists()).collect()
}

#[test]
fn answers_stay_the_same_when_the_records_that_they_rest_on_expire() {
    let cluster = Cluster::empty();
    let (began, second_came) = write_past(&cluster);
    cluster.run(&["lab", "start", "--all"]).ok();
    let now = cluster.await_tuples(
        "r-3",
        "route(_)",
        &["route(10.1.0.0/16, r-2, 3, [r-3, r-2, r-1, r-0])"],
    );
    assert_eq!(first_files(&cluster).len(), 16, "four logs, each with three copies");

    let (from, to) = (second_came.minus_ms(2_100).to_string(), second_came.to_string());
    let questions = [
        vec!["why", "r-2", "route(10.2.0.0/16)", "--from", &from, "--to", &to],
        vec!["why-not", "r-3", "route(10.2.0.0/16)", "--from", &from, "--to", &to],
        vec!["why-not", "r-3", "route(10.1.0.0/16)", "--gone", "--at", &to],
        vec!["why-not", "r-3", "route(10.9.0.0/16)", "--at", &to],
        vec!["effects", "r-0", "originate(10.2.0.0/16)", "--at", &to],
        vec!["effects", "r-1", "--at", &to],
        vec!["history", "r-2", "route(_)", "--from", &from, "--to", &to],
        vec!["get", "r-1", "link(_)", "--at", &to],
        vec!["find", "route(10.1.2.3)", "--at", &to],
        vec!["why", "r-1", "link(r-0)", "--at", &now],
        vec!["why", "r-3", "route(10.1.0.0/16)", "--at", &now],
    ];
    let ask_all = |saved: &str| {
        let ask = |(index, question): (usize, &Vec<&str>)| {
            let file = cluster.path(&format!("{saved}{index}.json"));
            cluster.ask(&[question, &["--save", &file][..]].concat()).ok().answer()
        };
        questions.iter().enumerate().map(ask).collect::<Vec<_>>()
    };
    let before = ask_all("before");
    let standing = before[0].vertices.iter().filter(|vertex| vertex.kind == Kind::Standing);
    let link = standing.into_iter().find(|vertex| vertex.tuple == "link(r-1, 1)").unwrap();
    assert!(link.time < began.plus_ms(MINUTE_MS).to_string(), "{link:?}");
    assert_eq!(before[1].outcome, Some(Outcome::Filtered));
    assert_eq!(vertex(&before[1], &before[1].root_causes[0]).tuple, "deny(r-3, 10.2.0.0/16)");

    let early = began.plus_ms(60_000).to_string();
    cluster.run(&["why", "--event", &link.id]).ok();
    cluster.run(&["get", "r-1", "link(_)", "--at", &early]).ok();

    // Nodes look for what has expired when they start, and then every ten minutes.
    shorten_retention(&cluster);
    cluster.run(&["lab", "down"]).ok();
    cluster.run(&["lab", "start", "--all"]).ok();
    eventually(|| match first_files(&cluster) {
        files if files.is_empty() => Ok(()),
        files => Err(format!("{files:?} have not expired")),
    });

    for (index, (before, after)) in before.iter().zip(ask_all("after")).enumerate() {
        assert_eq!(before.digest, after.digest, "{:?}", questions[index]);
        for saved in ["before", "after"] {
            cluster.run(&["check", &cluster.path(&format!("{saved}{index}.json"))]).ok();
        }
    }
    cluster.run(&["why", "--event", before[0].root.as_ref().unwrap()]).ok();
    cluster.run(&["why", "--event", &link.id]).exits(6);
    for verb in ["why", "why-not", "get", "history", "effects"] {
        cluster.run(&[verb, "r-1", "link(r-0)", "--at", &early]).exits(6);
    }
    cluster.run(&["audit", "r-1", "--from", "-9m"]).ok();

    // A new lie is proven although the step that it is told in rests on an expired record.
    cluster.run(&["lab", "lie", "r-1", "false-send"]).ok();
    let proofs = cluster.path("proofs");
    eventually(|| {
        let faults = cluster.ask(&["faults", "--save", &proofs]).ok();
        (faults.json()["faults"][0]["node"] == "r-1").then_some(()).ok_or(faults.to_string())
    });
    cluster.run(&["check", &format!("{proofs}/r-1.lied.json")]).ok();
}
