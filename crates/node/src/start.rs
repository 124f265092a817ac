//! Starting and stopping a node's threads.

pub(crate) mod host;
mod jobs;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, anyhow};
use inquest_net::{LONGEST_BACKOFF, Mesh, read_key, read_rosters};
use inquest_proto::{self as proto, Conduct, Honest, Role, Tuning};
use inquest_roster::PublicKey;
use inquest_store::{Folder, Shelf};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;

pub use self::host::memory_bytes;
use crate::app::Writes;
use crate::archive::{self, OpenArchive, open_archive};
use crate::board::Board;
use crate::clock::Clock;
use crate::faults::Faults;
use crate::gauges::Gauges;
use crate::inboxes::Inboxes;
use crate::notes::KeptNotes;
use crate::shifts::ShiftLog;
use crate::stop::Stopper;
use crate::{
    App, Config, Plainly, RequestHandler, Serving, driver, gossip, handler, metrics, roster,
    serving, stream,
};

const AUDITOR_THREAD: &str = "auditor";
/// Room for a million prefixes from and to each of eight peers. Nothing is sealed while a snapshot is
/// packed, and that of a much larger state would leave the node cut off.
const STATE_BYTES: usize = 384 << 20;
/// How long the last replies have to leave when the node stops.
const FAREWELL: Duration = Duration::from_millis(50);
/// Longer than a node waits before it dials again.
const LISTEN_MS: u64 = LONGEST_BACKOFF.as_millis() as u64 + 1_000;

/// Runs a node until it fails or the process is told to stop.
pub fn run(config: Config) -> anyhow::Result<()> {
    start(config, Hooks::default())?.wait()
}

/// Where a program that embeds a node can change what it does. The default changes nothing.
pub struct Hooks {
    pub conduct: Arc<dyn Conduct>,
    pub serving: Arc<dyn Serving>,
    pub archive: OpenArchive,
}

impl Default for Hooks {
    fn default() -> Self {
        Self {
            conduct: Arc::new(Honest),
            serving: Arc::new(Plainly),
            archive: Arc::new(open_archive),
        }
    }
}

/// A running node. Dropping it stops the node.
pub struct Node {
    app: App,
    stopper: Stopper,
    threads: Vec<JoinHandle<()>>,
    network: Network,
}

/// Starts a node on threads of its own. Returns once it listens; recording begins a seal later.
pub fn start(config: Config, hooks: Hooks) -> anyhow::Result<Node> {
    raise_open_file_limit();
    let (key, configured) = (read_key(&config.key)?, read_rosters(&config.roster)?);
    let folder = Folder::open(&config.data)?;
    host::make_private(&config);
    let (cluster, me, progress) = roster::load(&config, configured, &folder, &key)?;
    let (inboxes, writes) = (Arc::new(Inboxes::default()), Arc::new(Writes::new()));
    let (stopper, sealed) =
        (Stopper::new(inboxes.clone(), writes.clone()), progress.sealed_version);

    let network = Network::of("network", Some(stopper.clone()))?;
    let runtime = network.handle().clone();
    let _within = runtime.enter();
    let address = &cluster.roster().nodes[me.index()].address;
    let listener = host::listen(config.listen, address)?;
    let mesh = Mesh::new(key.clone(), cluster.rosters().clone(), sealed, inboxes.clone())?;

    let clock = Clock::new();
    let (seed, conduct, boot) = (rand::random(), hooks.conduct, clock.boot());
    let setup = proto::Config {
        me,
        key: key.clone(),
        cluster: cluster.clone(),
        seed,
        conduct,
        tuning: Tuning { state_limit: config.state_limit.or(Some(STATE_BYTES)), ..tuning() },
        boot,
    };
    let machines = proto::Node::start(setup, &folder, clock.now())?;
    let shelf = machines.shelf.clone();
    let log_end = shelf.log(me)?.head().map(|head| head.body.closed);
    let shifts = ShiftLog::open(folder.clone(), boot.id, log_end);
    if cluster.rosters().has_format(sealed, inquest_roster::Format::Fifth) {
        KeptNotes::discard(&folder);
    }
    let notes = KeptNotes::open(folder.clone(), cluster.roster().nodes.len());
    let board = Arc::new(Board::new(me, cluster, sealed, shifts, notes));
    let faults = Faults::open(folder.subfolder("evidence")?)?;
    let driving =
        driver::Handles { clock, mesh, inboxes, writes, subscribers: Arc::default(), board };
    let gossiping = for_gossip(
        &driving,
        faults,
        (folder, shelf.clone()),
        key.public(),
        progress,
        stopper.clone(),
    );
    // On a full disk it still serves its logs, and the gossip thread tries again.
    let _ = gossiping.rosters.settle();
    let app = for_application(&driving, &gossiping, shelf.clone(), &stopper);
    let handler = RequestHandler {
        inboxes: driving.inboxes.clone(),
        runtime: runtime.clone(),
        board: driving.board.clone(),
        key,
        shelf,
        notes: machines.notes.clone(),
        app: app.clone(),
        gossip: gossiping.clone(),
        waiting: Arc::new(Semaphore::new(handler::MAX_WAITING)),
    };

    let mut node = Node { app, stopper, threads: Vec::new(), network };
    if let Some(path) = &config.socket {
        tokio::spawn(stream::accept(node.app(), stream::bind(path)?));
    }
    if let Some(address) = config.metrics {
        let listener =
            host::bind(address).with_context(|| format!("cannot serve metrics on {address}"))?;
        tokio::spawn(metrics::serve(node.app.gauges.clone(), listener));
        tokio::spawn(metrics::recall_feeds(node.app()));
    }
    node.spawn_machines(&driving, machines)?;
    node.spawn("gossip", move || gossip::gossip(&gossiping))?;
    archive::follow_roster(handler.clone(), hooks.archive, node.stopper.clone());
    node.spawn("serving", || serving::serve(handler, hooks.serving))?;
    tracing::info!("{} listens on {}", config.name, listener.local_addr()?);
    tokio::spawn(driving.mesh.clone().call_stranded(me));
    tokio::spawn(driving.mesh.listen(listener));
    Ok(node)
}

