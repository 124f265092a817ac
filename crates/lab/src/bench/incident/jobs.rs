//! Incidents in jobs: an output is evicted, a worker dies, or a task never ends.

use std::time::Duration;

use anstream::eprintln;
use anyhow::Result;
use inquest_check::answer::Kind;
use inquest_roster::{NodeId, Time};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Ask, Incident};
use crate::bench::judge::{Expected, Mark};
use crate::bench::stage::Run;
use crate::bench::{Bench, shapes};
use crate::cluster::node_id;
use crate::workflow::Workflow;

/// The size of a job when no file gives one: about a dozen maps and reduces each.
const USUAL_VERTICES: usize = 1_500;
const USUAL_WORKERS: usize = 12;
/// How long a job gets to run. Only a liar should keep one from ending by then.
const RUN_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Evicted,
    WorkerDies,
    Hangs,
}

pub(super) struct Job {
    fate: Fate,
    name: String,
    coordinator: NodeId,
    workflow: Workflow,
    /// The task that is hit.
    task: usize,
    time: Time,
}

impl Job {
    fn worker(&self, task: usize) -> NodeId {
        self.workflow.tasks[task].worker.expect("every task is pinned")
    }

    /// The tasks that need the output of the one that is hit, however indirectly.
    fn downstream(&self) -> Vec<usize> {
        let mut stuck = vec![self.task];
        for (index, task) in self.workflow.tasks.iter().enumerate().skip(self.task + 1) {
            if task.parents.iter().any(|parent| stuck.contains(parent)) {
                stuck.push(index);
            }
        }
        stuck
    }
}

impl Bench {
    /// Runs the jobs as far as they go. Each of `victims` has a task of one.
    pub(super) async fn run_jobs(&mut self, victims: &[NodeId]) -> Result<Vec<Job>> {
        let mut workers = self.workers().await?;
        workers.retain(|node| !victims.contains(node));
        let file = self.options.workflow.as_ref().map(|it| Workflow::read(it, self.lab.roster()));
        let file = file.transpose()?;
        let planned = [(Fate::Evicted, None), (Fate::Hangs, None)].repeat(self.one_for(8, 8));
        let deaths = victims.iter().map(|&victim| (Fate::WorkerDies, Some(victim)));
        let mut jobs = Vec::new();
        for (fate, victim) in planned.into_iter().chain(deaths) {
            let coordinator = node_id(self.any_spared());
            workers.shuffle(&mut self.rng);
            let mut workflow = file.clone().unwrap_or_else(|| {
                shapes::shuffle(&workers[..workers.len().min(USUAL_WORKERS)], USUAL_VERTICES)
            });
            for task in &mut workflow.tasks {
                task.worker = task.worker.or_else(|| workers.choose(&mut self.rng).copied());
            }
            let task = self.rng.random_range(0..workflow.tasks.len());
            workflow.tasks[task].worker = victim.or_else(|| Some(node_id(self.any_spared())));
            if fate == Fate::Hangs {
                workflow.tasks[task].run_ms = u32::MAX;
            }
            let name = format!("incident-{:x}", self.fresh_number());
            jobs.push(Job { fate, name, coordinator, workflow, task, time: self.now() });
        }
        let runs = jobs.iter().map(|job| {
            let stuck = if job.fate == Fate::Hangs { job.downstream().len() } else { 0 };
            let due = job.workflow.tasks.len() - stuck;
            let (name, workflow) = (job.name.clone(), job.workflow.clone());
            Run { coordinator: job.coordinator, name, workflow, due }
        });
        let mut ran = self.run_at_once(&Vec::from_iter(runs), RUN_WAIT).await?.into_iter();
        jobs.retain(|job| {
            let ran = ran.next() == Some(true);
            if !ran {
                eprintln!("job {} stands still before its incident, and is left out", job.name);
            }
            ran
        });
        Ok(jobs)
    }

    pub(super) async fn evict_outputs(&self, jobs: &mut [Job]) -> Result<()> {
        let evictions = jobs.iter_mut().filter(|job| job.fate == Fate::Evicted).map(async |job| {
            let evict = format!("evict({})", self.task_key(job, job.task));
            job.time = self.write_inputs(vec![(job.worker(job.task), true, evict)]).await?;
            Ok(())
        });
        futures::future::try_join_all(evictions).await.map(drop)
    }

    pub(super) fn job_incidents(&self, jobs: Vec<Job>, died: Time) -> Result<Vec<Incident>> {
        jobs.iter().map(|job| self.job_incident(job, died)).collect()
    }

    fn job_incident(&self, job: &Job, died: Time) -> Result<Incident> {
        let (worker, key) = (job.worker(job.task), self.task_key(job, job.task));
        let mark = |kind, table: &str| -> Result<Mark> {
            let tuple = self.show(&format!("{table}({key})"), false)?;
            Ok(Mark { node: self.lab.name(worker), kind, tuple })
        };
        let (name, cause, time) = match job.fate {
            Fate::Evicted => ("eviction", mark(Kind::Input, "evict")?, job.time),
            Fate::WorkerDies => ("worker_death", self.reset(job.coordinator, worker), died),
            Fate::Hangs => ("hang", mark(Kind::Absent, "finish")?, job.time),
        };
        let ask = |node, tuple| Ask::new(self.lab.name(node), tuple);
        let hit = if job.fate == Fate::Hangs { job.downstream() } else { vec![job.task] };
        let lost = *hit.last().expect("one task is hit");
        let mut asks = vec![
            ask(job.coordinator, format!("done({})", job.name)),
            ask(job.coordinator, format!("partition({})", self.task_key(job, lost))),
        ];
        if job.fate != Fate::WorkerDies {
            asks.push(ask(job.worker(lost), format!("output({})", self.task_key(job, lost))));
        }
        let expected =
            Expected { incident: Some(name.into()), any_root_cause: vec![cause], ..<_>::default() };
        let whys = if job.fate == Fate::Hangs { Vec::new() } else { asks.clone() };
        Ok(Incident { expected, time, whys, why_nots: asks })
    }

    fn task_key(&self, job: &Job, task: usize) -> String {
        format!("{}, {:?}", job.name, job.workflow.tasks[task].id)
    }
}
