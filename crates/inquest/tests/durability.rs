//! Real processes that must keep every confirmed write while one sound copy of it exists, and say so
//! when none does.

mod common;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use common::{Cluster, eventually};
use inquest_check::answer::Outcome;
use inquest_roster::Hash;
use rustix::process::Signal;
use serde_json::{Value, json};

/// Of these, the notaries are 0, 2, 4, 6, 9, 11 and 13. So five are left without r-0 and its witnesses.
const NODES: usize = 16;
const SEALED: &str = "originate(10.0.0.0/16)";
const WRITES: [&str; 3] = [SEALED, "originate(10.1.0.0/16)", "originate(10.2.0.0/16)"];
/// Long enough for a starting node to have gone on without its witnesses, if it were to.
const ABSENCE: Duration = Duration::from_secs(10);

#[test]
fn nothing_is_confirmed_on_top_of_a_damaged_block_that_has_no_copy() {
    let cluster = with_a_sealed_write(5);
    signal(&cluster, 1..5, Signal::STOP);
    let file = blocks_of_r0(&cluster, 0);
    let flicker = |id| json!({["put", "drop"][id as usize % 2]: "evict(pad, t)"});
    log_padding(&cluster, flicker, || fs::metadata(&file).unwrap().len() < 24 << 20);
    flip(&file, 21 << 20);
    signal(&cluster, 1..5, Signal::CONT);
    for write in &WRITES[1..] {
        eventually(|| {
            Some(cluster.run(&["put", "r-0", write])).filter(|it| it.code == 0).ok_or(String::new())
        });
    }
    cluster.kill("r-0");
    start(&cluster, 0..1);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    let history = cluster.ask(&["history", "r-0", "originate(_)", "--from", "-1h"]).answer();
    assert!(history.complete && history.changes.len() == 3, "{history:?}");
}

#[test]
fn unsealed_writes_survive_an_old_disk_when_the_witnesses_return_late() {
    unsealed_writes_survive(|cluster| restore(cluster, 0));
}

#[test]
fn unsealed_writes_survive_damage_to_all_copies_but_that_of_a_late_witness() {
    unsealed_writes_survive(|cluster| {
        for file in (0..3).map(|keeper| blocks_of_r0(cluster, keeper)) {
            flip(&file, position_of_a_write(&file));
        }
    });
}

fn unsealed_writes_survive(mishap: impl Fn(&Cluster)) {
    let cluster = with_a_sealed_write(NODES);
    let notaries = [9, 11, 13];
    notaries.iter().for_each(|&node| cluster.kill(&name(node)));
    back_up(&cluster, 0);
    WRITES[1..].iter().for_each(|write| drop(cluster.write("put", "r-0", write)));
    (0..NODES).filter(|node| !notaries.contains(node)).for_each(|it| cluster.kill(&name(it)));
    mishap(&cluster);

    start(&cluster, (4..NODES).chain([0]));
    await_log(&cluster, "r-0", "waiting for its witnesses r-1, r-2, r-3");
    start(&cluster, 1..3);
    start(&cluster, 3..4);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
}

/// The node cannot tell this from a start with one silent liar, so it goes on.
#[test]
fn a_late_witness_gives_back_and_keeps_the_writes_that_its_owner_went_on_without() {
    let cluster = with_a_sealed_write(NODES);
    (4..NODES).for_each(|node| cluster.kill(&name(node)));
    (0..3).for_each(|node| back_up(&cluster, node));
    WRITES[1..].iter().for_each(|write| drop(cluster.write("put", "r-0", write)));
    (0..4).for_each(|node| cluster.kill(&name(node)));
    (0..3).for_each(|node| restore(&cluster, node));
    let held = copy_of_r0(&cluster.data_path("r-3"));
    let blocks = (0..held.head().unwrap().body.blocks).filter_map(|number| held.block(number));
    let blocks: Vec<_> = blocks.collect();
    drop(held);

    start(&cluster, (0..NODES).filter(|&node| node != 3));
    cluster.await_tuples("r-0", "originate(_)", &[SEALED]);
    sleep(ABSENCE);
    start(&cluster, 3..4);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    let faults = eventually(|| {
        let faults = cluster.ask(&["status"]).json()["faults"].clone();
        Some(faults).filter(|it| it.to_string().contains("went on without")).ok_or(String::new())
    });
    for fault in faults.as_array().unwrap() {
        assert_eq!((&fault["node"], &fault["kind"]), (&json!("r-0"), &json!("lost_data")));
    }

    // A restart makes the witness look at a new seal, and the blocks must outlast both.
    sleep(ABSENCE / 5);
    cluster.kill("r-3");
    start(&cluster, 3..4);
    cluster.write("put", "r-0", "originate(10.3.0.0/16)");
    cluster.kill("r-3");
    let kept = copy_of_r0(&cluster.data_path("r-3"));
    assert!(!kept.has(blocks.last().unwrap().head()));
    assert!(blocks.iter().all(|block| kept.block_of(block.head()).as_ref() == Some(block)));
}

