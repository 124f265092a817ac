//! Roster changes that come all at once, or while nodes are down, and those that must be refused.

use std::fs;

use inquest_roster::Format;
use serde_json::{Value, json};

use crate::site::{Site, eventually};

fn names(numbers: impl IntoIterator<Item = usize>) -> Vec<String> {
    numbers.into_iter().map(|number| format!("r-{number}")).collect()
}

fn notaries(site: &Site) -> Vec<String> {
    let rosters = site.dir.rosters().unwrap();
    rosters.duties().notaries().iter().map(|&node| rosters.latest().name(node)).collect()
}

/// Signs changes as if the root key were kept where no node can be reached.
fn sign_offline(site: &mut Site, nodes: &[String], verb: &str, changed: &[String]) {
    nodes.iter().for_each(|name| site.kill(name));
    for name in changed {
        assert_eq!(site.run(&["roster", verb, name])["adopted"], 0);
    }
}

fn assert_seals(site: &Site, name: &str) {
    let write = site.write_request("originate(192.0.2.0/24)");
    eventually("a sealed write", || site.call(name, &write).is_ok());
    let now = inquest_roster::Time::now();
    eventually("the horizon", || site.status(name).is_some_and(|status| status.horizon > now));
}

/// Whether the input that `write_history` gave is in a complete answer.
fn has_history(site: &Site, at: &str) -> bool {
    let asked = ["get", "r-0", "originate(10.4.0.0/16)", "--at", at, "--json"];
    let output = site.command(&asked).output().unwrap();
    let answer = serde_json::from_slice(&output.stdout).unwrap_or(Value::Null);
    output.status.success() && answer["tuples"] == json!(["originate(10.4.0.0/16)"])
}

fn write_history(site: &Site) -> String {
    site.put("r-0", "originate(10.4.0.0/16)");
    site.sealed_now().to_string()
}

#[test]
fn notaries_are_quarantined_in_a_row_while_two_others_are_down() {
    let mut site = Site::running(10);
    let notaries = notaries(&site);
    let (liars, dead) = (&notaries[1..4], &notaries[5..]);
    dead.iter().for_each(|name| site.kill(name));
    for name in liars {
        site.run(&["roster", "quarantine", name]);
        site.kill(name);
    }
    assert_seals(&site, "r-0");
}

#[test]
fn every_key_is_replaced_while_the_cluster_is_down() {
    let (mut site, all) = (Site::running(4), names(0..4));
    sign_offline(&mut site, &all, "rotate", &all);
    for name in &all {
        fs::copy(site.dir.roster_path(), site.path(&format!("{name}.json"))).unwrap();
        site.start(name);
    }
    all.iter().for_each(|name| site.await_ready(name));
    site.assert_nobody_is_accused();
}

/// With `r-4` down, the quarantine takes the vote of `r-3`, which stops for its new key.
#[test]
fn a_push_stops_short_of_a_change_that_needs_a_node_which_it_stops() {
    let (mut site, all) = (Site::running(5), names(0..5));
    sign_offline(&mut site, &all, "rotate", &all[3..4]);
    sign_offline(&mut site, &[], "quarantine", &all[3..4]);
    fs::rename(site.dir.key_path("r-3"), site.path("new.key")).unwrap();
    fs::copy(site.path("keys/r-3.key.old0"), site.dir.key_path("r-3")).unwrap();
    all[..4].iter().for_each(|name| site.start(name));
    all[..4].iter().for_each(|name| eventually(name, || !site.page(name, "/ready").is_empty()));
    site.refuse(&["roster", "push"], "start r-3, r-4. The cluster stays at version 1");

    site.await_exit("r-3");
    fs::rename(site.path("new.key"), site.dir.key_path("r-3")).unwrap();
    site.start("r-3");
    eventually("r-3", || site.status("r-3").is_some());
    site.run(&["roster", "push"]);
    site.kill("r-3");
    site.sealed_now();
}

