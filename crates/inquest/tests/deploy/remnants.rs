//! Logs that are left in part, or only with a retired node.

use std::fs;

use serde_json::Value;

use crate::founding::{back_up, lose_disk_and_mark};
use crate::site::{Site, eventually};

const EARLY: &str = "originate(10.0.0.0/16)";

#[test]
fn a_retired_witness_gives_back_the_start_of_a_lost_log() {
    accept_a_loss_beside_a_retired_witness(false);
}

#[test]
fn a_retired_witness_gives_back_the_start_of_a_log_under_a_former_key_that_is_trusted() {
    accept_a_loss_beside_a_retired_witness(true);
}

fn accept_a_loss_beside_a_retired_witness(is_rotated: bool) {
    let mut site = Site::running(5);
    let witness = site.node("r-1");
    eventually("a copy at r-1", || site.status("r-0").unwrap().holders.contains(&witness));
    site.put("r-0", EARLY);
    site.run(&["roster", "retire", "r-1"]);
    site.kill("r-1");
    site.put("r-0", "originate(10.1.0.0/16)");

    let mut accept = vec!["accept-loss", "r-0", "--why", "all disks"];
    if is_rotated {
        site.run(&["roster", "rotate", "r-0"]);
        site.await_exit("r-0");
        site.start("r-0");
        site.await_ready("r-0");
        fs::copy(site.dir.roster_path(), site.path("r-1.json")).unwrap();
        accept.push("--trust-former-keys");
    }

    let active = ["r-4", "r-3", "r-2", "r-0"];
    active.iter().for_each(|name| site.kill(name));
    site.start("r-1");
    for name in active {
        let copy = site.path(&format!("nodes/{name}/logs/0"));
        if copy.exists() {
            fs::remove_dir_all(copy).unwrap();
        }
        site.start(name);
    }
    eventually("r-1 to show its part", || site.page("r-0", "/ready").contains("are with r-1"));
    eventually("r-0 to record", || {
        if site.page("r-0", "/ready").contains("waiting for an operator") {
            site.command(&accept).output().unwrap();
        }
        site.status("r-0").is_some_and(|status| status.recording)
    });
    let mut stream = site.attach("r-0");
    stream.send(r#"{"watch": ["originate"]}"#);
    assert!(stream.receive().to_string().contains(EARLY), "the write that the retired witness has");
}

#[test]
fn the_accepted_loss_of_the_end_of_a_log_keeps_its_past() {
    let mut site = Site::running(5);
    site.put("r-0", EARLY);
    let at = site.sealed_now().to_string();
    accept_the_loss_of_every_copy(&mut site, true);
    eventually("the early write", || {
        let output = site.command(&["get", "r-0", EARLY, "--at", &at]).output().unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains(EARLY)
    });
    eventually("the loss", || lists_a_lost_span(&site));
}

#[test]
fn status_lists_the_loss_of_a_whole_log_under_a_new_key_too() {
    let mut site = Site::running(5);
    accept_the_loss_of_every_copy(&mut site, false);
    site.run(&["roster", "rotate", "r-0"]);
    site.await_exit("r-0");
    site.start("r-0");
    site.await_ready("r-0");
    eventually("the loss", || lists_a_lost_span(&site));
    let output = site.command(&["status", "--json"]).output().unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(status["lost"][1], Value::Null, "one loss is listed once");
}

/// Of the log of r-0. A witness may come back with an older one.
fn accept_the_loss_of_every_copy(site: &mut Site, has_backup: bool) {
    site.copy("nodes/r-1/logs/0", "copy");
    site.put("r-0", "originate(10.1.0.0/16)");
    let names = ["r-0", "r-1", "r-2", "r-3", "r-4"];
    for name in names {
        site.kill(name);
        let _if_it_has_one = fs::remove_dir_all(site.path(&format!("nodes/{name}/logs/0")));
    }
    if has_backup {
        site.copy("copy", "nodes/r-1/logs/0");
    }
    names.iter().for_each(|name| site.start(name));
    eventually("r-0 to wait", || site.page("r-0", "/ready").contains("waiting for an operator"));
    site.run(&["accept-loss", "r-0", "--why", "all disks"]);
}

fn lists_a_lost_span(site: &Site) -> bool {
    let output = site.command(&["status", "--json"]).output().unwrap();
    serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|it| it["lost"][0]["node"] == "r-0")
}

#[test]
fn a_retired_witness_gives_back_the_row_of_a_dead_node_after_a_restore() {
    let (mut site, restored) = backed_up();
    site.put("r-7", EARLY);
    let written = site.sealed_now();
    site.kill("r-8");
    site.kill("r-7");
    restore_without(&mut site, &restored, "r-7");
    site.run(&["roster", "retire", "r-8"]);
    fs::copy(site.dir.roster_path(), site.path("r-8.json")).unwrap();
    start_and_recover(&mut site, "r-8");
    eventually("the write", || {
        let at = written.to_string();
        let output = site.command(&["get", "r-7", "originate(_)", "--at", &at]).output().unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains(EARLY)
    });
}

