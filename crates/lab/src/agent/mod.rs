//! The process of one lab node: a real node, with the lab's application inside it.

mod application;
mod distant;
mod standing;
mod usage;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use application::Application;
use futures::executor::block_on;
use inquest_check::Cluster;
use inquest_net::{Change, Dir, Request, Response, read_key};
use inquest_node::{App, Config, Hooks, Reply, RequestHandler, Serving, Update};
use inquest_roster::{NodeId, Time, decode, encode};
use inquest_rules::Value;
use ipnet::IpNet;
use parking_lot::Mutex;
use standing::Standing;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::cluster::{Lab, Plan, listen_address};
use crate::lies::Liar;
use crate::load::jobs::JOB_PREFIX;
use crate::load::pace::{Governor, ROUND_MS, superiors};
use crate::orders::{Order, Report, as_route};

/// The most changes handed to the recorder at once, so that a large job does not hold up a tick.
const MAX_BATCH: usize = 512;
const RETRY: Duration = Duration::from_millis(100);
const PACE_WAIT: Duration = Duration::from_secs(2);
/// How long after an order to freeze the node does so, which lets it reply.
pub const FREEZE_DELAY: Duration = Duration::from_millis(500);
const FOLDER_CHECK: Duration = Duration::from_secs(5);

/// Runs the node `name` of the lab cluster in `dir` until it is stopped.
pub fn run(dir: &Dir, name: &str) -> Result<()> {
    let lab = Lab::open(dir)?;
    let me = lab.roster().find(name)?;
    let address = &lab.roster().nodes[me.index()].address;
    let config = Config { listen: listen_address(address), ..Config::in_dir(dir, name) };

    let standing = Standing::load(dir, name)?;
    let (cluster, key) = (Cluster::new(dir.rosters()?)?, read_key(&config.key)?);
    let liar = Liar::new(Arc::new(cluster), me, key, lab.plan.seed);
    standing.lies.iter().for_each(|lie| liar.tell(lie.clone()));
    let agent = Arc::new(Agent {
        application: Mutex::new(Application::new(&lab, me, &standing, Time::now())),
        standing: Mutex::new(standing),
        app: std::sync::OnceLock::new(),
        woken: Notify::new(),
        liar: liar.clone(),
        lab,
        me,
    });
    let archive = distant::opener(agent.lab.plan.archive_delay_ms);
    let hooks = Hooks { serving: agent.clone(), conduct: Arc::new(liar), archive };
    let node = inquest_node::start(config, hooks)?;
    let app = agent.app.get_or_init(|| node.app());
    node.runtime().spawn(agent.clone().work(app.clone()));
    node.runtime().spawn(agent.clone().keep_pace(app.clone()));
    node.runtime().spawn(end_with_folder(dir.clone()));
    node.wait()
}

struct Agent {
    lab: Lab,
    me: NodeId,
    app: std::sync::OnceLock<App>,
    liar: Liar,
    application: Mutex<Application>,
    standing: Mutex<Standing>,
    woken: Notify,
}

impl Serving for Agent {
    fn reply(&self, handler: &RequestHandler, request: &Request, response: Response) -> Reply {
        usage::note_served(request);
        let Request::Custom(bytes) = request else {
            return self.liar.reply(handler, request, response);
        };
        let order = decode(bytes).map_err(|_| "this node runs another version of the lab".into());
        let report = order.and_then(|order| self.obey(order));
        Reply::Now(Response::Custom(encode(&report).into()))
    }
}

impl Agent {
    fn obey(&self, order: Order) -> Result<Report, String> {
        let now = Time::now();
        match &order {
            Order::Rate(rate) => self.application.lock().set_rate(*rate, now),
            Order::Lie(lie) => self.liar.tell(lie.clone()),
            Order::Submit(job) => self.application.lock().scheduler()?.submit(now, job.clone())?,
            Order::Stage { job, run_ms } => {
                self.application.lock().scheduler()?.stage(job.clone(), run_ms.clone());
            }
            Order::Progress { job } => {
                let name = |node| self.lab.name(node);
                let progress = self.application.lock().scheduler()?.progress(job, name);
                return progress.map(Report::Progress).ok_or(format!("there is no job `{job}`"));
            }
            Order::Tally(tally) => return Ok(Report::Pace(self.application.lock().count(*tally))),
            Order::Usage => {
                let app = self.app.get().ok_or("the node is starting")?;
                let data = self.lab.dir.data_path(&self.lab.name(self.me));
                let mut usage = usage::measure(&app.status(), &data, self.me);
                usage.footprint = app.footprint();
                usage.filling = self.application.lock().is_filling();
                let standing = self.standing.lock();
                usage.rate = standing.rate;
                usage.lies = standing.lies.iter().map(|lie| lie.kind).collect();
                return Ok(Report::Usage(usage));
            }
            Order::Confess => return Ok(Report::Told(self.liar.told())),
            Order::Routes(prefixes) => return self.routes(prefixes),
            Order::Forged(positions) => return Ok(Report::Forged(self.liar.forged(positions))),
            Order::Freeze { seconds } => freeze(*seconds).map_err(|error| error.to_string())?,
            Order::Die => std::process::exit(137),
        }
        self.woken.notify_one();
        let kept = self.standing.lock().keep(order);
        kept.map(|()| Report::Done).map_err(|error| format!("{error:#}"))
    }

