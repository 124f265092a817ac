//! A folder with a roster, and the node processes that run from it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use inquest_check::{Cluster, Fault};
use inquest_net::{CallError, Change, Client, Dir, Request, Response, Status};
use inquest_roster::{Format, NodeId, Rosters, SecretKey, Time};
use inquest_rules::Program;
use serde_json::{Value, json};

const PATIENCE: Duration = Duration::from_secs(60);
/// Below the ephemeral ports, and those of lab clusters.
const FIRST_PORT: u16 = 9_600;

pub struct Site {
    pub dir: Dir,
    folder: tempfile::TempDir,
    /// Holds the first port of a loopback address, which makes that address this site's alone.
    claim: TcpListener,
    ports_taken: u16,
    metrics: BTreeMap<String, SocketAddr>,
    processes: BTreeMap<String, Child>,
    runtime: tokio::runtime::Runtime,
}

impl Site {
    /// Founds a cluster of `r-0`, `r-1` and so on, and starts none of it.
    pub fn new(nodes: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut site = Self {
            dir: Dir::new(folder.path()),
            folder,
            claim: claim_an_address(),
            ports_taken: 0,
            metrics: BTreeMap::new(),
            processes: BTreeMap::new(),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
        };
        let list: String = (0..nodes).map(|n| format!("r-{n} {}\n", site.free_address())).collect();
        fs::write(site.path("nodes.txt"), list).unwrap();
        site.run(&["roster", "init", "nodes.txt"]);
        site
    }

    pub fn running(nodes: usize) -> Self {
        Self::new(nodes).started(nodes)
    }

    /// A running cluster with the roster that release 0.3.0 would have made.
    pub fn running_in_the_second_format(nodes: usize) -> Self {
        Self::founded_in(Format::Second, nodes).started(nodes)
    }

    pub fn founded_in(format: Format, nodes: usize) -> Self {
        let site = Self::new(nodes);
        let root = inquest_net::read_key(&site.dir.root_key_path()).unwrap();
        let first =
            Rosters::found_in(format, &root, site.dir.rosters().unwrap().latest().clone()).unwrap();
        fs::write(site.dir.roster_path(), first.to_json()).unwrap();
        site
    }

