//! Real processes that must keep every confirmed write while one sound copy of it exists, and say so
//! when none does.

mod common;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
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
/// Changes that are this far apart are in different bursts.
const QUIET: Duration = Duration::from_secs(5);

#[test]
fn nothing_is_confirmed_on_top_of_a_damaged_block_that_has_no_copy() {
    let cluster = with_a_sealed_write(5);
    signal(&cluster, 1..5, Signal::STOP);
    let file = blocks_of_r0(&cluster, 0);
    let flicker = |id| json!({["put", "drop"][id as usize % 2]: "evict(pad, t)"});
    log_padding(&cluster, flicker, || fs::metadata(&file).unwrap().len() < 24 << 20);
    flip(&file, 21 << 20);
    signal(&cluster, 1..5, Signal::CONT);
    WRITES[1..].iter().for_each(|write| confirm(&cluster, "r-0", write));
    cluster.kill("r-0");
    start(&cluster, 0..1);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    let history = cluster.ask(&["history", "r-0", "originate(_)", "--from", "-1h"]).answer();
    assert!(history.complete && history.changes.len() == 3, "{history:?}");
}

#[test]
fn a_write_is_logged_at_once_and_confirmed_only_once_it_is_sealed() {
    let cluster = with_a_sealed_write(NODES);
    (4..NODES).for_each(|node| cluster.kill(&name(node)));
    let mut replies = log_writes(&cluster, &WRITES[1..2]);
    let refusal = cluster.run(&["put", "r-0", WRITES[2]]);
    assert!(refusal.code != 0 && refusal.stderr.contains("it was not sealed"), "{refusal}");
    start(&cluster, 4..NODES);
    assert!(replies.next().unwrap().contains("confirmed"));
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
}

#[test]
fn writes_survive_a_rollback_of_all_but_one_late_witness() {
    writes_survive_a_rollback(3, &[0, 1, 2], |_| {});
}

/// Its seal is higher than the restored notaries' when it returns.
#[test]
fn writes_survive_a_rollback_of_all_but_one_late_notary() {
    writes_survive_a_rollback(2, &[0, 1, 3], |_| {});
}

#[test]
fn writes_survive_damage_to_all_copies_but_that_of_a_late_witness() {
    writes_survive_a_rollback(3, &[], |cluster| {
        for file in (0..3).map(|keeper| blocks_of_r0(cluster, keeper)) {
            flip(&file, position_of_a_write(&file));
        }
    });
}

/// The key that signed the only copy is replaced while the node waits.
#[test]
fn writes_survive_a_new_key_before_the_late_witness_returns() {
    let cluster = rolled_back(3, &[0, 1, 2], |_| {});
    cluster.run(&["roster", "rotate", "r-0"]).ok();
    cluster.await_exit("r-0");
    start(&cluster, [3, 0].into_iter());
    eventually(|| {
        let status = cluster.run(&["status"]).stdout;
        status.contains("`inquest recover").then_some(()).ok_or(status)
    });
    // The witness need not have a seal of the last blocks.
    cluster.run(&["recover", "--yes", "--trust-tail", "r-0"]).ok();
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
}

