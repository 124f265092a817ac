//! The lab's own commands: starting and stopping, machines, the load, benchmarks and the demo.

mod common;

use std::time::Duration;

use common::{Cluster, eventually, inquest};
use rustix::process::Signal;

#[test]
fn down_ends_paused_nodes_and_spares_a_stranger_under_a_stale_pid() {
    let cluster = Cluster::up(&["--nodes", "5"]);
    let again = cluster.run(&["lab", "up", "--nodes", "5"]).exits(1);
    assert!(again.stderr.contains("inquest lab down"), "{again}");
    let running = cluster.run(&["lab", "start", "r-3"]).exits(1);
    assert!(running.stderr.contains("already running"), "{running}");

    let mut stranger = std::process::Command::new("sleep").arg("60").spawn().unwrap();
    cluster.kill("r-1");
    cluster.file("pids/r-1", stranger.id().to_string());
    cluster.signal("r-2", Signal::STOP);
    let stopped = cluster.ask(&["lab", "down"]).ok().json();
    let spared = stranger.try_wait().unwrap().is_none();
    stranger.kill().and_then(|()| stranger.wait()).unwrap();
    assert!(spared);
    assert_eq!(stopped["stopped"], 4);

    cluster.run(&["lab", "start", "--all"]).ok();
    cluster.write("put", "r-2", "originate(10.4.0.0/16)");
}

#[test]
fn a_lie_outlasts_a_restart() {
    let cluster = Cluster::line(5);
    cluster.write("put", "r-0", "originate(10.4.0.0/16)");
    cluster.run(&["lab", "lie", "r-0", "rewrite-log"]).ok();
    cluster.kill("r-0");
    cluster.run(&["lab", "start", "r-0"]).ok();
    eventually(|| {
        let ran = cluster.ask(&["why", "r-0", "route(10.4.0.0/16)"]);
        if ran.code == 4 { Ok(()) } else { Err(ran.to_string()) }
    });
}

#[test]
fn machines_that_share_no_files_form_one_cluster_that_another_can_measure() {
    let driver = Cluster::empty();
    let Ok(listener) = std::net::TcpListener::bind("127.0.0.2:0") else {
        return eprintln!("skipped: this test needs more than one loopback address");
    };
    let [a, b] = listener.local_addr().unwrap().port().to_be_bytes();
    let names = [1, 2].map(|c| format!("127.{}.{b}.{c}", a.clamp(1, 254)));
    let hosts = driver.file("hosts", names.join("\n"));
    let up = ["lab", "up", "--nodes", "8", "--seed", "7", "--hosts", &hosts];
    // A node ends by itself once its folder is gone, so a failure here leaves none behind.
    let machines = names.each_ref().map(|_| tempfile::tempdir().unwrap());
    std::thread::scope(|scope| {
        for (folder, host) in machines.iter().zip(&names) {
            scope
                .spawn(move || inquest(folder.path(), &[&up[..], &["--host", host]].concat()).ok());
        }
    });
    assert_eq!(driver.ask(&up).ok().json()["started"], 0);

    let figures = driver.ask(&["lab", "bench", "absent", "--repeats", "1", "--seconds", "1"]).ok();
    assert_eq!(figures.json()["nodes_read_most"], 8, "{figures}");
    assert_eq!(figures.json()["verified_cause_percent"], 100.0, "{figures}");
    for folder in &machines {
        assert_eq!(inquest(folder.path(), &["lab", "down", "--json"]).ok().json()["stopped"], 4);
    }
}

#[test]
fn the_keys_of_many_machines_come_from_their_secret_and_not_from_the_seed() {
    let root_key = || {
        let driver = Cluster::empty();
        let hosts = driver.file("hosts", "a.invalid\nb.invalid");
        let up = ["lab", "up", "--nodes", "4", "--seed", "7", "--hosts", &hosts];
        assert!(driver.run(&up).exits(1).stderr.contains("need a secret"));
        driver.run(&["keygen", &driver.path("hosts.key")]).ok();
        driver.run(&up).ok();
        std::fs::read(driver.path("root.key")).unwrap()
    };
    assert_ne!(root_key(), root_key());
}

#[test]
fn the_load_runs_both_programs_and_stops_when_told() {
    let cluster = Cluster::up(&["--nodes", "6", "--rate", "300", "--prefixes", "12"]);
    eventually(|| {
        let flips = cluster.ask(&["history", "r-0", "route(_)"]).tried()?.answer().change_count;
        let jobs = cluster.ask(&["history", "r-0", "done(_)"]).tried()?.answer().change_count;
        if flips > 36 && jobs >= 2 { Ok(()) } else { Err(format!("{flips} flips, {jobs} jobs")) }
    });
    cluster.run(&["lab", "rate", "0"]).ok();
    cluster.await_tuples("r-0", "task(_, _)", &[]);
    eventually(|| {
        let events = || cluster.ask(&["status"]).tried().map(|ran| ran.json()["events"].as_u64());
        let before = events()?;
        std::thread::sleep(Duration::from_secs(2));
        if events()? == before { Ok(()) } else { Err("events are still being recorded".into()) }
    });
    assert_eq!(cluster.ask(&["get", "r-0", "route(_)"]).ok().answer().tuples.len(), 12);
}

