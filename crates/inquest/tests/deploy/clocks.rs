//! Wrong wall clocks, on one machine and on all. These tests need `faketime`.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use inquest_roster::Time;
use serde_json::Value;

use crate::site::{Site, eventually};

const NODES: [&str; 4] = ["r-0", "r-1", "r-2", "r-3"];
const HOUR_S: f64 = 3_600.0;

#[test]
fn a_step_of_every_clock_seals_no_future() {
    let site = running_with_clocks([0.0; 4]);
    set_clocks(&site, HOUR_S);
    eventually("the step", || site.status("r-0").unwrap().clock > Time::now().plus_ms(60_000));
    sleep(Duration::from_secs(15));
    set_clocks(&site, 0.0);
    assert_get_has_a_new_write(&site, "r-0");
    let horizon = site.status("r-0").unwrap().horizon;
    assert!(horizon < Time::now().plus_ms(3_000), "{horizon}");
}

#[test]
fn notaries_that_restart_under_stepped_clocks_seal_no_future() {
    let mut site = running_with_clocks([0.0; 4]);
    site.sealed_now();
    NODES.into_iter().for_each(|name| site.kill(name));
    set_clocks(&site, HOUR_S);
    start_all(&mut site);
    set_clocks(&site, 0.0);
    assert_get_has_a_new_write(&site, "r-0");
    let horizon = site.status("r-0").unwrap().horizon;
    assert!(horizon < Time::now().plus_ms(3_000), "{horizon}");
}

#[test]
fn a_fleet_that_was_off_for_days_resumes_and_a_slow_asker_misses_nothing() {
    let mut site = running_with_clocks([0.0; 4]);
    reboot(&mut site, 72.0 * HOUR_S);
    let ahead = Time::now().plus_ms(72 * 3_600_000);
    eventually("the horizon", || site.status("r-0").unwrap().horizon > ahead);
    assert_get_has_a_new_write(&site, "r-0");
    let status = site.run(&["status"]);
    assert_eq!(status["horizon_state"], "ahead");
    assert_eq!(status["skewed"], Value::from(&NODES[..]));
    let text = status_text(&site).1;
    assert!(text.contains("3.0 days ahead of") && text.contains("r-2 3.0 days fast"), "{text}");

    // The same start may have been an accident.
    set_clocks(&site, 0.0);
    eventually("the correction", || site.run(&["status"])["skewed"] == Value::Array(Vec::new()));
    assert_get_has_a_new_write(&site, "r-1");
}

#[test]
fn a_start_with_fast_clocks_hides_no_history_and_denies_no_write() {
    let mut site = running_with_clocks([0.0; 4]);
    site.put("r-0", "originate(10.1.0.0/16)");
    let before = site.sealed_now().to_string();
    let past = ["get", "r-0", "originate(_)", "--at", &before];
    let digest = site.run(&past)["digest"].clone();

    // A day of retention would be past, and a leap of under 14 days is believed.
    site.run(&["roster", "retention", "1"]);
    reboot(&mut site, 72.0 * HOUR_S);
    set_clocks(&site, 0.0);
    site.put("r-0", "originate(10.2.0.0/16)");
    let real = Time::now().to_string();
    site.refuse(&["get", "r-0", "originate(_)", "--at", &real], "bears a later date");
    site.refuse(&["find", "originate(_)", "--at", &real], "bears a later date");
    assert_eq!(site.run(&past)["digest"], digest);
}

/// Nothing records that the clocks were wrong, and a short leap looks like any restart.
#[test]
#[should_panic(expected = "the write is denied")]
fn known_issue_a_small_lead_denies_a_write_at_its_real_time() {
    let mut site = running_with_clocks([0.0; 4]);
    site.sealed_now();
    reboot(&mut site, 28.0);
    set_clocks(&site, 0.0);
    site.put("r-0", "originate(10.2.0.0/16)");
    let answer = site.run(&["get", "r-0", "originate(_)", "--at", &Time::now().to_string()]);
    assert_ne!(answer["tuples"], Value::Array(Vec::new()), "the write is denied");
}

#[test]
fn a_fast_clock_hides_no_write_and_delays_no_peer() {
    let site = running_with_clocks([2.8, 0.0, 0.0, 0.0]);
    site.link("r-0", "r-1");
    assert_get_has_a_new_write(&site, "r-0");
    // A peer takes a message at once unless it is dated a second ahead.
    let mut stream = site.attach("r-0");
    stream.send(r#"{"id": 1, "changes": [{"put": "originate(10.0.0.0/8)"}]}"#);
    // A confirmation would come late enough to hide the lead.
    let (logged, latest) = (stream.receive(), Time::now().plus_ms(1_000));
    assert_eq!(logged["type"], "logged");
    assert!(Time::parse(logged["time"].as_str().unwrap()).unwrap() < latest, "{logged}");
    assert_eq!(site.run(&["status"])["skewed"], Value::from(&["r-0"][..]));
}

#[test]
fn status_calls_the_seal_on_an_old_disk_stale() {
    let mut site = Site::running(4);
    let copied = site.sealed_now();
    site.kill("r-0");
    let (data, old) = (site.path("nodes/r-0"), site.path("old"));
    assert!(Command::new("cp").arg("-r").args([&data, &old]).status().unwrap().success());
    site.start("r-0");
    eventually("later seals", || site.status("r-1").unwrap().horizon > copied.plus_ms(12_000));
    assert_eq!(site.run(&["status"])["horizon_state"], "current");

    NODES.into_iter().for_each(|name| site.kill(name));
    fs::remove_dir_all(&data).unwrap();
    fs::rename(old, data).unwrap();
    site.start("r-0");
    eventually("the old seal", || status_text(&site).1.contains("HORIZON"));
    let (code, text) = status_text(&site);
    assert!(code == Some(5) && text.contains("STALE"), "{code:?}: {text}");
}

fn running_with_clocks(ahead_s: [f64; 4]) -> Site {
    let mut site = Site::new(NODES.len());
    NODES.into_iter().zip(ahead_s).for_each(|(name, ahead_s)| site.set_clock(name, ahead_s));
    start_all(&mut site);
    site
}

/// What a notary knows of its machine's uptime is void after a reboot.
fn reboot(site: &mut Site, ahead_s: f64) {
    NODES.into_iter().for_each(|name| site.kill(name));
    for name in NODES {
        fs::remove_file(site.path(&format!("nodes/{name}/notary/clock"))).unwrap();
    }
    set_clocks(site, ahead_s);
    start_all(site);
}

fn start_all(site: &mut Site) {
    NODES.into_iter().for_each(|name| site.start(name));
    NODES.into_iter().for_each(|name| site.await_ready(name));
}

fn set_clocks(site: &Site, ahead_s: f64) {
    NODES.into_iter().for_each(|name| site.set_clock(name, ahead_s));
}

fn status_text(site: &Site) -> (Option<i32>, String) {
    let output = site.command(&["status"]).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

fn assert_get_has_a_new_write(site: &Site, name: &str) {
    for (half, question) in [&["get", name][..], &["find"]].into_iter().enumerate() {
        let tuple = format!("originate(10.{}.{half}.0/24)", site.node(name).0);
        site.put(name, &tuple);
        let answer = site.run(&[question, &[&tuple]].concat());
        assert!(answer["tuples"].to_string().contains(&tuple), "{answer}");
    }
}