#[test]
fn a_second_node_is_not_added_while_the_first_is_needed_and_has_not_started() {
    let mut site = Site::running(4);
    let [first, second] = [(); 2].map(|()| site.free_address().to_string());
    site.run(&["roster", "add", "x-1", &first]);
    site.refuse(&["roster", "add", "x-2", &second], "start or retire x-1 first");
    assert!(!site.dir.key_path("x-2").exists());
    assert_eq!(site.run(&["roster", "retire", "x-1"])["version"], 2);
    assert_seals(&site, "r-0");
}

#[test]
fn a_node_and_its_witnesses_are_retired_together_and_its_past_stays() {
    let (mut site, all, rack) = (Site::running(8), names(0..8), names(0..4));
    let at = write_history(&site);
    sign_offline(&mut site, &all, "retire", &rack);
    all.iter().for_each(|name| site.start(name));
    all.iter().for_each(|name| site.await_ready(name));
    eventually("the push", || site.command(&["roster", "push"]).output().unwrap().status.success());
    rack.iter().for_each(|name| site.kill(name));
    assert_seals(&site, "r-4");
    eventually("the past of r-0", || has_history(&site, &at));
}

#[test]
fn a_dead_rack_is_retired_and_hands_over_its_logs_if_it_comes_back() {
    let (mut site, rack) = (Site::running(14), names(0..4));
    let at = write_history(&site);
    rack.iter().for_each(|name| site.kill(name));
    rack.iter().for_each(|name| drop(site.run(&["roster", "retire", name])));
    assert_seals(&site, "r-4");
    assert!(!has_history(&site, &at));

    site.start("r-2");
    let copy = || {
        site.call(
            "r-4",
            &inquest_net::Request::Blocks { owner: site.node("r-0"), from: 0, until: 1 },
        )
    };
    eventually(
        "a copy",
        || matches!(copy(), Ok(inquest_net::Response::Blocks(it)) if !it.is_empty()),
    );
    site.kill("r-2");
    eventually("the past of r-0", || has_history(&site, &at));
}

#[test]
fn retiring_a_dead_keeper_names_a_log_that_had_moved_to_it() {
    assert_a_moved_log_is_named(Site::running(13), "r-8");
}

#[test]
fn retiring_a_dead_keeper_names_a_moved_log_in_the_second_format() {
    assert_a_moved_log_is_named(Site::running_in_the_second_format(13), "r-0");
}

/// A quorum of notaries must be left without the owner's keepers.
fn assert_a_moved_log_is_named(mut site: Site, owner: &str) {
    let witnesses = |site: &Site| {
        let rosters = site.dir.rosters().unwrap();
        let line = rosters.duties().witness_line(site.node(owner)).take(3);
        Vec::from_iter(line.map(|it| rosters.latest().name(it).to_string()))
    };
    write_history(&site);
    for name in [owner, &witnesses(&site)[0]] {
        site.run(&["roster", "retire", name]);
        site.kill(name);
    }
    let keepers = witnesses(&site);
    let first = inquest_net::Request::Blocks { owner: site.node(owner), from: 0, until: 1 };
    eventually(
        "a copy",
        || matches!(site.call(&keepers[2], &first), Ok(inquest_net::Response::Blocks(it)) if !it.is_empty()),
    );
    keepers.iter().for_each(|name| site.kill(name));
    let output = site.command(&["roster", "retire", &keepers[2]]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains(&format!("no running node has the log of: {owner}")), "{output:?}");
}

/// Without `r-13`, the three other dead nodes would be notaries.
/// In the second format, one retirement gives seats to three nodes that are down.
#[test]
fn a_revocation_does_not_succeed_behind_a_retirement_that_is_held_back() {
    let mut site = Site::running_in_the_second_format(14);
    let key = site.run(&["keygen", "guest.key"])["key"].as_str().unwrap().to_owned();
    site.run(&["roster", "allow", "guest", &key]);
    names([1, 3, 5, 13]).iter().for_each(|name| site.kill(name));
    assert_eq!(site.run(&["roster", "retire", "r-13"]), json!({"version": 2, "adopted": 0}));

    site.refuse(&["roster", "revoke", "guest"], "start or retire r-1, r-3, r-5 first");
    assert_eq!(site.run(&["roster", "retire", "r-1"])["version"], 3);
    assert_eq!(site.run(&["roster", "revoke", "guest"])["adopted"], 10);
}

