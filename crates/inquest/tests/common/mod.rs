//! Drives the real binary against a lab cluster of real processes.

// Each test file uses its own part of this module.
#![allow(dead_code)]

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use inquest_check::answer::{Answer, Kind, Status, Vertex};
use inquest_net::Dir;
use inquest_roster::COPIES;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Long enough for a machine with two busy cores. A test that passes never waits this long.
const PATIENCE: Duration = Duration::from_secs(90);

/// The tests of one file take turns, so that clusters do not starve one another.
static TURNS: [Mutex<()>; 4] = [const { Mutex::new(()) }; 4];
static CLUSTERS: AtomicUsize = AtomicUsize::new(0);
/// The cores that a cluster has to itself, on a machine that runs several at once.
const CORES_EACH: usize = 8;

/// A running cluster. Dropping it stops the nodes and deletes the folder.
pub struct Cluster {
    folder: TempDir,
    turn: Option<MutexGuard<'static, ()>>,
}

/// A finished command.
pub struct Ran {
    pub args: Vec<String>,
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

/// `inquest` with `dir` as its folder. `INQUEST_UNDER_TEST` names another build to test.
pub fn command(dir: &Path) -> Command {
    let other = std::env::var_os("INQUEST_UNDER_TEST");
    let mut command = Command::new(other.unwrap_or(env!("CARGO_BIN_EXE_inquest").into()));
    command.env("INQUEST_DIR", dir).env("TZ", "UTC");
    command
}

/// Runs `inquest ARGS` with `dir` as its folder.
pub fn inquest(dir: &Path, args: &[&str]) -> Ran {
    let output = command(dir).args(args).output().unwrap();
    Ran {
        args: args.iter().map(|&arg| arg.into()).collect(),
        code: output.status.code().unwrap_or(-1),
        stdout: String::from_utf8_lossy(&output.stdout).into(),
        stderr: String::from_utf8_lossy(&output.stderr).into(),
    }
}

/// Tries until `attempt` succeeds, and fails the test with its last error if it never does.
#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(reason) => assert!(started.elapsed() < PATIENCE, "never came true: {reason}"),
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

impl Cluster {
    /// A folder with no cluster in it yet.
    pub fn empty() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let queue = CLUSTERS.fetch_add(1, Relaxed) % (cores / CORES_EACH).clamp(1, TURNS.len());
        let turn = Some(TURNS[queue].lock().unwrap_or_else(PoisonError::into_inner));
        Self { folder: tempfile::tempdir().unwrap(), turn }
    }

    /// `inquest lab up ARGS`.
    pub fn up(args: &[&str]) -> Self {
        let cluster = Self::empty();
        cluster.run(&[&["lab", "up"], args].concat()).ok();
        cluster
    }

    /// A cluster with the topology in lines of `r-0 r-1 COST`.
    pub fn with_links(lines: &str) -> Self {
        let cluster = Self::empty();
        cluster.run(&["lab", "up", "--topology", &cluster.file("links.txt", lines)]).ok();
        cluster
    }

    /// `r-0` to `r-1` to `r-2` and so on, at cost 1.
    pub fn line(nodes: usize) -> Self {
        Self::with_links(&(1..nodes).map(|n| format!("r-{} r-{n}\n", n - 1)).collect::<String>())
    }