    /// Reads the engine's own state, so that the answer owes nothing to the log or the asker.
    fn routes(&self, prefixes: &[IpNet]) -> Result<Report, String> {
        let (program, wanted) = (&self.lab.program, HashSet::<_>::from_iter(prefixes));
        let table = program.table_named("route").ok_or("the program has no routes")?;
        let app = self.app.get().filter(|app| app.status().recording).ok_or("not recording")?;
        let Some(Update::State(state)) = block_on(app.subscribe(&[table.id]).next()) else {
            return Err("the node has stopped".into());
        };
        let routes = state.iter().filter_map(|held| as_route(program, &held.tuple));
        let routes = routes.filter(|(prefix, _)| wanted.contains(prefix)).collect();
        Ok(Report::Routes(app.status().clock, routes))
    }

    /// Feeds the application what the node derives, and the node what the application decides.
    async fn work(self: Arc<Self>, app: App) {
        app.recording().await;
        self.clear_old_jobs(&app).await;
        let followed = self.application.lock().followed();
        let mut updates = app.subscribe(&followed);
        let mut update = updates.next().await;
        loop {
            let changes = self.application.lock().step(Time::now(), update.take());
            self.give(&app, &changes).await;
            let deadline = self.application.lock().next_deadline();
            let pause = deadline.map_or(u32::MAX.into(), |due| due.ms_since(Time::now()));
            tokio::select! {
                next = updates.next() => match next {
                    Some(next) => update = Some(next),
                    None => return,
                },
                () = self.woken.notified() => {}
                () = sleep(Duration::from_millis(pause)) => {}
            }
        }
    }

    async fn give(&self, app: &App, changes: &[Change]) {
        for batch in changes.chunks(MAX_BATCH) {
            let applied = loop {
                match app.apply(batch.to_vec(), None).await {
                    Ok(applied) => break applied,
                    Err(_) => sleep(RETRY).await,
                }
            };
            for change in applied.rejected.iter().filter_map(|(index, _)| batch.get(*index)) {
                if let Ok(scheduler) = self.application.lock().scheduler() {
                    scheduler.refused(Time::now(), change);
                }
            }
        }
    }

    /// Retracts the load's jobs that were in flight when this node last stopped.
    async fn clear_old_jobs(&self, app: &App) {
        let program = &self.lab.program;
        for table in ["job", "place", "needs", "task"].map(|name| program.table_named(name)) {
            let Some(table) = table else { return };
            let Some(Update::State(state)) = app.subscribe(&[table.id]).next().await else {
                return;
            };
            let of_the_load = state.into_iter().filter(|held| {
                let job = program.values(&held.tuple).into_iter().next().flatten();
                matches!(job, Some(Value::Text(job)) if job.starts_with(JOB_PREFIX))
            });
            let keys = of_the_load.map(|held| inquest_rules::Tuple::new(held.tuple.key(), &[]));
            let changes: Vec<_> = keys.map(|tuple| Change { tuple, present: false }).collect();
            self.give(app, &changes).await;
        }
    }

    async fn keep_pace(self: Arc<Self>, app: App) {
        app.recording().await;
        let (mut counted, mut governor) = (app.status().events, Governor::default());
        loop {
            sleep(Duration::from_millis(ROUND_MS)).await;
            let events = app.status().events;
            let recorded = events.saturating_sub(std::mem::replace(&mut counted, events));
            let Some((tally, pace)) = self.application.lock().take_tally(recorded) else {
                continue;
            };
            let mut ordered = None;
            for superior in superiors(self.me) {
                let order = Order::Tally(tally);
                let reply = timeout(PACE_WAIT, self.lab.order(superior, &order)).await;
                if let Ok(Ok(Report::Pace(pace))) = reply {
                    ordered = Some(pace);
                    break;
                }
            }
            let nodes = self.lab.plan.topology.names.len();
            let pace = ordered.unwrap_or_else(|| governor.adjust(&tally, pace, nodes));
            self.application.lock().set_pace(pace);
        }
    }
}

/// A stopped process cannot wake itself, so a shell does both.
fn freeze(seconds: u32) -> std::io::Result<()> {
    let (pid, delay) = (std::process::id(), FREEZE_DELAY.as_secs_f32());
    let script = format!("sleep {delay}; kill -STOP {pid}; sleep {seconds}; kill -CONT {pid}");
    let mut command = std::process::Command::new("sh");
    let mut shell = command.args(["-c", &script]).stdin(std::process::Stdio::null()).spawn()?;
    std::thread::spawn(move || shell.wait());
    Ok(())
}

/// Once the folder is deleted `lab down` cannot find this process, so it ends by itself.
async fn end_with_folder(dir: Dir) {
    while Plan::path(&dir).try_exists().unwrap_or(true) {
        sleep(FOLDER_CHECK).await;
    }
    std::process::exit(1);
}