/// The node has gone on and has a new key when a copy turns up, of which no seal is left.
#[test]
fn a_tail_that_its_witness_has_set_aside_is_listed_back_to_the_fork() {
    let cluster = with_a_sealed_write(5);
    (0..5).rev().for_each(|node| back_up(&cluster, node));
    WRITES[1..].iter().for_each(|write| drop(cluster.write("put", "r-0", write)));
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    await_witnesses(&cluster, 0);
    (0..5).for_each(|node| cluster.kill(&name(node)));
    let (copy, found) = (cluster.data_path("r-3").join("logs/0"), cluster.path("found"));
    let _if_it_was_saved = fs::remove_file(copy.join("last-row"));
    fs::rename(&copy, &found).unwrap();
    (0..5).for_each(|node| restore(&cluster, node));
    start(&cluster, 0..5);
    cluster.run(&["recover", "--yes", "--restored", "r-0,r-1,r-2,r-3,r-4"]).ok();
    confirm(&cluster, "r-0", "originate(10.3.0.0/16)");
    cluster.run(&["roster", "rotate", "r-0"]).ok();
    cluster.await_exit("r-0");
    cluster.kill("r-3");
    fs::remove_dir_all(&copy).unwrap();
    fs::rename(found, &copy).unwrap();
    start(&cluster, [3, 0].into_iter());
    eventually(|| fs::metadata(copy.join("aside")).map_err(|it| format!("no branch aside: {it}")));
    confirm(&cluster, "r-0", "originate(10.4.0.0/16)");

    let outcome = cluster.ask(&["recover", "--yes", "--restored"]).ok().json();
    let tail = &outcome["plan"]["untrusted"][0];
    assert!(tail["node"] == "r-0" && tail["complete"] == true, "{outcome}");
    let inputs = tail["inputs"].as_array().unwrap();
    assert_eq!(inputs.len(), 2, "{tail}");
    for (input, write) in inputs.iter().zip(&WRITES[1..]) {
        assert!(input.as_str().unwrap().contains(&format!("put {write}")), "{tail}");
    }
}

fn writes_survive_a_rollback(late: usize, restored: &[usize], mishap: impl Fn(&Cluster)) {
    let cluster = rolled_back(late, restored, mishap);
    start(&cluster, late..late + 1);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    assert!(!json!(cluster.faults()).to_string().contains("lied"));
    // With two other notaries down, the first two are needed for a quorum.
    [9, 11].iter().for_each(|&node| cluster.kill(&name(node)));
    confirm(&cluster, &name(late), SEALED);
}

/// All of `WRITES` are confirmed, the last two after a backup. The nodes beyond r-3 go back to it
/// with the `restored`, and then comes `mishap`. All run but `late`, and r-0 waits for that one.
fn rolled_back(late: usize, restored: &[usize], mishap: impl Fn(&Cluster)) -> Cluster {
    let cluster = with_a_sealed_write(NODES);
    (0..NODES).rev().for_each(|node| back_up(&cluster, node));
    WRITES[1..].iter().for_each(|write| drop(cluster.write("put", "r-0", write)));
    (0..NODES).for_each(|node| cluster.kill(&name(node)));
    let all_restored = || restored.iter().copied().chain(4..NODES);
    all_restored().for_each(|node| restore(&cluster, node));
    mishap(&cluster);
    start(&cluster, (0..NODES).filter(|&node| node != late));
    // Otherwise the notary r-0 has the last table.
    if restored.contains(&0) {
        let names: Vec<_> = all_restored().map(name).collect();
        cluster.run(&["recover", "--yes", "--restored", &names.join(",")]).ok();
    }
    await_waiting(&cluster, "r-0", &format!("its witnesses r-{late}"));
    cluster
}

#[test]
fn a_node_that_runs_through_a_rollback_of_all_others_goes_on_with_its_writes() {
    let cluster = with_a_sealed_write(NODES);
    let others = || (0..NODES).filter(|&node| node != 5);
    others().for_each(|node| back_up(&cluster, node));
    cluster.write("put", "r-5", WRITES[1]);
    // How far the others will go back.
    sleep(Duration::from_secs(15));
    others().for_each(|node| cluster.kill(&name(node)));
    others().for_each(|node| restore(&cluster, node));
    start(&cluster, others());
    let names: Vec<_> = others().map(name).collect();
    cluster.run(&["recover", "--yes", "--restored", &names.join(",")]).ok();
    confirm(&cluster, "r-5", WRITES[2]);
    cluster.await_tuples("r-5", "originate(_)", &WRITES[1..]);
    assert!(!json!(cluster.faults()).to_string().contains("lied"));
}

