//! Giving a running cluster work: `lab submit`, `lab replay` and `lab rate`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use inquest_net::Change;
use inquest_roster::{NodeId, Time};
use inquest_rules::Value;
use rand::seq::SliceRandom;

use super::{Lab, POLL, node_id};
use crate::load::jobs::JOB_PREFIX;
use crate::mrt::Origination;
use crate::orders::{Order, Report};
use crate::scheduler::{Job, Progress};
use crate::workflow::{Workflow, check_name};

/// The most nodes that one job's unpinned tasks spread over.
const MAX_WORKERS: usize = 256;
const PROBE_WAIT: Duration = Duration::from_secs(5);
/// Longer than a coordinator waits before it gives a silent worker's tasks to another.
const STALL: Duration = Duration::from_secs(40);
const MAX_WRITE: usize = 4_096;

impl Lab {
    /// Has `coordinator` start a job on the other nodes that are up.
    pub async fn submit(
        &self,
        coordinator: NodeId,
        name: &str,
        workflow: Workflow,
        retry: bool,
    ) -> Result<()> {
        check_name(name)?;
        ensure!(
            !name.starts_with(JOB_PREFIX),
            "`{JOB_PREFIX}` names the load's own jobs; pick another"
        );
        let mut others = self.nodes();
        others.retain(|&node| node != coordinator && self.roster().is_active(node));
        others.shuffle(&mut crate::seeded(self.plan.seed, name, 0));
        others.truncate(MAX_WORKERS);
        let probes = self.each(&others, |node| tokio::time::timeout(PROBE_WAIT, self.status(node)));
        let up = others.iter().zip(probes.await).filter(|(_, status)| matches!(status, Ok(Ok(_))));
        let mut workers: Vec<_> = up.map(|(&node, _)| node).collect();
        if workers.is_empty() {
            workers.push(coordinator);
        }

        let timed = workflow.tasks.iter().filter(|task| task.run_ms > 0);
        let run_ms: Vec<_> = timed.clone().map(|task| (task.id.clone(), task.run_ms)).collect();
        if !run_ms.is_empty() {
            let mut hosts: Vec<_> =
                timed.filter_map(|task| task.worker).chain(workers.clone()).collect();
            hosts.sort_unstable();
            hosts.dedup();
            // A worker that misses this runs its tasks in no time, which does no harm.
            let stage = Order::Stage { job: name.to_owned(), run_ms };
            self.each(&hosts, |node| tokio::time::timeout(PROBE_WAIT, self.order(node, &stage)))
                .await;
        }
        let job = Job { name: name.to_owned(), workflow, workers, retry, passing: false };
        self.order(coordinator, &Order::Submit(job)).await.map(drop)
    }

    /// Waits until a job is done, has failed, or has stood still for too long.
    pub async fn finish(&self, coordinator: NodeId, job: &str) -> Result<Progress> {
        self.await_job(coordinator, job, Duration::ZERO).await
    }

    /// The same, but a lost task may come back. It does once a link that starved nodes have reset is up again.
    pub(crate) async fn finish_despite_resets(
        &self,
        coordinator: NodeId,
        job: &str,
    ) -> Result<Progress> {
        self.await_job(coordinator, job, STALL).await
    }

    async fn await_job(
        &self,
        coordinator: NodeId,
        job: &str,
        after_loss: Duration,
    ) -> Result<Progress> {
        let (mut most, mut advanced) = (0, Instant::now());
        loop {
            let progress = self.progress(coordinator, job).await?;
            if progress.done {
                return Ok(progress);
            }
            if progress.finished > most {
                (most, advanced) = (progress.finished, Instant::now());
            }
            if advanced.elapsed() >= if progress.failed { after_loss } else { STALL } {
                let Progress { finished, tasks, waiting, failed, .. } = progress;
                let verdict = if failed { "failed, since retries are off" } else { "stands still" };
                let cause = waiting.map(|cause| format!(": {cause}")).unwrap_or_default();
                bail!(
                    "job {job} {verdict}, with {finished} of {tasks} tasks finished{cause}\n\
                     see `inquest why-not {} 'done({job})'`",
                    self.name(coordinator)
                );
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Whether so many tasks of a job have their outputs within `patience`.
    pub(crate) async fn finishes(
        &self,
        coordinator: NodeId,
        job: &str,
        tasks: usize,
        patience: Duration,
    ) -> Result<bool> {
        let started = Instant::now();
        // On a starved machine, a hub may not answer for a while.
        while !self.progress(coordinator, job).await.is_ok_and(|it| it.finished >= tasks) {
            if started.elapsed() > patience {
                return Ok(false);
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(true)
    }

    async fn progress(&self, coordinator: NodeId, job: &str) -> Result<Progress> {
        match self.order(coordinator, &Order::Progress { job: job.to_owned() }).await? {
            Report::Progress(progress) => Ok(progress),
            _ => bail!("the coordinator gave no progress"),
        }
    }

    /// Gives `originations` in order, `speed` times as fast as they were recorded, or else at once.
    /// Returns the time of the last.
    pub async fn replay(&self, originations: &[Origination], speed: Option<f64>) -> Result<Time> {
        let table = self.program.table_named("originate");
        let table = table.context("this cluster's program has no `originate`")?.id;
        let (started, mut last) = (Instant::now(), Time::default());
        let due = |one: &Origination| {
            let seconds = speed.map_or(0.0, |speed| one.at_ms as f64 / 1e3 / speed);
            Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
        };
        let mut rest = originations;
        while let Some(first) = rest.first() {
            tokio::time::sleep(due(first).saturating_sub(started.elapsed())).await;
            let count = rest.iter().take(MAX_WRITE).take_while(|one| due(one) <= started.elapsed());
            let (batch, later) = rest.split_at(count.count());
            let mut writes = BTreeMap::<_, Vec<_>>::new();
            for &Origination { node, prefix, present, .. } in batch {
                let tuple = self.program.tuple(table, &[Value::Prefix(prefix)])?;
                writes.entry(node_id(node)).or_default().push(Change { tuple, present });
            }
            let nodes: Vec<_> = writes.keys().copied().collect();
            for written in self.each(&nodes, |node| self.apply(node, writes[&node].clone())).await {
                last = last.max(written?);
            }
            rest = later;
        }
        Ok(last)
    }

    /// Sets the rate of the standard load, and returns the nodes that could not be told.
    pub async fn set_rate(&self, rate: u32) -> Vec<NodeId> {
        let (nodes, order) = (self.nodes(), Order::Rate(rate));
        let told = self.each(&nodes, |node| self.order(node, &order)).await;
        nodes
            .into_iter()
            .zip(told)
            .filter(|(_, told)| told.is_err())
            .map(|(node, _)| node)
            .collect()
    }
}
