//! `inquest lab bench`: plant causes, ask about them on a schedule, and judge every answer.

mod ask;
mod compaction;
mod everyday;
mod figures;
mod gateway;
mod incident;
mod judge;
#[cfg(test)]
mod judge_tests;
mod large;
mod lies;
mod meter;
mod offline;
mod old;
mod options;
mod outage;
mod phases;
mod plant;
mod probes;
mod published;
mod region;
mod shapes;
mod sighting;
mod stage;
mod workloads;
mod wrong;

use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Result, ensure};
pub use figures::Figures;
use incident::Planted;
use inquest_net::Dir;
use inquest_roster::NodeId;
use judge::Truth;
pub use options::{Options, Workload};
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use wrong::WrongAnswers;

use crate::cluster::{self, Lab, Site};
use crate::load::prefix_count;
use crate::orders::Usage;
use crate::sim::Past;

const FILL_WAIT: Duration = Duration::from_secs(600);
/// How long the pace gets to settle once the prefixes are in.
const SETTLE: Duration = Duration::from_secs(10);

/// Runs a benchmark on the cluster that is up in `dir`, or else on one of its own.
pub async fn run(dir: &Dir, options: Options) -> Result<Figures> {
    let seed = options.seed.unwrap_or_else(crate::new_seed);
    if options.workload == Workload::Cost {
        let Some(path) = options.incidents.as_deref().filter(|path| path.exists()) else {
            return incident::cost_of_new_fleet(dir, options, seed).await;
        };
        let is_sized = options.nodes.is_some() || options.topology.is_some();
        ensure!(!is_sized, "{} has its fleet; give a new name for another", path.display());
        let usage = Planted::read(path)?.usage;
        return Bench::new(dir, Lab::open(dir)?, options, seed, &usage)?.run().await;
    }
    let needs_its_own = options.nodes.is_some()
        || options.topology.is_some()
        || matches!(options.workload, Workload::Old | Workload::Lies);
    let is_up = |lab: &Lab| {
        lab.plan.site != Site::All || lab.share().into_iter().any(|node| lab.is_running(node))
    };
    if let Some(lab) = Lab::open(dir).ok().filter(|lab| !needs_its_own && is_up(lab)) {
        let fixed = options.liars.is_some() || options.prefixes.is_some();
        ensure!(
            !fixed,
            "a running cluster has its own liars and prefixes; add --nodes for a new one"
        );
        let usage = meter::usage(&lab).await;
        return Bench::new(dir, lab, options, seed, &usage)?.run().await;
    }

    ensure!(options.incidents.is_none(), "--incidents needs a cluster that is running in --dir");
    let blueprint = options.blueprint(seed)?;
    let nodes = blueprint.plan.topology.names.len();
    let options = Options { rate: Some(options.own_rate()), ..options };
    eprintln!("starting {nodes} nodes, seed {seed}");
    // Under `dir`, because the system's folder for scratch files may be in memory.
    cluster::with_scratch(dir.path(), &blueprint, async |lab| {
        if options.workload == Workload::Old {
            // Its nodes start only once their past is written.
            let usage = planned_usage(&lab);
            return Bench::new(dir, lab, options, seed, &usage)?.run().await;
        }
        lab.bring_up().await?;
        let usage = meter::usage(&lab).await;
        Bench::new(dir, lab, options, seed, &usage)?.run().await
    })
    .await
}

/// What the nodes of a cluster that is not running would say of themselves.
fn planned_usage(lab: &Lab) -> Vec<Option<Usage>> {
    let usage = |node: NodeId| {
        let lies = lab.plan.liars.get(&node.index()).copied().into_iter().collect();
        Some(Usage { lies, rate: lab.plan.rate, ..Usage::default() })
    };
    lab.nodes().into_iter().map(usage).collect()
}

struct Bench {
    lab: Lab,
    options: Options,
    seed: u64,
    rng: ChaCha8Rng,
    truth: Truth,
    /// The rate of the load, and when it has settled with all its prefixes in.
    rate: u32,
    settled: Option<Instant>,
    /// While this is set, causes are planted in it rather than in the running cluster.
    past: Mutex<Option<Past>>,
    /// The share of planted changes that a liar or an outage kept from happening.
    spoiled_percent: f64,
    /// The nodes that can run tasks, once they have been tried.
    workers: Option<Vec<NodeId>>,
    /// The nodes at which incidents are planted, ascending.
    spared: Vec<NodeId>,
    wrong: WrongAnswers,
    figures: Figures,
}

