//! Restores and lost disks, after the nodes have deleted what is archived.

use std::path::{Path, PathBuf};

use inquest_check::seal::Excerpt;
use inquest_lab::cluster::{Blueprint, Lab, node_id};
use inquest_lab::sim::Past;
use inquest_lab::topology::Topology;
use inquest_net::Dir;
use inquest_roster::{Archive, Time, Timing};

use crate::common::{Cluster, eventually};
use crate::{BLOCK_MS, FILE_MS, Fleet, NODES, await_status, copy_folder, files_under, padding};

impl Fleet {
    /// With its nodes down again. Gives the archive's folder, and the digests from before.
    fn archived() -> (Self, PathBuf, Vec<String>) {
        let fleet = Self::with_past(2);
        let (cluster, folder) = (&fleet.cluster, fleet.cluster.dir().join("archive"));
        std::fs::create_dir(&folder).unwrap();
        cluster.run(&["lab", "start", "--all"]).ok();
        let (before, url) = (fleet.digests(), format!("file://{}", folder.display()));
        cluster.run(&["roster", "archive", &url, "--hot", "5s"]).ok();
        (0..2).for_each(|file| fleet.await_archived(file));
        cluster.run(&["lab", "down"]).ok();
        (fleet, folder, before)
    }

    /// The inputs from the start of the past still stand, and its questions have the same answers.
    #[track_caller]
    fn assert_has_its_past(&self, before: &[String]) {
        eventually(|| self.cluster.run(&["put", "r-0", "originate(10.3.0.0/16)"]).tried());
        let standing = ["originate(10.2.0.0/16)", "originate(10.3.0.0/16)"];
        self.cluster.await_tuples("r-0", "originate(_)", &standing);
        assert_eq!(self.digests(), before);
        assert!(self.cluster.faults().iter().all(|it| it["kind"] != "lied"));
    }
}

/// As [`Fleet::archived`], with no copy of the log of r-0.
fn without_a_log() -> (Fleet, PathBuf, Vec<String>) {
    let (fleet, folder, before) = Fleet::archived();
    let cluster = &fleet.cluster;
    std::fs::remove_dir_all(cluster.data_path("r-0")).unwrap();
    for copy in NODES.map(|it| cluster.data_path(it).join("logs/0")).iter().filter(|it| it.exists())
    {
        std::fs::remove_dir_all(copy).unwrap();
    }
    (fleet, folder, before)
}

#[test]
fn a_whole_log_that_was_given_up_while_the_store_was_down_can_be_read_again() {
    let (fleet, folder, _) = without_a_log();
    let (cluster, away) = (&fleet.cluster, folder.with_extension("away"));
    std::fs::rename(&folder, &away).unwrap();
    cluster.run(&["lab", "start", "--all"]);
    fleet.await_status("its whole log");
    cluster.run(&["accept-loss", "r-0", "--why", "a fire", "--without-archive"]).ok();
    std::fs::rename(&away, &folder).unwrap();
    fleet.await_said("r-0", "has a part of this node's lost log");
    assert!(cluster.run(&["recover", "--restored", "--yes"]).ok().stdout.contains("BRANCH  r-0"));
    let at = fleet.questions[5].last().unwrap();
    eventually(|| {
        let answer = cluster.run(&["get", "r-0", "originate(_)", "--at", at]);
        answer.stdout.contains("originate(10.2.0.0/16)").then_some(()).ok_or(answer.to_string())
    });
}

#[test]
fn accept_loss_keeps_the_archived_part_of_a_log_that_no_disk_has() {
    let (fleet, folder, before) = without_a_log();
    let (cluster, away) = (&fleet.cluster, folder.with_extension("away"));
    let accept = ["accept-loss", "r-0", "--why", "a fire"];
    assert!(cluster.run(&accept).exits(1).stderr.contains("it does not run"));
    std::fs::rename(&folder, &away).unwrap();
    cluster.run(&[&["lab", "start"], &NODES[1..]].concat());
    cluster.run(&["lab", "start", "r-0"]);
    fleet.await_status("its whole log");

    assert!(cluster.run(&accept).exits(1).stderr.contains("--without-archive"));
    std::fs::rename(&away, &folder).unwrap();
    let accepted = cluster.run(&accept).ok();
    assert!(accepted.stdout.contains("the end of its log"), "{accepted}");
    fleet.assert_has_its_past(&before);
}

#[test]
fn a_fleet_that_has_lost_every_disk_recovers_what_the_archive_has() {
    let (fleet, _, before) = Fleet::archived();
    std::fs::remove_dir_all(fleet.cluster.dir().join("nodes")).unwrap();
    fleet.cluster.run(&["lab", "start", "--all"]);
    fleet.await_status("RECOVER");
    fleet.cluster.run(&["recover", "--yes"]).ok();
    fleet.assert_has_its_past(&before);
}

