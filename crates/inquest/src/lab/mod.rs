//! `inquest lab`: test clusters, and what can be done to them.

mod simulate;
mod up;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use inquest_lab::cluster::{self, Lab};
use inquest_lab::lies::{Kind, Lie};
use inquest_lab::orders::Order;
use inquest_lab::workflow::Workflow;
use inquest_lab::{agent, bench, mrt};
use inquest_net::Dir;
use inquest_query::BadQuery;
use inquest_roster::Format;
use serde_json::{Value, json};

use crate::admin::{Presence, upgrade};
use crate::exit;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster, and return once its links are sealed
    Up(up::Up),
    /// Make a node lie from now on
    Lie {
        node: String,
        /// Such as rewrite-log, false-send or stonewall
        kind: Kind,
        /// Lie only about tuples that match
        #[arg(long, value_name = "TUPLE")]
        about: Option<String>,
        /// Lie only to this node
        #[arg(long, value_name = "NODE")]
        to: Option<String>,
    },
    /// Run a task graph with NODE as its coordinator, and return once it is done
    Submit {
        node: String,
        /// WfCommons JSON
        file: PathBuf,
        /// The job's name, which no other job in the cluster may have
        #[arg(long, value_name = "NAME")]
        job: String,
        /// Leave lost outputs lost
        // Leaves a stuck job to ask `why-not` about. Off because a real coordinator retries. Turn
        // it on to stage that incident.
        #[arg(long)]
        no_retry: bool,
        /// Return as soon as the job has started
        // Frees the shell while the job runs. Off so that the next command sees a finished job.
        // Turn it on to make a fault during the job, or for one that cannot finish.
        #[arg(long)]
        no_wait: bool,
    },
    /// Give the updates of an MRT file as originations
    Replay {
        /// Plain, gzip or bzip2
        file: PathBuf,
        /// Keep the file's timing, this many times faster [default: no waiting]
        // Keeps the order and bursts of the file over time. Off because a long file would take as
        // long to play. Turn it on when the timing is part of the incident.
        #[arg(long, value_name = "FACTOR")]
        speed: Option<f64>,
    },
    /// Change the rate of the standard load; 0 stops it
    Rate { events_per_node_per_s: u32 },
    /// Start nodes again after they were killed
    Start {
        #[arg(value_name = "NODE", required_unless_present = "all")]
        nodes: Vec<String>,
        /// Every node of this machine that is down
        // Saves naming each node. Off so that a node that was stopped on purpose stays down. Turn
        // it on to end an outage.
        #[arg(long, conflicts_with = "nodes")]
        all: bool,
    },
    /// Plant causes, ask about them, check every answer and print the figures
    Bench(Box<bench::Options>),
    /// Run seeded clusters with faults and liars under a virtual clock, and check every promise
    Simulate(simulate::Simulate),
    /// Stop this machine's nodes, and keep their data
    Down,
    /// The process of one lab node
    #[command(hide = true)]
    Node { name: String },
}

/// What a command has to say, to a person and to a script.
type Outcome = (String, Value);

pub fn run(command: Command, dir: &Dir, json: bool) -> Result<()> {
    // A node has threads of its own, and needs no others.
    if let Command::Node { name } = &command {
        crate::admin::log_to_stderr()?;
        return agent::run(dir, name);
    }
    inquest_node::raise_open_file_limit();
    if let Command::Simulate(simulate) = command {
        return simulate.run(json);
    }
    let (text, value) = tokio::runtime::Runtime::new()?.block_on(obey(command, dir, json))?;
    say(&text, &value, json);
    Ok(())
}

fn say(text: &str, value: &Value, json: bool) {
    exit::print(&if json { format!("{value}\n") } else { format!("{text}\n") });
}

