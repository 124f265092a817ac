//! What the fleet records and uses while a benchmark runs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_node::Footprint;
use inquest_roster::{NodeId, Time};
use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::figures::{Figures, quantile};
use crate::cluster::Lab;
use crate::orders::{Order, Report, Usage};

const SAMPLE: Duration = Duration::from_millis(100);
const SEAL_WAIT: Duration = Duration::from_secs(1);
/// The unit of the times in `/proc`, and where they stand after a process's name.
const CLOCK_TICK: Duration = Duration::from_millis(10);
const CHILDREN_CPU: usize = 13;

pub struct Meter {
    lab: Lab,
    from: Time,
    started: Instant,
    own_cpu: Duration,
    before: Vec<Option<Usage>>,
    samples: Arc<Mutex<Samples>>,
    /// Aborts the sampling when it is dropped.
    _sampler: JoinSet<()>,
}

/// The horizon moves on without nodes that are overdue, so it means little without their number.
#[derive(Default)]
struct Samples {
    lags_ms: Vec<f64>,
    overdue: Vec<f64>,
}

/// Each node's usage, or `None` if it is down.
pub async fn usage(lab: &Lab) -> Vec<Option<Usage>> {
    let reports = lab.each(&lab.nodes(), |node| lab.order(node, &Order::Usage)).await;
    let usage = |report| if let Ok(Report::Usage(usage)) = report { Some(usage) } else { None };
    reports.into_iter().map(usage).collect()
}

impl Meter {
    pub async fn start(lab: &Lab, notaries: Vec<NodeId>) -> Self {
        let samples = Arc::<Mutex<Samples>>::default();
        let mut sampler = JoinSet::new();
        sampler.spawn(sample_horizon(lab.clone(), notaries, samples.clone()));
        let (from, started) = (Time::now(), Instant::now());
        let before = usage(lab).await;
        Self {
            lab: lab.clone(),
            from,
            started,
            own_cpu: own_cpu(),
            before,
            samples,
            _sampler: sampler,
        }
    }

    pub async fn events_per_node_s(self) -> f64 {
        let after = usage(&self.lab).await;
        let both = self.before.iter().zip(&after).filter_map(|(a, b)| a.as_ref().zip(b.as_ref()));
        let rates: Vec<_> = both.map(|(a, b)| per_ms(a, b, |usage| usage.events) * 1e3).collect();
        rates.iter().sum::<f64>() / rates.len() as f64
    }

