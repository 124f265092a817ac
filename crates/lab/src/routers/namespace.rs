//! A network of its own, whose processes cannot outlive this one.

use std::ffi::{OsStr, OsString};
use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group};

/// Its first process is a `cat` of a pipe. When that closes, the kernel ends all the others.
pub struct Namespace(Child);

/// Killed when it is dropped.
pub struct Process(Child);

impl Namespace {
    pub fn new() -> Result<Self> {
        let mut holder = program("unshare");
        holder
            .args(["--net", "--pid", "--fork", "cat"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut holder = Self(holder.stderr(Stdio::null()).spawn()?);
        let (input, output) =
            holder.0.stdin.as_mut().zip(holder.0.stdout.as_mut()).context("no pipe")?;
        input
            .write_all(b"\n")
            .and_then(|()| output.read_exact(&mut [0]))
            .ok()
            .context("`unshare` was refused")?;
        Ok(holder)
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn command(&self, name: impl AsRef<OsStr>) -> Command {
        let mut command = program("nsenter");
        command.arg(format!("--pid=/proc/{}/ns/pid_for_children", self.pid()));
        command.arg(format!("--net=/proc/{}/ns/net", self.pid())).arg(name);
        command
    }

    /// One that still sees this process's numbers for others.
    pub fn network_command(&self, name: &str) -> Command {
        let mut command = program("nsenter");
        command.arg(format!("--net=/proc/{}/ns/net", self.pid())).arg(name);
        command
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _already_gone = self.0.wait();
    }
}

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        Ok(Self(command.spawn()?))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process_group(Pid::from_child(&self.0), signal)?)
    }

    /// A field of the status of the program, which is the child of `nsenter`.
    pub fn kilobytes(&self, field: &str) -> Option<u64> {
        let children =
            std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.0.id())).ok()?;
        let status = std::fs::read_to_string(format!(
            "/proc/{}/status",
            children.split_whitespace().next()?
        ))
        .ok()?;
        status.split_once(field)?.1.split_whitespace().next()?.parse().ok()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _already_gone = self.signal(Signal::KILL);
        let _already_gone = self.0.wait();
    }
}

/// Debian keeps the daemons where an ordinary user's path does not look.
pub fn search_path() -> OsString {
    let mut path = std::env::var_os("PATH").unwrap_or_default();
    path.push(":/usr/sbin:/sbin");
    path
}

/// In a group of its own, so that Ctrl-C reaches only this process.
fn program(name: &str) -> Command {
    let mut command = Command::new(name);
    command.env("PATH", search_path()).process_group(0);
    command
}
