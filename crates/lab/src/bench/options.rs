//! The flags of `inquest lab bench`. No default depends on the machine.

use std::fmt;
use std::path::PathBuf;

use clap::{ValueEnum, value_parser};

use crate::cluster::Blueprint;
use crate::lies::{Kind, Placement};
use crate::topology::{MAX_NODES, Topology};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    pub workload: Workload,
    /// Start a cluster of this size, even if one is running in --dir [default: 64; 20 for old; 100 for lies]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(5..=MAX_NODES as i64))]
    pub nodes: Option<u16>,
    /// Start a cluster with this topology: GraphML, GML, or lines of `r-0 r-1 COST`
    #[arg(long, value_name = "FILE", conflicts_with = "nodes")]
    pub topology: Option<PathBuf>,
    /// The standard load [default: 20000 for record, 100 for lies and cost, else 2000; a running cluster keeps its own]
    #[arg(long, value_name = "EVENTS_PER_NODE_PER_S")]
    pub rate: Option<u32>,
    /// How many prefixes the load churns [default: half the rate, and at most 10,000]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(..=4_000_000))]
    pub prefixes: Option<u32>,
    /// The share of nodes that lie, in mixed ways [default: 5]
    #[arg(long, value_name = "PERCENT", value_parser = crate::percent)]
    pub liars: Option<f64>,
    /// Where the liars sit: random, hubs, ring, pairs, witnesses or notaries
    #[arg(long, default_value = "random")]
    pub placement: Placement,
    /// lies: what the liars tell, one kind each and in turn [default: drawn from the seed]
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    pub lie: Vec<Kind>,
    /// [default: a new one]
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// incident, everyday, lies, record: how long to measure. The load bursts once in 10 s
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Plant now, and measure from this RFC 3339 time: to line up several benchmarks, or a fault
    #[arg(long, value_name = "TIME")]
    pub start: Option<jiff::Timestamp>,
    /// incident, everyday, lies: questions a second
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u32).range(1..=100_000))]
    pub qps: u32,
    /// incident, everyday: run the command line for each question, with nothing warm. cost: share no cache
    // Adds the cost of starting and connecting: in 0.1.0 a median of 84 to 90 ms, against 25 to 32
    // ms warm (journal/runs/release-1-question-figures.md). Off because a process for each question
    // loads the machine that measures. Turn it on to see what an operator at a terminal waits.
    #[arg(long, conflicts_with = "round_trip_ms")]
    pub cold: bool,
    /// Ask over HTTP, and check each proof here. With no URL, starts `inquest serve`, as incident does anyway
    // Adds the cost of HTTP and of a second check: in 0.1.0 a median of 49 to 69 ms, against 25 to
    // 32 ms (journal/runs/release-1-question-figures.md). Off so that the other workloads time the
    // asker alone. Turn it on to measure a gateway.
    #[arg(long, value_name = "URL", conflicts_with_all = ["cold", "round_trip_ms"])]
    pub gateway: Option<Option<String>>,
    /// incident: ask from this process over warm connections, with no gateway
    // Leaves out the gateway's share of the wait. Off because a team in an incident shares a
    // gateway. Turn it on to tell a slow gateway from a slow fleet. Its gain for this workload was
    // not measured; journal/decisions/gateway.md has it for `everyday`.
    #[arg(long, conflicts_with_all = ["cold", "gateway"])]
    pub direct: bool,
    /// incident: the task graph of its jobs, as WfCommons JSON [default: a shuffle of 25 tasks]
    #[arg(long, value_name = "FILE")]
    pub workflow: Option<PathBuf>,
    /// incident: the length of each question's window
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u32).range(1..=3_600))]
    pub window_s: u32,
    /// incident, cost: ask about the incidents in this file. If it does not exist, they plant some and save them there
    #[arg(long, value_name = "FILE")]
    pub incidents: Option<PathBuf>,
    /// incident, cost: ask only the questions whose kind has this in its name, such as why_not or link_cut
    #[arg(long, value_name = "TEXT")]
    pub kind: Option<String>,
    /// cost: write each answer to this folder, as N.json
    #[arg(long, value_name = "FOLDER")]
    pub save: Option<PathBuf>,
    /// incident: ask about the load's hottest prefixes, in place of planted ones
    // Measures keys with a long history in every window. Off because the usual run plants one
    // cause for each prefix, which can be judged more strictly. Turn it on after a change to the
    // index or to bursts. See journal/decisions/measuring-what-a-question-costs.md.
    #[arg(long)]
    pub hot: bool,
    /// incident: also ask about routes that cross a flapping link or two failures
    // Adds the questions that need trials. Off because some of them have two right answers. Turn
    // it on after a change to trials. See journal/decisions/measuring-what-a-question-costs.md.
    #[arg(long, conflicts_with = "hot")]
    pub overlaps: bool,
    /// incident: also ask this many different wide questions at once
    // Shows whether large answers hold up small ones: beside 50, small ones had a median of 44 ms
    // and a p99 of 1.0 s (journal/decisions/large-beside-small.md). Off because they change the load that is
    // measured. Turn it on after a change to how questions share an asker.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub beside_wide: u32,
    /// incident, cost: freeze a quarter of the machines, all neighbours, for the whole run
    // Measures answers in a large outage: on 300 nodes a median of 204 ms against 69 ms, and 27%
    // without their cause (journal/runs/incident.md). Off because the usual run has every node up.
    // Turn it on after a change to hedging or to gaps.
    #[arg(long)]
    pub silence_quarter: bool,
    /// everyday: let every node chase each withdrawal, which makes answers of thousands of vertices
    // Gives much larger answers: up to 2,000 vertices on 64 nodes, against 445
    // (journal/decisions/benchmark-design.md). Off because their size then grows with the fleet, so runs do
    // not compare. Turn it on to measure a fleet with no filters.
    #[arg(long)]
    pub unbounded: bool,
    /// wide, deep: also estimate the published approach, which replays a log for each vertex
    // Gives a baseline: 611 ms a vertex (journal/runs/release-1-question-figures.md). Off because
    // it lengthens the run and measures nothing that users run. Turn it on to compare with that
    // approach.
    #[arg(long)]
    pub published: bool,
    /// incident, everyday: kill every node of one machine during a burst
    // Measures answers across a failure: on 300 nodes a p99 of 474 ms against 443 ms
    // (journal/runs/incident.md). Off because the usual run has every node up. Turn it on after a
    // change to how witnesses stand in.
    #[arg(long)]
    pub kill_machine: bool,
    /// wide, deep: about how large an answer is
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub vertices: u32,
    /// wide, deep: the most nodes that the job runs on
    #[arg(long, value_name = "N", default_value_t = 300, value_parser = value_parser!(u16).range(2..))]
    pub workers: u16,
    /// deep: how many times the chain goes from node to node
    #[arg(long, default_value_t = 2_000, value_parser = value_parser!(u32).range(1..=20_000))]
    pub hops: u32,
    /// [default: shuffle for wide, straight for deep]
    #[arg(long)]
    pub shape: Option<Shape>,
    /// wide, deep, absent: ask this many at once, while everyday questions go on. Shuffles are all different
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub at_once: u32,
    /// wide, deep, absent, old, recover: how many times to measure
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    pub repeats: u32,
    /// Added to each of the asker's round trips [default: 20 for deep, else 0]
    // Stands in for a wide network. Off except for `deep`, whose wait is its round trips. Turn it
    // on to estimate the wait from another site. journal/decisions/depth.md has the runs that use it.
    #[arg(long, value_name = "MS")]
    pub round_trip_ms: Option<u64>,
    /// old: how long the fleet records on each day of its past
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = value_parser!(u64).range(5..=80_000))]
    pub daily_s: u64,
    /// old: move the past to s3://BUCKET/PREFIX or file://FOLDER. The minute that is asked about has the full load
    // Measures answers from an archive (journal/decisions/an-archive-of-whole-blocks.md). Off because the
    // past then takes minutes to write. Turn it on after a change to which pages a question reads.
    #[arg(long, value_name = "URL")]
    pub archive: Option<String>,
    /// old: added to each request to the archive
    #[arg(long, value_name = "MS", default_value_t = 30, requires = "archive")]
    pub archive_delay_ms: u64,
    /// recover: delete the node's data before it restarts
    // Adds the time to fetch the log from witnesses. Off because most restarts keep their disk.
    // Turn it on to learn what replacing a disk takes. journal/decisions/copies-are-pulled-newest-first.md
    // has the design; it does not measure this switch.
    #[arg(long)]
    pub wipe: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Workload {
    /// Withdrawals, cuts, deaths and stuck jobs, asked about on a schedule
    Incident,
    /// The CPU and bytes of incident questions, asked in this process of a stopped or simulated fleet
    Cost,
    /// Flips, disappearances and why-nots, on a schedule
    Everyday,
    /// One answer that spans the fleet
    Wide,
    /// One answer that is a long chain
    Deep,
    /// A why-not that has to cover the fleet
    Absent,
    /// Everyday questions about 29 days ago, against the same about the last minute
    Old,
    /// Which lies are told, touched by answers, and proven
    Lies,
    /// What recording costs
    Record,
    /// From a restart until the node records again
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    /// wide: why a job of maps and reduces is done
    Shuffle,
    /// wide: the effects of withdrawing a prefix; the topology sets the size
    Storm,
    /// deep: each task on the next node
    Straight,
    /// deep: the chain splits and joins at every other hop
    Braided,
    /// deep: between two nodes
    PingPong,
}

