//! What the fleet records and uses while a benchmark runs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_roster::{NodeId, Time};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::figures::{Figures, quantile};
use crate::cluster::Lab;
use crate::orders::{Order, Report, Usage};

const SAMPLE: Duration = Duration::from_millis(100);
const SEAL_WAIT: Duration = Duration::from_secs(1);

pub struct Meter {
    lab: Lab,
    started: Instant,
    before: Vec<Option<Usage>>,
    horizon_lags_ms: Arc<Mutex<Vec<f64>>>,
    /// Aborts the sampling when it is dropped.
    _sampler: JoinSet<()>,
}

/// Each node's usage, or `None` if it is down.
pub async fn usage(lab: &Lab) -> Vec<Option<Usage>> {
    let reports = lab.each(&lab.nodes(), |node| lab.order(node, &Order::Usage)).await;
    let usage = |report| if let Ok(Report::Usage(usage)) = report { Some(usage) } else { None };
    reports.into_iter().map(usage).collect()
}

impl Meter {
    pub async fn start(lab: &Lab, notaries: Vec<NodeId>) -> Self {
        let horizon_lags_ms = Arc::<Mutex<Vec<f64>>>::default();
        let mut sampler = JoinSet::new();
        sampler.spawn(sample_horizon(lab.clone(), notaries, horizon_lags_ms.clone()));
        let started = Instant::now();
        let before = usage(lab).await;
        Self { lab: lab.clone(), started, before, horizon_lags_ms, _sampler: sampler }
    }

    /// Puts the figures, and returns the CPU time for an event in microseconds.
    ///
    /// Costs are those of the correct nodes that ran throughout, witness and notary work included.
    pub async fn finish(self, figures: &mut Figures) -> f64 {
        let seconds = self.started.elapsed().as_secs_f64();
        let after = usage(&self.lab).await;
        let both = self.before.iter().zip(&after).filter_map(|(a, b)| a.as_ref().zip(b.as_ref()));
        let all: Vec<_> = both.filter(|(before, after)| before.pid == after.pid).collect();
        let correct: Vec<_> =
            all.iter().copied().filter(|(_, node)| node.lies.is_empty()).collect();
        let grown = |nodes: &[(&Usage, &Usage)], of: fn(&Usage) -> u64| {
            nodes.iter().map(|(before, after)| of(after).saturating_sub(of(before))).sum::<u64>()
                as f64
        };
        let fleet_rate = grown(&all, |usage| usage.events) / seconds;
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

        let lags = self.horizon_lags_ms.lock();
        figures.measure("horizon_p99_s", quantile(&lags, 0.99) / 1e3);
        figures.measure("horizon_worst_s", quantile(&lags, 1.0) / 1e3);
        if events > 0.0 { cpu_us / events } else { f64::NAN }
    }
}

async fn sample_horizon(lab: Lab, notaries: Vec<NodeId>, lags_ms: Arc<Mutex<Vec<f64>>>) {
    let (mut height, mut horizon) = (None, Time::default());
    loop {
        let seals = lab.each(&notaries, |node| timeout(SEAL_WAIT, lab.seal(node, height))).await;
        for seal in seals.into_iter().flatten().flatten().flatten() {
            (height, horizon) = (height.max(Some(seal.height)), horizon.max(seal.horizon));
        }
        if height.is_some() {
            lags_ms.lock().push(Time::now().ms_since(horizon) as f64);
        }
        sleep(SAMPLE).await;
    }
}
