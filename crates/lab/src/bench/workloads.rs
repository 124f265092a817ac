//! The workloads that time questions.

use std::time::Duration;

use anyhow::{Result, bail};
use inquest_check::answer::Kind;
use inquest_check::{Question, Subject};
use inquest_query::Asker;
use inquest_roster::{NodeId, Time};
use rand::seq::SliceRandom;

use super::Bench;
use super::ask::{Score, Way, warmed};
use super::gateway::Gateway;
use super::judge::{Case, Expected, Mark};
use super::meter::Meter;
use super::options::{Shape, Workload};
use super::{offline, shapes};
use crate::cluster::Lab;
use crate::load::BURST_PERIOD_S;
use crate::workflow::Workflow;

impl Bench {
    pub(super) async fn everyday(&mut self) -> Result<()> {
        self.start_load().await?;
        let cases = self.plant_everyday().await?;
        self.steady_load().await?;
        let way = match &self.options.gateway {
            Some(Some(url)) => Way::Through(Gateway::at(&self.lab, url).await?),
            Some(None) => Way::Through(Gateway::start(&self.lab).await?),
            None if self.options.cold => Way::Cold(self.lab.clone()),
            None => Way::fresh(&warmed(&self.lab, self.options.round_trip_ms()).await?).await?,
        };
        eprintln!("asking {} questions", cases.len());
        let meter = Meter::start(&self.lab, self.notaries()).await;
        let asking = way.on_schedule(&cases, Duration::from_secs(1) / self.options.qps);
        let (answers, killed) = tokio::join!(asking, self.kill_machine());
        if let Some((nodes, time)) = killed? {
            self.truth.goes_down(&nodes, time);
            self.figures.put("nodes_killed", nodes.len());
        }
        let cpu_us = meter.finish(&mut self.figures).await;
        self.figures.measure("cpu_us_per_event", cpu_us);

        let score = Score::of(self, &cases, &answers);
        score.put_zeros(&mut self.figures);
        self.figures.measure("planted_changes_spoiled_percent", self.spoiled_percent);
        score.put_mix("", &mut self.figures);
        score.put_answers("", &mut self.figures);
        Ok(())
    }

    /// `wide` and `deep`. Jobs are planted before the load starts, because a chain of thousands
    /// of hops would otherwise wait out a full tick at each.
    pub(super) async fn large(&mut self) -> Result<()> {
        let is_wide = self.options.workload == Workload::Wide;
        let shape =
            self.options.shape.unwrap_or(if is_wide { Shape::Shuffle } else { Shape::Straight });
        let (coordinator, mut workers) = (self.any_correct(), self.truth.carriers());
        workers.retain(|&node| node != coordinator);
        workers.shuffle(&mut self.rng);
        workers.truncate(self.options.workers.into());
        let (hops, vertices) = (self.options.hops as usize, self.options.vertices as usize);
        let case = match (is_wide, shape) {
            (true, Shape::Storm) => self.plant_storm().await?,
            (true, Shape::Shuffle) => {
                self.plant_job(coordinator, shapes::shuffle(&workers, vertices)).await?
            }
            (false, Shape::Straight | Shape::Braided | Shape::PingPong) => {
                self.plant_job(coordinator, shapes::chain(shape, &workers, hops, vertices)).await?
            }
            _ => bail!("`wide` takes shuffle or storm, and `deep` straight, braided or ping-pong"),
        };
        self.figures.put("shape", format!("{shape:?}").to_lowercase());
        self.repeat(&case).await
    }

    pub(super) async fn absent(&mut self) -> Result<()> {
        self.steady_load().await?;
        let case = self.plant_absence().await?;
        self.repeat(&case).await
    }

    /// Asks `case` again and again, each time with nothing cached.
    async fn repeat(&mut self, case: &Case) -> Result<()> {
        self.start_load().await?;
        let crowded = self.options.at_once > 1;
        let everyday = if crowded { self.plant_everyday().await? } else { Vec::new() };
        self.steady_load().await?;
        let lab = warmed(&self.lab, self.options.round_trip_ms()).await?;
        eprintln!("asking {} times", self.options.repeats * self.options.at_once);
        let meter = Meter::start(&self.lab, self.notaries()).await;
        let done = tokio::sync::SetOnce::new();
        let large = async {
            let score = self.score_repeats(&lab, case).await;
            let _ = done.set(());
            score
        };
        let small = self.score_until(&lab, &everyday, || done.initialized());
        // The fleet's figures mean little over less than one cycle of the load.
        let cycle = Duration::from_secs(BURST_PERIOD_S.min(self.options.seconds.into()));
        let (large, small, ()) = tokio::join!(large, small, tokio::time::sleep(cycle));
        let (mut large, small) = (large?, small?);
        let cpu_us = meter.finish(&mut self.figures).await;
        self.figures.measure("cpu_us_per_event", cpu_us);

        self.put_offline(case).await?;

        large.count_breaches(&small);
        large.put_zeros(&mut self.figures);
        if crowded {
            small.put_mix("everyday_", &mut self.figures);
            small.put_answers("everyday_", &mut self.figures);
        }
        self.figures.put("at_once", self.options.at_once);
        large.put_answers("", &mut self.figures);
        Ok(())
    }