#[test]
fn a_late_disk_gives_its_writes_back_although_the_fork_is_archived() {
    // The first file is nearly full.
    let fleet = Fleet::with_stretches(1, 80_000);
    let cluster = &fleet.cluster;
    let backup = cluster.dir().join("backup");
    assert_eq!(fleet.files(1), [] as [PathBuf; 0]);
    copy_folder(&cluster.dir().join("nodes"), &backup);
    cluster.run(&["lab", "start", "--all"]).ok();
    let [lost, overwritten] = ["originate(10.5.0.0/16)", "originate(10.6.0.0/16)"];
    eventually(|| cluster.run(&["put", "r-0", lost, overwritten]).tried());
    let late = &cluster.witnesses("r-0")[0];
    cluster.run(&["lab", "down"]).ok();

    let restored = Vec::from_iter(NODES.into_iter().filter(|it| it != late));
    for node in &restored {
        // Only a real process writes this file.
        std::fs::copy(cluster.data_path(node).join("identity"), backup.join(node).join("identity"))
            .unwrap();
        std::fs::remove_dir_all(cluster.data_path(node)).unwrap();
        copy_folder(&backup.join(node), &cluster.data_path(node));
        cluster.run(&["restore", node]).ok();
    }
    cluster.run(&[&["lab", "start"], &restored[..]].concat());
    fleet.await_status("RECOVER");
    cluster.run(&["recover", "--yes"]).ok();
    cluster.run(&["roster", "retire", late]).ok();
    eventually(|| cluster.run(&["drop", "r-0", overwritten]).tried());

    archive_the_first_file(cluster);
    cluster.run(&["lab", "start", late]);
    cluster.await_tuples("r-0", "originate(_)", &["originate(10.2.0.0/16)", lost]);
}

#[test]
fn a_lost_log_gives_its_writes_back_although_its_accepted_loss_is_archived() {
    let fleet = Fleet::with_stretches(1, 80_000);
    let cluster = &fleet.cluster;
    cluster.run(&["lab", "start", "--all"]).ok();
    let late = &cluster.witnesses("r-0")[0];
    cluster.kill("r-0");
    fleet.await_status("OVERDUE");
    cluster.run(&["lab", "down"]).ok();

    let others = Vec::from_iter(NODES.into_iter().filter(|it| it != late));
    let copies = others.iter().map(|it| cluster.data_path(it).join("logs/0"));
    copies.filter(|it| it.exists()).for_each(|it| std::fs::remove_dir_all(it).unwrap());
    cluster.run(&[&["lab", "start"], &others[..]].concat());
    cluster.run(&["roster", "retire", late]).ok();
    eventually(|| cluster.run(&["accept-loss", "r-0", "--why", "a fire"]).tried());
    cluster.await_tuples("r-0", "originate(_)", &[]);
    assert_eq!(fleet.files(1), [] as [PathBuf; 0]);

    archive_the_first_file(cluster);
    cluster.kill("r-0");
    cluster.run(&["lab", "start", "r-0", late]);
    cluster.await_tuples("r-0", "originate(_)", &["originate(10.2.0.0/16)"]);
}

/// That of r-0, which is nearly full.
fn archive_the_first_file(cluster: &Cluster) {
    let archive = cluster.dir().join("archive");
    std::fs::create_dir(&archive).unwrap();
    cluster
        .run(&["roster", "archive", &format!("file://{}", archive.display()), "--hot", "2s"])
        .ok();
    let (padding, own) = (padding(), cluster.data_path("r-0").join("logs/0/00000000.blocks"));
    eventually(|| {
        for verb in ["put", "drop"] {
            cluster.run(&Vec::from_iter(
                [verb, "r-0"].into_iter().chain(padding.iter().map(String::as_str)),
            ));
        }
        (!own.exists()).then_some(()).ok_or("the first file stays".into())
    });
}

#[test]
fn a_fleet_that_is_put_back_from_a_backup_without_a_mark_stops_before_it_seals() {
    restore_without_a_mark(|cluster, _| _ = cluster.run(&["lab", "start", "--all"]));
}

#[test]
fn such_a_fleet_records_while_the_store_is_down_and_stops_once_that_is_back() {
    restore_without_a_mark(|cluster, (archive, lost_height)| {
        let away = archive.with_extension("away");
        std::fs::rename(archive, &away).unwrap();
        cluster.run(&["lab", "start", "--all"]).ok();
        // The second history grows longer than the first.
        eventually(|| {
            cluster.write("put", "r-2", "originate(10.4.0.0/16)");
            let height = cluster.ask(&["status"]).ok().json()["seal_height"].as_u64().unwrap();
            (height > lost_height + 10).then_some(()).ok_or(height.to_string())
        });
        std::fs::rename(away, archive).unwrap();
    });
}