#[test]
fn a_crash_with_unsealed_writes_and_a_late_witness_is_no_loss() {
    let cluster = with_a_sealed_write(NODES);
    (4..NODES).for_each(|node| cluster.kill(&name(node)));
    drop(log_writes(&cluster, &WRITES[1..]));
    (0..4).for_each(|node| cluster.kill(&name(node)));
    start(&cluster, (0..NODES).filter(|&node| node != 3));
    await_waiting(&cluster, "r-0", "its witnesses r-3");
    start(&cluster, 3..4);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    await_witnesses(&cluster, 0);
    assert_eq!(json!(cluster.faults()), json!([]));
}

#[test]
fn a_sound_disk_needs_no_operator_when_all_three_witnesses_start_empty() {
    let cluster = with_a_sealed_write(NODES);
    (0..4).for_each(|node| cluster.kill(&name(node)));
    (1..4).for_each(|node| fs::remove_dir_all(cluster.data_path(&name(node))).unwrap());
    start(&cluster, 0..4);
    confirm(&cluster, "r-0", WRITES[1]);
    cluster.await_tuples("r-0", "originate(_)", &WRITES[..2]);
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
    await_log(&cluster, "r-0", "r-1, r-2, r-3, which may hold its whole log");
    start(&cluster, 1..3);
    await_waiting(&cluster, "r-0", "its witnesses r-3");
    cluster.run(&["roster", "retire", "r-3"]).ok();
    cluster.await_tuples("r-0", "originate(_)", &[SEALED]);
    let refusal = cluster.run(&["accept-loss", "r-0", "--why", "too late"]).exits(2);
    assert!(refusal.stderr.contains("there is no loss to accept"), "{refusal}");
}

/// The two sides of the partition run in turn, so neither hears the other until both run.
#[test]
fn a_twin_with_the_notaries_does_not_displace_what_the_original_logged() {
    let cluster = with_a_sealed_write(NODES);
    (4..NODES).for_each(|node| cluster.kill(&name(node)));
    back_up(&cluster, 0);
    drop(log_writes(&cluster, &WRITES[1..]));
    signal(&cluster, 0..4, Signal::STOP);

    start(&cluster, 4..NODES);
    let config = "name = 'r-0'\nroster = 'roster.json'\nkey = 'keys/r-0.key'\n\
                  data = 'backup-0'\nlisten = '127.0.0.1:0'\n";
    let mut twin = common::command(cluster.dir());
    twin.args(["node", "--config", &cluster.file("twin.toml", config)]);
    let twin =
        Process(twin.stderr(File::create(cluster.path("logs/twin.log")).unwrap()).spawn().unwrap());
    await_log(&cluster, "twin", "waiting for its witnesses r-1, r-2, r-3");
    signal(&cluster, 0..4, Signal::CONT);
    // How long the two run together.
    sleep(Duration::from_secs(5));
    drop(twin);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
}

#[test]
fn the_loss_of_a_whole_log_is_a_gap_in_each_question_that_covers_it() {
    let cluster = with_a_sealed_write(7);
    for node in 0..4 {
        cluster.kill(&name(node));
        fs::remove_dir_all(blocks_of_r0(&cluster, node).parent().unwrap()).unwrap();
    }
    start(&cluster, 0..4);
    await_waiting(&cluster, "r-0", "an operator");
    let accepted = cluster.run(&["accept-loss", "r-0", "--why", "every disk failed"]);
    confirm(&cluster, "r-0", WRITES[1]);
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
    await_waiting(&cluster, "r-0", "an operator");
    cluster.run(&["accept-loss", "r-0", "--why", "one block is gone"]).ok();
    // The word is durable by the time that the command returns.
    cluster.kill("r-0");
    start(&cluster, 0..1);
    cluster.await_tuples("r-0", "originate(_)", &[SEALED, WRITES[2]]);
    cluster.ask(&["history", "r-0", "originate(_)", "--from", "-1h"]).exits(3);
}