    fn started(mut self, nodes: usize) -> Self {
        (0..nodes).for_each(|number| self.start(&format!("r-{number}")));
        (0..nodes).for_each(|number| self.await_ready(&format!("r-{number}")));
        self
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Counted, and never tried: a process that another test is just starting would inherit the
    /// trial's socket, and hold the port for a moment.
    pub fn free_address(&mut self) -> SocketAddr {
        self.ports_taken += 1;
        SocketAddr::new(self.claim.local_addr().unwrap().ip(), FIRST_PORT + self.ports_taken)
    }

    /// Runs a command that must succeed, and gives its JSON.
    pub fn run(&self, arguments: &[&str]) -> Value {
        let output = self.command(arguments).arg("--json").output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// What an operator runs after a rollback of the notaries, or with no names once a late disk is back.
    pub fn recover(&self, restored: &[String]) -> Value {
        let names = restored.iter().map(String::as_str);
        self.run(&Vec::from_iter(["recover", "--yes", "--restored"].into_iter().chain(names)))
    }

    /// What a command prints, however it ends.
    pub fn printed(&self, arguments: &[&str]) -> String {
        String::from_utf8(self.command(arguments).output().unwrap().stdout).unwrap()
    }

    /// Runs a command that must fail, and say `expected`.
    pub fn refuse(&self, arguments: &[&str], expected: &str) {
        let output = self.command(arguments).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && complaint.contains(expected),
            "{arguments:?}: {complaint}"
        );
    }

    /// Writes `NAME.toml`. As on a real machine, the node gets a copy of the roster as it is at the
    /// first call, and no later one.
    pub fn configure(&mut self, name: &str) -> String {
        if !self.metrics.contains_key(name) {
            let metrics = self.free_address();
            self.metrics.insert(name.into(), metrics);
            fs::copy(self.dir.roster_path(), self.path(&format!("{name}.json"))).unwrap();
        }
        let config = format!(
            "name = '{name}'\nroster = '{name}.json'\nkey = 'keys/{name}.key'\n\
             data = 'nodes/{name}'\nsocket = 'sockets/{name}'\nmetrics = '{}'\n",
            self.metrics[name]
        );
        fs::write(self.path(&format!("{name}.toml")), &config).unwrap();
        config
    }

    pub fn start(&mut self, name: &str) {
        self.configure(name);
        self.spawn(name);
    }

    /// Starts `name` a second time, as the process `twin`, with an empty folder and another port.
    pub fn start_twin(&mut self, name: &str, twin: &str) {
        let config = format!(
            "name = '{name}'\nroster = '{name}.json'\nkey = 'keys/{name}.key'\n\
             data = 'nodes/{twin}'\nsocket = 'sockets/{twin}'\nlisten = '{}'\n",
            self.free_address()
        );
        fs::write(self.path(&format!("{twin}.toml")), config).unwrap();
        self.spawn(twin);
        eventually("its socket", || UnixStream::connect(self.dir.socket_path(twin)).is_ok());
    }

    /// Sets a node's wall clock this far ahead. The first call must come before the node starts.
    pub fn set_clock(&self, name: &str, ahead_s: f64) {
        fs::write(self.path("clock.new"), format!("{ahead_s:+}\n")).unwrap();
        fs::rename(self.path("clock.new"), self.path(&format!("{name}.clock"))).unwrap();
    }

    fn spawn(&mut self, name: &str) {
        let log = File::options().append(true).create(true).open(self.path(&format!("{name}.log")));
        let mut command = self.command(&["node", "--config", &format!("{name}.toml")]);
        let clock = self.path(&format!("{name}.clock"));
        if clock.exists() {
            with_fake_clock(&mut command).env("FAKETIME_TIMESTAMP_FILE", clock);
            command.env("FAKETIME_CACHE_DURATION", "1");
        }
        let process = command.stderr(log.unwrap()).spawn().unwrap();
        assert!(self.processes.insert(name.into(), process).is_none());
    }

    pub fn kill(&mut self, name: &str) {
        let mut process = self.processes.remove(name).unwrap();
        process.kill().unwrap();
        process.wait().unwrap();
    }

    /// Sends a signal, such as `TERM` or `STOP`.
    pub fn signal(&self, name: &str, signal: &str) {
        let id = self.processes[name].id().to_string();
        assert!(Command::new("kill").args(["-s", signal, &id]).status().unwrap().success());
    }

    /// Waits for the node to stop of its own accord, and gives its log.
    pub fn await_exit(&mut self, name: &str) -> String {
        let process = self.processes.get_mut(name).unwrap();
        eventually("the node to stop", || process.try_wait().unwrap().is_some());
        self.processes.remove(name);
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }

    pub fn copy(&self, from: &str, to: &str) {
        let paths = [from, to].map(|it| self.path(it));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }

    pub fn await_ready(&self, name: &str) {
        eventually(name, || self.page(name, "/ready").starts_with("HTTP/1.1 200"));
    }

    /// The whole HTTP response, or nothing if the node is down.
    pub fn page(&self, name: &str, path: &str) -> String {
        let mut response = String::new();
        let _ = TcpStream::connect(self.metrics[name]).and_then(|mut stream| {
            write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")?;
            stream.read_to_string(&mut response)
        });
        response
    }

    pub fn metric(&self, name: &str, metric: &str) -> Option<f64> {
        let page = self.page(name, "/metrics");
        page.lines().find_map(|line| line.strip_prefix(metric)?.strip_prefix(' ')?.parse().ok())
    }

    pub fn node(&self, name: &str) -> NodeId {
        self.dir.rosters().unwrap().latest().find(name).unwrap()
    }

    pub fn call(&self, name: &str, request: &Request) -> Result<Response, CallError> {
        self.call_as(self.dir.operator_key().unwrap(), name, request)
    }

    pub fn call_as(
        &self,
        key: SecretKey,
        name: &str,
        request: &Request,
    ) -> Result<Response, CallError> {
        let client = Client::new(self.dir.rosters().unwrap(), key);
        self.runtime.block_on(client.call(self.node(name), request))
    }

    pub fn status(&self, name: &str) -> Option<Status> {
        match self.call(name, &Request::Status) {
            Ok(Response::Status(status)) => Some(*status),
            _ => None,
        }
    }

    pub fn write_request(&self, tuple: &str) -> Request {
        let rosters = self.dir.rosters().unwrap();
        let program = Program::parse(&rosters.latest().program).unwrap();
        let tuple = program.parse_tuple(tuple, rosters.latest()).unwrap();
        Request::Write { changes: vec![Change { tuple, present: true }], why: String::new() }
    }

    pub fn put(&self, name: &str, tuple: &str) {
        self.call(name, &self.write_request(tuple)).unwrap();
    }

    pub fn link(&self, one: &str, other: &str) {
        self.put(one, &format!("link({other}, 1)"));
        self.put(other, &format!("link({one}, 1)"));
    }

    /// Connects to the node's application stream.
    pub fn attach(&self, name: &str) -> Stream {
        self.attach_as(name, name)
    }

    pub fn attach_as(&self, process: &str, name: &str) -> Stream {
        let socket = UnixStream::connect(self.dir.socket_path(process)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut stream = Stream(BufReader::new(socket));
        assert_eq!(stream.receive(), json!({"type": "hello", "protocol": 1, "node": name}));
        stream
    }

    /// Waits until the node does or does not hold a tuple that starts with `text`.
    pub fn await_holding(&self, name: &str, text: &str, held: bool) {
        eventually(&format!("{text} at {name} to be {held}"), || {
            let mut stream = self.attach(name);
            stream.send(&json!({"watch": [text.split('(').next()]}).to_string());
            stream.receive().to_string().contains(text) == held
        });
    }

    pub fn assert_nobody_is_accused(&self) {
        assert_eq!(self.faults(), []);
    }

    /// What any node holds against anyone, once witnesses have had a few seals to replay everything.
    pub fn faults(&self) -> Vec<Fault> {
        for name in self.processes.keys() {
            self.put(name, "originate(192.0.2.0/24)");
        }
        self.sealed_now();
        let cluster = Cluster::new(self.dir.rosters().unwrap()).unwrap();
        let held_by = |name: &String| match self.call(name, &Request::Faults { skip: 0 }) {
            Ok(Response::Faults { evidence, total }) if evidence.len() as u64 == total => evidence,
            other => panic!("{name} answered {other:?}"),
        };
        self.processes.keys().flat_map(held_by).map(|it| it.verify(&cluster).unwrap()).collect()
    }

    /// The present time, once every running node knows it to be behind the horizon.
    pub fn sealed_now(&self) -> Time {
        let now = Time::now();
        for name in self.processes.keys() {
            eventually("the horizon", || self.status(name).is_some_and(|at| at.horizon > now));
        }
        now
    }

    /// `INQUEST_UNDER_TEST` names another build to test, such as an earlier release.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let other = std::env::var_os("INQUEST_UNDER_TEST");
        let mut command = Command::new(other.unwrap_or(env!("CARGO_BIN_EXE_inquest").into()));
        command
            .current_dir(self.folder.path())
            .env("INQUEST_DIR", self.folder.path())
            .args(arguments);
        command
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for name in self.processes.keys().cloned().collect::<Vec<_>>() {
            self.kill(&name);
            if std::thread::panicking() {
                let log = fs::read_to_string(self.path(&format!("{name}.log")));
                eprintln!("--- {name}\n{}", log.unwrap_or_default());
            }
        }
    }
}

fn claim_an_address() -> TcpListener {
    let claim = |_| {
        let [a, b, ..] = *SecretKey::generate().seed();
        TcpListener::bind((Ipv4Addr::new(127, 255, a, b.min(254)), FIRST_PORT)).ok()
    };
    (0..100).find_map(claim).expect("a free loopback address")
}

pub struct Stream(pub BufReader<UnixStream>);

impl Stream {
    pub fn send(&mut self, line: &str) {
        writeln!(self.0.get_mut(), "{line}").unwrap();
    }

    /// `null` at the end of the stream.
    pub fn receive(&mut self) -> Value {
        self.try_receive().unwrap()
    }

    pub fn try_receive(&mut self) -> std::io::Result<Value> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        Ok(if line.is_empty() { Value::Null } else { serde_json::from_str(&line).unwrap() })
    }
}

pub fn with_fake_clock(command: &mut Command) -> &mut Command {
    // The loader expands `$LIB`.
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// It runs until it is dropped.
pub struct Gateway {
    pub url: String,
    process: Child,
}

impl Site {
    pub fn serve(&self) -> Gateway {
        let mut serve = self.command(&["serve", "--listen", "127.0.0.1:0", "--json"]);
        let mut process = serve.stdout(Stdio::piped()).spawn().unwrap();
        let line =
            BufReader::new(process.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let url = serde_json::from_str::<Value>(&line).unwrap()["url"].as_str().unwrap().to_owned();
        Gateway { url, process }
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _gone = self.process.kill().and_then(|()| self.process.wait());
    }
}
