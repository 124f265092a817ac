//! Real processes that are starved of time, or given more than they can take.

mod common;

use std::thread::sleep;
use std::time::Duration;

use common::{Cluster, eventually};
use rustix::process::Signal;

/// Each node runs for a quarter of every 4 s, at another moment than its neighbours, as on a machine
/// with far too few cores. That does not depend on how fast this machine is.
#[test]
fn a_starved_fleet_makes_few_copies_and_catches_up() {
    const NODES: usize = 16;
    let cluster = Cluster::up(&["--nodes", "16", "--seed", "1", "--rate", "200"]);
    let names: Vec<_> = (0..NODES).map(|node| format!("r-{node}")).collect();
    names.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    for turn in 0..NODES * 6 {
        cluster.signal(&names[(turn + NODES - 4) * 7 % NODES], Signal::STOP);
        cluster.signal(&names[turn * 7 % NODES], Signal::CONT);
        sleep(Duration::from_millis(250));
    }
    names.iter().for_each(|name| cluster.signal(name, Signal::CONT));

    let written = cluster.write("put", "r-0", "originate(10.0.0.0/16)");
    eventually(|| {
        let status = cluster.ask(&["status"]);
        let is_recent = status.json()["horizon"].as_str().is_some_and(|it| *it >= *written);
        let is_calm = is_recent && status.json()["overdue"] == serde_json::json!([]);
        is_calm.then_some(()).ok_or(status.to_string())
    });
    let copies = (0..NODES).map(|owner| {
        let blocks = format!("logs/{owner}/00000000.blocks");
        names.iter().filter(|keeper| cluster.data_path(keeper).join(&blocks).exists()).count()
    });
    let copies: Vec<_> = copies.collect();
    assert!(copies.iter().all(|&count| count <= 6), "copies of each log: {copies:?}");
}

/// Either `go` or `start` would give a thousand million tuples.
#[test]
fn a_runaway_rule_is_refused_whether_an_input_or_a_peer_sets_it_off() {
    let rules = "input link(peer: node). input a(x: int). input go(x: int). input tell(x: int).
        message start(peer: node, x: int). derived b(x: int, y: int, z: int).
        rule told: start(N, X) :- tell(X), link(N).
        rule own: b(X, Y, Z) :- go(_), a(X), a(Y), a(Z).
        rule heard: b(X, Y, Z) :- start(_, 1), a(X), a(Y), a(Z).";
    let cluster = Cluster::empty();
    let (rules, links) =
        (cluster.file("rules.inq", rules), cluster.file("links", "r-0 r-1\nr-2 r-3"));
    cluster.run(&["lab", "up", "--topology", &links, "--program", &rules]).ok();
    let many: Vec<_> = (0..1_000).map(|x| format!("a({x})")).collect();
    cluster.run(&[vec!["put", "r-0"], many.iter().map(String::as_str).collect()].concat()).ok();

    let refused = cluster.run(&["put", "r-0", "go(1)"]);
    assert!(refused.code != 0 && refused.stderr.contains("would derive more"), "{refused}");
    cluster.write("put", "r-1", "tell(1)");
    eventually(|| {
        let log = std::fs::read_to_string(cluster.path("logs/r-0.log")).unwrap();
        log.contains("derive too much from its messages").then_some(()).ok_or(log)
    });

    cluster.write("put", "r-0", "a(1000)");
    cluster.await_tuples("r-0", "a(1000)", &["a(1000)"]);
    cluster.await_tuples("r-0", "a(999)", &["a(999)"]);
    cluster.await_tuples("r-0", "b(0, 0, 0)", &[]);
    cluster.await_tuples("r-0", "go(_)", &[]);
    cluster.run(&["audit", "r-0"]).ok();
    assert_eq!(cluster.faults(), [serde_json::Value::Null; 0]);
}