#[test]
fn every_benchmark_verifies_its_planted_causes() {
    let cluster = Cluster::up(&["--nodes", "10"]);
    let workloads: [&[&str]; 8] = [
        &["everyday", "--qps", "6", "--cold"],
        &["wide", "--vertices", "1000"],
        &["wide", "--shape", "storm"],
        &["deep", "--hops", "20", "--vertices", "600"],
        &["deep", "--hops", "20", "--vertices", "600", "--shape", "braided"],
        &["deep", "--hops", "20", "--vertices", "600", "--shape", "ping-pong"],
        &["record"],
        &["recover"],
    ];
    for workload in workloads {
        let short = ["--seconds", "1", "--repeats", "1"];
        let ran = cluster.ask(&[&["lab", "bench"], workload, &short].concat()).ok();
        assert_eq!(ran.json()["verified_cause_percent"], 100.0, "{ran}");
    }
}

#[test]
fn every_incident_gets_its_cause_through_a_gateway() {
    let cluster = Cluster::up(&["--nodes", "16", "--seed", "3"]);
    let file = cluster.path("incidents.json");
    let flags = ["--incidents", &file, "--seed", "3", "--window-s", "1"];
    let flags = [&flags[..], &["--seconds", "4", "--qps", "25", "--overlaps"]].concat();
    let ran = cluster.ask(&[&["lab", "bench", "incident"], &flags[..]].concat()).ok();
    // Any answer that lacks its cause makes it exit 1, unless the node that died is on the trail.
    assert!(ran.json()["verified_cause_percent"].as_f64() >= Some(90.0), "{ran}");
    assert!(ran.json()["incidents"].as_u64() >= Some(14), "{ran}");
    for cost in ["gateway_cpu_ms_each", "client_cpu_ms_each", "nodes_cpu_ms_each"] {
        assert!(ran.json()[cost].as_f64() > Some(0.0), "{ran}");
    }

    cluster.run(&["lab", "down"]).ok();
    let ran = cluster.ask(&[&["lab", "bench", "cost"], &flags[..]].concat()).ok();
    assert!(ran.json()["verified_cause_percent"].as_f64() >= Some(90.0), "{ran}");
}

#[test]
fn questions_about_the_hottest_prefixes_get_their_causes() {
    let flags = ["--nodes", "10", "--liars", "0", "--rate", "500", "--seed", "3", "--hot"];
    let short = ["--window-s", "20", "--seconds", "3", "--qps", "4"];
    let ran =
        Cluster::empty().ask(&[&["lab", "bench", "incident"], &flags[..], &short].concat()).ok();
    assert_eq!(ran.json()["verified_cause_percent"], 100.0, "{ran}");
    assert!(ran.json()["hot_churn_why_found"].is_string(), "{ran}");
}

#[test]
fn a_change_that_a_liar_keeps_from_happening_is_not_expected() {
    let cluster = Cluster::up(&["--nodes", "12", "--seed", "5"]);
    cluster.run(&["lab", "lie", "r-1", "stale-belief"]).ok();
    cluster.run(&["lab", "lie", "r-2", "false-input"]).ok();
    let ran = cluster.ask(&["lab", "bench", "everyday", "--seconds", "1", "--seed", "5"]).ok();
    assert_eq!(ran.json()["wrong"], 0, "{ran}");
    assert!(ran.json()["planted_changes_spoiled_percent"].as_f64() > Some(0.0), "{ran}");
}

#[test]
fn the_demo_finds_its_causes_and_leaves_nothing() {
    let folder = Cluster::empty();
    let ran = folder.run(&["demo"]).ok();
    let answers: Vec<_> = ran.stdout.split("$ inquest why").skip(1).collect();
    let causes = ["link(r-0", "deny(r-13", "evict(report", "link(r-0", "r-12"];
    assert_eq!(answers.len(), causes.len(), "{ran}");
    assert!(answers[0].contains("\nFLIPPED"), "{ran}");
    for (answer, cause) in answers.iter().zip(causes) {
        assert!(answer.split("\n\n").next().unwrap().contains(cause), "{cause} in {ran}");
    }
    assert_eq!(std::fs::read_dir(folder.dir()).unwrap().count(), 0);
}
