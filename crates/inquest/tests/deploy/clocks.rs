//! Wrong wall clocks, on one machine and on all. These tests need `faketime`.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use inquest_roster::Time;
use serde_json::{Value, json};

use crate::site::{Site, eventually};

const NODES: [&str; 4] = ["r-0", "r-1", "r-2", "r-3"];
const HOUR_S: f64 = 3_600.0;

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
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
#[ignore = "needs libfaketime, which .ci/run installs"]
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
#[ignore = "needs libfaketime, which .ci/run installs"]
fn notaries_that_boot_with_clocks_ahead_seal_no_future_while_other_nodes_run() {
    let mut site = Site::running(11);
    site.sealed_now();
    let nodes = site.run(&["status"])["nodes"].as_array().unwrap().clone();
    let notaries = nodes.iter().filter(|node| node["notary"] == true);
    let quorum: Vec<_> = notaries.map(|node| node["name"].as_str().unwrap()).take(5).collect();
    for name in &quorum {
        site.kill(name);
        fs::remove_file(site.path(&format!("nodes/{name}/notary/clock"))).unwrap();
        site.set_clock(name, HOUR_S);
    }
    quorum.iter().for_each(|name| site.start(name));
    quorum.iter().for_each(|name| site.await_ready(name));

    // A step that is found at a start would be followed after 20 s.
    let past_the_step = Time::now().plus_ms(25_000);
    eventually("later seals", || site.status(quorum[0]).unwrap().horizon > past_the_step);
    let written = site.run(&["put", quorum[0], "originate(10.1.0.0/16)"]);
    let date = Time::parse(written["time"].as_str().unwrap()).unwrap();
    assert!(date < Time::now().plus_ms(3_000), "{date}");
}

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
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
    await_correction(&site);
    assert_get_has_a_new_write(&site, "r-1");
}

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
fn a_start_with_fast_clocks_hides_no_history_and_denies_no_write() {
    let mut site = running_with_clocks([0.0; 4]);
    site.put("r-0", "originate(10.1.0.0/16)");
    let before = site.sealed_now().to_string();
    let past = ["get", "r-0", "originate(_)", "--at", &before];
    let digest = site.run(&past)["digest"].clone();

    // A day of retention would be past, and a leap of under 14 days is believed.
    site.run(&["roster", "retention", "1", "--yes"]);
    reboot(&mut site, 72.0 * HOUR_S);
    set_clocks(&site, 0.0);
    site.put("r-0", "originate(10.2.0.0/16)");
    let real = Time::now().to_string();
    await_correction(&site);
    for question in [&["get", "r-0"][..], &["find"]] {
        let answer = site.run(&[question, &["originate(10.2.0.0/16)", "--at", &real]].concat());
        assert_eq!(answer["tuples"], json!(["originate(10.2.0.0/16)"]));
    }
    let changes = site.run(&["changes", "originate(_)", "--from", &before, "--to", &real]);
    assert!(changes.to_string().contains("10.2.0.0/16"), "{changes}");
    assert_eq!(site.run(&past)["digest"], digest);
    assert_asked_line_repeats(&site, &["get", "r-0", "originate(_)"]);

    let old = site.run(&["history", "r-0", "originate(10.1.0.0/16)", "--to", &before]);
    let event = old["changes"][0]["id"].as_str().unwrap();
    assert_eq!(site.run(&["why", "--event", event, "--save", "old.json"])["complete"], true);
    site.run(&["check", "old.json"]);

    // A window that starts at a date goes on to the cluster's present.
    let first = site.run(&["put", "r-0", "originate(10.3.0.0/16)"]);
    site.put("r-0", "originate(10.4.0.0/16)");
    let since = ["history", "r-0", "originate(_)", "--from", first["time"].as_str().unwrap()];
    assert_eq!(site.run(&since)["change_count"], 2);
}

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
fn a_small_lead_denies_no_write_at_its_real_time() {
    const LEAD_MS: u64 = 28_000;
    // A write that comes after the span that the cluster leapt over is the next test's case.
    let write_within_the_leap = |_| {
        let mut site = running_with_clocks([0.0; 4]);
        site.sealed_now();
        let leap_end = Time::now().plus_ms(LEAD_MS);
        reboot(&mut site, LEAD_MS as f64 / 1_000.0);
        set_clocks(&site, 0.0);
        site.put("r-0", "originate(10.2.0.0/16)");
        Some((site, Time::now())).filter(|&(_, confirmed)| confirmed < leap_end)
    };
    let (site, confirmed) = (0..5).find_map(write_within_the_leap).expect("a write in time");
    await_correction(&site);
    let answer = site.run(&["get", "r-0", "originate(_)", "--at", &confirmed.to_string()]);
    assert_eq!(answer["tuples"], json!(["originate(10.2.0.0/16)"]), "the write is denied");
}

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
fn a_time_that_was_shown_twice_is_refused_until_it_names_its_clock() {
    const TUPLE: &str = "originate(10.2.0.0/16)";
    let mut site = running_with_clocks([0.0; 4]);
    site.sealed_now();
    reboot(&mut site, 15.0);
    set_clocks(&site, 0.0);
    await_correction(&site);
    let written = site.run(&["put", "r-0", "originate(10.1.0.0/16)"]);
    let leapt_to = Time::parse(written["time"].as_str().unwrap()).unwrap();
    let held = |at: &str| site.run(&["get", "r-0", "originate(_)", "--at", at])["tuples"].clone();
    assert_eq!(held(&format!("{} real", Time::now())), json!(["originate(10.1.0.0/16)"]));

    // From here on, the cluster has shown each time before.
    eventually("the end of the leap", || Time::now() > leapt_to);
    site.put("r-0", TUPLE);
    let time = Time::now().to_string();
    site.refuse(&["get", "r-0", TUPLE, "--at", &time], "is ambiguous");
    assert_eq!(held(&format!("{time} real"))[1], TUPLE);
    for verb in [&["get", "r-0"][..], &["changes"]] {
        let window = ["originate(_)", "--at", &format!("{time} real")];
        assert_asked_line_repeats(&site, &[verb, &window].concat());
    }
    let changes = ["changes", "originate(_)", "--at", &format!("{time} real")];
    assert_eq!(through_a_gateway(&site, &changes)["complete"], true);
    assert_eq!(held(&format!("{time} cluster")), json!(["originate(10.1.0.0/16)"]));
    assert_eq!(
        site.run(&["get", "r-0", "originate(10.1.0.0/16)", "--at", &time])["complete"],
        true
    );
}

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
fn an_asker_with_a_fast_clock_sees_its_own_write() {
    let site = running_with_clocks([-HOUR_S; 4]);
    assert_get_has_a_new_write(&site, "r-0");
}

