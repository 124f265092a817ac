//! A cluster is founded once.

use std::fs;

use crate::site::{Site, eventually};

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
fn a_lone_founder_on_an_empty_disk_waits_for_the_roster_of_its_grown_cluster() {
    let mut site = Site::running(1);
    for name in ["r-1", "r-2", "r-3"] {
        let address = site.free_address().to_string();
        site.run(&["roster", "add", name, &address]);
        site.start(name);
        site.await_ready(name);
    }
    eventually("three copies", || site.status("r-0").unwrap().holders.len() == 3);
    site.put("r-0", "originate(10.0.0.0/16)");
    let height = site.status("r-0").unwrap().seal_height;

    site.kill("r-0");
    fs::remove_dir_all(site.path("nodes/r-0")).unwrap();
    site.start("r-0");
    let seal_height = || site.status("r-0").map_or(0, |status| status.seal_height);
    let log = || fs::read_to_string(site.path("r-0.log")).unwrap();
    eventually("a word on founding", || seal_height() > 0 || log().contains("not founding"));
    assert_eq!(seal_height(), 0);

    site.run(&["roster", "push"]);
    eventually("a seal", || seal_height() > 0);
    assert!(seal_height() > height);
    site.await_ready("r-0");
    site.await_holding("r-0", "originate(10.0.0.0/16)", true);
}
