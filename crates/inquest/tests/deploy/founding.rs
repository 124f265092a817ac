//! A cluster is founded once.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use inquest_check::FaultKind;
use inquest_net::Request;
use inquest_roster::{COPIES, SecretKey};
use serde_json::Value;

use crate::site::{Site, eventually};

const SEALED: &str = "originate(10.0.0.0/16)";
const LATER: &str = "originate(10.1.0.0/16)";
/// How long a fleet that starts cold listens for later nodes.
const LISTENING: Duration = Duration::from_secs(3);

#[test]
fn a_cluster_that_is_founded_again_has_another_identity() {
    let site = Site::new(2);
    let first = site.dir.rosters().unwrap().cluster();
    fs::remove_file(site.dir.roster_path()).unwrap();
    site.refuse(&["roster", "init", "nodes.txt"], "is an earlier cluster's");
    assert!(!site.dir.roster_path().exists());

    fs::remove_file(site.dir.root_key_path()).unwrap();
    site.run(&["roster", "init", "nodes.txt"]);
    assert_ne!(site.dir.rosters().unwrap().cluster(), first);
}

#[test]
fn a_lone_founder_on_an_empty_disk_gets_the_roster_from_the_nodes_that_it_refuses() {
    founders_catch_up(1, 4, false);
}

#[test]
fn so_does_one_on_a_disk_from_before_the_cluster_grew() {
    founders_catch_up(1, 4, true);
}

#[test]
fn so_do_four_founders_of_twelve_nodes() {
    founders_catch_up(4, 12, false);
}

#[test]
fn a_founder_that_hears_nobody_listens_before_it_seals() {
    let (mut site, started) = (Site::new(1), Instant::now());
    site.start("r-0");
    eventually("a seal", || site.status("r-0").is_some_and(|status| status.seal_height > 0));
    assert!(started.elapsed() >= LISTENING);
}

#[test]
fn a_retired_founder_that_comes_back_on_an_empty_disk_is_told_so() {
    let (mut site, _) = grown(1, 5, false);
    site.run(&["roster", "retire", "r-0"]);
    site.kill("r-0");
    lose_disk(&site, "r-0");
    site.start("r-0");
    eventually("its retirement", || site.page("r-0", "/ready").contains("not list it as active"));
}

#[test]
fn a_moved_founder_that_comes_back_at_its_first_address_joins_the_fleet() {
    let (mut site, _) = grown(1, 4, true);
    let address = site.free_address().to_string();
    site.kill("r-0");
    site.run(&["roster", "move", "r-0", &address]);
    lose_disk(&site, "r-0");
    site.start("r-0");
    site.await_ready("r-0");
    site.await_holding("r-0", SEALED, true);
}

#[test]
fn one_that_comes_back_with_a_replaced_key_is_told_so_and_stops() {
    let (mut site, _) = grown(1, 4, false);
    site.kill("r-0");
    lose_disk(&site, "r-0");
    let key = hex::encode(SecretKey::generate().public().0);
    site.run(&["roster", "rotate", "r-0", "--key", &key]);
    site.start("r-0");
    let log = site.await_exit("r-0");
    assert!(log.contains("gives this node another key"), "{log}");
}

#[test]
fn a_key_that_keeps_calling_in_vain_does_not_hold_up_a_notary_on_an_empty_disk() {
    let mut site = Site::running(3);
    site.put("r-0", SEALED);
    site.kill("r-2");
    fs::remove_dir_all(site.path("nodes/r-2")).unwrap();
    site.start("r-2");
    eventually("r-2", || {
        assert!(site.call_as(SecretKey::generate(), "r-2", &Request::Status).is_err());
        site.page("r-2", "/ready").starts_with("HTTP/1.1 200")
    });
    site.put("r-0", LATER);
}

#[test]
fn a_founder_that_sealed_alone_on_an_empty_disk_admits_that_and_takes_its_writes_back() {
    founder_seals_alone(false);
}

