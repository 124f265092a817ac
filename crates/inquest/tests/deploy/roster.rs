//! Changing the roster of a running cluster.

use std::fs;

use inquest_net::{CallError, Refusal, Request, read_key};
use inquest_roster::{Roster, Rosters, SecretKey, Time};
use serde_json::{Value, json};

use crate::site::{Site, eventually};

const ROUTE: &str = "route(10.4.0.0/16";

/// `r-0` originates a prefix, which reaches `r-2` through `r-1`. All of that is sealed.
fn routed(nodes: usize) -> Site {
    let site = Site::running(nodes);
    site.link("r-0", "r-1");
    site.link("r-1", "r-2");
    site.put("r-0", "originate(10.4.0.0/16)");
    site.await_holding("r-2", ROUTE, true);
    site.sealed_now();
    site
}

/// Asks why `r-2` has its route, and gives the digest. Only an answer that is complete, verified
/// and free of faults exits with 0.
fn explain(site: &Site, prefix: &str, at: Time) -> Value {
    let (route, at) = (format!("route({prefix})"), at.to_string());
    let answer = site.run(&["why", "r-2", &route, "--at", &at, "--save", "answer.json"]);
    answer["digest"].clone()
}

#[test]
fn a_node_joins_and_another_retires() {
    let mut site = routed(4);
    let address = site.free_address().to_string();
    let added = site.run(&["roster", "add", "edge", &address]);
    assert_eq!(added, json!({"version": 1, "adopted": 4, "missed": ["edge"]}));
    site.start("edge");
    site.await_ready("edge");
    site.link("r-2", "edge");
    site.await_holding("edge", ROUTE, true);

    site.run(&["roster", "retire", "r-3"]);
    site.kill("r-3");
    eventually("three copies", || site.status("r-0").unwrap().holders.contains(&site.node("edge")));
    site.assert_nobody_is_accused();
}

#[test]
fn a_new_node_is_not_said_to_have_been_quarantined() {
    let mut site = Site::new(4);
    let address = site.free_address().to_string();
    let output = site.command(&["roster", "add", "edge", &address]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("the new key of edge") && !text.contains("quarantine"), "{output:?}");
}

/// By the old file, `r-1.ams` is `r-1` with a domain.
#[test]
fn an_old_roster_file_takes_no_new_node_for_another() {
    let mut site = Site::running(4);
    let (old_roster, address) = (fs::read(site.dir.roster_path()).unwrap(), site.free_address());
    site.run(&["roster", "add", "r-1.ams", &address.to_string()]);
    site.start("r-1.ams");
    site.await_ready("r-1.ams");
    let run_with_old_file = |arguments: &[&str]| {
        fs::write(site.dir.roster_path(), &old_roster).unwrap();
        site.run(arguments)
    };
    run_with_old_file(&["put", "r-1.ams", "originate(10.4.0.0/16)"]);
    assert_eq!(site.run(&["find", "originate(_)"])["nodes"], json!(["r-1.ams"]));
    let held = run_with_old_file(&["get", "r-1.ams", "originate(_)"]);
    assert_eq!(held["tuples"], json!(["originate(10.4.0.0/16)"]));
    run_with_old_file(&["put", "r-0", "link(r-1.ams, 5)"]);
    let held = run_with_old_file(&["get", "r-0", "link(r-1.ams)"]);
    assert_eq!(held["tuples"], json!(["link(r-1.ams, 5)"]));
}

#[test]
fn a_node_with_a_rotated_key_comes_back_on_an_empty_disk_before_or_after_its_peers() {
    let mut site = routed(5);
    site.run(&["roster", "rotate", "r-1"]);
    site.await_exit("r-1");
    site.start("r-1");
    site.await_ready("r-1");
    site.put("r-1", "originate(10.5.0.0/16)");
    for names in [&["r-1"][..], &["r-1", "r-0", "r-2", "r-3", "r-4"]] {
        names.iter().for_each(|name| site.kill(name));
        fs::remove_dir_all(site.path("nodes/r-1")).unwrap();
        names.iter().for_each(|name| site.start(name));
        site.await_ready("r-1");
        site.await_holding("r-1", "route(10.5.0.0/16", true);
    }
}

