//! `roster apply`, and the loss of a rack.

use std::fs;

use serde_json::{Value, json};

use crate::site::{Site, eventually};

const WRITE: &str = "originate(10.9.0.0/16)";

/// Without racks, r-0 to r-3 would have every copy of the log of r-0.
#[test]
fn the_loss_of_a_whole_rack_loses_no_confirmed_write() {
    let mut site = Site::running(12);
    let rosters = site.dir.rosters().unwrap();
    let mut addresses: Vec<_> =
        rosters.latest().nodes.iter().map(|it| it.address.clone()).collect();
    addresses.extend((12..16).map(|_| site.free_address().to_string()));
    let names: Vec<_> = (0..16).map(|number| format!("r-{number}")).collect();
    let list = |site: &Site, first: usize| {
        let line = |it: usize| format!("{} {} rack={}\n", names[it], addresses[it], it / 4);
        fs::write(site.path("nodes.txt"), (first..16).map(line).collect::<String>()).unwrap();
    };
    list(&site, 0);
    assert_eq!(site.run(&["roster", "apply", "nodes.txt"])["version"], 1);
    site.refuse(&["roster", "apply", "nodes.txt"], "that changes nothing");
    site.refuse(&["roster", "add", "r-16", "127.0.0.1:1"], "give r-16 a --rack");
    fs::write(site.path("more.txt"), "r-16 127.0.0.1:1").unwrap();
    site.refuse(&["roster", "apply", "more.txt"], "give r-16 a --rack");
    fs::write(site.path("more.txt"), format!("r-0 {}", addresses[0])).unwrap();
    site.refuse(&["roster", "apply", "more.txt"], "that changes nothing");
    assert_eq!(site.run(&["roster", "show"])["nodes"][15]["rack"], "3");
    names[12..].iter().for_each(|name| site.start(name));
    names.iter().for_each(|name| site.await_ready(name));
    site.put("r-0", WRITE);
    let at = site.sealed_now().to_string();

    for name in &names[..4] {
        site.kill(name);
        fs::remove_dir_all(site.dir.data_path(name)).unwrap();
    }
    let has_write = |site: &Site| {
        let answer = site.printed(&["get", "r-0", "originate(_)", "--at", &at, "--json"]);
        serde_json::from_str::<Value>(&answer).is_ok_and(|it| it["tuples"] == json!([WRITE]))
    };
    site.put("r-4", WRITE);
    assert!(has_write(&site));

    list(&site, 4);
    site.refuse(&["roster", "apply", "nodes.txt"], "that changes nothing");
    site.run(&["roster", "apply", "nodes.txt", "--retire-others"]);
    assert_eq!(site.dir.rosters().unwrap().latest().active().count(), 12);
    site.put("r-15", WRITE);
    eventually("the write", || has_write(&site));
    site.assert_nobody_is_accused();
}

#[test]
fn a_new_cluster_keeps_copies_on_hosts_that_are_far_apart_in_its_list() {
    let site = Site::new(1);
    let line = |it| format!("r-{it} host-{it}.invalid:7400\n");
    fs::write(site.path("nodes.txt"), (0..20).map(line).collect::<String>()).unwrap();
    site.run(&["--dir", "far", "roster", "init", "nodes.txt"]);
    let rosters = inquest_net::Dir::new(site.path("far")).rosters().unwrap();
    let keepers = rosters.duties().keepers(site.node("r-0")).map(|it| it.index());
    assert_eq!(Vec::from_iter(keepers), [0, 5, 10, 15]);
    assert_eq!(site.run(&["--dir", "far", "roster", "show"])["nodes"][0]["rack"], Value::Null);

    fs::write(site.path("nodes.txt"), "r-0 a.invalid:1 rack=a\nr-1 b.invalid:1").unwrap();
    site.refuse(&["--dir", "forgetful", "roster", "init", "nodes.txt"], "give r-1 a --rack");
}
