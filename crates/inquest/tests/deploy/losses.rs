//! `accept-loss` gives up only what is lost.

use std::fs;
use std::os::unix::fs::FileExt;

use inquest_roster::COPIES;
use inquest_store::{Folder, Shelf, SignedBlock};
use serde_json::Value;

use crate::founding::{back_up, lose_disk};
use crate::site::{Site, eventually};

const OWNER: &str = "r-1";
const WRITE: &str = "originate(10.4.0.0/16)";
const ACCEPT: [&str; 4] = ["accept-loss", OWNER, "--why", "a fire"];

#[test]
fn a_lost_end_is_accepted_beside_silent_witnesses() {
    let (mut site, at, _) = with_a_lost_end();
    site.start(OWNER);
    accept_and_find_the_write(&site, &at);
}

#[test]
fn a_lost_end_is_accepted_while_the_fleet_still_starts() {
    let (mut site, at, _) = with_a_lost_end();
    let (names, keepers) = (Vec::from_iter((0..13).map(|it| format!("r-{it}"))), keepers(&site));
    names.iter().filter(|name| !keepers.contains(name)).for_each(|name| site.kill(name));
    names.iter().for_each(|name| site.start(name));
    eventually("the owner", || site.status(OWNER).is_some());
    site.run(&ACCEPT);
    eventually("the write", || get(&site, &at)["tuples"][0] == WRITE);
}

#[test]
fn a_log_that_has_lost_its_end_and_an_earlier_block_keeps_the_rest() {
    let (mut site, at, later_block) = with_a_lost_end();
    let path = site.path("nodes/r-1/logs/1/00000000.blocks");
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(&[0; 8], 8 * later_block).unwrap();
    keepers(&site).iter().for_each(|name| site.start(name));
    accept_and_find_the_write(&site, &at);
}

#[test]
fn a_write_on_a_sound_page_of_the_last_sealed_block_is_kept() {
    let mut site = Site::running(13);
    let keepers = keepers(&site);
    site.put(OWNER, WRITE);
    keepers.iter().for_each(|name| site.kill(name));
    for name in &keepers {
        let store = Shelf::open(&Folder::open(site.path(&format!("nodes/{name}"))).unwrap());
        let store = store.unwrap().log(site.node(OWNER)).unwrap();
        let blocks = (0..).map_while(|number| store.block(number));
        let has_the_write = |block: &SignedBlock| block.head().events > 0;
        let last_pages = blocks.filter(has_the_write).filter_map(|mut block| block.pages.pop());
        let path = site.path(&format!("nodes/{name}/logs/1/00000000.blocks"));
        let mut content = fs::read(&path).unwrap();
        for page in last_pages {
            let place = content.windows(page.bytes.len()).rposition(|it| *it == page.bytes[..]);
            content[place.unwrap()] ^= 1;
        }
        fs::write(path, content).unwrap();
    }
    keepers.iter().for_each(|name| site.start(name));
    eventually("a wait", || site.page(OWNER, "/ready").contains("its whole log"));
    site.run(&ACCEPT);
    site.await_holding(OWNER, WRITE, true);
}

#[test]
fn the_lost_log_of_a_retired_node_is_accepted_for_it() {
    let mut site = Site::running(10);
    site.put(OWNER, WRITE);
    let (at, keepers) = (site.sealed_now().to_string(), keepers(&site));
    site.run(&["roster", "retire", OWNER]);
    site.kill(OWNER);
    site.sealed_now();
    site.refuse(&ACCEPT, "there is no loss to accept");
    for name in &keepers[1..] {
        site.kill(name);
        fs::remove_dir_all(site.path(&format!("nodes/{name}/logs/1"))).unwrap();
    }
    keepers[1..].iter().for_each(|name| site.start(name));
    for name in &keepers[1..] {
        eventually("a search", || site.metric(name, "inquest_missing_adopted_copies") > Some(0.0));
        site.await_ready(name);
    }
    assert!(site.printed(&["status"]).contains("COPIES"));
    site.run(&ACCEPT);
    eventually("the loss in place of the lack of copies", || {
        let status = site.printed(&["status"]);
        let is_listed = status.lines().any(|it| it.starts_with("LOST") && it.contains(OWNER));
        is_listed && !status.contains("COPIES")
    });
    let answer = get(&site, &at);
    let gaps = answer["missing"].as_array().unwrap();
    assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap["retry"] == false), "{answer}");
}