fn for_gossip(
    driver::Handles { mesh, inboxes, board, .. }: &driver::Handles,
    faults: Faults,
    (folder, shelf): (Folder, Shelf),
    key: PublicKey,
    progress: roster::Progress,
    stopper: Stopper,
) -> Arc<gossip::Handles> {
    let rosters = roster::Adopter {
        board: board.clone(),
        key,
        folder,
        mesh: mesh.clone(),
        inboxes: inboxes.clone(),
        progress: progress.into(),
        stopper,
    };
    let (mesh, inboxes, faults) = (mesh.clone(), inboxes.clone(), Arc::new(faults));
    Arc::new(gossip::Handles { me: board.me, mesh, inboxes, faults, rosters, shelf })
}

fn for_application(
    driving: &driver::Handles,
    gossiping: &gossip::Handles,
    shelf: Shelf,
    stopper: &Stopper,
) -> App {
    let driver::Handles { mesh, inboxes, writes, subscribers, board, .. } = driving.clone();
    let (faults, data_path) = (gossiping.faults.clone(), gossiping.rosters.folder.path().into());
    let gauges = Arc::new(Gauges { board, mesh, faults, shelf, data_path });
    App { gauges, inboxes, writes, subscribers, stopped: stopper.stopped() }
}

impl Node {
    pub fn app(&self) -> App {
        self.app.clone()
    }

    /// The node's network thread, for light tasks that never block.
    pub fn runtime(&self) -> &Handle {
        self.network.handle()
    }

    /// Blocks until the node fails, or the process gets SIGTERM or SIGINT.
    pub fn wait(mut self) -> anyhow::Result<()> {
        let mut stopped = self.stopper.stopped();
        let is_told_to_stop = self.runtime().block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            tokio::select! {
                _ = terminate.recv() => return Ok(true),
                _ = interrupt.recv() => return Ok(true),
                () = stopped.wait() => tokio::time::sleep(FAREWELL).await,
            }
            io::Result::Ok(false)
        })?;
        if is_told_to_stop {
            // On a busy machine its replay could take longer than peers wait for a restart.
            self.threads.retain(|thread| thread.thread().name() != Some(AUDITOR_THREAD));
        }
        self.stopper.outcome().unwrap_or(Ok(())).map_err(|reason| anyhow!(reason))
    }

    fn spawn_machines(&mut self, handles: &driver::Handles, all: proto::Node) -> io::Result<()> {
        for (name, role, machine) in [
            ("owner", Role::Owner, all.owner),
            ("witness", Role::Witness, all.witness),
            ("notary", Role::Notary, all.notary),
            (AUDITOR_THREAD, Role::Auditor, all.auditor),
        ] {
            let handles = handles.clone();
            self.spawn(name, move || {
                // An audit can catch up after a burst, while a recorder that waits delays its peers.
                if role == Role::Auditor {
                    host::give_way();
                }
                driver::drive(&handles, role, machine)
            })?;
        }
        Ok(())
    }

    /// A node with a dead thread would look alive and do nothing, so a panic stops all of it.
    fn spawn(
        &mut self,
        name: &'static str,
        work: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let stopper = self.stopper.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
            if catch_unwind(AssertUnwindSafe(work)).is_err() {
                stopper.stop(Err(format!("the {name} thread panicked")));
            }
        })?);
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stopper.stop(Ok(()));
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// A tokio runtime on one thread of its own, which can be dropped from within another.
pub(crate) struct Network(Option<Runtime>);

impl Network {
    /// For the node whose task calls this.
    pub fn new(name: &str) -> io::Result<Self> {
        Self::of(name, Stopper::of_this_thread())
    }

    /// A task that panics stops the node.
    pub fn of(name: &str, node: Option<Stopper>) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).max_blocking_threads(2).thread_name(name).enable_all();
        builder.on_thread_start(move || node.iter().for_each(Stopper::stop_if_this_thread_panics));
        Ok(Self(Some(builder.build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("taken only on drop").handle()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            // Waits for its tasks to let go of their sockets and of the data folder.
            thread::scope(|scope| drop(scope.spawn(|| runtime.shutdown_timeout(FAREWELL * 20))));
        }
    }
}

/// A hub, a notary or a gateway has more connections than the usual soft limit of 1,024.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    let _ = setrlimit(Resource::Nofile, limit);
}

fn tuning() -> Tuning {
    let tuning = Tuning {
        aside: jobs::aside,
        background: jobs::background,
        listen_ms: LISTEN_MS,
        ..Tuning::default()
    };
    // The replay that is at work may hold twice as much again.
    let shares = |bytes| Tuning { state_bytes: bytes / 2, replay_bytes: bytes / 4, ..tuning };
    host::memory_bytes().map_or(tuning, shares)
}