#[test]
fn so_does_one_that_sealed_alone_on_an_old_disk() {
    founder_seals_alone(true);
}

#[test]
fn so_does_one_that_gets_a_new_key_before_it_meets_the_fleet() {
    for from_backup in [false, true] {
        let mut site = changed_behind_a_lone_founder("rotate", from_backup);
        fs::copy(site.dir.roster_path(), site.path("r-0.json")).unwrap();
        site.start("r-0");
        recover_founder(&site);
        await_both_writes(&site);
    }
}

#[test]
fn a_founder_that_sealed_alone_and_is_retired_is_listed_as_lost_and_its_inputs_are_printed() {
    for from_backup in [false, true] {
        let mut site = changed_behind_a_lone_founder("retire", from_backup);
        if from_backup {
            fs::copy(site.dir.roster_path(), site.path("r-0.json")).unwrap();
        }
        site.start("r-0");
        let plan = &recover_founder(&site)["plan"];
        assert!(plan["untrusted"][0]["inputs"].to_string().contains(LATER), "{plan}");
        let status = site.printed(&["status"]);
        assert!(status.contains("LOST    r-0"), "{status}");
    }
}

/// The founder is down, and has not met the fleet since it sealed alone.
fn changed_behind_a_lone_founder(change: &str, from_backup: bool) -> Site {
    let (mut site, names) = sealed_alone(5, from_backup);
    site.kill("r-0");
    names[1..].iter().for_each(|name| site.start(name));
    site.sealed_now();
    site.run(&["roster", change, "r-0"]);
    site
}

/// Nobody can tell the founder better while the later nodes are down.
fn sealed_alone(nodes: usize, from_backup: bool) -> (Site, Vec<String>) {
    let (mut site, names) = grown(1, nodes, from_backup);
    names.iter().for_each(|name| site.kill(name));
    lose_disk(&site, "r-0");
    site.start("r-0");
    site.await_ready("r-0");
    site.put("r-0", LATER);
    (site, names)
}

/// The founder was a quorum of one, and has sealed a second history.
fn recover_founder(site: &Site) -> Value {
    eventually("the founder", || site.status("r-0").is_some());
    site.recover(&["r-0".into()])
}

fn await_both_writes(site: &Site) {
    eventually("both writes", || {
        let output = site.command(&["get", "r-0", "originate(_)"]).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        output.status.success() && text.contains(SEALED) && text.contains(LATER)
    });
}

fn founder_seals_alone(from_backup: bool) {
    let (mut site, names) = sealed_alone(4, from_backup);
    names[1..].iter().for_each(|name| site.start(name));
    recover_founder(&site);
    await_both_writes(&site);
    let faults = site.faults();
    let founder = (site.node("r-0"), FaultKind::LostData);
    assert!(!faults.is_empty() && faults.iter().all(|it| (it.node, it.kind) == founder));
}

#[test]
fn status_shows_no_earlier_horizon_while_only_a_notary_on_an_old_disk_runs() {
    let mut site = Site::running(8);
    let names: Vec<_> = (0..8).map(|number| format!("r-{number}")).collect();
    stop_for_backup(&mut site, "r-0");
    let backed_up = site.sealed_now();
    eventually("later seals", || site.status("r-7").unwrap().horizon > backed_up.plus_ms(4_000));
    let seen = site.status("r-7").unwrap();
    // r-7 is no notary.
    names[..7].iter().for_each(|name| site.kill(name));
    lose_disk(&site, "r-0");
    site.start("r-0");
    eventually("the horizon that r-7 has seen", || {
        let output = site.command(&["status", "--json"]).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        status["seal_height"].as_u64() >= Some(seen.seal_height)
            && status["horizon"].as_str() >= Some(&seen.horizon.to_string())
            && status["table_height"].as_u64().is_some_and(|table| table < seen.seal_height)
    });
}

