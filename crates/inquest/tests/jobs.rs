//! Questions about batch jobs, on real processes.

mod common;

use std::collections::BTreeSet;

use common::{Cluster, all_verified, eventually, root_causes, shared_data};
use inquest_check::answer::Kind;

const CHAIN: &str = r#"{"workflow": {"specification": {"tasks": [
    {"id": "extract", "parents": []},
    {"id": "load", "parents": ["extract"], "worker": "r-4"}]}}}"#;

#[test]
fn montage_is_explained_and_so_are_its_lost_partitions() {
    let name = "workflows/montage-chameleon-2mass-05d-001.json";
    let Some(montage) = shared_data(name) else { return };
    let cluster = Cluster::up(&["--nodes", "40"]);
    cluster.run(&["lab", "submit", "r-0", &montage, "--job", "sky", "--no-retry"]).ok();

    let done = cluster.ask(&["why", "r-0", "done(sky)"]).ok().answer();
    assert!(done.complete && all_verified(&done));
    let finishes = done.vertices.iter().filter(|vertex| vertex.tuple.starts_with("finish(sky"));
    assert_eq!(finishes.clone().count(), 1_738);
    assert_eq!(finishes.map(|vertex| &vertex.node).collect::<BTreeSet<_>>().len(), 39);

    let evicted = "partition(sky, mProject_ID0000001)";
    let worker = holder(&cluster, evicted);
    cluster.write("put", &worker, "evict(sky, mProject_ID0000001)");
    cluster.await_tuples("r-0", evicted, &[]);
    let answer = cluster.ask(&["why", "r-0", evicted]).ok().answer();
    assert!(answer.complete && all_verified(&answer));
    assert_eq!(root_causes(&answer), [(&*worker, Kind::Input, "evict(sky, mProject_ID0000001)")]);

    let orphaned = "partition(sky, mViewer_ID0001738)";
    let worker = holder(&cluster, orphaned);
    cluster.kill(&worker);
    cluster.await_tuples("r-0", orphaned, &[]);
    let answer = cluster.ask(&["why", "r-0", orphaned]).ok().answer();
    assert!(answer.complete && all_verified(&answer));
    let (node, kind, tuple) = root_causes(&answer)[0];
    assert_eq!((node, kind), ("r-0", Kind::Reset));
    assert!(tuple.contains(&worker), "{tuple}");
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
        let held = cluster.ask(&["get", "r-0", "partition(etl, extract)"]).answer().tuples;
        let moved = matches!(&held[..], [tuple] if !tuple.contains(&first));
        if moved { Ok(()) } else { Err(format!("{held:?} has left {first}")) }
    });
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
fn holder(cluster: &Cluster, partition: &str) -> String {
    let tuples = cluster.ask(&["get", "r-0", partition]).ok().answer().tuples;
    tuples[0].rsplit_once(", ").unwrap().1.trim_end_matches(')').to_owned()
}
