//! Whether a client of the gateway's own user is passing on a stranger's requests.
//!
//! Such a proxy can send just what `curl` would, as when both run as root in a container. What gives it
//! away is that its process listens, and has a connection from another machine or user.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use foldhash::{HashMap, HashSet};

use crate::sockets;

type Pid = u32;

/// The processes that listen on TCP ports.
#[derive(Default)]
pub(crate) struct Servers {
    /// The inodes of the listening sockets, when the processes were examined.
    listeners: BTreeSet<u32>,
    /// Whether each process has one of those. To examine all for each connection would be slow.
    examined: BTreeMap<Pid, bool>,
}

impl Servers {
    /// The one that holds the socket with this inode, if any does.
    pub fn holding(&mut self, inode: u32) -> io::Result<Option<Pid>> {
        let listeners = sockets::listening()?.iter().map(|it| it.inode).collect();
        if listeners != self.listeners {
            *self = Self { listeners, examined: BTreeMap::new() };
        }
        // Inquest relays nothing, and a lab has thousands of its processes.
        let program = |process: &str| fs::read_link(format!("/proc/{process}/exe")).ok();
        let own_program = program("self");
        let listens = |pid: Pid| {
            program(&pid.to_string()) != own_program
                && sockets_of(pid).any(|it| self.listeners.contains(&it))
        };
        let pids =
            fs::read_dir("/proc")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
        let known = |pid| (pid, self.examined.get(&pid).copied().unwrap_or_else(|| listens(pid)));
        self.examined = pids.map(known).collect();
        let mut servers = self.examined.iter().filter_map(|(&pid, listens)| listens.then_some(pid));
        Ok(servers.find(|&pid| sockets_of(pid).any(|it| it == inode)))
    }
}

/// Whether the process has taken a connection from anybody but `user` on this machine.
pub(crate) fn serves_a_stranger(server: Pid, user: u32) -> io::Result<bool> {
    let held: HashSet<_> = sockets_of(server).collect();
    let listeners = sockets::listening()?.into_iter().filter(|it| held.contains(&it.inode));
    let ports: HashSet<_> = listeners.map(|it| it.local.port()).collect();
    let all = sockets::connected()?;
    let users: HashMap<_, _> = all.iter().map(|it| ((it.local, it.peer), it.user)).collect();
    let mut taken =
        all.iter().filter(|it| held.contains(&it.inode) && ports.contains(&it.local.port()));
    // A client on loopback that has no socket has hung up, and can read no reply.
    Ok(taken.any(|it| match users.get(&(it.peer, it.local)) {
        Some(&other) => other != user,
        None => !it.peer.ip().is_loopback(),
    }))
}

/// Their inodes. None if the process is gone, or another user's.
fn sockets_of(pid: Pid) -> impl Iterator<Item = u32> {
    fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().filter_map(|entry| {
        let target = fs::read_link(entry.ok()?.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_another_user_is_a_stranger() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (pid, me) = (std::process::id(), rustix::process::geteuid().as_raw());
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _taken = listener.accept().unwrap();
        assert!(!serves_a_stranger(pid, me).unwrap());
        assert!(serves_a_stranger(pid, me + 1).unwrap());
    }
}
