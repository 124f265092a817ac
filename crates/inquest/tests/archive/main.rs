//! Real nodes that move their history to an archive, and answer from there.

#[path = "../common/mod.rs"]
mod common;
mod losses;
mod s3;

use std::path::{Path, PathBuf};

use common::{Cluster, eventually};
use inquest_lab::cluster::{Blueprint, Lab, node_id};
use inquest_lab::sim::Past;
use inquest_lab::topology::Topology;
use inquest_net::{Dir, read_key};
use inquest_roster::{Time, Timing};

const NODES: [&str; 5] = ["r-0", "r-1", "r-2", "r-3", "r-4"];
/// Files are archived whole, and hold 4,096 blocks. Short blocks fill them soon.
const BLOCK_MS: u64 = 50;
const FILE_MS: u64 = 4_200 * BLOCK_MS;
/// Past the shortest retention, the lookback and the margin of expiry.
const AGEING_MS: u64 = 100_000;

/// A line of nodes that are down, and whose logs have some full `files`. The questions are about the first.
struct Fleet {
    cluster: Cluster,
    questions: Vec<Vec<String>>,
}

impl Fleet {
    fn with_past(files: u64) -> Self {
        Self::with_stretches(files, FILE_MS)
    }

    /// Each stretch ends with a snapshot.
    fn with_stretches(count: u64, each_ms: u64) -> Self {
        let cluster = Cluster::empty();
        let dir = Dir::new(cluster.dir());
        let links = cluster.file("links.txt", "r-0 r-1\nr-1 r-2\nr-2 r-3\nr-3 r-4\n");
        let topology = Topology::read(links.as_ref()).unwrap();
        let timing = Timing { lookback_ms: 20_000, block_ms: BLOCK_MS, ..Timing::default() };
        Blueprint { timing, ..Blueprint::standard(topology, 1) }.write(&dir).unwrap();

        let lab = Lab::open(&dir).unwrap();
        let mut past =
            Past::begin(&lab, Time::now().minus_ms(count * each_ms + AGEING_MS + 30_000), 0)
                .unwrap();
        let write = |past: &mut Past, node, tuples: &[String], present| {
            past.write(node_id(node), lab.changes(tuples, present).unwrap());
        };
        write(&mut past, 2, &["deny(r-3, 10.2.0.0/16)".into()], true);
        past.run(3_000);
        let from = past.now().to_string();
        write(
            &mut past,
            0,
            &["originate(10.1.0.0/16)".into(), "originate(10.2.0.0/16)".into()],
            true,
        );
        past.run(3_000);
        write(&mut past, 0, &["originate(10.1.0.0/16)".into()], false);
        past.run(3_000);
        let to = past.now().to_string();
        let padding = padding();
        for _ in 0..count {
            past.run(each_ms);
            for present in [true, false] {
                (0..NODES.len()).for_each(|node| write(&mut past, node, &padding, present));
                past.run(1_000);
            }
        }
        past.run(AGEING_MS);
        past.end().unwrap();

        let window = ["--from", &from, "--to", &to];
        let questions = [
            [&["why", "r-4", "route(10.1.0.0/16)"][..], &window].concat(),
            [&["why", "r-2", "route(10.2.0.0/16)"][..], &window].concat(),
            [&["why-not", "r-4", "route(10.2.0.0/16)"][..], &window].concat(),
            [&["history", "r-2", "route(_)"][..], &window].concat(),
            vec!["effects", "r-0", "originate(10.2.0.0/16)", "--at", &to],
            vec!["get", "r-1", "route(_)", "--at", &to],
            vec!["find", "route(10.2.2.3)", "--at", &to],
        ];
        let questions = questions.map(|words| words.into_iter().map(String::from).collect()).into();
        Self { cluster, questions }
    }

    fn ask(&self, index: usize) -> common::Ran {
        self.cluster.ask(&Vec::from_iter(self.questions[index].iter().map(String::as_str)))
    }

    /// Once every answer is complete and verified.
    #[track_caller]
    fn digests(&self) -> Vec<String> {
        let digest = |index| Ok(self.ask(index).tried()?.answer().digest);
        eventually(|| (0..self.questions.len()).map(digest).collect())
    }

    /// Every keeper's file of that number.
    fn files(&self, number: u64) -> Vec<PathBuf> {
        let all = NODES.iter().flat_map(|node| files_under(&self.cluster.data_path(node)));
        all.filter(|file| file.ends_with(format!("{number:08}.blocks"))).collect()
    }

    #[track_caller]
    fn await_archived(&self, number: u64) {
        eventually(|| match self.files(number) {
            files if files.is_empty() => Ok(()),
            files => Err(format!("{files:?} are still there")),
        });
    }

    /// Until a write is confirmed, and no log lacks a copy.
    #[track_caller]
    fn await_health(&self) {
        eventually(|| self.cluster.run(&["put", "r-3", "originate(10.9.0.0/16)"]).tried());
        eventually(|| {
            let status = self.cluster.run(&["status"]).tried()?;
            let is_fine = |line: &str| {
                line.ends_with(" none")
                    || !["COPIES", "WAITING", "OVERDUE", "LOST"]
                        .iter()
                        .any(|it| line.starts_with(it))
            };
            let is_well = status.stdout.lines().all(is_fine);
            is_well.then_some(()).ok_or(status.to_string())
        });
    }