impl Options {
    /// The cluster that a benchmark makes for itself.
    pub(super) fn blueprint(&self, seed: u64) -> anyhow::Result<Blueprint> {
        let topology = match &self.topology {
            Some(path) => Topology::read(path)?,
            None => Topology::scale_free(self.own_nodes(), seed),
        };
        let mut blueprint = Blueprint {
            machines: self.machines(),
            // The liars of `lies` start later, so that their exposure can be timed.
            liar_percent: if self.workload == Workload::Lies { 0.0 } else { self.own_liars() },
            placement: self.placement,
            ..Blueprint::standard(topology, seed)
        };
        blueprint.plan.prefixes = self.prefixes;
        if let Some(url) = self.archive.clone() {
            blueprint.archive = Some(inquest_roster::Archive { url, hot_ms: 6 * 3_600_000 });
            blueprint.plan.archive_delay_ms = self.archive_delay_ms;
            blueprint.plan.prefixes =
                Some(crate::load::prefix_count(&blueprint.plan, self.own_rate()));
        }
        Ok(blueprint)
    }

    fn own_nodes(&self) -> usize {
        let usual = match self.workload {
            Workload::Old => 20,
            Workload::Lies => 100,
            _ => 64,
        };
        self.nodes.unwrap_or(usual).into()
    }

    pub(super) fn questions(&self) -> usize {
        self.seconds as usize * self.qps as usize
    }

    pub(super) fn own_liars(&self) -> f64 {
        self.liars.unwrap_or(5.0)
    }

    pub(super) fn own_rate(&self) -> u32 {
        self.rate.unwrap_or(match self.workload {
            Workload::Record => 20_000,
            Workload::Lies | Workload::Cost => 100,
            _ => 2_000,
        })
    }

    /// A machine to be killed has a sixteenth of the nodes.
    pub(super) fn machines(&self) -> u8 {
        if self.kill_machine || self.silence_quarter { 16 } else { 1 }
    }

    pub(super) fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms.unwrap_or(if self.workload == Workload::Deep { 20 } else { 0 })
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}
