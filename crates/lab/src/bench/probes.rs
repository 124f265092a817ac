//! The workloads that time recording. Both give confirmed inputs, and later ask for each of them.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Result, ensure};
use inquest_check::answer::{Answer, Kind, Vertex};
use inquest_check::{Question, Subject};
use inquest_roster::{NodeId, Time};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, sleep_until};

use super::Bench;
use super::ask::{Score, Way};
use super::figures::quantile;
use super::judge::{Case, Mark, Verdict};
use super::meter::Meter;
use super::plant::Plot;
use crate::load::BURST_PERIOD_S;

const PROBES_PER_S: u32 = 5;
const RATE_TOLERANCE: f64 = 0.04;
const MAX_SETTLING_CYCLES: u32 = 6;
/// A node whose clock is behind dates the first probe before this machine wrote it.
const SKEW_MS: u64 = 1_000;
/// How long the last probe gets to reach every node.
const SPREAD: Duration = Duration::from_secs(3);

/// A prefix, originated at one node by a confirmed write.
struct Probe {
    plot: Plot,
    origin: NodeId,
    cause: Mark,
}

impl Bench {
    pub(super) async fn record(&mut self) -> Result<()> {
        let mut probes = self.probes((self.options.seconds * PROBES_PER_S) as usize, None).await?;
        self.steady_load().await?;
        self.await_rate().await;
        eprintln!("recording for {} s", self.options.seconds);
        let meter = Meter::start(&self.lab, self.notaries()).await;
        let (from, started, this) = (Time::now(), Instant::now(), &*self);
        let writes = (0..).zip(&mut probes).map(async |(index, probe)| {
            let due = started + Duration::from_secs(1) * index / PROBES_PER_S;
            sleep_until(due).await;
            let written = this.write([&mut probe.plot]).await;
            written.map_or(f64::INFINITY, |_| due.elapsed().as_secs_f64() * 1e3)
        });
        let ended = async {
            sleep_until(started + Duration::from_secs(this.options.seconds.into())).await;
            let mut figures = this.figures.clone();
            (meter.finish(0, &mut figures).await, figures)
        };
        let (waits_ms, (cpu_us, figures)) = tokio::join!(futures::future::join_all(writes), ended);
        self.figures = figures;

        let confirmed = probes.into_iter().zip(&waits_ms).filter(|(_, ms)| ms.is_finite());
        let confirmed: Vec<_> = confirmed.map(|(probe, _)| probe).collect();
        let delays_ms = self.ask_after(&confirmed, from).await?;
        self.figures.waits("message_delay_", &delays_ms);
        self.figures.waits("confirmed_write_", &waits_ms);
        self.measure_compaction()?;
        self.figures.measure("cpu_us_per_event", cpu_us);
        Ok(())
    }

    /// Waits for a cycle of the load in which the fleet records what was asked. A machine that is too
    /// small never does, and then the figures say so.
    async fn await_rate(&self) {
        let cycle = Duration::from_secs(BURST_PERIOD_S);
        if self.rate == 0 || u64::from(self.options.seconds) < BURST_PERIOD_S {
            return;
        }
        for _ in 0..MAX_SETTLING_CYCLES {
            let meter = Meter::start(&self.lab, Vec::new()).await;
            sleep(cycle).await;
            let rate = meter.events_per_node_s().await;
            if (rate / f64::from(self.rate) - 1.0).abs() < RATE_TOLERANCE {
                return;
            }
            eprintln!("waiting for the load to settle: {rate:.0} events a node a second");
        }
    }

    pub(super) async fn recover(&mut self) -> Result<()> {
        let mut victims = self.truth.correct();
        let share = self.lab.share();
        victims.retain(|node| share.contains(node));
        ensure!(!victims.is_empty(), "only nodes of this machine can restart; run this on a host");
        self.steady_load().await?;
        let meter = Meter::start(&self.lab, self.notaries()).await;
        let (from, mut probes) = (Time::now(), Vec::new());
        let mut restarts = Vec::new();
        for _ in 0..self.options.repeats {
            let victim = *victims.choose(&mut self.rng).expect("there are victims");
            let name = self.lab.name(victim);
            eprintln!("killing {name} just after a confirmed write");
            let mut probe = self.probes(1, Some(victim)).await?.remove(0);
            self.write([&mut probe.plot]).await?;
            probes.push(probe);
            let wipe = |data: &Path| {
                if self.options.wipe { std::fs::remove_dir_all(data) } else { Ok(()) }
            };
            restarts.push(self.restart(victim, wipe).await?);
            sleep(SPREAD).await;
        }
        let cpu_us = meter.finish(0, &mut self.figures).await;
        self.figures.measure("cpu_us_per_event", cpu_us);
        self.ask_after(&probes, from).await?;
        self.put_restarts(&restarts);
        Ok(())
    }