async fn obey(command: Command, dir: &Dir, json: bool) -> Result<Outcome> {
    match command {
        Command::Up(up) => up.run(dir).await,
        Command::Lie { node, kind, about, to } => {
            lie(&Lab::open(dir)?, &node, kind, about, to).await
        }
        Command::Submit { node, file, job, no_retry, no_wait } => {
            let lab = Lab::open(dir)?;
            let coordinator = lab.roster().find(&node)?;
            let (workflow, started) = (Workflow::read(&file, lab.roster())?, Instant::now());
            let tasks = workflow.tasks.len();
            lab.submit(coordinator, &job, workflow, !no_retry).await?;
            let mut value = json!({"job": job, "tasks": tasks, "done": !no_wait});
            if no_wait {
                return Ok((format!("job {job} has started on {node}: {tasks} tasks"), value));
            }
            let retries = lab.finish(coordinator, &job).await?.retries;
            let seconds = started.elapsed().as_secs_f64();
            (value["retries"], value["seconds"]) = (json!(retries), json!(seconds));
            Ok((
                format!("job {job} is done: {tasks} tasks, {retries} retries, {seconds:.1} s"),
                value,
            ))
        }
        Command::Replay { file, speed } => {
            ensure!(speed.is_none_or(|speed| speed > 0.0), "--speed must be above 0");
            let lab = Lab::open(dir)?;
            let changes = mrt::read(&file, lab.nodes().len())?;
            let time = lab.replay(&changes, speed).await?.to_string();
            let given = changes.iter().filter(|change| change.present).count();
            let dropped = changes.len() - given;
            let value = json!({"originations": given, "withdrawals": dropped, "time": time});
            Ok((
                format!("{given} originations and {dropped} withdrawals, the last at {time}"),
                value,
            ))
        }
        Command::Rate { events_per_node_per_s: rate } => {
            let lab = Lab::open(dir)?;
            let untold: Vec<_> =
                lab.set_rate(rate).await.into_iter().map(|node| lab.name(node)).collect();
            ensure!(untold.is_empty(), "all but these have the new rate: {}", untold.join(", "));
            Ok((format!("the load is {rate} events a node a second"), json!({"rate": rate})))
        }
        Command::Start { nodes, all } => start(&Lab::open(dir)?, &nodes, all).await,
        Command::Bench(options) => {
            if std::env::var_os("INQUEST_LOG").is_some() {
                crate::admin::log_to_stderr()?;
            }
            let figures = bench::run(dir, *options).await?;
            let broken = figures.broken_promises().join(", ");
            if !broken.is_empty() {
                say(&figures.to_string(), &figures.to_json(), json);
                exit::complain(&format!("error: these must be zero: {broken}"));
                std::process::exit(1);
            }
            Ok((figures.to_string(), figures.to_json()))
        }
        Command::Down => {
            let stopped = cluster::down(dir).await?;
            Ok((format!("stopped {stopped} nodes"), json!({"stopped": stopped})))
        }
        Command::Node { .. } | Command::Simulate(_) => {
            unreachable!("these run outside the runtime")
        }
    }
}

async fn lie(
    lab: &Lab,
    node: &str,
    kind: Kind,
    about: Option<String>,
    to: Option<String>,
) -> Result<Outcome> {
    let roster = lab.roster();
    let parse = |text: String| {
        lab.program.parse_pattern(&text, roster).map_err(|error| BadQuery::Tuple { text, error })
    };
    let about = about.map(parse).transpose()?;
    let to = to.map(|name| roster.find(&name)).transpose()?;
    lab.order(roster.find(node)?, &Order::Lie(Lie { about, to, ..kind.into() })).await?;
    Ok((
        format!("{node} lies from now on: {kind}"),
        json!({"node": node, "kind": kind.to_string()}),
    ))
}

async fn start(lab: &Lab, names: &[String], all: bool) -> Result<Outcome> {
    let mut nodes =
        names.iter().map(|name| lab.roster().find(name)).collect::<Result<Vec<_>, _>>()?;
    if all {
        nodes.extend(lab.share().into_iter().filter(|&node| !lab.is_running(node)));
    }
    if lab.rosters.format() == Format::First {
        upgrade(&lab.dir, Presence::All).await?;
    }
    lab.start(&nodes).await?;
    // Recording needs a seal, which may in turn need nodes that the caller has yet to start.
    let patience = std::time::Duration::from_secs(8);
    let recorded = tokio::time::timeout(patience, lab.recording(&nodes)).await;
    let recording = recorded.ok().transpose()?.is_some();
    let names: Vec<_> = nodes.iter().map(|&node| lab.name(node)).collect();
    let who = if let [name] = &names[..] { name.clone() } else { format!("{} nodes", names.len()) };
    let state = if recording { "recording" } else { "serving, and waiting for a seal to record" };
    let mut text = format!("started {who}: {state}");
    // Each machine of a lab has the root key, and no two may sign one number.
    if lab.rosters.format() < Format::LATEST && lab.share().contains(&cluster::node_id(0)) {
        text += &match upgrade(&lab.dir, Presence::All).await {
            Ok((upgraded, _)) => format!("\n{upgraded}"),
            Err(error) => format!("\n`inquest roster upgrade` failed: {error:#}"),
        };
    }
    Ok((text, json!({"started": names, "recording": recording})))
}