    /// Lets the next test start, since this one mostly waits.
    pub fn end_turn(&mut self) {
        self.turn = None;
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    pub fn path(&self, name: &str) -> String {
        self.dir().join(name).display().to_string()
    }

    /// Writes a file in the cluster's folder, and returns its path.
    pub fn file(&self, name: &str, content: impl AsRef<[u8]>) -> String {
        std::fs::write(self.path(name), content).unwrap();
        self.path(name)
    }

    pub fn run(&self, args: &[&str]) -> Ran {
        inquest(self.dir(), args)
    }

    /// Runs a command with `--json`.
    pub fn ask(&self, args: &[&str]) -> Ran {
        self.run(&[args, &["--json"]].concat())
    }

    /// `put`, `drop`: returns the time of the change.
    #[track_caller]
    pub fn write(&self, verb: &str, node: &str, tuple: &str) -> String {
        self.ask(&[verb, node, tuple]).ok().json()["time"].as_str().unwrap().to_owned()
    }

    /// Waits until a sealed `get` gives exactly `tuples`, and returns the time that it was about.
    #[track_caller]
    pub fn await_tuples(&self, node: &str, pattern: &str, tuples: &[&str]) -> String {
        eventually(|| {
            let ran = self.ask(&["get", node, pattern]);
            let answer =
                serde_json::from_str::<Answer>(&ran.stdout).map_err(|_| ran.to_string())?;
            let settled = answer.complete && answer.tuples == tuples;
            if settled { Ok(answer.question.to) } else { Err(format!("{tuples:?} from {ran}")) }
        })
    }

    /// The proven faults, once enough notaries have replied for that list to be whole.
    #[track_caller]
    pub fn faults(&self) -> Vec<Value> {
        eventually(|| {
            let status = self.ask(&["status"]);
            let said = serde_json::from_str::<Value>(&status.stdout).unwrap_or_default();
            let faults = said["faults"].as_array().filter(|_| said["faults_complete"] == true);
            faults.cloned().ok_or(status.to_string())
        })
    }

    pub fn pid(&self, node: &str) -> Pid {
        let text = std::fs::read_to_string(Dir::new(self.dir()).pid_path(node)).unwrap();
        Pid::from_raw(text.trim().parse().unwrap()).unwrap()
    }

    pub fn signal(&self, node: &str, signal: Signal) {
        kill_process(self.pid(node), signal).unwrap();
    }

    /// Returns once the process has let go of its files.
    pub fn kill(&self, node: &str) {
        self.signal(node, Signal::KILL);
        self.await_exit(node);
    }

    pub fn await_exit(&self, node: &str) {
        std::fs::File::open(Dir::new(self.dir()).pid_path(node)).unwrap().lock_shared().unwrap();
    }

    /// The nodes that are first in line to hold the log of `node`.
    pub fn witnesses(&self, node: &str) -> Vec<String> {
        let rosters = Dir::new(self.dir()).rosters().unwrap();
        let line = rosters.duties().witness_line(rosters.latest().find(node).unwrap());
        line.take(COPIES).map(|witness| rosters.latest().name(witness)).collect()
    }

    pub fn data_path(&self, node: &str) -> PathBuf {
        Dir::new(self.dir()).data_path(node)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.run(&["lab", "down"]);
        if !std::thread::panicking() {
            return;
        }
        for log in std::fs::read_dir(self.dir().join("logs")).into_iter().flatten().flatten() {
            let text = std::fs::read_to_string(log.path()).unwrap_or_default();
            text.lines().rev().take(3).for_each(|line| eprintln!("{:?}: {line}", log.file_name()));
        }
    }
}

impl Ran {
    #[track_caller]
    pub fn ok(self) -> Self {
        self.exits(0)
    }

    /// As [`Ran::ok`], but for [`eventually`], which tries again after a failure.
    pub fn tried(self) -> Result<Self, String> {
        if self.code == 0 { Ok(self) } else { Err(self.to_string()) }
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, code, "{self}");
        self
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self}"))
    }

    #[track_caller]
    pub fn answer(&self) -> Answer {
        serde_json::from_value(self.json()).unwrap_or_else(|error| panic!("{error}: {self}"))
    }
}

impl fmt::Display for Ran {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { args, code, stdout, stderr } = self;
        write!(f, "`inquest {}` exited {code}\n{stdout:.6000}\n{stderr:.2000}", args.join(" "))
    }
}

/// The answer's root causes as node, kind and tuple, most direct first.
pub fn root_causes(answer: &Answer) -> Vec<(&str, Kind, &str)> {
    let causes = answer.root_causes.iter().map(|id| vertex(answer, id));
    causes.map(|cause| (cause.node.as_str(), cause.kind, cause.tuple.as_str())).collect()
}

#[track_caller]
pub fn vertex<'a>(answer: &'a Answer, id: &str) -> &'a Vertex {
    answer.vertices.iter().find(|vertex| vertex.id == id).expect("the answer lists what it cites")
}

pub fn all_verified(answer: &Answer) -> bool {
    answer.vertices.iter().all(|vertex| vertex.status == Status::Verified)
}