impl Bench {
    fn new(
        dir: &Dir,
        lab: Lab,
        options: Options,
        seed: u64,
        usage: &[Option<Usage>],
    ) -> Result<Self> {
        let standard =
            ["route", "deny", "done"].map(|name| lab.program.table_named(name).is_some());
        ensure!(standard == [true; 3], "benchmarks need a cluster with the standard program");
        let rate = usage.iter().flatten().map(|usage| usage.rate).max().unwrap_or(0);
        let truth = Truth::new(&lab, usage);
        ensure!(truth.correct().len() >= 4, "benchmarks need four correct nodes that are up");
        let (rng, figures) = (crate::seeded(seed, "bench", 0), Figures::default());
        Ok(Self {
            lab,
            options,
            seed,
            rng,
            truth,
            rate,
            settled: None,
            past: Mutex::new(None),
            spoiled_percent: 0.0,
            workers: None,
            spared: Vec::new(),
            wrong: WrongAnswers::under(dir.path(), seed),
            figures,
        })
    }

    async fn run(mut self) -> Result<Figures> {
        let rate = self.options.rate.unwrap_or(self.rate);
        let figures = &mut self.figures;
        figures.put("workload", self.options.workload.to_string());
        figures.put("seed", self.seed);
        figures.put("nodes", self.lab.nodes().len());
        if self.options.workload != Workload::Lies {
            figures.put("liars", self.truth.liar_count());
        }
        figures.put("nodes_down_at_start", self.truth.down().len());
        figures.put("asked_events_per_node_s", rate);
        figures.put("prefixes", if rate > 0 { prefix_count(&self.lab.plan, rate) } else { 0 });
        figures.put("added_round_trip_ms", self.options.round_trip_ms());
        match self.options.workload {
            Workload::Incident => self.incident().await?,
            Workload::Cost => self.cost().await?,
            Workload::Everyday => self.everyday().await?,
            Workload::Wide | Workload::Deep => self.large().await?,
            Workload::Absent => self.absent().await?,
            Workload::Old => self.old().await?,
            Workload::Lies => self.lies().await?,
            Workload::Record => self.record().await?,
            Workload::Recover => self.recover().await?,
        }
        Ok(self.figures)
    }

    /// Sets the asked rate, and waits until all prefixes are in.
    async fn start_load(&mut self) -> Result<()> {
        if self.settled.is_some() {
            return Ok(());
        }
        let mut is_new = false;
        if let Some(rate) = self.options.rate.filter(|&rate| rate != self.rate) {
            is_new = true;
            eprintln!("starting the load at {rate} events a node a second");
            self.lab.set_rate(rate).await;
            self.rate = rate;
        }
        let started = Instant::now();
        while meter::usage(&self.lab).await.iter().flatten().any(|usage| usage.filling) {
            ensure!(started.elapsed() < FILL_WAIT, "the prefixes never fill; lower --prefixes");
            is_new = true;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        self.settled = Some(Instant::now() + if is_new { SETTLE } else { Duration::ZERO });
        Ok(())
    }

    /// Waits until the pace has settled, and for `--start`.
    async fn steady_load(&mut self) -> Result<()> {
        self.start_load().await?;
        if let Some(settled) = self.settled.filter(|_| self.rate > 0) {
            tokio::time::sleep_until(settled.into()).await;
        }
        let wait = self.options.start.map(|start| start.duration_since(jiff::Timestamp::now()));
        tokio::time::sleep(wait.and_then(|wait| wait.try_into().ok()).unwrap_or_default()).await;
        Ok(())
    }

    /// Correct notaries that are up, whose word on the horizon is as good as any.
    fn notaries(&self) -> Vec<NodeId> {
        let mut nodes = self.truth.correct();
        nodes.sort_by_key(|&node| !self.lab.rosters.duties().is_notary(node));
        nodes.truncate(3);
        nodes
    }
}