#[test]
fn a_second_version_with_one_number_is_refused() {
    let (mut site, all) = (Site::running(4), names(0..4));
    let first = fs::read(site.dir.roster_path()).unwrap();
    site.kill("r-3");
    site.run(&["roster", "hold", "7"]);
    fs::write(site.dir.roster_path(), first).unwrap();
    all[..3].iter().for_each(|name| site.kill(name));
    site.start("r-3");
    eventually("r-3", || site.status("r-3").is_some());
    site.refuse(&["roster", "hold", "8"], "only 1 of the 4 notaries answer");

    sign_offline(&mut site, &all[3..], "hold", &["8".into()]);
    all[..3].iter().for_each(|name| site.start(name));
    all[..3].iter().for_each(|name| eventually(name, || site.status(name).is_some()));
    site.refuse(&["roster", "push"], "different versions under one number");
}

#[test]
fn a_node_that_ran_under_another_version_of_one_number_is_not_accused_and_can_return() {
    assert_fork_accuses_nobody(Site::running(4));
}

#[test]
fn a_fork_of_the_roster_accuses_nobody_in_the_second_format() {
    assert_fork_accuses_nobody(Site::running_in_the_second_format(4));
}

fn assert_fork_accuses_nobody(mut site: Site) {
    let all = names(0..4);
    let first = fs::read(site.dir.roster_path()).unwrap();
    let rules = inquest_rules::STANDARD.replace("route(Prefix, me, 0,", "route(Prefix, me, 1,");
    assert_ne!(rules, inquest_rules::STANDARD);
    fs::write(site.path("other.rules"), rules).unwrap();
    site.link("r-0", "r-3");
    sign_offline(&mut site, &all, "rules", &["other.rules".into()]);
    fs::rename(site.dir.roster_path(), site.path("r-3.json")).unwrap();
    fs::write(site.dir.roster_path(), first).unwrap();
    sign_offline(&mut site, &[], "hold", &["7".into()]);
    assert!(site.dir.rosters().unwrap().format() > Format::First);
    for name in &all[..3] {
        fs::copy(site.dir.roster_path(), site.path(&format!("{name}.json"))).unwrap();
    }
    all.iter().for_each(|name| site.start(name));
    eventually("r-3", || site.status("r-3").is_some());
    assert_seals(&site, "r-0");
    assert_eq!(site.run(&["roster", "push"])["missed"], json!(["r-3"]));

    site.kill("r-3");
    fs::remove_dir_all(site.dir.data_path("r-3")).unwrap();
    fs::copy(site.dir.roster_path(), site.path("r-3.json")).unwrap();
    site.start("r-3");
    site.await_ready("r-3");
    site.assert_nobody_is_accused();
}

#[test]
fn retired_notaries_that_were_stopped_too_soon_are_named_and_can_finish() {
    let (mut site, all) = (Site::running(7), names(0..7));
    sign_offline(&mut site, &all, "retire", &all[..3]);
    for name in &all[3..] {
        fs::copy(site.dir.roster_path(), site.path(&format!("{name}.json"))).unwrap();
        site.start(name);
        eventually(name, || site.status(name).is_some());
    }
    site.refuse(&["roster", "push"], "sealing waits for: r-0, r-1, r-2");
    site.start("r-0");
    assert_seals(&site, "r-3");
}

#[test]
fn commands_that_are_started_together_take_turns() {
    let site = Site::running(1);
    let changes = ["7", "8", "9"].map(|it| site.command(&["roster", "hold", it]).spawn().unwrap());
    assert!(changes.into_iter().all(|mut change| change.wait().unwrap().success()));
    assert_eq!(site.status("r-0").unwrap().roster_version, 3);
}