/// `start` is given the archive's folder, and the last height that was lost.
fn restore_without_a_mark(start: impl FnOnce(&Cluster, (&Path, u64))) {
    let cluster = Cluster::empty();
    let [archive, nodes, backup] = ["archive", "nodes", "backup"].map(|it| cluster.dir().join(it));
    cluster
        .run(&["lab", "up", "--nodes", "5", "--archive", &format!("file://{}", archive.display())])
        .ok();
    let before = cluster.write("put", "r-1", "originate(10.1.0.0/16)");
    cluster.run(&["lab", "down"]).ok();
    copy_folder(&nodes, &backup);

    // An ordinary cold start goes on.
    cluster.run(&["lab", "start", "--all"]).ok();
    let lost = cluster.write("put", "r-1", "originate(10.2.0.0/16)");
    let height = cluster.ask(&["status"]).ok().json()["seal_height"].as_u64().unwrap();
    let latest = || anchors(&archive).map(|it| it.header.height).max().unwrap_or(0);
    eventually(|| (latest() > height + 2).then_some(()).ok_or(latest().to_string()));
    cluster.run(&["lab", "down"]).ok();
    std::fs::remove_dir_all(&nodes).unwrap();
    copy_folder(&backup, &nodes);

    start(&cluster, (&archive, latest()));
    await_status(&cluster, "RECOVER");
    cluster.run(&["recover", "--restored", &NODES.join(","), "--backup", &before, "--yes"]).ok();
    eventually(|| cluster.run(&["put", "r-1", "originate(10.3.0.0/16)"]).tried());
    let answer = cluster.ask(&["get", "r-1", "originate(_)", "--at", &lost]).exits(3).answer();
    assert_eq!(answer.tuples, ["originate(10.1.0.0/16)"]);
}

#[test]
fn what_was_given_up_while_the_store_was_down_comes_back_with_it() {
    let (fleet, folder, _) = Fleet::archived();
    let (cluster, away) = (&fleet.cluster, folder.with_extension("away"));
    std::fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    std::fs::rename(&folder, &away).unwrap();
    cluster.run(&["lab", "start", "--all"]);
    // Empty notaries found no cluster while the archive may have one.
    fleet.await_status("RECOVER");
    assert!(cluster.run(&["recover", "--yes"]).exits(1).stderr.contains("--without-archive"));
    cluster.run(&["recover", "--yes", "--without-archive"]).ok();
    eventually(|| cluster.run(&["put", "r-0", "originate(10.3.0.0/16)"]).tried());

    std::fs::rename(&away, &folder).unwrap();
    let standing = ["originate(10.2.0.0/16)", "originate(10.3.0.0/16)"];
    cluster.await_tuples("r-0", "originate(_)", &standing);
    eventually(|| {
        let plan = cluster.run(&["recover", "--restored"]).stdout;
        plan.contains(&format!("BRANCH  {}:", NODES.join(", "))).then_some(()).ok_or(plan)
    });
    cluster.run(&["recover", "--restored", "--yes"]).ok();
    eventually(|| {
        let answer = fleet.ask(5);
        answer.stdout.contains("10.2.0.0/16").then_some(()).ok_or(answer.to_string())
    });
    assert!(cluster.faults().iter().all(|it| it["kind"] != "lied"));
}

#[test]
fn notaries_whose_roster_is_too_old_for_their_archived_seals_do_not_vote() {
    let cluster = Cluster::empty();
    let (archive, roster) = (cluster.dir().join("archive"), cluster.dir().join("roster.json"));
    let url = format!("file://{}", archive.display());
    cluster.run(&["lab", "up", "--nodes", "4", "--archive", &url]).ok();
    let old = std::fs::read(&roster).unwrap();
    cluster.run(&["roster", "archive", &url, "--hot", "7h"]).ok();
    eventually(|| {
        let versions = Vec::from_iter(anchors(&archive).map(|it| it.header.roster_version));
        (versions == [2; 4]).then_some(()).ok_or(format!("{versions:?}"))
    });
    cluster.run(&["lab", "down"]).ok();
    std::fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let current = std::fs::read(&roster).unwrap();
    std::fs::write(&roster, old).unwrap();
    cluster.run(&["lab", "start", "--all"]);
    await_status(&cluster, "RECOVER");
    std::fs::write(&roster, current).unwrap();
    cluster.run(&["recover", "--yes"]).ok();
    eventually(|| cluster.run(&["put", "r-1", "originate(10.3.0.0/16)"]).tried());
}

