//! Jobs with large explanations, and the nodes that they run on.

use std::time::Duration;

use anstream::eprintln;
use anyhow::{Result, ensure};
use inquest_check::answer::Kind;
use inquest_check::{Question, Subject};
use inquest_roster::{NodeId, Time};
use rand::seq::SliceRandom;

use super::judge::{Case, Expected, Mark};
use super::options::Shape;
use super::stage::Run;
use super::{Bench, shapes};
use crate::workflow::{Task, Workflow};

/// How many tasks a liar gets to show that it can run a job, and for how long.
const TRIAL_TASKS: usize = 8;
const TRIAL_WAIT: Duration = Duration::from_secs(8);

impl Bench {
    /// Every node that is up, but for the liars on which no job would ever end.
    pub(super) async fn workers(&mut self) -> Result<Vec<NodeId>> {
        if let Some(workers) = &self.workers {
            return Ok(workers.clone());
        }
        let (mut workers, down) = (self.truth.carriers(), self.truth.down());
        let mut liars = self.lab.nodes();
        liars.retain(|node| !workers.contains(node) && !down.contains(node));
        let trial = |&liar: &NodeId| {
            let (coordinator, other) = (self.any_correct(), self.any_correct());
            let task = |index: usize, parents, node| Task::new(format!("t{index}"), parents, node);
            let own = (1..=TRIAL_TASKS).map(|index| task(index, vec![0], Some(liar)));
            let last = task(TRIAL_TASKS + 1, (1..=TRIAL_TASKS).collect(), Some(other));
            let tasks: Vec<_> =
                [task(0, Vec::new(), Some(other))].into_iter().chain(own).chain([last]).collect();
            let name = format!("trial-{:x}", self.fresh_number());
            Run { coordinator, name, due: tasks.len(), workflow: Workflow { tasks } }
        };
        let trials: Vec<_> = liars.iter().map(trial).collect();
        let ended = self.run_at_once(&trials, TRIAL_WAIT).await?;
        let able = liars.into_iter().zip(ended).filter_map(|(liar, ended)| ended.then_some(liar));
        // Their links keep failing, so what they hold of a job keeps coming and going.
        workers.extend(able.filter(|&it| !self.truth.breaks_links(it)));
        let lying = workers.len() - self.truth.correct().len();
        self.figures.put("liars_that_run_tasks", lying);
        Ok(self.workers.insert(workers).clone())
    }

    /// `count` shuffles, each with a coordinator and workers of its own.
    pub(super) async fn plant_shuffles(&mut self, count: usize) -> Result<Vec<Case>> {
        let mut jobs = Vec::new();
        for _ in 0..count {
            let (coordinator, workers) = self.team().await?;
            jobs.push((coordinator, shapes::shuffle(&workers, self.options.vertices as usize)));
        }
        let mut cases = Vec::new();
        // A few at a time, so that the jobs do not swamp the fleet.
        for some in jobs.chunks(4) {
            let runs = some.iter().map(|(node, workflow)| self.run_job(*node, workflow));
            cases.extend(futures::future::try_join_all(runs).await?);
        }
        for case in &cases {
            self.lab.sealed(self.notaries()[0], case.question.scope.to).await?;
        }
        Ok(cases)
    }

    /// A false step ends a trail, so the liars that make them run side inputs and not the chain.
    pub(super) async fn plant_chain(&mut self, shape: Shape) -> Result<Case> {
        let ((coordinator, workers), faithful) = (self.team().await?, self.truth.carriers());
        let spine: Vec<_> = workers.iter().copied().filter(|it| faithful.contains(it)).collect();
        ensure!(spine.len() >= 2, "a chain needs two correct workers; raise --workers");
        let (hops, vertices) = (self.options.hops as usize, self.options.vertices as usize);
        let workflow = shapes::chain(shape, &spine, &workers, hops, vertices);
        let case = self.run_job(coordinator, &workflow).await?;
        self.lab.sealed(coordinator, case.question.scope.to).await?;
        Ok(case)
    }

    /// A coordinator and its workers, of which the first is correct.
    async fn team(&mut self) -> Result<(NodeId, Vec<NodeId>)> {
        let (coordinator, mut workers) = (self.any_correct(), self.workers().await?);
        workers.retain(|&node| node != coordinator && !self.truth.down().contains(&node));
        workers.shuffle(&mut self.rng);
        let correct = self.truth.correct();
        let first = workers.iter().position(|node| correct.contains(node)).unwrap_or(0);
        workers.swap(0, first);
        workers.truncate(self.options.workers.into());
        Ok((coordinator, workers))
    }

    /// Why the last task's output exists. Every `finish` must be verified that leads to it without
    /// passing a node that misleads its peers.
    async fn run_job(&self, node: NodeId, workflow: &Workflow) -> Result<Case> {
        eprintln!("running a job of {} tasks", workflow.tasks.len());
        let (job, from) = (format!("bench-{:x}", crate::new_seed()), Time::now());
        let (faithful, mut vertices) = (self.truth.carriers(), Vec::new());
        let mut is_read = vec![false; workflow.tasks.len()];
        is_read.last_mut().into_iter().for_each(|last| *last = true);
        for (index, task) in workflow.tasks.iter().enumerate().rev() {
            let worker = task.worker.unwrap_or(node);
            if is_read[index] && faithful.binary_search(&worker).is_ok() {
                let tuple = self.show(&format!("finish({job}, {}, 1)", task.id), true)?;
                vertices.push(Mark { node: self.lab.name(worker), kind: Kind::Choice, tuple });
                task.parents.iter().for_each(|&parent| is_read[parent] = true);
            }
        }
        let last = workflow.tasks.last().map_or("", |task| &task.id);
        let pattern = self.pattern(&format!("partition({job}, {last})"))?;
        self.lab.submit(node, &job, workflow.clone(), false).await?;
        self.lab.finish_despite_resets(node, &job).await?;
        let scope = self.scope(from, Time::now().plus_ms(2_000));
        let question = Question { subject: Subject::Why { node, pattern, change: None }, scope };
        Ok(Case { question, expected: Expected { vertices, ..Expected::default() } })
    }
}
