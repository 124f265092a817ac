//! One detached process a node.
//!
//! A node holds a lock on its pid file for exactly as long as it lives, because the locked file is
//! its standard input. So a stale pid file never gets another process killed.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inquest_net::Dir;
use rustix::process::{Pid, Signal, kill_process};

/// How long a process may take to end after SIGTERM, and after SIGKILL.
const TERM_WAIT: Duration = Duration::from_secs(3);
const KILL_WAIT: Duration = Duration::from_secs(30);

/// Runs `inquest lab node NAME` from this same executable.
pub async fn spawn(dir: &Dir, name: &str) -> Result<()> {
    let mut pid_file = open(&dir.pid_path(name))?;
    // A node that was just killed may not have let go yet, nor a command that looks whether it runs.
    ensure!(within(TERM_WAIT, || pid_file.try_lock().is_ok()).await, "{name} is already running");
    let log = open(&dir.log_path(name))?;
    let child = tokio::process::Command::new(std::env::current_exe()?)
        .args(["lab", "node", name, "--dir"])
        .arg(std::path::absolute(dir.path())?)
        // A benchmark keeps freed memory, and its nodes must not.
        .env_remove("MIMALLOC_PURGE_DELAY")
        .stdin(pid_file.try_clone()?)
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0)
        .spawn()
        .with_context(|| format!("cannot start a process for {name}"))?;
    pid_file.set_len(0)?;
    Ok(pid_file.write_all(format!("{}\n", child.id().unwrap_or_default()).as_bytes())?)
}

pub fn is_running(dir: &Dir, name: &str) -> bool {
    let pid_file = File::open(dir.pid_path(name));
    pid_file.is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Ends the processes of `names`, paused or not, and returns how many there were.
pub async fn stop(dir: &Dir, names: &[&str]) -> Result<usize> {
    let running = names.iter().filter(|name| is_running(dir, name)).count();
    signal(dir, names, Signal::TERM);
    signal(dir, names, Signal::CONT);
    if !ended(dir, names, TERM_WAIT).await {
        kill(dir, names).await?;
    }
    for name in names {
        let _ = fs::remove_file(dir.pid_path(name));
    }
    Ok(running)
}

pub async fn kill(dir: &Dir, names: &[&str]) -> Result<()> {
    signal(dir, names, Signal::KILL);
    let all_ended = ended(dir, names, KILL_WAIT).await;
    ensure!(all_ended, "some nodes survive SIGKILL; do they belong to another user?");
    Ok(())
}

/// The end of what a node has printed.
pub fn last_words(dir: &Dir, name: &str) -> String {
    let log = crate::read_text(&dir.log_path(name)).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

fn signal(dir: &Dir, names: &[&str], signal: Signal) {
    for name in names.iter().filter(|name| is_running(dir, name)) {
        let text = fs::read_to_string(dir.pid_path(name)).unwrap_or_default();
        let number = text.trim().parse().ok().filter(|&number| number > 1);
        if let Some(pid) = number.and_then(Pid::from_raw) {
            // It may have ended by itself since.
            let _ = kill_process(pid, signal);
        }
    }
}

async fn ended(dir: &Dir, names: &[&str], patience: Duration) -> bool {
    within(patience, || !names.iter().any(|name| is_running(dir, name))).await
}

async fn within(patience: Duration, holds: impl Fn() -> bool) -> bool {
    let started = Instant::now();
    while !holds() {
        if started.elapsed() > patience {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    true
}

fn open(path: &Path) -> Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let file = File::options().read(true).append(true).create(true).open(path);
    file.with_context(|| format!("cannot write {}", path.display()))
}
