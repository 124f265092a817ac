//! Questions about batch jobs, on real processes.

mod common;

use std::collections::BTreeSet;
use std::time::Duration;

use common::{Cluster, all_verified, eventually, root_causes};
use inquest_check::Answer;
use inquest_check::answer::Kind;
use inquest_lab::public_data;
use inquest_net::Dir;
use inquest_query::screen::Screen;
use inquest_query::{Asker, Query, Typed, Verb, with_early_cause};
use jiff::Zoned;
use jiff::tz::TimeZone;
use rustix::process::Signal;
use serde_json::json;

const CHAIN: &str = r#"{"workflow": {"specification": {"tasks": [
    {"id": "extract", "parents": []},
    {"id": "load", "parents": ["extract"], "worker": "r-4"}]}}}"#;

#[test]
#[ignore = "needs the public data in INQUEST_TEST_DATA"]
fn public_data_montage_is_explained_and_so_are_its_lost_partitions() {
    let montage = public_data("workflows/montage-chameleon-2mass-05d-001.json");
    let (cluster, file) = (Cluster::up(&["--nodes", "40"]), montage.display().to_string());
    explain_job(&cluster, &file, (1_738, 39), ["mProject_ID0000001", "mViewer_ID0001738"]);
}

#[test]
fn a_wide_job_is_explained_and_so_are_its_lost_partitions() {
    let cluster = Cluster::up(&["--nodes", "8"]);
    let parts = Vec::from_iter((0..70).map(|part| format!("part{part}")));
    let mut tasks = Vec::from_iter(parts.iter().map(|id| json!({"id": id})));
    tasks.push(json!({"id": "merge", "parents": parts}));
    let file = cluster.file("sky.json", json!({"workflow": {"tasks": tasks}}).to_string());
    explain_job(&cluster, &file, (71, 7), ["part0", "merge"]);
}

/// Runs a job, evicts the output of its `first` task, and kills the worker of its `last`.
fn explain_job(
    cluster: &Cluster,
    file: &str,
    (tasks, workers): (usize, usize),
    [first, last]: [&str; 2],
) {
    cluster.run(&["lab", "submit", "r-0", file, "--job", "sky", "--no-retry"]).ok();

    let done = cluster.ask(&["why", "r-0", "done(sky)"]).ok().answer();
    assert!(done.complete && all_verified(&done));
    let finishes = done.vertices.iter().filter(|vertex| vertex.tuple.starts_with("finish(sky"));
    assert_eq!(finishes.clone().count(), tasks);
    assert_eq!(finishes.map(|vertex| &vertex.node).collect::<BTreeSet<_>>().len(), workers);

    let (evicted, evict) = (&format!("partition(sky, {first})"), format!("evict(sky, {first})"));
    let worker = holder(cluster, evicted);
    cluster.write("put", &worker, &evict);
    cluster.await_tuples("r-0", evicted, &[]);
    let answer = cluster.ask(&["why", "r-0", evicted]).ok().answer();
    assert!(answer.complete && all_verified(&answer));
    assert_eq!(root_causes(&answer), [(&*worker, Kind::Input, &*evict)]);

    let orphaned = &format!("partition(sky, {last})");
    let worker = holder(cluster, orphaned);
    cluster.kill(&worker);
    cluster.await_tuples("r-0", orphaned, &[]);
    // The worker may have logged a withdrawal that it has yet to seal.
    let partial = cluster.ask(&["why", "r-0", orphaned]).exits(3).answer();
    assert!(partial.missing.iter().all(|gap| gap.node == worker && gap.retry));
    cluster.run(&["lab", "start", &worker]).ok();
    let at = &partial.question.to;
    let answer = eventually(|| cluster.ask(&["why", "r-0", orphaned, "--at", at]).tried()).answer();
    assert_eq!(partial.root_causes[0], answer.root_causes[0]);
    assert!(answer.complete && all_verified(&answer));
    let (node, kind, tuple) = root_causes(&answer)[0];
    assert_eq!((node, kind), ("r-0", Kind::Reset));
    assert!(tuple.contains(&worker), "{tuple}");
}

#[test]
fn the_cause_of_a_slow_answer_is_shown_before_the_rest() {
    let cluster = Cluster::up(&["--nodes", "5"]);
    cluster.run(&["lab", "submit", "r-0", &cluster.file("etl.json", CHAIN), "--job", "etl"]).ok();
    let early = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let asker = Asker::open(&Dir::new(cluster.dir())).unwrap();
        let (node, tuple) = (Some("r-0".into()), Some("done(etl)".into()));
        let query = Query { node, tuple, last: true, ..Query::default() };
        let typed = Typed::read(&asker, Verb::Why, query, &Zoned::now()).await.unwrap().unwrap();
        let (shown, early) = tokio::sync::oneshot::channel();
        let show = |trail: &Answer| _ = shown.send(trail.clone());
        with_early_cause(&asker, &typed.question, early, show).await.unwrap()
    });
    let whole = cluster.ask(&["why", "r-0", "done(etl)", "--last"]).ok().answer();
    assert!(all_verified(&early) && early.vertices.len() < whole.vertices.len());
    assert_eq!(root_causes(&early), root_causes(&whole));
    let text = Screen::new(&early, TimeZone::UTC).early_cause();
    assert!(text.contains("unfinished") && text.contains("CAUSE"), "{text}");
}

