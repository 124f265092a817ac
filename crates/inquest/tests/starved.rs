//! A command on a core that others hold.

#![cfg(target_os = "linux")]

mod common;

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use common::{Cluster, command};
use rustix::process::{Pid, setpriority_process};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

const PATIENCE: Duration = Duration::from_secs(240);

/// The file never ends, so the check has work for as long as this thread keeps the core busy.
#[test]
fn a_check_that_gets_no_core_ends_with_the_cause() {
    if !Path::new("/proc/self/schedstat").exists() {
        return;
    }
    let cluster = Cluster::empty();
    let nodes = cluster.file("nodes.txt", "r-0 127.0.0.1:7400\n");
    cluster.run(&["roster", "init", &nodes]).ok();
    let pipe = cluster.path("answer.json");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();

    let mut check = command(cluster.dir());
    let check = check.args(["check", &pipe]).stderr(Stdio::piped()).spawn().unwrap();
    let (mut file, started) = (File::create(&pipe).unwrap(), Instant::now());
    for thread in std::fs::read_dir(format!("/proc/{}/task", check.id())).unwrap() {
        let id = thread.unwrap().file_name().to_string_lossy().parse().unwrap();
        setpriority_process(Pid::from_raw(id), 19).unwrap();
    }
    while started.elapsed() < PATIENCE && file.write_all(b" ").is_ok() {
        let written = Instant::now();
        while written.elapsed() < Duration::from_micros(20) {}
    }
    drop(file);
    let ended = check.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(1) && said.contains("too busy"), "{said}");
}