#[test]
fn the_loss_of_a_retired_node_takes_no_sound_past_and_doubts_no_other_log_after_a_cold_start() {
    let (mut site, at, _) = with_a_lost_end();
    let keepers = keepers(&site);
    site.copy("nodes/r-1/logs/1", &format!("nodes/{}/logs/1", keepers[1]));
    keepers[1..].iter().for_each(|name| site.start(name));
    site.sealed_now();
    site.run(&["roster", "retire", OWNER]);
    let others = Vec::from_iter((0..13).map(|it| format!("r-{it}")).filter(|it| it != OWNER));
    others.iter().for_each(|name| site.kill(name));
    others.iter().for_each(|name| site.start(name));
    site.sealed_now();
    keepers[1..].iter().for_each(|name| site.await_ready(name));

    site.refuse(&ACCEPT, "--trust-tail r-1");
    let accept_all = [&ACCEPT[..], &["--whole-log"]].concat();
    site.run(&accept_all);
    assert_eq!(get(&site, &at)["complete"], false);
    let rosters = site.dir.rosters().unwrap();
    assert!(rosters.doubts().iter().all(|doubt| doubt.node == site.node(OWNER)));
}

#[test]
fn a_node_whose_files_are_deleted_while_it_runs_exits() {
    let mut site = Site::running(4);
    site.put(OWNER, WRITE);
    fs::remove_file(site.path("nodes/r-2/logs/1/00000000.blocks")).unwrap();
    assert!(site.await_exit("r-2").contains("was deleted while the node ran"));
}

/// The owner is on a backup, its witnesses have no copy, and all four are down. Also gives a time after
/// the write, and a block after that time which hides no other.
fn with_a_lost_end() -> (Site, String, u64) {
    let mut site = Site::running(13);
    site.put(OWNER, WRITE);
    let at = site.sealed_now().to_string();
    let blocks = |site: &Site| site.metric(OWNER, "inquest_blocks_total").unwrap() as u64;
    let later_block = blocks(&site).next_multiple_of(2);
    eventually("more blocks", || blocks(&site) > later_block + 1);
    site.sealed_now();
    site.signal(OWNER, "STOP");
    back_up(&site, OWNER);
    site.signal(OWNER, "CONT");
    site.put(OWNER, "originate(10.5.0.0/16)");
    site.sealed_now();
    for name in keepers(&site) {
        site.kill(&name);
        fs::remove_dir_all(site.path(&format!("nodes/{name}/logs/1"))).unwrap();
    }
    lose_disk(&site, OWNER);
    (site, at, later_block)
}

fn accept_and_find_the_write(site: &Site, at: &str) {
    eventually("a wait", || site.page(OWNER, "/ready").contains("its whole log"));
    site.run(&ACCEPT);
    site.await_holding(OWNER, WRITE, true);
    eventually("a complete answer", || get(site, at)["complete"] == true);
    assert_eq!(get(site, at)["tuples"][0], WRITE);
    assert_eq!(site.metric("r-0", "inquest_nodes_with_lost_data"), Some(1.0));
}

/// The owner is first.
fn keepers(site: &Site) -> Vec<String> {
    let (rosters, owner) = (site.dir.rosters().unwrap(), site.node(OWNER));
    let witnesses = rosters.duties().witness_line(owner).take(COPIES);
    [owner].into_iter().chain(witnesses).map(|node| rosters.latest().name(node)).collect()
}

fn get(site: &Site, at: &str) -> Value {
    let output = site.command(&["get", OWNER, WRITE, "--at", at, "--json"]).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}