#[test]
fn a_restarted_coordinator_still_retries_a_lost_task() {
    let cluster = Cluster::up(&["--nodes", "7"]);
    cluster.run(&["lab", "submit", "r-0", &cluster.file("etl.json", CHAIN), "--job", "etl"]).ok();
    assert_eq!(holder(&cluster, "partition(etl, load)"), "r-4");
    cluster.kill("r-0");
    cluster.run(&["lab", "start", "r-0"]).ok();
    cluster.await_tuples("r-0", "done(etl)", &["done(etl)"]);

    let first = holder(&cluster, "partition(etl, extract)");
    cluster.write("put", &first, "evict(etl, extract)");
    eventually(|| {
        let held = cluster.ask(&["get", "r-0", "partition(etl, extract)"]).tried()?.answer().tuples;
        let moved = matches!(&held[..], [tuple] if !tuple.contains(&first));
        if moved { Ok(()) } else { Err(format!("{held:?} has left {first}")) }
    });

    // The answer about the new output points to the attempt that failed.
    let why = cluster.run(&["why", "r-0", "partition(etl, extract)"]).ok();
    let failed = format!("place(etl, extract, {first}, ");
    let (_, rest) = why.stdout.split_once(&failed).unwrap_or_else(|| panic!("{why}"));
    let command = rest.split_once(": inquest ").unwrap().1.lines().next().unwrap();
    let command = shlex::split(command).unwrap();
    let answer = cluster.ask(&Vec::from_iter(command.iter().map(String::as_str))).ok().answer();
    assert_eq!(root_causes(&answer)[0], (&*first, Kind::Input, "evict(etl, extract)"));
}

#[test]
fn a_paused_worker_is_the_longest_wait_of_a_job() {
    let cluster = Cluster::up(&["--nodes", "7"]);
    let task = |n: usize| {
        let parents = Vec::from_iter(n.checked_sub(1).map(|parent| format!("t{parent}")));
        let worker = format!("r-{}", if n == 6 { 6 } else { 1 + n % 5 });
        json!({"id": format!("t{n}"), "parents": parents, "worker": worker, "runtimeInSeconds": 250})
    };
    let tasks = Vec::from_iter((0..12).map(task));
    let file = cluster
        .file("j.json", json!({"workflow": {"specification": {"tasks": tasks}}}).to_string());
    // However long the job takes to reach the paused worker, its link is not reset.
    cluster.run(&["roster", "hold", "120"]).ok();
    cluster.signal("r-6", Signal::STOP);
    cluster.run(&["lab", "submit", "r-0", &file, "--job", "j", "--no-retry", "--no-wait"]).ok();
    cluster.await_tuples("r-0", "partition(j, t5)", &["partition(j, t5, r-1)"]);
    std::thread::sleep(Duration::from_secs(4));
    cluster.signal("r-6", Signal::CONT);
    let at = cluster.await_tuples("r-0", "done(j)", &["done(j)"]);

    let late = cluster.ask(&["why-late", "r-0", "done(j)", "--at", &at]).ok().answer();
    let longest = &late.waits.as_ref().unwrap()[0];
    assert!(longest.node == "r-6", "{:?}", late.waits);
    let why = cluster.run(&["why", "r-0", "done(j)", "--at", &at]).ok();
    assert!(why.stdout.contains("steps over") && why.stdout.contains("a wait of"), "{why}");
}

#[test]
fn a_job_that_cannot_finish_says_why() {
    let cluster = Cluster::up(&["--nodes", "5"]);
    let file = cluster.file("etl.json", CHAIN);
    let submit = || cluster.run(&["lab", "submit", "r-0", &file, "--job", "etl", "--no-retry"]);
    submit().ok();
    cluster.write("put", "r-4", "disk_failed()");
    cluster.await_tuples("r-0", "done(etl)", &[]);
    let ran = submit().exits(1);
    assert!(ran.stderr.contains("was lost on r-4"), "{ran}");
}

/// The worker that has a partition, by the coordinator's word.
#[test]
fn a_job_that_was_cleared_away_is_still_found() {
    let cluster = Cluster::up(&["--nodes", "4"]);
    cluster.write("put", "r-1", "job(nightly)");
    cluster.await_tuples("r-1", "done(nightly)", &["done(nightly)"]);
    cluster.write("drop", "r-1", "job(nightly)");
    cluster.await_tuples("r-1", "done(nightly)", &[]);
    let history = cluster.ask(&["history", "nightly"]).ok().answer();
    assert_eq!((history.question.node.as_deref(), history.change_count), (Some("r-1"), 2));
}

fn holder(cluster: &Cluster, partition: &str) -> String {
    let tuples = cluster.ask(&["get", "r-0", partition]).ok().answer().tuples;
    tuples[0].rsplit_once(", ").unwrap().1.trim_end_matches(')').to_owned()
}
