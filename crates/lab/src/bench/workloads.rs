//! The workloads that time questions.

use std::time::Duration;

use anstream::eprintln;
use anyhow::{Result, bail};
use inquest_query::Asker;

use super::ask::{Asked, Score, Way, warmed};
use super::gateway::Gateway;
use super::judge::Case;
use super::meter::Meter;
use super::options::{Shape, Workload};
use super::{Bench, offline};
use crate::cluster::Lab;
use crate::load::BURST_PERIOD_S;

impl Bench {
    pub(super) async fn everyday(&mut self) -> Result<()> {
        self.start_load().await?;
        let cases = self.plant_everyday().await?;
        self.steady_load().await?;
        let way = self.way(false).await?;
        eprintln!("asking {} questions", cases.len());
        let meter = Meter::start(&self.lab, self.notaries()).await;
        let asking = way.on_schedule(&cases, Duration::from_secs(1) / self.options.qps);
        let (answers, killed) = tokio::join!(asking, self.kill_machine());
        if let Some((nodes, time)) = killed? {
            self.truth.goes_down(&nodes, time);
            self.figures.put("nodes_killed", nodes.len());
        }
        let cpu_us = meter.finish(cases.len(), &mut self.figures).await;
        self.figures.measure("cpu_us_per_event", cpu_us);

        way.put_costs(cases.len(), &mut self.figures).await;
        self.learn_forgeries(&answers).await;
        let score = Score::of(self, &cases, &answers);
        score.put_zeros(&mut self.figures);
        self.figures.measure("planted_changes_spoiled_percent", self.spoiled_percent);
        score.put_mix("", &mut self.figures);
        score.put_answers("", &mut self.figures);
        Ok(())
    }

    /// The way that the options ask for. Failing that, a gateway's if `through_gateway`.
    pub(super) async fn way(&self, through_gateway: bool) -> Result<Way> {
        let added_ms = self.options.round_trip_ms();
        Ok(match &self.options.gateway {
            Some(Some(url)) => Way::Through(Gateway::at(&self.lab, url).await?),
            None if self.options.cold => Way::Cold(self.lab.clone()),
            None if !through_gateway || added_ms > 0 => {
                Way::fresh(&warmed(&self.lab, added_ms).await?).await?
            }
            _ => Way::Through(Gateway::start(&self.lab).await?),
        })
    }

    /// `wide` and `deep`. Jobs are planted before the load starts, because a chain of thousands
    /// of hops would otherwise wait out a full tick at each.
    pub(super) async fn large(&mut self) -> Result<()> {
        let is_wide = self.options.workload == Workload::Wide;
        let shape =
            self.options.shape.unwrap_or(if is_wide { Shape::Shuffle } else { Shape::Straight });
        let at_once = self.options.at_once as usize;
        let cases = match (is_wide, shape) {
            (true, Shape::Storm) => vec![self.plant_storm().await?; at_once],
            (true, Shape::Shuffle) => self.plant_shuffles(at_once).await?,
            (false, Shape::Straight | Shape::Braided | Shape::PingPong) => {
                vec![self.plant_chain(shape).await?; at_once]
            }
            _ => bail!("`wide` takes shuffle or storm, and `deep` straight, braided or ping-pong"),
        };
        self.figures.put("shape", format!("{shape:?}").to_lowercase());
        self.repeat(&cases).await
    }

    pub(super) async fn absent(&mut self) -> Result<()> {
        self.steady_load().await?;
        let case = self.plant_absence().await?;
        self.repeat(&vec![case; self.options.at_once as usize]).await
    }

    /// Asks `cases` at once, again and again, each time with nothing cached.
    async fn repeat(&mut self, cases: &[Case]) -> Result<()> {
        self.start_load().await?;
        let crowded = self.options.at_once > 1;
        let everyday = if crowded { self.plant_everyday().await? } else { Vec::new() };
        self.steady_load().await?;
        let lab = warmed(&self.lab, self.options.round_trip_ms()).await?;
        eprintln!("asking {} times", self.options.repeats * self.options.at_once);
        let meter = Meter::start(&self.lab, self.notaries()).await;
        let done = tokio::sync::SetOnce::new();
        let large = async {
            let answers = self.ask_repeats(&lab, cases).await;
            let _ = done.set(());
            answers
        };
        let small = self.ask_until(&lab, &everyday, || done.initialized());
        // The fleet's figures mean little over less than one cycle of the load.
        let cycle = Duration::from_secs(BURST_PERIOD_S.min(self.options.seconds.into()));
        let (large, small, ()) = tokio::join!(large, small, tokio::time::sleep(cycle));
        let (large, small) = (large?, small?);
        let cpu_us = meter.finish(0, &mut self.figures).await;
        self.figures.measure("cpu_us_per_event", cpu_us);

        self.put_offline(&cases[0]).await?;

        self.learn_forgeries(large.iter().chain(&small)).await;
        let mut large = Score::of(self, cases.iter().cycle(), &large);
        let small = Score::of(self, everyday.iter().cycle(), &small);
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

    async fn ask_repeats(&self, lab: &Lab, cases: &[Case]) -> Result<Vec<Asked>> {
        let mut answers = Vec::new();
        for _ in 0..self.options.repeats {
            let way = match self.options.gateway {
                Some(_) => self.way(true).await?,
                None => Way::fresh(lab).await?,
            };
            answers.extend(way.on_schedule(cases, Duration::ZERO).await);
        }
        Ok(answers)
    }

    /// Saves one more answer, and times the check of that file.
    async fn put_offline(&mut self, case: &Case) -> Result<()> {
        let asker = Asker::open(&self.lab.dir)?;
        let (inquiry, file) = offline::answer(&asker, &case.question).await?;
        self.figures.put("files_rejected_offline", usize::from(file.ms.is_infinite()));
        self.figures.measure("saved_answer_mb", file.bytes as f64 / 1e6);
        self.figures.measure("offline_check_ms", file.ms);
        if self.options.published {
            self.estimate_published(&inquiry.answer).await?;
        }
        Ok(())
    }

    /// Keeps to the everyday schedule until `over` says to stop.
    async fn ask_until(
        &self,
        lab: &Lab,
        cases: &[Case],
        over: impl Fn() -> bool,
    ) -> Result<Vec<Asked>> {
        let cases = cases.iter().cycle().take_while(|_| !over());
        let gap = Duration::from_secs(1) / self.options.qps;
        Ok(Way::fresh(lab).await?.on_schedule(cases, gap).await)
    }
}