/// The founders come back with their first roster. Nobody pushes a later one.
///
/// Their notaries cannot open their files until the roster has come, so that its order and that of
/// the first vote is certain. `crates/seal/tests/histories.rs` times the listening itself.
fn founders_catch_up(founders: usize, nodes: usize, from_backup: bool) {
    let (mut site, names) = grown(founders, nodes, from_backup);
    let (owner, founders) = (&names[founders - 1], &names[..founders]);
    let height = site.status(owner).unwrap().seal_height;
    for name in founders {
        site.kill(name);
        lose_disk(&site, name);
    }
    let latest = site.dir.rosters().unwrap().latest().version;
    let votes: Vec<_> = founders.iter().map(|name| hide_votes(&site, name)).collect();
    founders.iter().for_each(|name| site.start(name));
    let is_told = |name: &String| site.status(name).is_some_and(|it| it.roster_version == latest);
    eventually("the roster", || founders.iter().all(is_told));
    votes.iter().for_each(|(hidden, place)| fs::rename(hidden, place).unwrap());
    let seal_height = || site.status(owner).map_or(0, |status| status.seal_height);
    eventually("a seal", || seal_height() > 0);
    assert!(seal_height() >= height, "a second history");
    // Four empty notaries of seven leave too few sound ones.
    if founders.len() == 4 {
        eventually("status to say so", || site.printed(&["status"]).contains("RECOVER"));
        site.run(&["recover", "--yes"]);
    }
    site.await_holding(owner, SEALED, true);
}

/// Leaves a link to a folder in place of the notary's journal. Gives where that is now, and where it was.
fn hide_votes(site: &Site, name: &str) -> (PathBuf, PathBuf) {
    let folder = site.path(&format!("nodes/{name}/notary"));
    let (hidden, place) = (site.path(&format!("{name}.votes")), folder.join("votes"));
    fs::create_dir_all(&folder).unwrap();
    fs::File::options().append(true).create(true).open(&place).unwrap();
    fs::rename(&place, &hidden).unwrap();
    std::os::unix::fs::symlink(&folder, &place).unwrap();
    (hidden, place)
}

/// A cluster that has grown. Its last founder has a write, which three of the later nodes keep.
fn grown(founders: usize, nodes: usize, with_backup: bool) -> (Site, Vec<String>) {
    let names: Vec<_> = (0..nodes).map(|number| format!("r-{number}")).collect();
    let (mut site, owner) = (Site::running(founders), &names[founders - 1]);
    if with_backup {
        stop_for_backup(&mut site, owner);
    }
    for name in &names[founders..] {
        let address = site.free_address().to_string();
        site.run(&["roster", "add", name, &address]);
        site.start(name);
        site.await_ready(name);
    }
    eventually("three copies at later nodes", || {
        let holders = site.status(owner).unwrap().holders;
        holders.iter().filter(|holder| holder.index() >= founders).count() == COPIES
    });
    site.put(owner, SEALED);
    (site, names)
}

fn stop_for_backup(site: &mut Site, name: &str) {
    site.kill(name);
    back_up(site, name);
    site.start(name);
    site.await_ready(name);
}

pub fn back_up(site: &Site, name: &str) {
    site.copy(&format!("nodes/{name}"), &format!("{name}.backup"));
}

/// Puts the node's backup in its place, if it has one.
pub fn lose_disk(site: &Site, name: &str) {
    let (folder, backup) =
        (site.path(&format!("nodes/{name}")), site.path(&format!("{name}.backup")));
    fs::remove_dir_all(&folder).unwrap();
    if backup.exists() {
        fs::rename(backup, folder).unwrap();
    }
}

pub fn lose_disk_and_mark(site: &Site, name: &str) {
    lose_disk(site, name);
    assert_eq!(site.run(&["restore", "--config", &format!("{name}.toml")])["node"], name);
}
