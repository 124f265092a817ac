//! Adds a set in today's formats:
//!
//! ```text
//! cargo test -p inquest --test golden -- --ignored
//! ```
//!
//! To record the set of a version that is not released yet again, delete its folder first.

use std::fs;
use std::path::Path;

use inquest_lab::cluster::{Lab, node_id};
use inquest_lab::sim::Past;
use inquest_net::{Dir, write_rosters};
use inquest_roster::{Rosters, SecretKey, Time};

use crate::common::{Cluster, eventually};
use crate::{ROOT_SEED, copy, entries, furnish, sets};

const DAY_MS: u64 = 86_400_000;
/// 2025-01-01. The logs are written under a virtual clock, so that no machine's is behind them.
const BEGAN: Time = Time(1_735_689_600_000);
const SEGMENT_MS: u64 = 40_000;
/// A set must never expire.
const RETENTION_MS: u64 = 365_000 * DAY_MS;

const QUESTIONS: [&[&str]; 7] = [
    &["why", "r-2", "route(10.1.0.0/16)"],
    &["why-late", "r-2", "route(10.1.0.0/16)"],
    &["why-not", "r-1", "route(10.2.0.0/16)"],
    &["effects", "r-0", "originate(10.2.0.0/16)"],
    &["history", "r-2", "route(_)"],
    &["get", "r-2", "route(_)"],
    &["find", "route(10.1.2.3)"],
];

#[test]
#[ignore = "writes into the repository"]
fn record_a_new_set() {
    let number = fs::read_dir(sets()).map_or(0, Iterator::count) + 1;
    let set = sets().join(number.to_string());
    let cluster = Cluster::empty();
    let dir = Dir::new(cluster.dir());
    let mut roster = furnish(&cluster);
    roster.timing.retention_ms = RETENTION_MS;
    let rosters = Rosters::found(&SecretKey::from_seed(ROOT_SEED), roster).unwrap();
    write_rosters(&dir.roster_path(), &rosters).unwrap();
    let [from, to] = write_past(&dir).map(|time| time.to_string());
    copy(&cluster.dir().join("nodes"), &set.join("nodes"));
    entries(&set.join("nodes/r-0/fleet-notes"));
    // Each test runs on a copy, which is not to pass for a restore.
    for node in fs::read_dir(set.join("nodes")).unwrap() {
        _ = fs::remove_file(node.unwrap().path().join("born"));
    }
    copy(&dir.roster_path(), &set.join("roster.json"));

    cluster.run(&["lab", "start", "--all"]).ok();
    copy_small_files(&cluster, &set);
    let save = |folder: &str, name: &str, args: &[&str], code| {
        fs::create_dir_all(set.join(folder)).unwrap();
        let file = set.join(folder).join(format!("{name}.json"));
        eventually(|| match cluster.run(&[args, &["--save", file.to_str().unwrap()]].concat()) {
            ran if ran.code == code => Ok(()),
            ran => Err(ran.to_string()),
        });
    };
    for question in QUESTIONS {
        save("answers", question[0], &[question, &["--from", &from, "--to", &to]].concat(), 0);
    }
    for (liar, lie) in [("r-1", "false-send"), ("r-2", "rewrite-log")] {
        cluster.run(&["lab", "lie", liar, lie]).ok();
        save("evidence", lie, &["audit", liar], 4);
    }
}

/// Two days, so that the logs have merged runs, a restart and a snapshot. Returns the window in
/// which a second prefix came and went, and the first one's route at `r-2` flipped.
fn write_past(dir: &Dir) -> [Time; 2] {
    let lab = Lab::open(dir).unwrap();
    let mut past = Past::begin(&lab, BEGAN, 0).unwrap();
    let write = |past: &mut Past, node, tuple: &str, present| {
        past.write(node_id(node), lab.changes(&[tuple.to_owned()], present).unwrap());
        past.run(1_000);
    };
    write(&mut past, 0, "originate(10.1.0.0/16)", true);
    write(&mut past, 0, "deny(r-1, 10.2.0.0/16)", true);
    write(&mut past, 2, "deny(r-1, 10.2.0.0/16)", true);
    past.run(7_000);
    past.switch_on_at(BEGAN.plus_ms(DAY_MS)).unwrap();
    past.run(2_000);
    let from = past.now();
    write(&mut past, 0, "originate(10.2.0.0/16)", true);
    write(&mut past, 2, "link(r-1)", false);
    write(&mut past, 0, "originate(10.2.0.0/16)", false);
    let to = past.now();
    write(&mut past, 2, "link(r-1, 1)", true);
    past.run(3_500);
    // So many filters fill a bundle, and end the window's segment of the fleet's notes.
    let filters = (0..600).map(|it| format!("deny(r-1, 20.{}.{}.0/24)", it / 256, it % 256));
    past.write(node_id(0), lab.changes(&Vec::from_iter(filters), true).unwrap());
    past.run(SEGMENT_MS);
    past.end().unwrap();
    [from, to]
}

/// The files that only a real process writes.
fn copy_small_files(cluster: &Cluster, set: &Path) {
    let files = entries(&cluster.dir().join("nodes")).into_iter().flat_map(|node| entries(&node));
    for file in files.filter(|file| file.is_file()) {
        let kept = set.join(file.strip_prefix(cluster.dir()).unwrap());
        if !kept.exists() {
            copy(&file, &kept);
        }
    }
}