#[test]
fn sealed_writes_come_back_after_a_rollback_of_all_but_one_witness() {
    sealed_writes_come_back_from(3);
}

/// Its seal is higher than the restored notaries' when it returns.
#[test]
fn sealed_writes_come_back_after_a_rollback_of_all_but_one_notary() {
    sealed_writes_come_back_from(2);
}

fn sealed_writes_come_back_from(late: usize) {
    let [kept, dropped, dropped_later, put_again, put_and_dropped_later] =
        [1, 2, 3, 4, 5].map(|number| format!("originate(10.{number}.0.0/16)"));
    let cluster = with_a_sealed_write(NODES);
    let write = |verb, tuples: &[&String]| {
        tuples.iter().for_each(|tuple| drop(cluster.write(verb, "r-0", tuple)));
    };
    let others = || (0..NODES).filter(|&node| node != late);
    write("put", &[&dropped, &put_again]);
    others().for_each(|node| back_up(&cluster, node));
    write("put", &[&kept, &dropped_later, &put_and_dropped_later]);
    write("drop", &[&dropped, &put_again]);
    sleep(3 * ABSENCE / 2);
    (0..NODES).for_each(|node| cluster.kill(&name(node)));
    others().for_each(|node| restore(&cluster, node));

    start(&cluster, others());
    let meanwhile = cluster.await_tuples("r-0", "originate(_)", &[SEALED, &dropped, &put_again]);
    // The first of each changes nothing, and has to outlast the disk all the same.
    write("put", &[&put_again, &put_and_dropped_later]);
    write("drop", &[&dropped_later, &put_and_dropped_later]);
    cluster.kill("r-0");
    fs::remove_dir_all(cluster.data_path("r-0")).unwrap();
    start(&cluster, 0..1);
    start(&cluster, late..late + 1);
    cluster.await_tuples("r-0", "originate(_)", &[SEALED, &kept, &put_again]);

    assert!(cluster.run(&["why", "r-0", &kept]).ok().stdout.contains("restored; first given at"));
    let history = ["history", "r-0", "originate(_)", "--from", "-1h"];
    for question in [&["get", "r-0", "originate(_)", "--at", &meanwhile][..], &history] {
        eventually(|| {
            let ran = cluster.ask(question);
            let is_gap = ran.code == 3 && ran.stdout.contains("it lacked writes from");
            is_gap.then_some(()).ok_or(ran.to_string())
        });
    }
    // The same blocks, shown again to another incarnation, bring nothing back.
    write("drop", &[&kept]);
    [0, late].iter().for_each(|&node| cluster.kill(&name(node)));
    start(&cluster, [late, 0].into_iter());
    sleep(ABSENCE / 2);
    cluster.await_tuples("r-0", "originate(_)", &[SEALED, &put_again]);
    // With two other notaries down, the late one is needed for a quorum.
    [9, 11].iter().for_each(|&node| cluster.kill(&name(node)));
    cluster.write("put", &name(late), SEALED);
    cluster.await_tuples(&name(late), "originate(_)", &[SEALED]);
    assert!(!cluster.ask(&["status"]).json()["faults"].to_string().contains("lied"));
}

#[test]
fn a_node_that_runs_through_a_rollback_of_all_others_goes_on_with_its_writes() {
    let cluster = with_a_sealed_write(NODES);
    let others = || (0..NODES).filter(|&node| node != 5);
    others().for_each(|node| back_up(&cluster, node));
    cluster.write("put", "r-5", WRITES[1]);
    sleep(3 * ABSENCE / 2);
    others().for_each(|node| cluster.kill(&name(node)));
    others().for_each(|node| restore(&cluster, node));
    start(&cluster, others());
    await_log(&cluster, "r-5", "gone back to an earlier seal");
    eventually(|| {
        let ran = cluster.run(&["put", "r-5", WRITES[2]]);
        (ran.code == 0).then_some(()).ok_or(ran.to_string())
    });
    cluster.await_tuples("r-5", "originate(_)", &WRITES[1..]);
    assert!(!cluster.ask(&["status"]).json()["faults"].to_string().contains("lied"));
}

