//! Real processes that are starved of time, or given more than they can take.

mod common;

use std::thread::sleep;
use std::time::Duration;

use common::{Cluster, eventually};
use rustix::process::Signal;

/// Each node runs for a quarter of every 2 s, at another moment than its neighbours, as on a machine
/// with far too few cores. That does not depend on how fast this machine is.
#[test]
fn a_starved_fleet_makes_few_copies_and_catches_up() {
    const NODES: usize = 16;
    let cluster = Cluster::up(&["--nodes", "16", "--seed", "1", "--rate", "200"]);
    let names: Vec<_> = (0..NODES).map(|node| format!("r-{node}")).collect();
    names.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    for turn in 0..NODES * 12 {
        cluster.signal(&names[(turn + NODES - 4) * 7 % NODES], Signal::STOP);
        cluster.signal(&names[turn * 7 % NODES], Signal::CONT);
        sleep(Duration::from_millis(125));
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
