//! Real processes that are killed, and come back on disks that are empty, old or damaged.

mod common;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use common::{Cluster, eventually};

/// Where the frames of a file of blocks start.
const FIRST_FRAME: usize = 32 << 10;

#[test]
fn saved_inputs_survive_a_kill_an_empty_disk_an_old_disk_and_a_cold_start() {
    let (cluster, digest) = with_a_route(5);
    let (data, backup) = (cluster.data_path("r-0"), cluster.dir().join("backup"));
    let restore = || {
        fs::remove_dir_all(&data).unwrap();
        fs::rename(&backup, &data).unwrap();
    };
    let mishaps: [&dyn Fn(); 4] = [
        &|| {
            assert!(Command::new("cp").arg("-r").args([&data, &backup]).status().unwrap().success())
        },
        &|| fs::remove_dir_all(&data).unwrap(),
        &restore,
        &|| (1..5).for_each(|node| cluster.kill(&format!("r-{node}"))),
    ];
    let mut saved = vec!["originate(10.0.0.0/16)".to_owned()];
    for (mishap, number) in mishaps.iter().zip(1..) {
        saved.push(format!("originate(10.{number}.0.0/16)"));
        cluster.write("put", "r-0", &saved[number]);
        cluster.kill("r-0");
        mishap();
        start(&cluster, 0..if number == 4 { 5 } else { 1 });
        cluster.await_tuples(
            "r-0",
            "originate(_)",
            &saved.iter().map(String::as_str).collect::<Vec<_>>(),
        );
        digest.assert_unchanged(&cluster);
    }
    assert_no_liar(&cluster);
}

#[test]
fn an_owner_and_a_witness_repair_flipped_bits() {
    let (cluster, digest) = with_a_route(5);
    for node in 0..2 {
        let name = format!("r-{node}");
        cluster.kill(&name);
        let file = blocks_of_r0(&cluster, &name);
        let mut bytes = fs::read(&file).unwrap();
        let half = (FIRST_FRAME + bytes.len()) / 2;
        (FIRST_FRAME..half).step_by(97).for_each(|index| bytes[index] ^= 4);
        fs::write(&file, bytes).unwrap();
        start(&cluster, node..node + 1);
        digest.assert_unchanged(&cluster);
        eventually(|| whole(&cluster, &name));
    }
    assert_no_liar(&cluster);
}

#[test]
fn a_second_process_cannot_take_a_data_folder() {
    let cluster = Cluster::line(2);
    let second = cluster.run(&["node", "r-0"]).exits(1);
    assert!(second.stderr.contains("another process is using"), "{second}");
    cluster.write("put", "r-0", "originate(10.0.0.0/16)");
}

#[test]
fn a_node_whose_three_witnesses_die_goes_on_and_survives_losing_its_disk_too() {
    // Of 24 nodes, seven are notaries, and only one of those is among the dead.
    let cluster = Cluster::line(24);
    cluster.write("put", "r-0", "originate(10.0.0.0/16)");
    cluster.witnesses("r-0").iter().for_each(|witness| cluster.kill(witness));
    cluster.write("put", "r-0", "originate(10.1.0.0/16)");
    let saved = ["originate(10.0.0.0/16)", "originate(10.1.0.0/16)"];
    cluster.await_tuples("r-0", "originate(_)", &saved);
    cluster.kill("r-0");
    fs::remove_dir_all(cluster.data_path("r-0")).unwrap();
    start(&cluster, 0..1);
    cluster.await_tuples("r-0", "originate(_)", &saved);
    assert_no_liar(&cluster);
}

#[test]
fn a_node_whose_log_is_lost_everywhere_starts_empty_and_is_not_called_a_liar() {
    let (cluster, _) = with_a_route(7);
    for node in (0..4).map(|node| format!("r-{node}")) {
        cluster.kill(&node);
        fs::remove_dir_all(blocks_of_r0(&cluster, &node).parent().unwrap()).unwrap();
    }
    start(&cluster, 0..4);
    cluster.run(&["accept-loss", "r-0", "--why", "every disk failed"]).ok();
    cluster.write("put", "r-0", "link(r-1, 1)");
    cluster.write("put", "r-0", "originate(10.1.0.0/16)");
    cluster.await_tuples("r-1", "route(_)", &["route(10.1.0.0/16, r-0, 1, [r-1, r-0])"]);
    assert_no_liar(&cluster);
}

/// The digest of an answer about a time that has passed.
struct Digest {
    at: String,
    digest: String,
}

impl Digest {
    #[track_caller]
    fn assert_unchanged(&self, cluster: &Cluster) {
        assert_eq!(digest_at(cluster, &self.at), self.digest);
    }
}

/// A line on which r-0 has announced a prefix.
fn with_a_route(nodes: usize) -> (Cluster, Digest) {
    let cluster = Cluster::line(nodes);
    cluster.write("put", "r-0", "originate(10.0.0.0/16)");
    let route = "route(10.0.0.0/16, r-1, 2, [r-2, r-1, r-0])";
    let at = cluster.await_tuples("r-2", "route(_)", &[route]);
    let digest = digest_at(&cluster, &at);
    (cluster, Digest { at, digest })
}

#[track_caller]
fn digest_at(cluster: &Cluster, at: &str) -> String {
    eventually(|| {
        let ran = cluster.ask(&["why", "r-2", "route(10.0.0.0/16)", "--at", at]);
        assert_ne!(ran.code, 4, "{ran}");
        let answer =
            [0, 3].contains(&ran.code).then(|| ran.answer()).filter(|answer| answer.complete);
        answer.map(|answer| answer.digest).ok_or(ran.to_string())
    })
}

/// All at once, since each may need the others before it can record.
fn start(cluster: &Cluster, nodes: std::ops::Range<usize>) {
    let dir = cluster.dir();
    std::thread::scope(|scope| {
        for node in nodes {
            scope.spawn(move || common::inquest(dir, &["lab", "start", &format!("r-{node}")]).ok());
        }
    });
}

fn blocks_of_r0(cluster: &Cluster, keeper: &str) -> PathBuf {
    cluster.data_path(keeper).join("logs/0/00000000.blocks")
}

/// Whether a copy of the keeper's file has every block of r-0 intact.
fn whole(cluster: &Cluster, keeper: &str) -> Result<(), String> {
    let scratch = tempfile::tempdir().unwrap();
    let copy = scratch.path().join("logs/0/00000000.blocks");
    fs::create_dir_all(copy.parent().unwrap()).unwrap();
    fs::copy(blocks_of_r0(cluster, keeper), copy).unwrap();
    let shelf = inquest_store::Shelf::open(&inquest_store::Folder::open(scratch.path()).unwrap());
    let store = shelf.unwrap().logs().remove(0);
    let blocks = store.head().ok_or("no block is intact")?.body.blocks;
    (0..blocks)
        .find(|&n| store.block(n).is_none())
        .map_or(Ok(()), |n| Err(format!("block {n} is damaged")))
}

#[track_caller]
fn assert_no_liar(cluster: &Cluster) {
    let faults = cluster.faults();
    assert!(faults.iter().all(|fault| fault["kind"] != "lied"), "{faults:?}");
}
