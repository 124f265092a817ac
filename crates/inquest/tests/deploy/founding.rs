//! A cluster is founded once.

use std::fs;
use std::process::Command;

use inquest_net::Request;
use inquest_roster::{COPIES, SecretKey};

use crate::site::{Site, eventually};

const SEALED: &str = "originate(10.0.0.0/16)";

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
    site.put("r-0", "originate(10.1.0.0/16)");
}

/// The cluster grows, and its founders come back with their first roster. Nobody pushes a later one.
fn founders_catch_up(founders: usize, nodes: usize, from_backup: bool) {
    let names: Vec<_> = (0..nodes).map(|number| format!("r-{number}")).collect();
    let (founders, later) = names.split_at(founders);
    let (mut site, owner) = (Site::running(founders.len()), founders.last().unwrap());
    if from_backup {
        site.kill(owner);
        let copied =
            Command::new("cp").arg("-a").args(["nodes", "backup"].map(|it| site.path(it))).status();
        assert!(copied.unwrap().success());
        site.start(owner);
        site.await_ready(owner);
    }
    for name in later {
        let address = site.free_address().to_string();
        site.run(&["roster", "add", name, &address]);
        site.start(name);
        site.await_ready(name);
    }
    eventually("three copies at later nodes", || {
        let holders = site.status(owner).unwrap().holders;
        holders.iter().filter(|holder| holder.index() >= founders.len()).count() == COPIES
    });
    site.put(owner, SEALED);
    let height = site.status(owner).unwrap().seal_height;

    for name in founders {
        site.kill(name);
        let folder = site.path(&format!("nodes/{name}"));
        fs::remove_dir_all(&folder).unwrap();
        if from_backup {
            fs::rename(site.path(&format!("backup/{name}")), folder).unwrap();
        }
    }
    founders.iter().for_each(|name| site.start(name));
    let seal_height = || site.status(owner).map_or(0, |status| status.seal_height);
    eventually("a seal", || seal_height() > 0);
    assert!(seal_height() >= height, "a second history");
    site.await_holding(owner, SEALED, true);
}