#[test]
fn a_crash_with_unsealed_writes_and_a_late_witness_is_no_loss() {
    let cluster = with_a_sealed_write(NODES);
    (4..NODES).for_each(|node| cluster.kill(&name(node)));
    WRITES[1..].iter().for_each(|write| drop(cluster.write("put", "r-0", write)));
    (0..4).for_each(|node| cluster.kill(&name(node)));
    start(&cluster, (0..NODES).filter(|&node| node != 3));
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    start(&cluster, 3..4);
    sleep(ABSENCE);
    assert_eq!(cluster.ask(&["status"]).json()["faults"], json!([]));
}

#[test]
fn a_wiped_node_waits_for_its_witnesses() {
    a_wiped_node_waits(Duration::ZERO);
}

#[test]
#[ignore = "takes six minutes"]
fn a_wiped_node_waits_for_its_witnesses_however_long_they_take() {
    a_wiped_node_waits(Duration::from_secs(320));
}

fn a_wiped_node_waits(absence: Duration) {
    let cluster = with_a_sealed_write(NODES);
    (0..4).for_each(|node| cluster.kill(&name(node)));
    fs::remove_dir_all(cluster.data_path("r-0")).unwrap();
    start(&cluster, 0..1);
    sleep(absence);
    // One that never answers does not hold the node up.
    start(&cluster, 1..3);
    cluster.await_tuples("r-0", "originate(_)", &[SEALED]);
    await_log(&cluster, "r-0", "r-1, r-2, r-3, which may hold its whole log");
    let refusal = cluster.run(&["accept-loss", "r-0", "--why", "too late"]).exits(2);
    assert!(refusal.stderr.contains("there is no loss to accept"), "{refusal}");
}

/// The two sides of the partition run in turn, so neither hears the other.
#[test]
fn a_twin_with_the_notaries_does_not_displace_what_the_original_confirmed() {
    let cluster = with_a_sealed_write(NODES);
    (4..NODES).for_each(|node| cluster.kill(&name(node)));
    back_up(&cluster, 0);
    WRITES[1..].iter().for_each(|write| drop(cluster.write("put", "r-0", write)));
    signal(&cluster, 0..4, Signal::STOP);

    start(&cluster, 4..NODES);
    let config = "name = 'r-0'\nroster = 'roster.json'\nkey = 'keys/r-0.key'\n\
                  data = 'backup-0'\nlisten = '127.0.0.1:0'\n";
    let mut twin = common::command(cluster.dir());
    twin.args(["node", "--config", &cluster.file("twin.toml", config)]);
    let twin =
        Process(twin.stderr(File::create(cluster.path("logs/twin.log")).unwrap()).spawn().unwrap());
    sleep(ABSENCE);
    signal(&cluster, 0..4, Signal::CONT);
    sleep(ABSENCE / 2);
    drop(twin);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    await_log(&cluster, "twin", "waiting for its witnesses r-1, r-2, r-3");
}

#[test]
fn the_loss_of_a_whole_log_is_a_gap_in_each_question_that_covers_it() {
    let cluster = with_a_sealed_write(7);
    for node in 0..4 {
        cluster.kill(&name(node));
        fs::remove_dir_all(blocks_of_r0(&cluster, node).parent().unwrap()).unwrap();
    }
    start(&cluster, 0..4);
    let accepted = cluster.run(&["accept-loss", "r-0", "--why", "every disk failed"]);
    cluster.write("put", "r-0", WRITES[1]);
    cluster.await_tuples("r-0", "originate(_)", &[WRITES[1]]);
    assert_loss_shows(&cluster, SEALED, "it lost all of its log up to");
    assert!(accepted.ok().stdout.contains("none of its witnesses can give its whole log"));
}