/// A snapshot follows the block, so the node records without it.
#[test]
fn the_loss_of_an_old_block_is_sealed_when_it_has_been_accepted() {
    let cluster = with_a_sealed_write(7);
    let at = cluster.write("put", "r-0", WRITES[1]);
    cluster.write("put", "r-0", WRITES[2]);
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
    (0..4).for_each(|node| cluster.kill(&name(node)));
    let files = (0..4).map(|keeper| blocks_of_r0(&cluster, keeper));
    let places: Vec<_> = files.map(|file| (position_of_a_write(&file), file)).collect();
    start(&cluster, 0..4);
    confirm(&cluster, "r-0", SEALED);
    let mut socket = UnixStream::connect(cluster.path("sockets/r-0")).unwrap();
    let mut replies = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    let flicker = |id: usize| json!({["put", "drop"][id % 2]: "evict(pad, t)"});
    let changes: Vec<_> = (0..10_000).map(flicker).collect();
    for id in 0..30 {
        writeln!(socket, "{}", json!({"id": id, "changes": changes})).unwrap();
        replies.find(|reply| reply.contains("logged"));
    }
    ["deny(r-4, 10.8.0.0/16)", "deny(r-4, 10.9.0.0/16)"]
        .iter()
        .for_each(|it| confirm(&cluster, "r-0", it));
    (0..4).for_each(|node| cluster.kill(&name(node)));
    places.iter().for_each(|(offset, file)| flip(file, *offset));
    start(&cluster, 0..4);

    let question = ["get", "r-0", WRITES[1], "--at", &at];
    eventually(|| {
        // Reading the block shows its keepers the damage.
        cluster.ask(&question);
        cluster.run(&["accept-loss", "r-0", "--why", "one block is gone"]).tried()
    });
    cluster.kill("r-0");
    let ran = cluster.ask(&question).exits(3);
    assert!(ran.answer().missing.iter().all(|gap| !gap.retry), "{ran}");
    let status = cluster.run(&["status"]).stdout;
    assert!(status.contains("LOST    r-0") && status.contains("says what was lost"), "{status}");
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
    // For the last records to be in a block. The node confirms nothing that could show it.
    sleep(Duration::from_secs(5));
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
    drop(log_writes(&cluster, &WRITES[2..]));
    (0..4).for_each(|node| cluster.kill(&name(node)));
    restore(&cluster, 0);
    start(&cluster, (4..NODES).chain([0]));
    await_waiting(&cluster, "r-0", "its witnesses r-1, r-2, r-3, which may hold");
    let accepted = cluster.run(&["accept-loss", "r-0", "--why", "their rack burnt"]);
    confirm(&cluster, "r-0", WRITES[1]);
    cluster.await_tuples("r-0", "originate(_)", &WRITES[..2]);
    assert_loss_shows(&cluster, WRITES[2], "it lost its log from");

    assert!(accepted.ok().stdout.contains("which may hold writes that it confirmed after"));
    assert!(cluster.run(&["why", "r-0", SEALED]).stdout.contains("their rack burnt"));
    cluster.await_tuples("r-4", "route(10.0.0.0/16)", &["route(10.0.0.0/16, r-0, 1, [r-4, r-0])"]);
}

#[test]
fn status_lists_a_log_that_is_short_of_whole_copies() {
    let cluster = with_a_sealed_write(4);
    let await_short = |nodes: Value| {
        eventually(|| {
            let status = cluster.ask(&["status"]).tried()?;
            (status.json()["short_of_copies"] == nodes).then_some(()).ok_or(status.stdout)
        });
    };
    await_short(json!([]));
    cluster.kill("r-3");
    await_short(json!(["r-0", "r-1", "r-2"]));
}