#[test]
fn status_lists_a_retired_node_as_lost_if_its_copies_were_all_restored() {
    // The last node is no witness of r-1. It runs on, and proves the rollback.
    let (mut site, restored) = backed_up();
    site.put("r-1", EARLY);
    site.sealed_now();
    site.run(&["roster", "retire", "r-1"]);
    site.kill("r-1");
    site.sealed_now();
    let is_listed = |site: &Site| {
        let output = site.command(&["status"]).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        text.lines().any(|line| line.starts_with("LOST") && line.contains("r-1 (perhaps)"))
    };
    assert!(!is_listed(&site));
    restore_without(&mut site, &restored, "r-1");
    eventually("r-1 under LOST", || is_listed(&site));

    let has_write = |site: &Site| {
        let output = site.command(&["history", "r-1", EARLY]).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("appeared")
    };
    assert!(!has_write(&site));
    fs::copy(site.dir.roster_path(), site.path("r-1.json")).unwrap();
    start_and_recover(&mut site, "r-1");
    eventually("the write from its own disk", || has_write(&site));
}

#[test]
fn a_quarantine_and_a_readmission_after_a_restore_hide_no_confirmed_write() {
    let (mut site, restored) = backed_up();
    site.put("r-1", EARLY);
    site.sealed_now();
    site.kill("r-1");
    restore_without(&mut site, &restored, "r-1");
    site.sealed_now();
    site.run(&["roster", "quarantine", "r-1"]);
    site.put("r-0", "originate(10.6.0.0/16)");
    let at = site.sealed_now().to_string();

    site.run(&["roster", "readmit", "r-1"]);
    fs::copy(site.dir.roster_path(), site.path("r-1.json")).unwrap();
    site.start("r-1");
    site.await_ready("r-1");
    site.await_holding("r-1", EARLY, true);
    site.sealed_now();
    let question = ["why-not", "r-0", "route(10.0.0.0/16)", "--at", &at, "--json"];
    eventually("an answer with no gap to fill", || {
        let output = site.command(&question).output().unwrap();
        let Ok(answer) = serde_json::from_slice::<Value>(&output.stdout) else { return false };
        assert!(answer["outcome"] != "never_originated" || answer["complete"] == false, "{answer}");
        answer["missing"].as_array().is_some_and(|all| all.iter().all(|gap| gap["retry"] == false))
    });
}

/// One witness gets its copy back without the certified row, and the last node proves the rollback.
#[test]
fn a_quarantined_node_gets_back_the_head_that_the_roster_noted() {
    let (mut site, restored) = backed_up();
    let rosters = site.dir.rosters().unwrap();
    let witness = rosters.duties().witness_line(site.node("r-1")).next().unwrap();
    let witness = &rosters.latest().name(witness);
    site.put("r-1", EARLY);
    let at = site.sealed_now().to_string();
    site.run(&["roster", "quarantine", "r-1"]);
    site.kill("r-1");
    site.sealed_now();
    site.kill(witness);
    let copy = format!("nodes/{witness}/logs/1");
    site.copy(&copy, "copy");
    let _if_it_was_saved = fs::remove_file(site.path("copy/last-row"));
    site.start(witness);
    restore_without(&mut site, &restored, "r-1");
    site.sealed_now();
    let has_write = |site: &Site| {
        let output = site.command(&["get", "r-1", EARLY, "--at", &at, "--json"]).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|it| it["tuples"][0] == EARLY)
    };
    assert!(!has_write(&site));

    site.kill(witness);
    fs::remove_dir_all(site.path(&copy)).unwrap();
    site.copy("copy", &copy);
    start_and_recover(&mut site, witness);
    eventually("its write", || has_write(&site));
}

/// Nine nodes, and those that have a backup: all but the last, which is no notary.
fn backed_up() -> (Site, Vec<String>) {
    let mut site = Site::running(9);
    let names: Vec<_> = (0..8).map(|number| format!("r-{number}")).collect();
    names.iter().for_each(|name| site.kill(name));
    names.iter().for_each(|name| back_up(&site, name));
    names.iter().for_each(|name| site.start(name));
    names.iter().for_each(|name| site.await_ready(name));
    (site, names)
}

fn restore_without(site: &mut Site, names: &[String], dead: &str) {
    let names: Vec<_> = names.iter().filter(|&name| name != dead).cloned().collect();
    names.iter().for_each(|name| site.kill(name));
    for name in &names {
        lose_disk_and_mark(site, name);
        fs::copy(site.dir.roster_path(), site.path(&format!("{name}.json"))).unwrap();
        site.start(name);
    }
    site.recover(&names);
}

fn start_and_recover(site: &mut Site, late: &str) {
    site.start(late);
    eventually(late, || site.status(late).is_some());
    site.recover(&[]);
}