    #[track_caller]
    fn await_said(&self, node: &str, words: &str) {
        eventually(|| {
            let log = std::fs::read_to_string(Dir::new(self.cluster.dir()).log_path(node)).unwrap();
            log.contains(words).then_some(()).ok_or(log)
        });
    }

    #[track_caller]
    fn await_status(&self, words: &str) {
        await_status(&self.cluster, words);
    }

    /// Signs a version of the roster with another timing, and pushes nothing.
    fn retime(&self, change: impl FnOnce(&mut Timing)) {
        let dir = Dir::new(self.cluster.dir());
        let (rosters, root) = (dir.rosters().unwrap(), read_key(&dir.root_key_path()).unwrap());
        let mut next = rosters.latest().clone();
        next.version += 1;
        change(&mut next.timing);
        dir.keep_rosters(&rosters.extended(&root, next).unwrap()).unwrap();
    }

    /// No page stays in any cache.
    fn restart(&self) {
        self.cluster.run(&["lab", "down"]).ok();
        self.cluster.run(&["lab", "start", "--all"]).ok();
    }
}

/// To put and drop these makes enough records for a snapshot, before which alone a file is due.
fn padding() -> Vec<String> {
    (0..2_500).map(|task| format!("evict(pad, t{task})")).collect()
}

#[track_caller]
fn await_status(cluster: &Cluster, words: &str) {
    eventually(|| {
        let status = cluster.run(&["status"]);
        status.stdout.contains(words).then_some(()).ok_or(status.to_string())
    });
}

fn copy_folder(from: &Path, to: &Path) {
    for file in files_under(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::copy(file, copy).unwrap();
    }
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn a_running_fleet_moves_its_history_to_a_folder_and_answers_as_before() {
    let fleet = Fleet::with_past(2);
    let (cluster, folder) = (&fleet.cluster, fleet.cluster.dir().join("archive"));
    cluster.run(&["lab", "start", "--all"]).ok();
    let before = fleet.digests();

    // The folder is not there yet.
    cluster
        .run(&["roster", "archive", &format!("file://{}", folder.display()), "--hot", "5s"])
        .ok();
    NODES.iter().for_each(|node| fleet.await_said(node, "the archive fails"));
    fleet.await_status("fails for r-0, r-1, r-2, r-3, r-4");
    fleet.await_health();
    assert_eq!(fleet.files(0).len(), 4 * NODES.len());
    std::fs::create_dir(&folder).unwrap();
    (0..2).for_each(|file| fleet.await_archived(file));
    fleet.restart();
    assert_eq!(fleet.digests(), before);
    cluster.run(&["audit", "r-1", "--from", "-1h"]).ok();

    // A wiped node is whole again without the old files, although one of its witnesses is down.
    for node in ["r-1", "r-2"] {
        cluster.kill(node);
    }
    assert_eq!(fleet.digests(), before);
    std::fs::remove_dir_all(cluster.data_path("r-1")).unwrap();
    cluster.run(&["lab", "start", "r-1"]).ok();
    eventually(|| {
        let files = files_under(&cluster.data_path("r-1"));
        let stubs = files.iter().filter(|it| it.extension().is_some_and(|it| it == "archived"));
        (stubs.count() >= 2 * 4).then_some(()).ok_or(format!("{files:?}"))
    });
    cluster.run(&["lab", "start", "r-2"]).ok();
    fleet.await_health();
    assert_eq!((fleet.files(0), fleet.digests()), (Vec::new(), before.clone()));

    // Damage is a gap, and accuses nobody.
    let pieces =
        files_under(&folder).into_iter().filter(|it| it.to_string_lossy().contains("/r-2/blocks/"));
    let pieces = Vec::from_iter(pieces.map(|path| (std::fs::read(&path).unwrap(), path)));
    for (bytes, path) in &pieces {
        std::fs::write(path, Vec::from_iter(bytes.iter().map(|it| it ^ u8::from(it % 64 == 63))))
            .unwrap();
    }
    fleet.restart();
    fleet.await_health();
    let partial = fleet.ask(0).exits(3).answer();
    assert!(!partial.complete && partial.faults.is_empty() && cluster.faults().is_empty());
    assert!(partial.missing.iter().any(|it| it.reason.contains("archive")), "{partial:?}");
    fleet.await_status("gives no sound copy");
    pieces.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    assert_eq!(fleet.digests(), before);

    // The command takes only whole days. Nodes look for what has expired when they start.
    fleet.retime(|timing| timing.retention_ms = 10_000);
    cluster.run(&["roster", "push"]).ok();
    fleet.restart();
    eventually(|| {
        let left = files_under(cluster.dir()).into_iter().map(|it| it.display().to_string());
        let left = Vec::from_iter(left.filter(|it| it.contains("/00000000")));
        left.is_empty().then_some(()).ok_or(format!("{left:?} have not expired"))
    });
    fleet.await_health();
}