#[test]
fn a_node_exits_if_its_peers_do_not_list_its_key_either() {
    let mut site = Site::running(3);
    site.kill("r-1");
    fs::remove_file(site.path("keys/r-1.key")).unwrap();
    site.run(&["keygen", "keys/r-1.key"]);
    site.start("r-1");
    assert!(site.await_exit("r-1").contains("install the right key"));
}

#[test]
fn a_node_stops_for_a_new_key_and_comes_back_with_it() {
    let mut site = routed(5);
    let (old_roster, before) = (fs::read(site.dir.roster_path()).unwrap(), site.sealed_now());
    let digest = explain(&site, "10.4.0.0/16", before);
    fs::rename(site.path("answer.json"), site.path("old.json")).unwrap();
    site.run(&["roster", "rotate", "r-1"]);
    assert!(site.await_exit("r-1").contains("gives this node another key"));
    site.start("r-1");
    site.await_ready("r-1");
    site.put("r-0", "originate(10.5.0.0/16)");
    site.await_holding("r-2", "route(10.5.0.0/16", true);
    site.assert_nobody_is_accused();
    site.run(&["check", "old.json", "--roster", "roster.json"]);
    assert_eq!(explain(&site, "10.4.0.0/16", before), digest);

    let after = site.sealed_now();
    fs::write(site.dir.roster_path(), &old_roster).unwrap();
    explain(&site, "10.5.0.0/16", after);
    assert_eq!(site.run(&["roster", "show"])["version"], 1);
    fs::write(site.dir.roster_path(), &old_roster).unwrap();
    site.run(&["put", "r-1", "originate(10.6.0.0/16)"]);
    fs::write(site.path("first.json"), old_roster).unwrap();
    assert_eq!(site.run(&["check", "answer.json", "--roster", "first.json"])["roster_version"], 1);
}

#[test]
fn a_saved_answer_is_confirmed_by_the_cluster_once_its_notaries_have_new_keys() {
    let mut site = routed(4);
    explain(&site, "10.4.0.0/16", site.sealed_now());
    for node in ["r-1", "r-2", "r-3"] {
        site.run(&["roster", "rotate", node]);
        site.await_exit(node);
        site.start(node);
        site.await_ready(node);
    }
    let offline = site.command(&["check", "answer.json", "--roster", "roster.json"]).output();
    assert_eq!(offline.unwrap().status.code(), Some(3));
    let report = site.run(&["check", "answer.json"]);
    assert!(["valid", "former_notaries", "asked_again"].iter().all(|it| report[it] == true));
}

#[test]
fn an_asker_whose_notaries_give_no_seal_asks_other_nodes_for_a_newer_roster() {
    let mut site = Site::new(8);
    let old_roster = fs::read(site.dir.roster_path()).unwrap();
    assert!(!site.dir.rosters().unwrap().duties().is_notary(site.node("r-7")));
    site.run(&["roster", "retention", "9", "--yes"]);
    site.start("r-7");
    eventually("the node", || site.status("r-7").is_some());

    fs::write(site.dir.roster_path(), old_roster).unwrap();
    eventually("the newer roster", || {
        site.refuse(&["status"], "no notary gave a seal");
        site.run(&["roster", "show"])["version"] == 1
    });
}

#[test]
fn no_change_takes_away_the_quorum_that_must_seal_it() {
    let site = Site::new(3);
    for change in ["retire", "quarantine", "rotate"] {
        site.refuse(&["roster", change, "r-1"], "add a node first");
    }
}

#[test]
fn a_node_moves_to_another_address_and_leaves_its_data_behind() {
    let mut site = routed(5);
    let before = site.sealed_now();
    let (digest, address) = (explain(&site, "10.4.0.0/16", before), site.free_address());
    site.run(&["roster", "move", "r-1", &address.to_string()]);
    site.kill("r-1");
    fs::remove_dir_all(site.dir.data_path("r-1")).unwrap();
    fs::copy(site.dir.roster_path(), site.path("r-1.json")).unwrap();
    site.start("r-1");
    site.await_ready("r-1");
    site.put("r-0", "originate(10.5.0.0/16)");
    site.await_holding("r-2", "route(10.5.0.0/16", true);
    assert_eq!(explain(&site, "10.4.0.0/16", before), digest);
}