/// To the asker, the fleet might as well have booted with fast clocks.
#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
fn an_asker_with_a_slow_clock_has_no_time_moved_but_a_relative_one() {
    let mut site = running_with_clocks([0.0; 4]);
    site.put("r-0", "originate(10.1.0.0/16)");
    reboot(&mut site, HOUR_S);
    let written = site.run(&["put", "r-0", "originate(10.2.0.0/16)"]);
    let in_the_stop = Time::now().to_string();
    let get = ["get", "r-0", "originate(_)", "--at"];
    let count =
        |at: &str| site.run(&[&get[..], &[at]].concat())["tuples"].as_array().unwrap().len();
    site.refuse(&[&get[..], &[&in_the_stop]].concat(), "is ambiguous");
    assert_eq!(count(&format!("{in_the_stop} cluster")), 1);
    assert_eq!(count(&format!("{in_the_stop} real")), 2);

    let date = Time::parse(written["time"].as_str().unwrap()).unwrap();
    eventually("later seals", || site.status("r-0").unwrap().horizon > date.plus_ms(3_000));
    let time_of_day = date.plus_ms(1_000).timestamp().strftime("%TZ cluster").to_string();
    for at in ["1ms ago", "1ms ago cluster", &time_of_day] {
        assert_eq!(count(at), 2, "{at}");
    }
    let minute = date.timestamp().strftime("%FT%H:%MZ").to_string();
    let history = site.run(&["history", "r-0", "originate(10.2.0.0/16)", "--at", &minute]);
    assert_eq!(history["change_count"], 1);
}

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
fn the_commands_that_an_answer_suggests_work_after_fast_clocks() {
    const TUPLE: &str = "originate(10.1.0.0/16)";
    let mut site = running_with_clocks([0.0; 4]);
    site.sealed_now();
    reboot(&mut site, 15.0);
    set_clocks(&site, 0.0);
    let mut date = Time(0);
    for verb in ["put", "drop"] {
        eventually("a quiet time", || site.status("r-0").unwrap().horizon > date.plus_ms(6_000));
        date = Time::parse(site.run(&[verb, "r-0", TUPLE])["time"].as_str().unwrap()).unwrap();
    }
    eventually("a second pass of those times", || Time::now() > date);

    let (window, mut suggested) = (["--from", "-5m"], Vec::new());
    let why = text_of(&site, &[&["why", "r-0", TUPLE][..], &window].concat());
    let earlier = why.split_once("ask again with ").expect("two bursts").1.lines().next().unwrap();
    suggested.push((format!("why r-0 '{TUPLE}' {earlier}"), "APPEARED"));
    let changes = ["changes", "originate(_)", "--from", "-5m real"];
    for answer in [site.run(&changes), through_a_gateway(&site, &changes)] {
        let command = answer["keys"][0]["command"].as_str().unwrap();
        suggested.push((command.strip_prefix("inquest ").unwrap().to_owned(), "GONE"));
    }
    for (command, expected) in suggested {
        assert!(command.contains("Z cluster'"), "{command}");
        let words = shlex::split(&command).unwrap();
        let text = text_of(&site, &words.iter().map(String::as_str).collect::<Vec<_>>());
        assert!(text.starts_with(expected), "{command}: {text}");
    }
}

#[test]
#[ignore = "needs libfaketime, which .ci/run installs"]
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
#[ignore = "needs libfaketime, which .ci/run installs"]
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

/// A node reads its faked clock anew only once a second.
fn await_correction(site: &Site) {
    eventually("the correction", || site.run(&["status"])["skewed"] == Value::Array(Vec::new()));
}

fn text_of(site: &Site, words: &[&str]) -> String {
    let output = site.command(words).output().unwrap();
    assert!(output.status.success(), "{words:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn assert_asked_line_repeats(site: &Site, question: &[&str]) {
    let asked_line = |words: &[&str]| {
        text_of(site, words).rsplit_once("ASKED   inquest ").expect("an answer").1.to_owned()
    };
    let line = asked_line(question);
    assert!(line.contains("Z cluster'"), "{line}");
    let words = shlex::split(&line).unwrap();
    assert_eq!(asked_line(&words.iter().map(String::as_str).collect::<Vec<_>>()), line);
}

fn through_a_gateway(site: &Site, question: &[&str]) -> Value {
    let gateway = site.serve();
    let output =
        site.command(question).args(["--json", "--gateway", &gateway.url]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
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