#[test]
fn a_block_that_is_damaged_in_every_copy_costs_only_its_own_writes() {
    let cluster = with_a_sealed_write(7);
    WRITES[1..].iter().for_each(|write| drop(cluster.write("put", "r-0", write)));
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    (0..4).for_each(|node| cluster.kill(&name(node)));
    for file in (0..4).map(|keeper| blocks_of_r0(&cluster, keeper)) {
        flip(&file, position_of_a_write(&file));
    }
    start(&cluster, 0..4);
    cluster.run(&["accept-loss", "r-0", "--why", "one block is gone"]).ok();
    cluster.await_tuples("r-0", "originate(_)", &[SEALED, WRITES[2]]);
    cluster.ask(&["history", "r-0", "originate(_)", "--from", "-1h"]).exits(3);
}

#[test]
#[ignore = "takes minutes, and some gigabytes"]
fn a_node_whose_snapshot_is_too_large_goes_on_with_less_state() {
    let cluster = with_a_sealed_write(4);
    let log = cluster.path("logs/r-0.log");
    let is_stuck = || fs::read_to_string(&log).unwrap().contains("seal nothing more");
    let written =
        log_padding(&cluster, |id| json!({"put": format!("evict(pad, t{id})")}), || !is_stuck());
    let mut socket = UnixStream::connect(cluster.path("sockets/r-0")).unwrap();
    let mut replies = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    let drops = (0..written).map(|id| json!({"drop": format!("evict(pad, t{id})")}));
    let changes: Vec<_> = drops.chain([json!({"put": WRITES[1]})]).collect();
    for (id, changes) in changes.chunks(10_000).enumerate() {
        writeln!(socket, "{}", json!({"id": id, "changes": changes})).unwrap();
        replies.find(|reply| reply.contains("logged"));
    }
    sleep(ABSENCE / 2);
    cluster.kill("r-0");
    start(&cluster, 0..1);
    cluster.await_tuples("r-0", "originate(_)", &WRITES[..2]);
    cluster.await_tuples("r-0", "evict(_, _)", &[]);
}

#[test]
fn an_operator_gives_up_unsealed_writes_and_the_node_keeps_its_other_inputs() {
    let cluster = with_a_sealed_write(NODES);
    (4..NODES).for_each(|node| cluster.kill(&name(node)));
    back_up(&cluster, 0);
    cluster.write("put", "r-0", WRITES[2]);
    (0..4).for_each(|node| cluster.kill(&name(node)));
    restore(&cluster, 0);
    start(&cluster, (4..NODES).chain([0]));
    let awaited = cluster.ask(&["status"]).json()["waiting"]["r-0"].to_string();
    let accepted = cluster.run(&["accept-loss", "r-0", "--why", "their rack burnt"]);
    cluster.write("put", "r-0", WRITES[1]);
    cluster.await_tuples("r-0", "originate(_)", &WRITES[..2]);
    assert_loss_shows(&cluster, WRITES[2], "it lost its log from");

    assert!(awaited.contains("waiting for its witnesses"), "{awaited}");
    assert!(accepted.ok().stdout.contains("which may hold writes that it confirmed after"));
    assert!(cluster.run(&["why", "r-0", SEALED]).stdout.contains("their rack burnt"));
    cluster.await_tuples("r-4", "route(10.0.0.0/16)", &["route(10.0.0.0/16, r-0, 1, [r-4, r-0])"]);
}

/// `WRITES[1]` has been put since the loss.
fn assert_loss_shows(cluster: &Cluster, lost: &str, reason: &str) {
    let history = ["history", "r-0", "originate(_)", "--from", "-1h"];
    let still = ["why-not", "r-0", WRITES[1], "--gone", "--from", "-1h"];
    for question in [&["why-not", "r-0", lost][..], &["why", "r-0", lost], &history, &still] {
        let ran = cluster.ask(question).exits(3);
        let answer = ran.answer();
        assert!(answer.missing.iter().any(|gap| gap.reason.starts_with(reason)), "{ran}");
        assert!(!answer.complete && answer.outcome != Some(Outcome::NeverOriginated), "{ran}");
    }
    assert!(cluster.ask(&history).answer().changes.iter().any(|it| it.tuple == WRITES[1]));
    cluster.ask(&["why", "r-0", WRITES[1]]).ok();
    eventually(|| {
        let faults = cluster.ask(&["status"]).json()["faults"].to_string();
        assert!(!faults.contains("lied"), "{faults}");
        let status = cluster.run(&["status"]).stdout;
        status
            .lines()
            .any(|it| it.starts_with("LOST") && it.contains("r-0"))
            .then_some(())
            .ok_or(status)
    });
    await_log(cluster, "r-0", "an operator has accepted a loss");
}