#[test]
fn new_rules_reach_a_node_that_was_down_and_an_old_roster_file() {
    let mut site = routed(5);
    let old_roster = fs::read(site.dir.roster_path()).unwrap();
    site.kill("r-2");
    let added =
        "\nderived far(prefix: prefix).\nrule distant: far(P) :- route(P, _, C, _), C > 1.\n";
    fs::write(site.path("next.rules"), inquest_rules::STANDARD.to_owned() + added).unwrap();
    assert_eq!(site.run(&["roster", "rules", "next.rules"])["missed"], json!(["r-2"]));

    site.start("r-2");
    eventually("gossip", || site.status("r-2").is_some_and(|status| status.roster_version == 1));
    site.await_holding("r-2", "far(10.4.0.0/16", true);
    site.assert_nobody_is_accused();

    site.run(&["why", "r-2", "far(10.4.0.0/16)"]);

    fs::write(site.dir.roster_path(), old_roster).unwrap();
    assert_eq!(site.run(&["roster", "pull"]), json!({"version": 1}));
    assert_eq!(site.run(&["roster", "show"])["version"], 1);
}

#[test]
fn an_old_roster_file_takes_no_new_table_for_a_job() {
    let site = Site::running(4);
    let old_roster = fs::read(site.dir.roster_path()).unwrap();
    let rules = inquest_rules::STANDARD.to_owned() + "\ninput drained(peer: node).\n";
    fs::write(site.path("next.rules"), rules).unwrap();
    site.run(&["roster", "rules", "next.rules"]);
    eventually("the rules", || site.status("r-0").is_some_and(|it| it.roster_version == 1));
    site.await_ready("r-0");
    site.run(&["put", "r-0", "drained(r-1)"]);

    fs::write(site.dir.roster_path(), old_roster).unwrap();
    assert_eq!(site.run(&["get", "r-0", "drained"])["tuples"], json!(["drained(r-1)"]));
}

#[test]
fn quarantine_retracts_a_nodes_word_and_a_rebuilt_machine_returns() {
    let mut site = routed(5);
    site.run(&["roster", "quarantine", "r-1"]);
    site.await_holding("r-2", ROUTE, false);
    let why = site.run(&["why", "r-2", "route(10.4.0.0/16)"]);
    assert!(why["vertices"].as_array().unwrap().iter().any(|vertex| vertex["kind"] == "reset"));
    assert!(site.page("r-1", "/ready").contains("does not list it as active"));

    site.kill("r-1");
    fs::remove_dir_all(site.dir.data_path("r-1")).unwrap();
    site.run(&["roster", "readmit", "r-1"]);
    fs::copy(site.dir.roster_path(), site.path("r-1.json")).unwrap();
    site.start("r-1");
    site.await_ready("r-1");
    site.await_holding("r-2", ROUTE, true);
    let lies = |name| site.metric(name, "inquest_liars");
    site.put("r-1", "originate(10.5.0.0/16)");
    site.await_holding("r-2", "route(10.5.0.0/16", true);
    assert_eq!(["r-0", "r-1", "r-2", "r-3", "r-4"].map(lies), [Some(0.0); 5]);
}