    /// Kills a node, lets `meanwhile` at its data, and starts it. Gives the seconds until it served
    /// and until it recorded.
    pub(super) async fn restart(
        &self,
        node: NodeId,
        meanwhile: impl FnOnce(&Path) -> std::io::Result<()>,
    ) -> Result<(f64, f64)> {
        self.lab.kill(&[node]).await?;
        meanwhile(&self.lab.dir.data_path(&self.lab.name(node)))?;
        let started = Instant::now();
        self.lab.start(&[node]).await?;
        let serving_s = started.elapsed().as_secs_f64();
        self.lab.recording(&[node]).await?;
        Ok((serving_s, started.elapsed().as_secs_f64()))
    }

    pub(super) fn put_restarts(&mut self, restarts: &[(f64, f64)]) {
        let (serving_s, recording_s): (Vec<_>, Vec<_>) = restarts.iter().copied().unzip();
        self.figures.measure("serving_after_worst_s", quantile(&serving_s, 1.0));
        self.figures.measure("recording_after_median_s", quantile(&recording_s, 0.5));
        self.figures.measure("recording_after_worst_s", quantile(&recording_s, 1.0));
    }

    /// Probes that are yet to be written.
    async fn probes(&mut self, count: usize, at: Option<NodeId>) -> Result<Vec<Probe>> {
        let plots = self.plots(count).await?.into_iter();
        let probe = |mut plot: Plot| {
            let origin = at.unwrap_or_else(|| self.any_correct());
            Probe { cause: plot.originate(self, origin, true), plot, origin }
        };
        Ok(plots.map(probe).collect())
    }

    /// Asks each probe's origin for it, and a distant node for the way that it came. Returns the
    /// delays of the messages on the way.
    async fn ask_after(&mut self, probes: &[Probe], from: Time) -> Result<Vec<f64>> {
        sleep(SPREAD).await;
        let (scope, correct) =
            (self.scope(from.minus_ms(SKEW_MS), Time::now()), self.truth.correct());
        self.lab.sealed(self.notaries()[0], scope.to).await?;
        let mut cases = Vec::new();
        for Probe { plot, origin, cause } in probes {
            let (routes, pattern) =
                (plot.routes(), self.pattern(&format!("route({})", plot.prefix))?);
            let path =
                |node: NodeId| routes[node.index()].as_ref().map_or(&[][..], |route| &route.path);
            let distant = correct.iter().copied().max_by_key(|&node| path(node).len());
            for node in [*origin, distant.unwrap_or(*origin)] {
                let subject = Subject::Why { node, pattern: pattern.clone(), change: None };
                let mut expected =
                    plot.expect(Vec::new(), path(node), routes[node.index()].as_ref());
                expected.vertices.push(cause.clone());
                cases.push(Case { question: Question { subject, scope }, expected });
            }
        }
        let gap = Duration::from_secs(1) / self.options.qps;
        let answers = Way::fresh(&self.lab).await?.on_schedule(&cases, gap).await;

        let (mut score, mut delays_ms, mut lost) = (Score::default(), Vec::new(), 0);
        for (index, (case, asked)) in cases.iter().zip(&answers).enumerate() {
            let verdict = score.add(self, case, asked);
            let Ok(answer) = &asked.answer else { continue };
            let at_origin = index % 2 == 0;
            lost += u64::from(at_origin && answer.complete && answer.root.is_none());
            if *verdict == Verdict::Verified && self.options.workload == super::Workload::Record {
                delays_ms.extend(message_delays_ms(answer));
            }
        }
        score.breaches[2] += lost;
        score.put_zeros(&mut self.figures);
        score.put_verdicts("", &mut self.figures);
        Ok(delays_ms)
    }
}

/// From the change that set a send off to its receive, by the two nodes' clocks.
fn message_delays_ms(answer: &Answer) -> Vec<f64> {
    let by_id: HashMap<_, _> = answer.vertices.iter().map(|vertex| (&vertex.id, vertex)).collect();
    let delay = |receive: &Vertex| {
        let send = by_id.get(receive.trigger.as_ref()?)?;
        let change = by_id.get(send.trigger.as_ref()?)?;
        let [start, end] = [change, receive].map(|vertex| vertex.time.parse::<jiff::Timestamp>());
        Some(end.ok()?.duration_since(start.ok()?).as_secs_f64() * 1e3)
    };
    answer.vertices.iter().filter(|vertex| vertex.kind == Kind::Receive).filter_map(delay).collect()
}