#[test]
fn status_counts_the_copies_of_a_log_whose_owner_is_gone() {
    let cluster = with_a_sealed_write(5);
    let await_listed = |is_listed: bool| {
        eventually(|| {
            // Without a quorum it exits 5, and still gives its report.
            let status = cluster.ask(&["status"]);
            let report = serde_json::from_str(&status.stdout).unwrap_or(Value::Null);
            let listed = report["short_of_copies"].as_array().map(|it| it.contains(&json!("r-0")));
            (listed == Some(is_listed)).then_some(()).ok_or(status.stdout)
        });
    };
    cluster.run(&["roster", "retire", "r-0"]).ok();
    cluster.kill("r-0");
    await_listed(false);
    [1, 2].into_iter().for_each(|node| cluster.kill(&name(node)));
    await_listed(true);
    start(&cluster, 1..3);
    await_listed(false);
}

#[test]
fn put_says_what_became_of_each_tuple() {
    let cluster = with_a_sealed_write(4);
    let refused = ["finish(j, t0, 1)", "finish(j, t1, 1)"];
    let ran = cluster.run(&["put", "r-0", WRITES[1], refused[0], WRITES[2], refused[1]]).exits(1);
    for said in ["refused `finish(j, t0, 1)`", "tuple 4", "not named here was saved"] {
        assert!(ran.stderr.contains(said), "{ran}");
    }
    cluster.await_tuples("r-0", "originate(_)", &WRITES);
}

