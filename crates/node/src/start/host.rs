//! What a node takes from its machine: an address to listen on, a private folder, a share of the
//! memory, and idle time.

use std::fs::Permissions;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, anyhow};
use tokio::net::{TcpListener, TcpSocket};

use crate::Config;

/// Room for every node of a large fleet to connect at once.
const LISTEN_BACKLOG: u32 = 4_096;
/// What installers put in `/etc/hosts` for a machine's own name. Other machines know it by another.
const PLACEHOLDERS: [IpAddr; 3] = [
    IpAddr::V4(Ipv4Addr::LOCALHOST),
    IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1)),
    IpAddr::V6(Ipv6Addr::LOCALHOST),
];

pub(crate) fn listen(configured: Option<SocketAddr>, listed: &str) -> anyhow::Result<TcpListener> {
    let resolved =
        || io::Result::Ok(reachable(listed, &listed.to_socket_addrs()?.collect::<Vec<_>>()));
    let addresses = configured.map_or_else(resolved, |address| Ok(vec![address]));
    let addresses = addresses.with_context(|| {
        format!("cannot resolve the roster's address {listed}; set `listen` in the config")
    })?;
    let mut failure = anyhow!("the roster's address {listed} has no IP address");
    for address in addresses {
        let error = match bind(address) {
            Ok(listener) => return Ok(listener),
            Err(error) => error,
        };
        let fix = match error.kind() {
            io::ErrorKind::AddrInUse => "; another process has that port, perhaps this very node",
            io::ErrorKind::AddrNotAvailable => {
                "; that is not an address of this machine, so set `listen` in the config"
            }
            _ => "",
        };
        failure = anyhow!("cannot listen on {address}: {error}{fix}");
        if error.kind() == io::ErrorKind::AddrInUse {
            break;
        }
    }
    Err(failure)
}

pub(super) fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Logs are for operators, so other users of the machine may not read them. The group may still
/// reach a socket in the data folder.
pub(super) fn make_private(config: &Config) {
    if let Err(error) = shut_out_others(&config.data, config.socket.as_deref()) {
        tracing::warn!("cannot keep other users out of {}: {error}", config.data.display());
    }
}

fn shut_out_others(data: &Path, socket: Option<&Path>) -> io::Result<()> {
    let set_mode = |path: &Path, mode| std::fs::set_permissions(path, Permissions::from_mode(mode));
    let Some(socket) = socket.filter(|socket| socket.starts_with(data)) else {
        return set_mode(data, 0o700);
    };
    set_mode(data, 0o710)?;
    // The group can open any name that it guesses. The store makes its new files private itself.
    for entry in std::fs::read_dir(data)? {
        let path = entry?.path();
        let found = std::fs::metadata(&path)?;
        if !socket.starts_with(&path) && found.permissions().mode() & 0o077 != 0 {
            set_mode(&path, found.permissions().mode() & 0o700)?;
        }
    }
    Ok(())
}

/// The memory of the machine, or less if a container or a service manager has set a limit.
#[cfg(target_os = "linux")]
pub fn memory_bytes() -> Option<usize> {
    let system = rustix::system::sysinfo();
    let machine = (system.totalram as usize).saturating_mul(system.mem_unit as usize);
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    Some(cgroup_limit(&groups, Path::new("/sys/fs/cgroup")).map_or(machine, |it| it.min(machine)))
}

#[cfg(not(target_os = "linux"))]
pub fn memory_bytes() -> Option<usize> {
    None
}

/// Gives this thread a tenth of another's share of a busy core. With much less, it would prove lies
/// late, and a killed node would keep its port and its folder until this thread had a turn.
pub(crate) fn give_way() {
    // Elsewhere this would apply to the whole process.
    #[cfg(target_os = "linux")]
    let _best_effort = rustix::process::nice(10);
}