#[test]
fn a_damaged_archived_seal_that_names_a_later_roster_is_replaced() {
    let cluster = Cluster::empty();
    let archive = cluster.dir().join("archive");
    let url = format!("file://{}", archive.display());
    cluster.run(&["lab", "up", "--nodes", "4", "--archive", &url]).ok();
    let await_sound_anchors = || {
        eventually(|| {
            let versions =
                Vec::from_iter(anchors(&archive).map(|it| it.header.next_roster_version));
            (versions == [1; 4]).then_some(()).ok_or(format!("{versions:?}"))
        })
    };
    await_sound_anchors();
    cluster.run(&["lab", "down"]).ok();
    for path in files_under(&archive).into_iter().filter(|it| it.ends_with("last")) {
        let mut seal: Excerpt = inquest_roster::decode(&std::fs::read(&path).unwrap()).unwrap();
        seal.header.next_roster_version ^= 64;
        std::fs::write(path, inquest_roster::encode(&seal)).unwrap();
    }
    cluster.run(&["lab", "start", "--all"]).ok();
    await_sound_anchors();
    cluster.run(&["put", "r-1", "originate(10.3.0.0/16)"]).ok();
}

fn anchors(archive: &Path) -> impl Iterator<Item = Excerpt> {
    let seals = files_under(archive).into_iter().filter(|it| it.ends_with("last"));
    seals.map(|path| inquest_roster::decode(&std::fs::read(path).unwrap()).unwrap())
}

#[test]
fn a_fleet_of_one_recovers_what_the_archive_has() {
    let cluster = Cluster::empty();
    let (dir, archive) = (Dir::new(cluster.dir()), cluster.dir().join("archive"));
    let topology = Topology { names: vec!["r-0".into()], links: Vec::new() };
    let timing = Timing { block_ms: BLOCK_MS, ..Timing::default() };
    let archived = Archive { url: format!("file://{}", archive.display()), hot_ms: 2_000 };
    let blueprint =
        Blueprint { timing, archive: Some(archived), ..Blueprint::standard(topology, 1) };
    blueprint.write(&dir).unwrap();
    let lab = Lab::open(&dir).unwrap();
    let mut past = Past::begin(&lab, Time::now().minus_ms(FILE_MS + 30_000), 0).unwrap();
    past.write(node_id(0), lab.changes(&["originate(10.2.0.0/16)".to_owned()], true).unwrap());
    past.run(FILE_MS);
    past.write(node_id(0), lab.changes(&padding(), true).unwrap());
    past.run(1_000);
    past.write(node_id(0), lab.changes(&padding(), false).unwrap());
    past.run(5_000);
    past.end().unwrap();

    cluster.run(&["lab", "start", "--all"]).ok();
    let first = cluster.data_path("r-0").join("logs/0/00000000.blocks");
    eventually(|| (!first.exists()).then_some(()).ok_or("the first file stays".into()));
    cluster.run(&["lab", "down"]).ok();
    std::fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.run(&["lab", "start", "--all"]);
    await_status(&cluster, "RECOVER");
    cluster.run(&["recover", "--yes"]).ok();
    cluster.await_tuples("r-0", "originate(_)", &["originate(10.2.0.0/16)"]);
}

/// A fleet whose store is down, and the time of a new input.
fn without_its_store() -> (Fleet, String) {
    let (fleet, folder, _) = Fleet::archived();
    std::fs::rename(&folder, folder.with_extension("away")).unwrap();
    fleet.retime(|timing| timing.lookback_ms = Timing::default().lookback_ms);
    fleet.cluster.run(&["lab", "start", "--all"]).ok();
    let saved = fleet.cluster.write("put", "r-0", "originate(10.7.0.0/16)");
    (fleet, saved)
}

#[test]
fn recent_states_need_no_store() {
    let (fleet, saved) = without_its_store();
    let get = ["get", "r-0", "originate(10.7.0.0/16)", "--at", &saved];
    assert_eq!(fleet.cluster.ask(&get).ok().answer().tuples, ["originate(10.7.0.0/16)"]);
}

#[test]
#[should_panic(expected = "it needs the archive")]
fn known_issue_a_recent_change_is_explained_without_the_store() {
    let (fleet, _) = without_its_store();
    let why = |lookback| {
        fleet.cluster.ask(&[
            "why",
            "r-1",
            "route(10.7.0.0/16)",
            "--from",
            "-15s",
            "--lookback",
            lookback,
        ])
    };
    eventually(|| why("20s").tried());
    assert!(why("7d").answer().complete, "it needs the archive");
}
