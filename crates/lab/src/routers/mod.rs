//! Debian's FRR, GoBGP and BIRD in network namespaces, each with a tap and a node.
//!
//! ```text
//! isp - r1 (FRR) - r2 (GoBGP) - r4 (FRR) - r5 (GoBGP) - r6 (FRR)
//!           \_____ r3 (BIRD) ___/
//! ```
//!
//! `isp` is a BIRD outside the roster. r3 prepends towards r4, over TCP MD5 and with ADD-PATH. r5 and
//! r6 share an AS. The links from `isp` to r3 have IPv6 sessions too.

mod configs;
mod namespace;
mod speaker;
mod tables;

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use inquest_check::Answer;
use rustix::process::Signal;
use tempfile::TempDir;

use self::configs::{Daemon, LINKS, ROUTERS, Router};
use self::namespace::{Namespace, Process};
pub use self::speaker::Speaker;

pub const OUTSIDE: &str = "isp";
/// Where the nodes run, and questions are asked.
const CONTROL: &str = "control";
const FRR: &str = "/usr/lib/frr";
const PATIENCE: Duration = Duration::from_secs(90);

/// Dropping it ends every process and removes the folder. So does the end of this process, but for the folder.
pub struct Routers {
    processes: BTreeMap<String, Process>,
    namespaces: BTreeMap<&'static str, Namespace>,
    inquest: PathBuf,
    folder: TempDir,
}

impl Routers {
    /// What this machine lacks, and how to get it.
    pub fn lacking() -> Option<String> {
        let path = namespace::search_path();
        let is_there = |program: &&str| {
            std::env::split_paths(&path).any(|folder| folder.join(program).exists())
        };
        let packages: [(_, &[_]); 5] = [
            ("frr", &["/usr/lib/frr/bgpd", "/usr/lib/frr/zebra", "vtysh"]),
            ("gobgpd", &["gobgpd", "gobgp"]),
            ("bird2", &["bird", "birdc"]),
            ("iproute2", &["ip"]),
            ("util-linux", &["unshare", "nsenter"]),
        ];
        let missing = packages.iter().filter(|(_, programs)| !programs.iter().all(is_there));
        let missing: Vec<_> = missing.map(|(package, _)| *package).collect();
        if !missing.is_empty() {
            return Some(format!(
                "the routers are not installed; run `apt-get install {}`",
                missing.join(" ")
            ));
        }
        Namespace::new().err().map(|error| format!("network namespaces need root: {error:#}"))
    }