/// Where to try to listen, so that other machines reach the address that is `listed` for this one.
fn reachable(listed: &str, resolved: &[SocketAddr]) -> Vec<SocketAddr> {
    let is_meant = listed.parse::<SocketAddr>().is_ok()
        || listed.to_lowercase().split([':', '.']).any(|label| label == "localhost");
    let real = resolved.iter().filter(|it| is_meant || !PLACEHOLDERS.contains(&it.ip()));
    match (real.copied().collect::<Vec<_>>(), resolved.first()) {
        (real, Some(first)) if real.is_empty() => {
            vec![
                (Ipv6Addr::UNSPECIFIED, first.port()).into(),
                (Ipv4Addr::UNSPECIFIED, first.port()).into(),
            ]
        }
        (real, _) => real,
    }
}

/// The lowest limit on the `groups` of a process and on those above them, in cgroup v2 or v1.
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
fn cgroup_limit(groups: &str, root: &Path) -> Option<usize> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (tree, files) = match controllers {
            "" => (root.to_owned(), &["memory.max", "memory.high"][..]),
            "memory" => (root.join("memory"), &["memory.limit_in_bytes"][..]),
            _ => return None,
        };
        let folders = Path::new(group.trim_start_matches('/')).ancestors().map(|it| tree.join(it));
        let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_thread_that_gives_way_keeps_a_fair_share() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        let after = std::thread::spawn(move || {
            give_way();
            niceness()
        });
        assert_eq!((after.join().unwrap(), niceness()), ((before + 10).min(19), before));
    }

    #[test]
    fn the_group_reaches_only_the_socket_in_a_data_folder() {
        let data = tempfile::tempdir().unwrap();
        let path = |name| data.path().join(name);
        ["logs", "run"].into_iter().for_each(|name| std::fs::create_dir(path(name)).unwrap());
        std::fs::write(path("journal"), "").unwrap();
        let names = ["", "logs", "journal", "run"];
        for name in names {
            std::fs::set_permissions(path(name), Permissions::from_mode(0o755)).unwrap();
        }
        shut_out_others(data.path(), Some(&path("run/app.sock"))).unwrap();
        let mode = |name| std::fs::metadata(path(name)).unwrap().permissions().mode() & 0o777;
        assert_eq!(names.map(mode), [0o710, 0o700, 0o700, 0o755]);
    }

    #[test]
    fn a_name_that_is_loopback_only_here_is_served_on_every_interface() {
        let cases = [
            ("rack1:7400", "127.0.1.1:7400", "[::]:7400 0.0.0.0:7400"),
            ("rack1:7400", "[::1]:7400 127.0.0.1:7400", "[::]:7400 0.0.0.0:7400"),
            ("rack1:7400", "127.0.1.1:7400 192.0.2.7:7400", "192.0.2.7:7400"),
            ("r-2.test:7400", "127.0.0.2:7400", "127.0.0.2:7400"),
            ("localhost:7400", "127.0.0.1:7400", "127.0.0.1:7400"),
            ("127.0.1.1:7400", "127.0.1.1:7400", "127.0.1.1:7400"),
        ];
        let all = |text: &str| text.split(' ').map(|it| it.parse().unwrap()).collect::<Vec<_>>();
        for (listed, resolved, expected) in cases {
            assert_eq!(reachable(listed, &all(resolved)), all(expected), "{listed} as {resolved}");
        }
    }

    #[test]
    fn the_lowest_limit_of_a_group_and_its_parents_counts() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("system.slice/inquest.service/memory.max", "max\n"),
            ("system.slice/memory.max", "3000\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        assert_eq!(cgroup_limit("0::/system.slice/inquest.service\n", root.path()), Some(3_000));
        // A v1 container sees its group's files at the top.
        assert_eq!(cgroup_limit("5:cpu:/docker/a\n4:memory:/docker/a\n", root.path()), Some(2_000));
        assert_eq!(cgroup_limit("0::/\n", root.path()), None);
    }
}