/// A star around the last node, and a link from r-0 to r-4.
fn with_a_sealed_write(nodes: usize) -> Cluster {
    let star: String = (0..nodes - 1).map(|node| format!("r-{node} r-{}\n", nodes - 1)).collect();
    let mut cluster = Cluster::with_links(&(star + if nodes > 5 { "r-0 r-4\n" } else { "" }));
    cluster.end_turn();
    assert_eq!(cluster.witnesses("r-0"), ["r-1", "r-2", "r-3"]);
    cluster.write("put", "r-0", SEALED);
    cluster.await_tuples("r-0", "originate(_)", &[SEALED]);
    eventually(|| {
        let holders = cluster.ask(&["status"]).json()["nodes"][0]["witnesses"].clone();
        (holders == json!(["r-1", "r-2", "r-3"])).then_some(()).ok_or(holders.to_string())
    });
    // The node must have heard of that seal too, and of one after it.
    sleep(Duration::from_secs(2));
    cluster
}

/// Has r-0 log writes whose reasons do not compress, while `goes_on`. Gives their number.
fn log_padding(
    cluster: &Cluster,
    change: impl Fn(u32) -> Value,
    goes_on: impl Fn() -> bool,
) -> u32 {
    let mut socket = UnixStream::connect(cluster.path("sockets/r-0")).unwrap();
    let mut replies = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    let noise = |id: u32| {
        (0..16).map(|part| Hash::of_value("noise", &(id, part)).to_string()).collect::<String>()
    };
    let mut written = 0;
    while goes_on() {
        for id in written..written + 200 {
            let changes = [change(id)];
            let write = json!({"id": id, "changes": changes, "who": noise(!id), "why": noise(id), "urgent": true});
            writeln!(socket, "{write}").unwrap();
        }
        replies.by_ref().filter(|reply| reply.contains("logged")).nth(199);
        written += 200;
    }
    written
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn name(node: usize) -> String {
    format!("r-{node}")
}

/// Returns once they record, or after 8 s.
fn start(cluster: &Cluster, nodes: impl Iterator<Item = usize>) {
    let names: Vec<_> = nodes.map(name).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    cluster.run(&[&["lab", "start"], &names[..]].concat()).ok();
}

fn signal(cluster: &Cluster, nodes: Range<usize>, signal: Signal) {
    nodes.for_each(|node| cluster.signal(&name(node), signal));
}

/// The copy has all that is sealed, if sealing has stopped.
fn back_up(cluster: &Cluster, node: usize) {
    let (data, backup) = (cluster.data_path(&name(node)), cluster.path(&format!("backup-{node}")));
    cluster.signal(&name(node), Signal::STOP);
    assert!(Command::new("cp").arg("-r").arg(data).arg(backup).status().unwrap().success());
    cluster.signal(&name(node), Signal::CONT);
}

fn restore(cluster: &Cluster, node: usize) {
    let data = cluster.data_path(&name(node));
    fs::remove_dir_all(&data).unwrap();
    fs::rename(cluster.path(&format!("backup-{node}")), data).unwrap();
}

fn blocks_of_r0(cluster: &Cluster, keeper: usize) -> PathBuf {
    cluster.data_path(&name(keeper)).join("logs/0/00000000.blocks")
}

/// From the data folder of a node that is down.
fn copy_of_r0(data: &Path) -> inquest_store::LogStore {
    let folder = inquest_store::Folder::open(data).unwrap();
    inquest_store::Shelf::open(&folder).unwrap().log(inquest_roster::NodeId(0)).unwrap()
}

/// A byte in the block that has the last write but one.
fn position_of_a_write(file: &Path) -> u64 {
    let bytes = fs::read(file).unwrap();
    let slots = bytes[..32 << 10].as_chunks().0.iter().map(|slot| u64::from_le_bytes(*slot));
    let log = copy_of_r0(file.ancestors().nth(3).unwrap());
    let has_events = |&(number, _): &(u64, u64)| {
        log.label(number).is_some_and(|it| it.head.body.events > it.previous.events)
    };
    let frames: Vec<_> = (0..).zip(slots).filter(has_events).collect();
    frames[frames.len() - 2].1 + 200
}

fn flip(file: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

#[track_caller]
fn await_log(cluster: &Cluster, process: &str, text: &str) {
    eventually(|| {
        let log = fs::read_to_string(cluster.path(&format!("logs/{process}.log"))).unwrap();
        log.contains(text).then_some(()).ok_or(log)
    });
}