    /// Returns once r6 has the routes of `isp` and r1, and every tap sees all. The user `frr` must be
    /// able to reach `parent`.
    pub fn up(inquest: &Path, parent: &Path) -> Result<Self> {
        Self::lacking().map_or(Ok(()), |lack| bail!(lack))?;
        let folder =
            tempfile::Builder::new().prefix("inquest-").tempdir_in(std::path::absolute(parent)?);
        let folder =
            folder.with_context(|| format!("cannot write in {}; set --dir", parent.display()))?;
        fs::set_permissions(folder.path(), Permissions::from_mode(0o711))?;
        let names = ROUTERS.iter().map(|router| router.name).chain([CONTROL]);
        let namespaces = names.map(|name| Ok((name, Namespace::new()?))).collect::<Result<_>>()?;
        let mut lab =
            Self { processes: BTreeMap::new(), namespaces, inquest: inquest.into(), folder };
        lab.wire()?;
        let nodes = nodes().zip(7400..).map(|(name, port)| format!("{name} 127.0.0.1:{port}\n"));
        fs::write(lab.path("nodes.txt"), nodes.collect::<String>())?;
        fs::write(lab.path("bgp.rules"), inquest_rules::BGP)?;
        lab.ask(&["roster", "init", "nodes.txt", "--program", "bgp.rules"])?;
        for router in ROUTERS.iter().filter(|router| router.name != OUTSIDE) {
            lab.start_node(router.name)?;
            fs::write(lab.path(&format!("{}-tap.toml", router.name)), router.tap(lab.dir()))?;
            lab.start_tap(router.name)?;
        }
        // A tap that starts after its daemon sees only a part of each session.
        for name in self::nodes() {
            lab.wait_for("the taps", || {
                Ok(fs::read_dir(lab.path(&format!("{name}-spool"))).is_ok_and(|it| it.count() > 1))
            })?;
        }
        ROUTERS.iter().try_for_each(|router| lab.install(router))?;
        lab.wait_for("the sessions", || {
            let sessions = lab.answer(&["find", "session(_, up)"])?;
            let (up, blind) = (sessions.tuples.len(), lab.answer(&["find", "blind"])?);
            ensure!(up == configs::session_ends(), "{:?} {:?}", sessions.nodes, sessions.missing);
            ensure!(blind.tuples.is_empty(), "{:?} {:?}", blind.nodes, blind.tuples);
            Ok(sessions.complete && blind.complete)
        })?;
        lab.configure(
            "r1",
            &[
                "router bgp 65001",
                "address-family ipv4 unicast",
                "network 10.4.0.0/16",
                "network 10.5.0.0/16",
                "network 10.6.0.0/16",
            ],
        )?;
        lab.announce("")?;
        lab.wait_for("the routes", || Ok(lab.table("r6")?.len() == 4))?;
        Ok(lab)
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// How to run `inquest` against this lab from a shell.
    pub fn shell_prefix(&self) -> String {
        format!(
            "nsenter --target {} --net inquest --dir {}",
            self.namespaces[CONTROL].pid(),
            self.dir().display()
        )
    }

    /// Runs `inquest` where the nodes are, and returns what it printed. Partial answers are no error.
    pub fn ask(&self, arguments: &[&str]) -> Result<String> {
        let output = self.inquest(arguments)?;
        ensure!(
            matches!(output.status.code(), Some(0 | 3 | 4)),
            "inquest {}: {}",
            arguments.join(" "),
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }

    pub fn inquest(&self, arguments: &[&str]) -> Result<Output> {
        Ok(self.command(CONTROL, &self.inquest).args(arguments).output()?)
    }

    pub fn answer(&self, arguments: &[&str]) -> Result<Answer> {
        Ok(serde_json::from_str(&self.ask(&[arguments, &["--json"]].concat())?)?)
    }

    /// Runs a program in a router's namespace.
    pub fn run(&self, router: &str, program: &str, arguments: &[&str]) -> Result<String> {
        let output = self.command(router, program).args(arguments).output()?;
        let [out, error] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(
            output.status.success(),
            "{program} {} at {router}: {out}{error}",
            arguments.join(" ")
        );
        Ok(out.into())
    }

    /// Gives an FRR these lines of configuration.
    pub fn configure(&self, router: &str, lines: &[&str]) -> Result<()> {
        self.vtysh(router, &[&["configure"], lines].concat()).map(drop)
    }

    pub fn vtysh(&self, router: &str, lines: &[&str]) -> Result<String> {
        let lines = lines.iter().flat_map(|&line| ["-c", line]);
        self.run(
            router,
            "vtysh",
            &Vec::from_iter(["--vty_socket", router, "-d", "bgpd"].into_iter().chain(lines)),
        )
    }

    pub fn birdc(&self, router: &str, words: &[&str]) -> Result<String> {
        self.run(router, "birdc", &[&["-s", &format!("{router}/control")], words].concat())
    }

    /// Has `isp` announce its own prefixes, and these lines of a BIRD static protocol.
    pub fn announce(&self, routes: &str) -> Result<()> {
        let own = "protocol static own { ipv4; route 203.0.113.0/24 blackhole; }\n\
                   protocol static own6 { ipv6; route 2001:db8:ff::/48 blackhole; }\n";
        fs::write(
            self.path("isp/more.conf"),
            format!("{own}protocol static more {{ ipv4;\n{routes}}}\n"),
        )?;
        self.birdc(OUTSIDE, &["configure"]).map(drop)
    }

    /// The IPv4 address of `router` on its link to `peer`.
    pub fn address(router: &str, peer: &str) -> String {
        configs::address(router, peer)
    }

    pub fn start_node(&mut self, name: &str) -> Result<()> {
        self.start_node_with(name, "")
    }

    /// With further lines in its config.
    pub fn start_node_with(&mut self, name: &str, settings: &str) -> Result<()> {
        let (dir, file) = (inquest_net::Dir::new(self.dir()), format!("{name}-node.toml"));
        let paths = [
            ("roster", dir.roster_path()),
            ("key", dir.key_path(name)),
            ("data", dir.data_path(name)),
        ];
        let paths: String = paths.iter().map(|(key, path)| format!("{key} = {path:?}\n")).collect();
        fs::write(
            self.path(&file),
            format!("name = \"{name}\"\n{paths}socket = \"sockets/{name}\"\n{settings}\n"),
        )?;
        let mut command = self.command(CONTROL, &self.inquest);
        command.args(["node", "--config", &file]);
        self.spawn(format!("{name}-node"), command)
    }

    pub fn start_tap(&mut self, name: &str) -> Result<()> {
        let mut command = self.command(name, &self.inquest);
        command.args(["tap", "bgp", "--config", &format!("{name}-tap.toml")]);
        self.spawn(format!("{name}-tap"), command)
    }

    /// Kills a process, such as `r4-tap` or `r4-node`.
    pub fn kill(&mut self, label: &str) {
        self.processes.remove(label);
    }

    pub fn signal(&self, label: &str, signal: Signal) -> Result<()> {
        self.processes.get(label).context("no such process")?.signal(signal)
    }

    /// The resident and the peak memory of a router's node, tap and daemon.
    pub fn memory(&self, name: &str) -> String {
        let of = |part| {
            let megabytes = |field| {
                self.processes.get(&format!("{name}-{part}"))?.kilobytes(field).map(|it| it / 1_000)
            };
            Some(format!("{part} {} MB (peak {})", megabytes("VmRSS:")?, megabytes("VmHWM:")?))
        };
        Vec::from_iter(["node", "tap", "daemon"].into_iter().filter_map(of)).join(", ")
    }

    /// An error counts as not yet.
    pub fn wait_for(&self, what: &str, holds: impl Fn() -> Result<bool>) -> Result<()> {
        let started = Instant::now();
        loop {
            match holds() {
                Ok(true) => return Ok(()),
                last if started.elapsed() > PATIENCE => {
                    bail!("waited in vain for {what}: {last:?}\n{}", self.last_words())
                }
                _ => sleep(Duration::from_millis(100)),
            }
        }
    }

    fn last_words(&self) -> String {
        let last = |label: &String| {
            let log = fs::read_to_string(self.path(&format!("{label}.log"))).unwrap_or_default();
            log.lines().last().map(|line| format!("{label}: {line}\n"))
        };
        self.processes.keys().filter_map(last).collect()
    }

    fn wire(&self) -> Result<()> {
        for name in self.namespaces.keys() {
            self.run(name, "ip", &["link", "set", "lo", "up"])?;
        }
        for (one, other) in LINKS {
            let (near, far, pid) = (
                format!("to-{other}"),
                format!("to-{one}"),
                self.namespaces[other].pid().to_string(),
            );
            let mut add = self.namespaces[one].network_command("ip");
            let added = add
                .args(["link", "add", &near, "type", "veth", "peer", "name", &far, "netns", &pid])
                .status()?;
            ensure!(added.success(), "cannot make a veth pair");
            for (router, peer, device) in [(one, other, &near), (other, one, &far)] {
                self.run(
                    router,
                    "ip",
                    &["address", "add", &(configs::address(router, peer) + "/30"), "dev", device],
                )?;
                if let Some(address) = configs::address6(router, peer) {
                    self.run(
                        router,
                        "ip",
                        &["address", "add", &(address + "/64"), "dev", device, "nodad"],
                    )?;
                }
                self.run(router, "ip", &["link", "set", device, "up"])?;
            }
        }
        // In place of an IGP, for the next hops that r5 passes on.
        self.run(
            "r6",
            "ip",
            &["route", "add", "192.0.2.0/24", "via", &configs::address("r5", "r6")],
        )
        .map(drop)
    }

    fn install(&mut self, router: &Router) -> Result<()> {
        let home = self.path(router.name);
        fs::create_dir(&home)?;
        fs::write(home.join("config"), router.config())?;
        fs::write(home.join("more.conf"), "")?;
        self.start_daemon(router.name)
    }

    pub fn start_daemon(&mut self, name: &str) -> Result<()> {
        self.start_daemon_with(name, &[])
    }

    pub fn start_daemon_with(&mut self, name: &str, flags: &[&str]) -> Result<()> {
        let home = self.path(name);
        let at = |file: &str| home.join(file).display().to_string();
        let (program, arguments) = match configs::daemon(name)? {
            Daemon::Bird => {
                ("bird".to_owned(), format!("-f\n-c\n{}\n-s\n{}", at("config"), at("control")))
            }
            Daemon::GoBgp => (
                "gobgpd".into(),
                format!(
                    "-f\n{}\n-t\njson\n--pprof-disable\n--api-hosts\n127.0.0.1:50051",
                    at("config")
                ),
            ),
            Daemon::Frr => {
                self.kill(&format!("{name}-zebra"));
                let _absent_at_first = fs::remove_file(home.join("zebra.vty"));
                self.run(name, "chown", &["-R", "frr:frr", name])?;
                let shared = |program| {
                    format!(
                        "-P\n0\n--vty_socket\n{}\n-z\n{}\n-i\n{}",
                        at(""),
                        at("zserv"),
                        at(program)
                    )
                };
                let mut zebra = self.command(name, format!("{FRR}/zebra"));
                zebra.args(["-f", "/dev/null"]).args(shared("zebra.pid").lines());
                self.spawn(format!("{name}-zebra"), zebra)?;
                self.wait_for("zebra, whose user `frr` must be able to reach the folder", || {
                    Ok(home.join("zebra.vty").exists())
                })?;
                (format!("{FRR}/bgpd"), format!("-f\n{}\n{}", at("config"), shared("bgpd.pid")))
            }
        };
        let mut command = self.command(name, program);
        command.args(arguments.lines()).args(flags);
        self.spawn(format!("{name}-daemon"), command)
    }

    fn spawn(&mut self, label: String, mut command: Command) -> Result<()> {
        let log =
            File::options().append(true).create(true).open(self.path(&format!("{label}.log")))?;
        let process = Process::spawn(command.stdout(log.try_clone()?).stderr(log))?;
        self.processes.insert(label, process);
        Ok(())
    }

    fn command(&self, namespace: &str, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = self.namespaces[namespace].command(program);
        command.current_dir(self.dir()).env("INQUEST_DIR", ".").stdin(Stdio::null());
        command
    }

    fn path(&self, file: &str) -> PathBuf {
        self.dir().join(file)
    }
}

fn nodes() -> impl Iterator<Item = &'static str> {
    ROUTERS.iter().map(|router| router.name).filter(|&name| name != OUTSIDE)
}