    /// Puts the figures, and returns the CPU time for an event in microseconds.
    ///
    /// Costs are those of the correct nodes that ran throughout, witness and notary work included.
    /// So many `questions` were asked meanwhile.
    pub async fn finish(self, questions: usize, figures: &mut Figures) -> f64 {
        let seconds = self.started.elapsed().as_secs_f64();
        let own_cpu = own_cpu().saturating_sub(self.own_cpu);
        let after = usage(&self.lab).await;
        let both = self.before.iter().zip(&after).filter_map(|(a, b)| a.as_ref().zip(b.as_ref()));
        let all: Vec<_> = both.filter(|(before, after)| before.pid == after.pid).collect();
        let correct: Vec<_> =
            all.iter().copied().filter(|(_, node)| node.lies.is_empty()).collect();
        // A large fleet takes a while to read, so each node is scaled to the same span.
        let grown = |nodes: &[(&Usage, &Usage)], of: fn(&Usage) -> u64| {
            nodes.iter().map(|(a, b)| per_ms(a, b, of)).sum::<f64>() * seconds * 1e3
        };
        let fleet_rate = grown(&all, |usage| usage.events) / seconds;
        figures.put("measured_from", self.from.to_string());
        figures.measure("seconds", seconds);
        figures.put("fleet_events_per_s", fleet_rate as u64);
        figures.put("events_per_node_s", (fleet_rate / all.len() as f64) as u64);

        // A node's costs follow its own events and those that it witnesses, so the fairest
        // divisor for any large set of nodes is the fleet's mean.
        let node_seconds = correct.len() as f64 * seconds;
        let events = fleet_rate / all.len() as f64 * node_seconds;
        let cpu_us = grown(&correct, |usage| usage.cpu_us);
        let own_bytes = grown(&correct, |usage| usage.own_log_bytes);
        figures.measure("node_cpu_percent", cpu_us / node_seconds / 1e4);
        figures.measure(
            "disk_bytes_per_event_one_copy",
            own_bytes / grown(&correct, |usage| usage.events),
        );
        figures.measure(
            "disk_bytes_per_event_all",
            grown(&correct, |usage| usage.disk_bytes) / events,
        );
        figures.measure(
            "node_sent_mb_per_s",
            grown(&correct, |usage| usage.bytes_sent) / node_seconds / 1e6,
        );
        let memory_mb: Vec<_> =
            correct.iter().map(|(_, node)| node.resident_bytes as f64 / 1e6).collect();
        figures
            .measure("node_memory_mean_mb", memory_mb.iter().sum::<f64>() / memory_mb.len() as f64);
        figures.measure("node_memory_most_mb", quantile(&memory_mb, 1.0));
        let mean = |of: fn(&Footprint) -> u64| {
            correct.iter().map(|(_, node)| of(&node.footprint) as f64).sum::<f64>()
                / correct.len() as f64
        };
        figures.measure("node_state_mean_mb", mean(|it| it.state_bytes) / 1e6);
        figures.measure("node_replays_mean_mb", mean(|it| it.replay_bytes) / 1e6);
        figures.measure("node_cache_mean_mb", mean(|it| it.cached_bytes) / 1e6);
        figures.measure("unreplayed_blocks_mean", mean(|it| it.unreplayed_blocks));

        if questions > 0 {
            let served = all.iter().map(|(a, b)| b.serving_cpu_us - a.serving_cpu_us).sum::<u64>();
            figures.measure("nodes_cpu_ms_each", served as f64 / 1e3 / questions as f64);
            figures.measure("client_cpu_ms_each", own_cpu.as_secs_f64() * 1e3 / questions as f64);
        }

        let Samples { lags_ms, overdue } = &*self.samples.lock();
        figures.measure("horizon_p99_s", quantile(lags_ms, 0.99) / 1e3);
        figures.measure("horizon_worst_s", quantile(lags_ms, 1.0) / 1e3);
        figures.put("overdue_nodes_median", quantile(overdue, 0.5) as u64);
        figures.put("overdue_nodes_most", quantile(overdue, 1.0) as u64);
        if events > 0.0 { cpu_us / events } else { f64::NAN }
    }
}

/// That of this process, and of the commands that it has waited for.
fn own_cpu() -> Duration {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    crate::cpu_time(ClockId::ProcessCPUTime) + cpu_in(&stat, CHILDREN_CPU).unwrap_or_default()
}

/// The sum of a user time and the system time after it, in a `stat` file of `/proc`.
fn cpu_in(stat: &str, field: usize) -> Option<Duration> {
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(field).take(2);
    Some(CLOCK_TICK * times.filter_map(|ticks| ticks.parse::<u32>().ok()).sum())
}

fn per_ms(before: &Usage, after: &Usage, of: fn(&Usage) -> u64) -> f64 {
    of(after).saturating_sub(of(before)) as f64 / after.at.ms_since(before.at).max(1) as f64
}

async fn sample_horizon(lab: Lab, notaries: Vec<NodeId>, samples: Arc<Mutex<Samples>>) {
    let (mut height, mut horizon, mut overdue) = (None, Time::default(), 0);
    loop {
        let seals = lab.each(&notaries, |node| timeout(SEAL_WAIT, lab.seal(node, height))).await;
        let seals = seals.into_iter().flatten().flatten().flatten();
        if let Some(seal) = seals.max_by_key(|seal| seal.header.height) {
            (height, horizon) = (Some(seal.header.height), seal.header.horizon);
            let rows = lab.nodes().into_iter().map(|node| seal.table.row(node));
            overdue =
                rows.filter(|row| row.is_none_or(|row| row.head.body.closed < horizon)).count();
        }
        if height.is_some() {
            let mut samples = samples.lock();
            samples.lags_ms.push(Time::now().ms_since(horizon) as f64);
            samples.overdue.push(overdue as f64);
        }
        sleep(SAMPLE).await;
    }
}