    async fn score_repeats(&self, lab: &Lab, case: &Case) -> Result<Score> {
        let mut score = Score::default();
        for _ in 0..self.options.repeats {
            let ways = (0..self.options.at_once).map(|_| Way::fresh(lab));
            let ways = futures::future::try_join_all(ways).await?;
            let asking = ways.iter().map(async |way| way.on_schedule([case], Duration::ZERO).await);
            for asked in futures::future::join_all(asking).await.iter().flatten() {
                score.add(self, case, asked);
            }
        }
        Ok(score)
    }

    /// Saves one more answer, and times the check of that file.
    async fn put_offline(&mut self, case: &Case) -> Result<()> {
        let asker = Asker::open(&self.lab.dir)?;
        let Ok((inquiry, file)) = offline::answer(&asker, &case.question).await else {
            return Ok(());
        };
        self.figures.measure("saved_answer_mb", file.bytes as f64 / 1e6);
        self.figures.measure("offline_check_ms", file.ms);
        if self.options.published {
            self.estimate_published(&inquiry.answer).await?;
        }
        Ok(())
    }

    /// Keeps to the everyday schedule until `over` says to stop.
    async fn score_until(
        &self,
        lab: &Lab,
        cases: &[Case],
        over: impl Fn() -> bool,
    ) -> Result<Score> {
        let (cases, gap) = (cases.iter().cycle(), Duration::from_secs(1) / self.options.qps);
        let answers =
            Way::fresh(lab).await?.on_schedule(cases.clone().take_while(|_| !over()), gap).await;
        Ok(Score::of(self, cases, &answers))
    }

    /// Why the last task's output exists: every task's `finish` must be verified.
    async fn plant_job(&mut self, node: NodeId, workflow: Workflow) -> Result<Case> {
        eprintln!("running a job of {} tasks", workflow.tasks.len());
        let (job, from) = (format!("bench-{:x}", crate::new_seed()), Time::now());
        let mut vertices = Vec::new();
        for task in &workflow.tasks {
            let tuple = self.show(&format!("finish({job}, {}, 1)", task.id), true)?;
            let node = self.lab.name(task.worker.unwrap_or(node));
            vertices.push(Mark { node, kind: Kind::Choice, tuple });
        }
        let last = workflow.tasks.last().map_or("", |task| &task.id);
        let pattern = self.pattern(&format!("partition({job}, {last})"))?;
        self.lab.submit(node, &job, workflow, false).await?;
        self.lab.finish(node, &job).await?;
        let scope = self.scope(from, Time::now().plus_ms(2_000));
        self.lab.sealed(node, scope.to).await?;
        let question = Question { subject: Subject::Why { node, pattern, change: None }, scope };
        Ok(Case { question, expected: Expected { vertices, ..Expected::default() } })
    }

    /// Kills the nodes of one machine in the middle of the next burst, if that was asked for.
    async fn kill_machine(&self) -> Result<Option<(Vec<NodeId>, Time)>> {
        if !self.options.kill_machine {
            return Ok(None);
        }
        let host = |node: NodeId| self.lab.roster().nodes[node.index()].host();
        let correct = self.truth.correct();
        let victim = correct[self.seed as usize % correct.len()];
        let mut nodes = self.lab.nodes();
        nodes.retain(|&node| host(node) == host(victim));
        if nodes.len() == self.lab.nodes().len() {
            bail!("this cluster is one machine; start it with --machines or --hosts");
        }
        let period_ms = BURST_PERIOD_S * 1_000;
        let until_burst = period_ms - Time::now().minus_ms(500).0 % period_ms;
        tokio::time::sleep(Duration::from_millis(until_burst)).await;
        let time = Time::now();
        self.lab.kill(&nodes).await?;
        Ok(Some((nodes, time)))
    }
}