/// No input allows the choice any more, so it could not be logged again.
#[test]
fn an_accepted_loss_keeps_every_choice_and_its_gap_outlasts_a_new_key_and_the_notaries() {
    let rules = "input budget(job: text).\nchoice run(job: text).\nallow funded: run(Job) :- budget(Job).\n";
    let mut cluster = Cluster::empty();
    let rules = cluster.file("case.rules", inquest_rules::STANDARD.to_owned() + rules);
    cluster.run(&["lab", "up", "--nodes", "16", "--program", &rules]).ok();
    cluster.end_turn();
    ["budget(sky)", "run(sky)"].iter().for_each(|tuple| drop(cluster.write("put", "r-1", tuple)));
    cluster.write("drop", "r-1", "budget(sky)");
    await_witnesses(&cluster, 1);
    (1..5).for_each(|node| cluster.kill(&name(node)));
    // With its last milestone, the notaries would show that it lacks nothing.
    fs::remove_dir_all(cluster.data_path("r-1").join("notary")).unwrap();
    start(&cluster, 1..2);
    await_waiting(&cluster, "r-1", "which may hold");
    let during = cluster.ask(&["status"]).json()["horizon"].as_str().unwrap().to_owned();
    cluster.run(&["accept-loss", "r-1", "--why", "their rack burnt"]).ok();
    cluster.await_tuples("r-1", "run(_)", &["run(sky)"]);
    let await_gap = |question: &[&str]| {
        eventually(|| {
            let ran = cluster.ask(&[question, &["--at", &during]].concat());
            let is_gap = ran.code == 3 && ran.stdout.contains("it lacked writes from");
            is_gap.then_some(()).ok_or(ran.to_string())
        });
    };
    await_gap(&["get", "r-1", "budget(_)"]);
    await_gap(&["find", "budget(sky)"]);
    await_gap(&["why-not", "r-5", "route(10.9.0.0/16)"]);
    await_gap(&["audit", "r-1"]);

    start(&cluster, 2..5);
    confirm(&cluster, "r-2", SEALED);
    eventually(|| {
        let ran = cluster.run(&["why-not", "nightly"]);
        ran.stderr.contains("r-1 may have had it").then_some(()).ok_or(ran.to_string())
    });
    cluster.run(&["roster", "rotate", "r-1"]).ok();
    cluster.await_exit("r-1");
    await_gap(&["get", "r-1", "budget(_)"]);
    await_gap(&["changes", "budget", "--node", "r-1"]);
    assert!(cluster.run(&["status"]).stdout.contains("r-1 (perhaps)"));
    start(&cluster, 1..2);
    confirm(&cluster, "r-1", SEALED);
    await_gap(&["get", "r-1", "budget(_)"]);

    // A gateway goes on answering from its last seal.
    let (_gateway, url) = serve(&cluster);
    eventually(|| cluster.run(&["get", "r-5", "budget(_)", "--gateway", &url]).tried());
    [0, 2, 4, 6, 9, 11, 13].iter().for_each(|&node| cluster.kill(&name(node)));
    await_gap(&["get", "r-1", "budget(_)", "--gateway", &url]);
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
    // A burst that ends this soon after the loss may have begun within it. The last change did not.
    cluster.ask(&["why", "r-0", WRITES[1], "--last"]).ok();
    // Nor did a burst that follows a quiet span.
    sleep(QUIET + Duration::from_secs(1));
    let later = "originate(10.3.0.0/16)";
    cluster.write("put", "r-0", later);
    cluster.ask(&["why", "r-0", later]).ok();
    eventually(|| {
        let faults = json!(cluster.faults()).to_string();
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
    await_witnesses(&cluster, 0);
    cluster
}

/// Repeats a `put` until it is confirmed, for a cluster that is recovering from a fault.
#[track_caller]
fn confirm(cluster: &Cluster, node: &str, tuple: &str) {
    eventually(|| cluster.run(&["put", node, tuple]).tried());
}

/// Has r-0 log the tuples. Gives its further replies.
fn log_writes(cluster: &Cluster, tuples: &[&str]) -> impl Iterator<Item = String> + use<> {
    let mut socket = UnixStream::connect(cluster.path("sockets/r-0")).unwrap();
    let changes: Vec<_> = tuples.iter().map(|tuple| json!({"put": tuple})).collect();
    writeln!(socket, "{}", json!({"id": 1, "changes": changes, "urgent": true})).unwrap();
    let mut replies = BufReader::new(socket).lines().map(Result::unwrap);
    replies.find(|reply| reply.contains("logged")).unwrap();
    replies
}

/// Until the seal names the next three nodes as the holders of this one's log.
#[track_caller]
fn await_witnesses(cluster: &Cluster, node: usize) {
    let witnesses = [1, 2, 3].map(|step| name(node + step));
    eventually(|| {
        let status = cluster.ask(&["status"]).stdout;
        let parsed = serde_json::from_str::<Value>(&status).unwrap_or_default();
        (parsed["nodes"][node]["witnesses"] == json!(witnesses)).then_some(()).ok_or(status)
    });
}

/// Until `status` says that the node waits for this.
#[track_caller]
fn await_waiting(cluster: &Cluster, node: &str, awaited: &str) {
    eventually(|| {
        let status = cluster.ask(&["status"]).stdout;
        let parsed = serde_json::from_str::<Value>(&status).unwrap_or_default();
        parsed["waiting"][node].to_string().contains(awaited).then_some(()).ok_or(status)
    });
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

/// A gateway, and its address.
fn serve(cluster: &Cluster) -> (Process, String) {
    let mut serve = common::command(cluster.dir());
    serve.args(["serve", "--listen", "127.0.0.1:0", "--json"]).stdout(Stdio::piped());
    let (mut process, mut line) = (Process(serve.spawn().unwrap()), String::new());
    BufReader::new(process.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
    (process, serde_json::from_str::<Value>(&line).unwrap()["url"].as_str().unwrap().to_owned())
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

/// A byte in the header of the block that has the last write but one. Without that, none of its records can be read.
fn position_of_a_write(file: &Path) -> u64 {
    let bytes = fs::read(file).unwrap();
    let slots = bytes[..32 << 10].as_chunks().0.iter().map(|slot| u64::from_le_bytes(*slot));
    let log = copy_of_r0(file.ancestors().nth(3).unwrap());
    let has_events = |&(number, _): &(u64, u64)| {
        log.label(number).is_some_and(|it| it.head.body.events > it.previous.events)
    };
    let frames: Vec<_> = (0..).zip(slots).filter(has_events).collect();
    let (number, start) = frames[frames.len() - 2];
    let header = &log.block(number).unwrap().pages[1].bytes;
    start
        + bytes[start as usize..].windows(header.len()).position(|it| *it == header[..]).unwrap()
            as u64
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