#[test]
fn what_a_node_seals_after_its_readmission_changes_no_answer_about_its_quarantine() {
    let mut site = Site::running(5);
    let others = ["r-0", "r-2", "r-3", "r-4"];
    let from = site.sealed_now().to_string();
    site.put("r-1", "originate(10.5.0.0/16)");
    others.iter().for_each(|name| site.kill(name));
    let mut stream = site.attach("r-1");
    stream.send(r#"{"id": 1, "changes": [{"put": "originate(10.4.0.0/16)"}]}"#);
    assert_eq!(stream.receive()["type"], "logged");
    site.kill("r-1");
    others.iter().for_each(|name| site.start(name));
    eventually("the nodes", || others.iter().all(|name| site.status(name).is_some()));
    site.run(&["roster", "quarantine", "r-1"]);
    let once_sealed = site.dir.rosters().unwrap().once_sealed(site.node("r-1"));
    others.iter().for_each(|name| site.await_ready(name));
    site.put("r-0", "originate(10.6.0.0/16)");
    let to = site.sealed_now().to_string();
    let complete = |site: &Site, question: &[&str]| {
        let mut answer = None;
        eventually("a complete answer", || {
            answer.insert(site.command(question).arg("--json").output().unwrap()).status.success()
        });
        serde_json::from_slice::<Value>(&answer.unwrap().stdout).unwrap()
    };
    let ask = |site: &Site| {
        let why_not = complete(site, &["why-not", "r-0", "route(10.4.0.0/16)", "--at", &to]);
        let changes = complete(site, &["changes", "originate", "--from", &from, "--to", &to]);
        for from in [&from, &to] {
            let own = ["changes", "originate", "--node", "r-1", "--from", from, "--to", &to];
            assert_eq!(site.command(&own).output().unwrap().status.code(), Some(3), "from {from}");
        }
        let keys = changes["keys"].as_array().unwrap().iter();
        let counts = keys.map(|it| [&it["tuple"], &it["count"]]);
        json!([why_not["outcome"], why_not["digest"], counts.collect::<Vec<_>>()])
    };
    let before = ask(&site);
    assert!(before[0] == "never_originated" && before[2].to_string().contains("10.5.0.0"));

    site.run(&["roster", "readmit", "r-1"]);
    fs::copy(site.dir.roster_path(), site.path("r-1.json")).unwrap();
    site.start("r-1");
    site.await_ready("r-1");
    site.await_holding("r-1", "originate(10.4.0.0/16", true);
    site.sealed_now();
    assert_eq!(ask(&site), before);
    assert!(once_sealed > Time::parse(&from));
}

#[test]
fn a_longer_retention_notes_how_far_each_log_is_sealed() {
    let site = Site::running(4);
    let before = site.sealed_now();
    site.run(&["roster", "retention", "60"]);
    let noted = site.dir.rosters().unwrap().noted_end(site.node("r-1"), 1);
    assert!(noted.is_some_and(|end| end >= before), "{noted:?}");
}

#[test]
fn every_change_that_ends_a_key_notes_the_sealed_head() {
    let site = Site::running(5);
    let before = site.sealed_now();
    for (count, change) in (1..).zip(["rotate", "quarantine", "readmit"]) {
        site.run(&["roster", change, "r-1"]);
        let rosters = site.dir.rosters().unwrap();
        let noted = rosters.noted_heads(site.node("r-1")).filter(|&(_, end)| end >= before);
        assert_eq!(noted.count(), count, "after {change}");
    }
}

#[test]
fn operators_may_do_only_what_the_roster_says() {
    let site = Site::running(2);
    let public = site.run(&["keygen", "ana.key"])["key"].as_str().unwrap().to_owned();
    let ana = read_key(&site.path("ana.key")).unwrap();
    let ask = || site.call_as(ana.clone(), "r-0", &Request::Status);
    let write = || site.call_as(ana.clone(), "r-0", &site.write_request("originate(10.0.0.0/8)"));
    assert!(ask().unwrap_err().to_string().contains("does not list this key"));

    site.run(&["roster", "allow", "ana", &public]);
    ask().unwrap();
    assert_eq!(write().unwrap_err(), CallError::Refused(Refusal::ReadOnly));
    let retrieval = site.call_as(ana.clone(), "r-0", &Request::Retrieve(0));
    assert_eq!(retrieval.unwrap_err(), CallError::Refused(Refusal::ReadOnly));
    site.run(&["roster", "allow", "ana", &public, "--write"]);
    write().unwrap();
    site.run(&["roster", "revoke", "ana"]);
    assert!(matches!(ask(), Err(CallError::Unreachable(_))));
}

#[test]
fn a_node_takes_no_chain_from_another_root() {
    let site = Site::running(1);
    let (first, root) = (site.dir.rosters().unwrap().latest().clone(), SecretKey::generate());
    let second = Roster { version: 1, ..first.clone() };
    let foreign = Rosters::found(&root, first).unwrap().extended(&root, second).unwrap();
    let amendments = foreign.page_after(0);
    let refusal = site.call("r-0", &Request::Amend { known: 0, amendments }).unwrap_err();
    assert!(refusal.to_string().contains("not signed by the cluster's root key"), "{refusal}");
    assert_eq!(site.status("r-0").unwrap().roster_version, 0);
}
